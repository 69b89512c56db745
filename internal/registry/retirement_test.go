package registry_test

import (
	"fmt"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// replaceFirstKeyper commits a roster with a new keyper, whose erasure votes are held.
func (c *fixture) replaceFirstKeyper() {
	c.t.Helper()
	added := c.addNodes(network.RoleKeyper, 1)
	c.holdErasure()
	startNodes(added...)
	c.changeRoster(c.registries[0], slices.Concat(c.keypers[1:], added), c.registries)
}

// waitForTakeover returns the last round before the first scheduled epoch of the newest roster.
func (c *fixture) waitForTakeover() network.Round {
	c.t.Helper()
	gateway := c.gateways[0]
	version := gateway.follower.GetChain().GetLatestRoster().Version
	c.WaitUntil("the new committee has an epoch", func() bool { return gateway.getLastEntry().Epoch.Roster.Version == version })
	entry := gateway.getLastEntry()
	for entry.Epoch.Roster.Version == version {
		var err error
		entry, err = gateway.follower.FetchEntry(c.t.Context(), entry.Assignment.FirstRound-1)
		require.NoError(c.t, err)
	}
	return entry.Assignment.LastRound
}

func (c *fixture) setUnarchivedRound(round network.Round) {
	for _, n := range c.nodes {
		n.unarchivedRound.Store(uint64(round))
	}
}

// requireErasureWaits requires that every keyper repeats the refused check. While its durable
// round is constant, a keyper that has voted makes no further check.
func (c *fixture) requireErasureWaits(lastRound network.Round) {
	c.t.Helper()
	for _, n := range c.keypers {
		expectedCount := n.refusedCheckCount.Load() + 5
		c.WaitUntil(fmt.Sprintf("%s has repeated the refused check", n.Name), func() bool {
			if erased := c.gateways[0].follower.GetErasure().LastRound; erased >= lastRound {
				c.t.Fatalf("the epochs are erased through round %d, although round %d is not archived", erased, n.unarchivedRound.Load())
			}
			return n.refusedCheckCount.Load() >= expectedCount
		})
	}
}

func (c *fixture) waitForErasure(lastRound network.Round) {
	c.t.Helper()
	c.WaitUntil(fmt.Sprintf("round %d is erased", lastRound), func() bool { return c.gateways[0].follower.GetErasure().LastRound >= lastRound })
}

func TestRetirementWaitsForTheArchiveFor48Hours(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, hourRounds)
	c.startAll()
	c.waitForSecondEpoch()
	c.replaceFirstKeyper()
	server := httptest.NewServer(c.registries[0].runtime.Admin)
	defer server.Close()
	_, err := tuvalov1connect.NewRegistryAdminServiceClient(server.Client(), server.URL).RequestDkg(t.Context(), connect.NewRequest(&tuvalov1.RequestDkgRequest{}))
	require.NoError(t, err)
	lastRound := c.waitForTakeover()
	c.setUnarchivedRound(lastRound)

	for _, n := range c.keypers {
		n.durableOverride.Store(uint64(lastRound) + uint64(48*time.Hour/testPeriod))
	}
	c.requireErasureWaits(lastRound)
	for _, n := range c.keypers {
		n.durableOverride.Add(1)
	}
	c.waitForErasure(lastRound)
}

// One vote covers all earlier epochs, so it must check the takeovers of both changes.
func TestErasureAcrossTwoCommitteeChangesWaitsForEach(t *testing.T) {
	t.Parallel()
	for unarchivedIndex, name := range []string{"first is not archived", "second is not archived"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newFixture(t, 1, 4, 20)
			c.holdErasure()
			c.startAll()
			c.waitForEpochAfter(0)
			var lastRounds []network.Round
			for range 2 {
				c.replaceFirstKeyper()
				lastRounds = append(lastRounds, c.waitForTakeover())
			}
			c.setUnarchivedRound(lastRounds[unarchivedIndex])
			for _, n := range c.keypers {
				n.durableOverride.Store(uint64(lastRounds[1]))
			}
			c.requireErasureWaits(lastRounds[unarchivedIndex])
			c.setUnarchivedRound(0)
			c.waitForErasure(lastRounds[1])
		})
	}
}

// A later removal is checked against the larger committee only.
func TestErasureWaitsForTheArchiveAfterKeypersAreAdded(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 4, 20)
	c.holdErasure()
	c.startAll()
	c.waitForEpochAfter(0)
	added := c.addNodes(network.RoleKeyper, 1)
	c.holdErasure()
	startNodes(added...)
	c.changeRoster(c.registries[0], slices.Concat(c.keypers, added), c.registries)
	lastRound := c.waitForTakeover()
	c.setUnarchivedRound(lastRound)
	for _, n := range c.keypers {
		n.durableOverride.Store(uint64(lastRound))
	}
	c.requireErasureWaits(lastRound)
	c.setUnarchivedRound(0)
	c.waitForErasure(lastRound)
}
