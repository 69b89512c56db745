package replication

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// runPipelineTest wipes the receiver of a group with the default snapshotLookahead. testLimits has none.
func runPipelineTest(t *testing.T, voterCount int, seed uint64, test func(*transferTest)) {
	runTransferTest(t, voterCount, seed, 400, func(c *transferTest) {
		c.beforeRun = func(_ int, group *Group) { group.limits.snapshotLookahead = defaultLimits.snapshotLookahead }
		c.kill(c.listDesired()...)
		c.start(c.listDesired()...)
		c.receiver = c.listOthers(c.waitHealthy())[0]
		c.wipe(c.receiver)
		test(c)
	})
}

func TestTransferSendsSeveralChunksPerRoundTrip(t *testing.T) {
	const roundTrip, minChunksPerRoundTrip = 80 * time.Millisecond, 5
	for name, jitter := range map[string]time.Duration{"in order": 0, "reordered": 10 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runPipelineTest(t, 3, 1, func(c *transferTest) {
				c.network.update(func() { c.network.delay, c.network.jitter = roundTrip/2, jitter })
				c.start(c.receiver)
				c.waitUntil("the first chunk", func() bool { return c.receivedBytes.Load() > 0 })
				start := time.Now()
				c.waitUntil("the installation", func() bool { return getCount(c.getGroup(c.receiver).metrics.snapshots) == 1 })
				chunkCount, roundTripCount := int(c.stateBytes)/testLimits.snapshotChunkSize, int(time.Since(start)/roundTrip)
				if chunkCount < minChunksPerRoundTrip*roundTripCount {
					c.t.Errorf("%d chunks took %d round trips, expected at least %d in each", chunkCount, roundTripCount, minChunksPerRoundTrip)
				}
				c.checkEqualStates()
				c.checkReceivedBytes(5 * c.stateBytes / 4)
			})
		})
	}
}

func TestMissingChunkBoundsItsSuccessorsUntilTheNextLeader(t *testing.T) {
	runPipelineTest(t, 5, 1, func(c *transferTest) {
		const heldSequence = 100
		var lastSequence atomic.Uint64
		leader := c.waitLeader(c.listDesired()...)
		c.network.setFilter(func(from, to int, kind transport.Kind, payload []byte) verdict {
			chunk := &peerpb.ReplicationSnapshotChunk{}
			if kind != transport.KindSnapshotChunk || to != c.receiver || proto.Unmarshal(payload, chunk) != nil {
				return deliverMessage
			}
			if from == leader && chunk.GetSequence() == heldSequence {
				return holdMessage
			}
			lastSequence.Store(max(lastSequence.Load(), chunk.GetSequence()))
			c.receivedBytes.Add(int64(len(payload)))
			return deliverMessage
		})
		c.start(c.receiver)
		<-time.After(2 * peerTimeout)
		if expected := uint64(heldSequence + defaultLimits.snapshotLookahead); lastSequence.Load() != expected {
			c.t.Fatalf("the last chunk has sequence %d, expected %d", lastSequence.Load(), expected)
		}
		c.kill(leader)
		c.waitUntil("the receiver to vote", c.isReceiverVoting)
		c.checkReceivedBytes(5 * c.stateBytes / 4)
		c.network.heal()
		c.start(leader)
		c.checkEqualStates()
	})
}

func TestPipelinedTransferSurvivesFaultsAndReordering(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runPipelineTest(t, 5, seed, func(c *transferTest) {
				stopLoad := c.startLoad(0)
				defer stopLoad()
				c.network.update(func() { c.network.delay, c.network.jitter = 20*time.Millisecond, 20*time.Millisecond })
				c.start(c.receiver)
				random := rand.New(rand.NewPCG(seed, 4))
				for range 4 {
					faultBytes := c.receivedBytes.Load() + c.stateBytes*(5+random.Int64N(10))/100
					c.waitUntil("progress", func() bool { return c.receivedBytes.Load() >= faultBytes })
					victim := []int{c.receiver, c.waitLeader(c.listDesired()...)}[random.IntN(2)]
					c.kill(victim)
					c.start(victim)
					c.waitUntil("a restarted leader to vote", func() bool { return victim == c.receiver || c.getStatus(victim).Voting })
				}
				c.waitUntil("the receiver to vote", c.isReceiverVoting)
				stopLoad()
				c.checkEqualStates()
				c.checkReceivedBytes(2 * c.stateBytes)
			})
		})
	}
}

// The receiver deletes its staging database while the sender's calls stay open.
func TestTransferContinuesFromAnUnexpectedCursor(t *testing.T) {
	runPipelineTest(t, 3, 1, func(c *transferTest) {
		c.network.update(func() { c.network.delay = 20 * time.Millisecond })
		c.start(c.receiver)
		c.waitUntil("progress", func() bool { return c.receivedBytes.Load() > c.stateBytes/4 })
		receiver := c.getGroup(c.receiver).getReplica().receiver
		receiver.lock <- struct{}{}
		err := receiver.deleteStaging()
		if <-receiver.lock; err != nil {
			c.t.Fatal(err)
		}
		c.checkEqualStates()
		c.checkReceivedBytes(7 * c.stateBytes / 4)
		if count := getCount(c.getGroup(c.receiver).metrics.fullSnapshots); count != 2 {
			c.t.Fatalf("%v transfers started empty, expected 2", count)
		}
	})
}
