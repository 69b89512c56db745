package replication

import (
	"crypto/rand"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
)

// proposeLargeState makes the state 128 times as large as the retained log.
func (c *cluster) proposeLargeState(leader int) {
	for range 64 {
		command := make([]byte, 2*testLimits.retainedBytes)
		rand.Read(command)
		if _, err := c.getGroup(leader).Propose(c.t.Context(), command); err != nil {
			c.t.Fatal(err)
		}
	}
	<-time.After(2 * maintenanceInterval)
}

// startLargeSnapshot starts a follower that needs a snapshot of 64 chunks, and
// passes each chunk's number, from 1, to decide.
func (c *cluster) startLargeSnapshot(decide func(number int64) verdict) (leader, follower int, chunkCount *atomic.Int64) {
	leader = c.waitHealthy()
	follower = c.listOthers(leader)[0]
	c.kill(follower)
	c.proposeLargeState(leader)
	chunkCount = &atomic.Int64{}
	c.network.setFilter(func(_, to int, kind transport.Kind, _ []byte) verdict {
		if kind != transport.KindSnapshotChunk {
			return deliverMessage
		}
		if to == follower {
			chunkCount.Add(1)
		}
		return decide(chunkCount.Load())
	})
	c.start(follower)
	return leader, follower, chunkCount
}

func TestLogOutlastsASnapshot(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		leader, follower, chunkCount := c.startLargeSnapshot(func(number int64) verdict {
			if number < 10 {
				return deliverMessage
			}
			return holdMessage
		})
		c.WaitUntil("a transfer in progress", func() bool { return chunkCount.Load() >= 10 })
		c.propose(leader, 32*testLimits.retainedEntries)
		<-time.After(2 * maintenanceInterval)
		c.network.heal()
		c.checkConverged()
		if count := getCount(c.getGroup(follower).metrics.snapshots); count != 1 {
			c.t.Fatalf("the follower installed %v snapshots, expected 1", count)
		}
	})
}

func TestSnapshotResumesAfterLostConnection(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		callCount := 0
		_, _, chunkCount := c.startLargeSnapshot(func(int64) verdict {
			// Requests and responses alternate; the periods lose some of each.
			if callCount++; callCount%50 == 0 || callCount%61 == 0 {
				return dropMessage
			}
			return deliverMessage
		})
		c.checkConverged()
		if count := chunkCount.Load(); count < 64 || count > 80 {
			c.t.Fatalf("%d chunks were sent, expected 64 and a few repetitions", count)
		}
	})
}
