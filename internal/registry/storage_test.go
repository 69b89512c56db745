package registry_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
)

func TestNodesWithFullDisksKeepTickingAndRejoinWithoutARestart(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 3, 4, 10)
	disks := c.useFaultyDisks()
	setDisksFull := func(isFull bool, nodes ...*testNode) {
		for _, n := range nodes {
			disks[n].SetDiskFull(isFull)
		}
		c.WaitUntil(fmt.Sprintf("a report of a full disk is %t", isFull), func() bool {
			return isFull == slices.ContainsFunc(nodes, func(n *testNode) bool {
				return strings.Contains(strings.Join(n.runtime.GetStatus().GetProblems(), "\n"), "the disk is full")
			})
		})
	}
	// One epoch may have been committed before the call.
	waitForNewEpoch := func() { c.waitForEpochAfter(c.waitForEpochAfter(0).Assignment.Epoch + 1) }
	c.startAll()
	waitForNewEpoch()

	leaderIndex := -1
	c.WaitUntil("a leader", func() bool {
		leaderIndex = slices.IndexFunc(c.registries, func(n *testNode) bool { return n.runtime.GetStatus().GetRaftState() == "leader" })
		return leaderIndex >= 0
	})
	setDisksFull(true, c.registries[leaderIndex])
	waitForNewEpoch()

	others := slices.Delete(slices.Clone(c.registries), leaderIndex, leaderIndex+1)
	setDisksFull(true, others...)
	c.waitForTriggers(c.gateways[0])
	c.WaitUntil("an answered probe", func() bool {
		_, err := c.gateways[0].follower.Probe(t.Context())
		return err == nil
	})

	setDisksFull(false, c.registries...)
	stopNodes(others[0]) // Every majority now needs the first leader.
	waitForNewEpoch()
}

// useFaultyDisks gives each registry node a disk whose faults the test controls.
func (c *fixture) useFaultyDisks() map[*testNode]*faultfs.FS {
	disks := map[*testNode]*faultfs.FS{}
	for _, n := range c.registries {
		n.Config.DataDirectory = n.Config.KeyDirectory + "-data"
		disk, err := faultfs.NewFS(n.Config.DataDirectory)
		require.NoError(c.t, err)
		n.Environment.FS, disks[n] = disk, disk
	}
	return disks
}

func TestNodeStartsOnAFullDiskAndRejoinsOnceSpaceIsFreed(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, 10)
	n := c.registries[0]
	disk := c.useFaultyDisks()[n]
	c.startAll()
	c.waitForSecondEpoch()
	stopNodes(n)
	disk.SetDiskFull(true)
	startNodes(n)
	c.checkTriggersAndProbes(c.gateways[0])
	c.WaitUntil("a report of the full disk", func() bool { return n.hasProblem("the disk is full") })

	epoch := c.gateways[0].getLastEntry().Assignment.Epoch
	disk.SetDiskFull(false)
	c.waitForEpochAfter(epoch + 1)
}

func TestNodeWithADamagedBindingStartsOnAFullDiskAndRewritesItLater(t *testing.T) {
	t.Parallel()
	for name, damagedNames := range map[string][]string{
		"one copy": {"tuvalo.binding.copy"}, "both copies": {"tuvalo.binding", "tuvalo.binding.copy"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newFixture(t, 1, 4, hourRounds)
			n := c.registries[0]
			disk := c.useFaultyDisks()[n]
			c.startAll()
			c.waitForSecondEpoch()
			stopNodes(n)
			damagedContents := map[string][]byte{}
			for _, name := range damagedNames {
				require.NoError(t, faultfs.FlipBit(n.Environment.FS, n.runtime.Data.Join(name), 20))
				data, err := n.runtime.Data.ReadRawFile(name)
				require.NoError(t, err)
				damagedContents[name] = data
			}
			disk.SetDiskFull(true)
			// The second start follows a stop during the wait for space.
			for range 2 {
				stopNodes(n)
				startNodes(n)
				require.Len(t, n.runtime.Data.GetDamage(), len(damagedNames))
				c.checkTriggersAndProbes(c.gateways[0])
			}

			disk.SetDiskFull(false)
			for name, damaged := range damagedContents {
				c.WaitUntil(name+" is rewritten", func() bool {
					data, err := n.runtime.Data.ReadRawFile(name)
					return err == nil && !slices.Equal(data, damaged)
				})
			}
			stopNodes(n)
			startNodes(n)
			require.Empty(t, n.runtime.Data.GetDamage())
		})
	}
}

// blockSyncs makes every fsync on disk wait until unblock is called, which the test's end does at the latest.
func blockSyncs(t *testing.T, disk *faultfs.CrashFS) (unblock func()) {
	blocked := make(chan struct{})
	unblock = sync.OnceFunc(func() { close(blocked) })
	t.Cleanup(unblock)
	disk.SetHook(func(operation errorfs.Op) error {
		if faultfs.IsSync(operation) {
			<-blocked
		}
		return nil
	})
	return unblock
}

func TestFollowerWithAHungDiskIsNotReady(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 3, 4, 10)
	for index, n := range c.registries {
		n.Environment.FS = faultfs.NewCrashFS(uint64(index))
	}
	c.startAll()
	c.waitForSecondEpoch()
	var follower *testNode
	c.WaitUntil("a ready follower", func() bool {
		index := slices.IndexFunc(c.registries, func(n *testNode) bool {
			status := n.runtime.GetStatus()
			return status.GetRaftState() == "follower" && len(status.GetProblems()) == 0
		})
		follower = c.registries[max(index, 0)]
		return index >= 0
	})
	unblock := blockSyncs(t, follower.Environment.FS.(*faultfs.CrashFS))
	c.WaitUntil("a report of the lag", func() bool { return follower.hasProblem("lags behind its leader") })
	unblock()
	c.WaitUntil("readiness", func() bool { return len(follower.runtime.GetStatus().GetProblems()) == 0 })
}

func TestWipedNodeIsNotReadyBeforeItVotes(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 3, 4, hourRounds)
	c.startAll()
	c.waitForSecondEpoch()
	for _, n := range slices.Concat(c.registries, c.registries) {
		wipeNodes(n)
		startNodes(n)
		c.WaitUntil("readiness", func() bool {
			status := n.runtime.GetStatus()
			isReady := len(status.GetProblems()) == 0
			require.False(t, isReady && status.GetRaftState() == "learner", "a learner is ready")
			return isReady
		})
	}
}
