package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// listMarkedProofs returns those of rounds whose proofs of two attestations may have changed.
func listMarkedProofs(t *testing.T, log *bidlog.Log, rounds ...network.Round) (marked []network.Round) {
	for _, round := range rounds {
		mayBeLost, err := log.MayHaveLostProof(round, 2)
		require.NoError(t, err)
		if mayBeLost {
			marked = append(marked, round)
		}
	}
	return marked
}

func (g *testGroup) addAttestations(round network.Round, keypers ...network.KeyperIndex) {
	for _, keyper := range keypers {
		g.addAttestation(round, keyper)
	}
}

func TestAutomaticSalvageMarksEachProofThatItsGapPrecedes(t *testing.T) {
	g := newTestGroup(t, 0)
	g.addAttestations(1, 0, 1)
	g.addAttestations(2, 0)
	offset, _ := g.addAttestation(1, 2)
	g.addAttestations(2, 1)
	g.addAttestations(3, 0)
	end, _ := g.addAttestation(2, 2)
	g.addAttestations(3, 1, 2)
	g.addMembers(1)
	member := g.members[0]
	require.Empty(t, listMarkedProofs(t, member.Log, 1, 2, 3))
	served, err := member.ReadAttestations(3, 1)
	require.NoError(t, err)
	member.eraseRange(archiveID, offset, end-offset)
	require.NoError(t, member.History.ScrubHistory(t.Context()))
	require.NoError(t, member.repairArchive())
	require.Equal(t, []network.Round{2, 3}, listMarkedProofs(t, member.Log, 1, 2, 3))

	salvaged, err := member.ReadAttestations(3, 1)
	require.NoError(t, err)
	knownbug.ExpectFailure(t, "an automatic salvage changes the signers of a served proof", func(t require.TestingT) {
		require.Equal(t, served[0][:2], salvaged[0][:2])
	})
}

func TestRecordedLossMarksTheProofsThatWereDueAndIncomplete(t *testing.T) {
	const lock, laterSegment = bidlog.LockKeyOffset, segment.ArchiveRoundCount
	g := newTestGroup(t, 0)
	g.addAttestations(1, 0, 1)
	g.addAttestations(2, 0)
	g.addAttestations(lock+1, 0, 1)
	require.NoError(t, g.Leader.RecordProofLoss(t.Context(), bidlog.ProofLimits{LastRound: laterSegment + 1, LastLock: 2}))
	g.Leader.Restart()
	g.settleNextRound(1) // The first append after the loss is a settlement.
	rounds := []network.Round{1, 2, 3, laterSegment + 1, laterSegment + 2, lock + 1, lock + 2, lock + 3}
	for _, round := range rounds {
		g.addAttestations(round, 2, 3)
	}
	expected := []network.Round{2, 3, laterSegment + 1, lock + 2}
	require.Equal(t, expected, listMarkedProofs(t, g.Leader.Log, rounds...))

	require.NoError(t, g.Leader.RecordProofLoss(t.Context(), bidlog.ProofLimits{LastRound: laterSegment + 5, LastLock: 3}))
	for _, round := range rounds {
		g.addAttestations(round, 4)
	}
	require.Equal(t, expected, listMarkedProofs(t, g.Leader.Log, rounds...), "a second loss keeps the marks, and adds none to a complete proof")

	require.NoError(t, g.Leader.DiscardRounds(t.Context(), segment.Rounds{Archive: roundset.Set{archiveID.GetRounds()}}))
	g.addAttestations(1, 2, 3)
	require.Equal(t, []network.Round{1}, listMarkedProofs(t, g.Leader.Log, 1))
}

// The archive's pullers search the salvaged rounds for holes once in each version.
func TestEachSalvageOfASegmentChangesTheHistoryVersion(t *testing.T) {
	g := newTestGroup(t, 0)
	var ranges [][2]int
	for round := network.Round(1); round <= 2; round++ {
		offset, _ := g.addAttestation(round, 0)
		g.addAttestations(round, 1, 2)
		end, _ := g.addAttestation(round, 3)
		g.addAttestations(round, 4, 5)
		ranges = append(ranges, [2]int{offset, end})
	}
	g.addMembers(1)
	member := g.members[0]
	for _, damaged := range ranges {
		previous := member.GetHistoryVersion()
		require.NoError(t, member.History.ScrubHistory(t.Context()))
		require.Equal(t, previous, member.GetHistoryVersion())
		member.eraseRange(archiveID, damaged[0], damaged[1]-damaged[0])
		require.NoError(t, member.History.ScrubHistory(t.Context()))
		require.NoError(t, member.repairArchive())
		require.NotEqual(t, previous, member.GetHistoryVersion())
	}
}
