package replication

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The durations in this file are in synctest's fake time.

const (
	// loadCommandSize is above the size of a control command, and below testLimits.minRelayedSize.
	loadCommandSize = 190
	loadInterval    = 10 * time.Millisecond
)

var loadCommandPrefix = bytes.Repeat([]byte{'x'}, loadCommandSize-8)

func countLoadCommands(payload []byte) int { return bytes.Count(payload, loadCommandPrefix) }

// startLoad makes proposers take turns to propose one command every loadInterval. Each has at most
// maxPendingCount undecided, as behind an admission window. The returned function waits for the last one.
func (c *cluster) startLoad(proposers []int, maxPendingCount int) (committedCount *atomic.Int64, stopLoad func()) {
	return c.startFallibleLoad(proposers, maxPendingCount, func(err error) { assert.NoError(c.t, err) })
}

// startFallibleLoad is startLoad, but passes the error of each failed proposal to handleError.
func (c *cluster) startFallibleLoad(proposers []int, maxPendingCount int, handleError func(error)) (committedCount *atomic.Int64, stopLoad func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var proposals sync.WaitGroup
	var sequence atomic.Uint64
	committedCount = &atomic.Int64{}
	for _, proposer := range proposers {
		slots := make(chan struct{}, maxPendingCount)
		proposals.Go(func() {
			for ctx.Err() == nil {
				slots <- struct{}{}
				command := binary.BigEndian.AppendUint64(bytes.Clone(loadCommandPrefix), sequence.Add(1))
				proposals.Go(func() {
					if _, err := c.getGroup(proposer).Propose(c.t.Context(), command); err != nil {
						handleError(err)
					} else {
						committedCount.Add(1)
					}
					<-slots
				})
				<-time.After(loadInterval * time.Duration(len(proposers)))
			}
		})
	}
	return committedCount, func() { cancel(); proposals.Wait() }
}

// limitToTenth makes each link from senders carry a tenth of the commands of startLoad.
func (c *cluster) limitToTenth(senders ...int) {
	c.network.update(func() { c.network.slowSenders, c.network.timePerCommand = senders, 10*loadInterval })
}

func TestControlCommandOvertakesTheBacklogOfASuddenDrop(t *testing.T) {
	for name, isLeaderProposing := range map[string]bool{"the leader proposes": true, "a follower proposes": false} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(c *cluster) {
				leader := c.waitHealthy()
				proposer := leader
				if !isLeaderProposing {
					proposer = c.listOthers(leader)[0]
				}
				c.network.update(func() { c.network.delay = 40 * time.Millisecond })
				<-time.After(5 * time.Second)
				_, stopLoad := c.startLoad([]int{proposer}, 40)
				defer stopLoad()
				<-time.After(time.Second)
				c.limitToTenth(c.listDesired()...)
				for range 8 {
					<-time.After(500 * time.Millisecond)
					start := time.Now()
					_, err := c.getGroup(leader).Propose(c.t.Context(), []byte("close"))
					require.NoError(c.t, err)
					require.Less(c.t, time.Since(start), 2*time.Second)
				}
			})
		})
	}
}

func TestCommandsBypassASlowLeader(t *testing.T) {
	runCluster(t, 5, func(c *cluster) {
		leader := c.waitHealthy()
		term := c.getStatus(leader).Term
		committedCount, stopLoad := c.startLoad(c.listDesired(), 10)
		defer stopLoad()
		c.limitToTenth(leader)
		<-time.After(8 * time.Second)
		committedCount.Store(0)
		<-time.After(200 * loadInterval)
		require.Greater(c.t, committedCount.Load(), int64(150), "the followers offer 160 commands, and the leader's links carry 20")
		require.Equal(c.t, term, c.getStatus(leader).Term)
	})
}

func TestLaggingFollowerCatchesUpUnderLoad(t *testing.T) {
	// The second absence is longer than any relayed command is kept.
	for absence, timeout := range map[time.Duration]time.Duration{3 * time.Second: 20 * time.Second, 15 * time.Second: 40 * time.Second} {
		t.Run(absence.String(), func(t *testing.T) {
			runStoppedCluster(t, 5, 1, func(c *cluster) {
				// Otherwise the follower would get a snapshot, which for a listMachine holds every command.
				c.beforeRun = func(_ int, group *Group) {
					group.limits.retainedBytes, group.limits.retainedEntries = defaultLimits.retainedBytes, defaultLimits.retainedEntries
				}
				c.start(c.listDesired()...)
				c.requireCatchUpUnderLoad(absence, timeout)
			})
		})
	}
}

// hashListMachine keeps only the commands' hashes in its state, so that its snapshot is small, like a gateway's.
type hashListMachine struct{ listMachine }

func (m *hashListMachine) Apply(batch *pebble.Batch, index uint64, command []byte) ([]byte, error) {
	hash := sha256.Sum256(command)
	return m.listMachine.Apply(batch, index, hash[:8])
}

func TestFollowerCatchesUpUnderLoadAfterOneSnapshot(t *testing.T) {
	runStoppedCluster(t, 5, 1, func(c *cluster) {
		c.newMachine = func() StateMachine { return &hashListMachine{} }
		c.beforeRun = func(_ int, group *Group) {
			// A log usually holds 3 s of the load, and the snapshot takes about twice as long.
			group.limits.retainedBytes, group.limits.retainedEntries = defaultLimits.retainedBytes, 300
			group.limits.snapshotChunkSize = 512
		}
		c.start(c.listDesired()...)
		lagging := c.getGroup(c.listOthers(c.waitHealthy())[0])
		snapshotCount := getCount(lagging.metrics.snapshots)
		c.requireCatchUpUnderLoad(10*time.Second, 30*time.Second)
		require.Equal(c.t, snapshotCount+1, getCount(lagging.metrics.snapshots))
	})
}

func (c *cluster) requireCatchUpUnderLoad(absence, timeout time.Duration) {
	leader := c.waitHealthy()
	followers := c.listOthers(leader)
	lagging := followers[0]
	// Each link carries 40 commands a second, and each of three proposers sends 33.
	c.network.update(func() {
		c.network.delay, c.network.slowSenders, c.network.timePerCommand = 40*time.Millisecond, c.listDesired(), 25*time.Millisecond
	})
	_, stopLoad := c.startLoad(followers[1:], 10)
	defer stopLoad()
	isCurrent := func() bool { return c.getStatus(lagging).AppliedIndex+100 >= c.getStatus(leader).AppliedIndex }
	<-time.After(10 * time.Second)
	require.True(c.t, isCurrent(), c.describe())
	c.network.isolate(dropMessage, lagging)
	<-time.After(absence)
	require.False(c.t, isCurrent())
	c.network.heal()
	start := time.Now()
	require.True(c.t, pollCondition(timeout, isCurrent), c.describe())
	c.t.Logf("caught up after %v", time.Since(start))
	<-time.After(5 * time.Second)
	c.requireNever("another lag", func() bool { return !isCurrent() })
}
