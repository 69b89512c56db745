package registry_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
)

func TestNodesWithFullDisksKeepTickingAndRejoinWithoutARestart(t *testing.T) {
	t.Parallel()
	c, disks := newFixture(t, 3, 4, 10), map[*testNode]*faultfs.FS{}
	for _, n := range c.registries {
		n.Config.DataDirectory = n.Config.KeyDirectory + "-data"
		disk, err := faultfs.NewFS(n.Config.DataDirectory)
		require.NoError(t, err)
		n.Environment.FS, disks[n] = disk, disk
	}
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
