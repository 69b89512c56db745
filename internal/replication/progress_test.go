package replication

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/core"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
)

// The durations in this file are in synctest's fake time.

// delayedMachine is a listMachine whose Apply takes delay, and ends early once that is reset.
type delayedMachine struct {
	listMachine
	delay *atomic.Int64
}

func (m *delayedMachine) Apply(batch *pebble.Batch, index uint64, command []byte) ([]byte, error) {
	for start := time.Now(); time.Since(start) < time.Duration(m.delay.Load()); {
		<-time.After(10 * time.Millisecond)
	}
	return m.listMachine.Apply(batch, index, command)
}

// slowCluster is a healthy group of five under a light load, whose nodes can be slowed.
type slowCluster struct {
	*cluster
	applyDelays [5]atomic.Int64
	leader      int
}

func runSlowCluster(t *testing.T, test func(c *slowCluster)) {
	runStoppedCluster(t, 5, 1, func(base *cluster) {
		c := &slowCluster{cluster: base}
		c.configure = func(index int, config *Config) { config.Machine = &delayedMachine{delay: &c.applyDelays[index]} }
		c.start(c.listDesired()...)
		c.leader = c.waitHealthy()
		ctx, cancel := context.WithCancel(c.t.Context())
		var proposals sync.WaitGroup
		stopFaults := sync.OnceFunc(func() {
			cancel()
			c.network.heal()
			for index := range c.applyDelays {
				c.applyDelays[index].Store(0)
				c.nodes[index].disk.SetHook(nil)
			}
			proposals.Wait()
		})
		defer stopFaults()
		proposals.Go(func() {
			for ctx.Err() == nil {
				for _, proposer := range []int{c.leader, c.listOthers(c.leader)[0]} {
					proposals.Go(func() { _, _, _ = c.tryPropose(proposer) }) // A fault may fail it.
					<-time.After(50 * time.Millisecond)
				}
			}
		})
		test(c)
		stopFaults()
		c.checkConverged()
	})
}

var storageFaults = map[string]func(c *slowCluster, index int){
	"hung apply":      func(c *slowCluster, index int) { c.applyDelays[index].Store(int64(time.Hour)) },
	"slow apply":      func(c *slowCluster, index int) { c.applyDelays[index].Store(int64(300 * time.Millisecond)) },
	"fsync of 200 ms": func(c *slowCluster, index int) { c.delayLogSyncs(index, 200*time.Millisecond) },
	"fsync of 700 ms": func(c *slowCluster, index int) { c.delayLogSyncs(index, 700*time.Millisecond) },
}

// requireReplacement requires one election within timeout, after which proposals are fast.
func (c *slowCluster) requireReplacement(timeout time.Duration, candidates ...int) {
	require.True(c.t, pollCondition(timeout, func() bool { return c.findLeader(candidates...) >= 0 }), c.describe())
	successor := c.findLeader(candidates...)
	term := c.getStatus(successor).Term
	c.requireNever("another election", func() bool {
		start := time.Now()
		c.propose(successor, 1)
		require.Less(c.t, time.Since(start), 100*time.Millisecond)
		<-time.After(100 * time.Millisecond)
		return c.getStatus(successor).Term != term
	})
}

func TestLeaderWithSlowStorageIsReplaced(t *testing.T) {
	for name, injectFault := range storageFaults {
		t.Run(name, func(t *testing.T) {
			runSlowCluster(t, func(c *slowCluster) {
				injectFault(c, c.leader)
				c.requireReplacement(3*time.Second, c.listOthers(c.leader)...)
			})
		})
	}
}

func TestLeaderWithAHungApplyIsReplacedWhileTwoVotersAreDown(t *testing.T) {
	runSlowCluster(t, func(c *slowCluster) {
		followers := c.listOthers(c.leader)
		c.kill(followers[2:]...)
		storageFaults["hung apply"](c, c.leader)
		c.requireReplacement(3*time.Second, followers[:2]...)
		c.start(followers[2:]...)
	})
}

func TestStorageThatIsSlowForEverybodyCausesNoElection(t *testing.T) {
	for name, injectFault := range storageFaults {
		t.Run(name, func(t *testing.T) {
			runSlowCluster(t, func(c *slowCluster) {
				term := c.getStatus(c.leader).Term
				for _, index := range c.listDesired() {
					injectFault(c, index)
				}
				<-time.After(20 * time.Second)
				require.Equal(c.t, term, c.getStatus(c.leader).Term)
			})
		})
	}
}

func TestSingleSlowWriteCausesNoElection(t *testing.T) {
	runSlowCluster(t, func(c *slowCluster) {
		term := c.getStatus(c.leader).Term
		c.delayLogSyncs(c.leader, time.Second)
		<-time.After(500 * time.Millisecond)
		c.nodes[c.leader].disk.SetHook(nil)
		c.requireNever("a new term", func() bool { return c.getStatus(c.leader).Term != term })
	})
}

func TestVoterWithAHungDiskDoesNotKeepRestartedOnesFromElecting(t *testing.T) {
	for name, isLeaderHung := range map[string]bool{"leader": true, "follower": false} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 5, func(c *cluster) {
				leader := c.waitHealthy()
				hung := leader
				if !isLeaderHung {
					hung = c.listOthers(leader)[0]
				}
				c.propose(leader, 3)
				others, resumed := c.listOthers(hung), make(chan struct{})
				resumeDisks := sync.OnceFunc(func() { close(resumed) })
				defer resumeDisks()
				// Only the hung voter keeps the next entry, in its memory.
				backups := map[int]*faultfs.CrashFS{}
				for _, index := range others {
					backups[index] = c.backUp(index)
				}
				c.nodes[hung].disk.SetHook(func(operation errorfs.Op) error {
					if isLogFile(operation.Path) {
						<-resumed
					}
					return nil
				})
				c.network.setFilter(dropAppendResponses)
				go func() { _, _, _ = c.tryPropose(leader) }() // It is never acknowledged.
				<-time.After(100 * time.Millisecond)
				c.kill(others...)
				c.network.heal()
				for _, index := range others {
					c.restore(index, backups[index])
				}
				<-time.After(core.DiskStallTimeout)
				c.start(others...)
				require.True(c.t, pollCondition(time.Second, func() bool { return c.findLeader(others...) >= 0 }), c.describe())
				c.propose(c.findLeader(others...), 1)
				resumeDisks()
				c.checkConverged()
			})
		})
	}
}

func dropAppendResponses(_, _ int, kind transport.Kind, payload []byte) verdict {
	if getMessageType(kind, payload) == raftpb.MsgAppResp {
		return dropMessage
	}
	return deliverMessage
}

// startPacketLoss makes the selected links deliver in bursts, as TCP does between its retransmissions. Heartbeats
// are exempt, which stands for followers that have raised their timeouts.
func (c *slowCluster) startPacketLoss(isLossy func(from, to int) bool) (stopLoss func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var bursts sync.WaitGroup
	bursts.Go(func() {
		for ctx.Err() == nil {
			c.network.setFilter(func(from, to int, kind transport.Kind, payload []byte) verdict {
				if isLossy(from, to) && !slices.Contains([]raftpb.MessageType{raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp}, getMessageType(kind, payload)) {
					return holdMessage
				}
				return deliverMessage
			})
			<-time.After(550 * time.Millisecond)
			c.network.heal()
			<-time.After(20 * time.Millisecond)
		}
	})
	return func() { cancel(); bursts.Wait() }
}

func TestLeaderWithLossyLinksIsReplaced(t *testing.T) {
	runSlowCluster(t, func(c *slowCluster) {
		defer c.startPacketLoss(func(from, to int) bool { return from == c.leader || to == c.leader })()
		c.requireReplacement(4*time.Second, c.listOthers(c.leader)...)
	})
}

func TestLinksThatAreLossyForEverybodyCauseNoElection(t *testing.T) {
	runSlowCluster(t, func(c *slowCluster) {
		term := c.getStatus(c.leader).Term
		defer c.startPacketLoss(func(_, _ int) bool { return true })()
		<-time.After(20 * time.Second)
		require.Equal(c.t, term, c.getStatus(c.leader).Term)
	})
}

func TestLeaderThatLosesOnlyIncomingPacketsIsReplaced(t *testing.T) {
	runSlowCluster(t, func(c *slowCluster) {
		defer c.startPacketLoss(func(_, to int) bool { return to == c.leader })()
		c.requireReplacement(4*time.Second, c.listOthers(c.leader)...)
	})
}

func TestRepeatedRetransmissionsOnLinksThatAreLossyForEverybodyCauseNoElection(t *testing.T) {
	runSlowCluster(t, func(c *slowCluster) {
		term := c.getStatus(c.leader).Term
		// The silences start at different phases of the quorum check.
		for range 8 {
			stopLoss := c.startPacketLoss(func(_, _ int) bool { return true })
			<-time.After(5 * time.Second)
			stopLoss()
			// Three losses of one packet silence a connection for 1.4 s.
			c.network.isolate(holdMessage, c.leader)
			<-time.After(1400 * time.Millisecond)
			c.network.heal()
			<-time.After(100 * time.Millisecond)
		}
		require.Equal(c.t, term, c.getStatus(c.leader).Term)
	})
}
