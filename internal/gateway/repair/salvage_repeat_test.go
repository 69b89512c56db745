package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// settleNextRound settles the round after the last one in g.sets with bidCount bids, and returns it.
func (g *testGroup) settleNextRound(bidCount int) network.Round {
	round := network.Round(len(g.sets) + 1)
	var hashes []network.Hash
	for _, submission := range g.SealMany(g.NewSealer(round).Encapsulate(g.DeriveKey("trader")), bidCount) {
		g.Submit(submission)
		hashes = append(hashes, submission.Hash)
	}
	g.CloseRounds(round, round)
	g.sets[round] = proof.ComputeBidSet(round, hashes)
	require.NoError(g.t, g.Leader.SettleRounds(g.t.Context(), []proof.BidSet{g.sets[round]}))
	return round
}

// settleEmptyRounds settles an unanchored empty round between two anchored ones.
func (g *testGroup) settleEmptyRounds() {
	g.anchorRound(g.settleNextRound(0))
	g.settleNextRound(0)
	g.anchorRound(g.settleNextRound(0))
}

// The gap holds every record of damagedRound, and no settlement follows it.
func TestSalvageKeepsUnanchoredEmptyRoundsBetweenAnchoredOnes(t *testing.T) {
	for name, test := range map[string]struct {
		bidCount      int
		isFileDeleted bool
	}{
		"damaged round is empty":      {0, false},
		"damaged round has bids":      {1, false},
		"damaged round has lost bids": {1, true},
	} {
		t.Run(name, func(t *testing.T) {
			g := newTestGroup(t, 0)
			g.anchorRound(g.settleNextRound(0))
			lostOffset := int(g.Leader.History.GetExtent(archiveID).Size)
			damagedRound := g.settleNextRound(test.bidCount)
			g.attestRound(damagedRound)
			g.anchorRound(damagedRound)
			g.addMembers(1)
			member := g.members[0]
			member.eraseRange(archiveID, lostOffset, int(g.Leader.History.GetExtent(archiveID).Size)-lostOffset)
			var missingRounds []network.Round
			if test.isFileDeleted {
				require.NoError(t, member.Directory.RemoveFile(segment.GetBidsID(damagedRound).String()))
				missingRounds = append(missingRounds, damagedRound)
			}
			require.NoError(t, member.repairArchive())
			member.requireBidSets(missingRounds...)

			for range 2 {
				g.settleEmptyRounds()
				member.CatchUp()
				require.NoError(t, member.History.Sync())
				member.service.repeatSalvages(t.Context())
				member.requireBidSets(missingRounds...)
			}
		})
	}
}

// The discarded round settles as empty, which writes no record. Its ID index entries stay, and so may its file.
func TestSalvageDoesNotRefillARoundThatWasDiscardedBeforeItsSettlement(t *testing.T) {
	for name, test := range map[string]struct{ isSalvagedFirst, isFileDeleted bool }{
		"repeated salvage":                  {true, false},
		"repeated salvage without the file": {true, true},
		"first salvage":                     {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			const discardedRound = settledRoundCount + 1
			g := newTestGroup(t, 0)
			g.Submit(g.SealMany(g.NewSealer(discardedRound).Encapsulate(g.DeriveKey("trader")), roundBidCount)...)
			g.attestRound(1)
			g.attestRound(2)
			g.addMembers(1)
			member := g.members[0]
			salvageArchive := func() {
				const lostOffset = settledRoundCount * settlementRecordSize
				member.eraseRange(archiveID, lostOffset, int(g.Leader.History.GetExtent(archiveID).Size)-lostOffset)
				require.NoError(t, member.repairArchive())
			}
			if test.isSalvagedFirst {
				salvageArchive()
			}
			if test.isFileDeleted {
				require.NoError(t, member.Directory.RemoveFile(segment.GetBidsID(discardedRound).String()))
			}
			require.NoError(t, g.Leader.DiscardRounds(t.Context(), segment.Rounds{Bids: roundset.New(discardedRound, discardedRound)}))
			g.settleNextRound(0)
			member.CatchUp()
			if !test.isSalvagedFirst {
				// The lost records may have included a settlement of the round, so only an operator can call it empty.
				member.Restart()
				g.members = nil
				g.connectMember(member.Replica)
				member = g.members[0]
				salvageArchive()
				member.requireBidSets(discardedRound)
				return
			}
			member.requireBidSets()
			require.NoError(t, member.History.Sync())
			member.service.repeatSalvages(t.Context())
			member.requireBidSets()
		})
	}
}
