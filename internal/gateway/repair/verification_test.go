package repair

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment/idindex"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// addUnindexedMember adds a member that has fetched all history after a snapshot, and has not indexed it yet.
func (g *testGroup) addUnindexedMember() *testMember {
	replica := g.AddReplica()
	replica.InstallSnapshot(g.Leader)
	replica.Backfill(g.Leader)
	require.NoError(g.t, replica.History.Close())
	require.NoError(g.t, replica.Directory.RemoveFile("history/ids/manifest"))
	replica.History = nil
	replica.Restart()
	require.NotEmpty(g.t, replica.History.GetIndex().GetUnindexedRounds())
	g.connectMember(replica)
	return g.members[len(g.members)-1]
}

func (g *testGroup) startGeneration(number uint64, markedRounds roundset.Set) {
	command, err := bidlog.Loss{Generation: number, UncertainRounds: markedRounds}.Encode()
	require.NoError(g.t, err)
	_, err = g.Leader.Propose(g.t.Context(), command)
	require.NoError(g.t, err)
}

// appendSupersededBid stores a bid that the next generation lacks, and returns its hash.
func (m *testMember) appendSupersededBid(round network.Round) network.Hash {
	g := m.group
	submission := g.SealMany(g.NewSealer(round).Encapsulate(g.DeriveKey("trader")), 1)[0]
	sealed := submission.Sealed
	_, err := m.History.AppendBid(sealed, submission.Point[len(submission.Point)/2:], time.Time{}, idindex.ComputeKey(sealed.Trader, sealed.ID))
	require.NoError(g.t, err)
	return submission.Hash
}

func (m *testMember) failOpens(name string, cause error) {
	path := m.Directory.Join(name)
	m.Directory.FS = errorfs.Wrap(m.Directory.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpen && operation.Path == path {
			return cause
		}
		return nil
	}))
}

func TestSalvageRefusesATruncatedFileWithoutAnchorOrIDIndex(t *testing.T) {
	member := newTestGroup(t, 0).addUnindexedMember()
	member.eraseSettlements(2)
	member.cutLastBid(2)
	require.NoError(t, member.repairArchive())
	member.requireBidSets(2)
}

func TestUnindexedGatewayAdoptsARoundThatAPeerHasVerified(t *testing.T) {
	g := newTestGroup(t, 0)
	unindexed := g.addUnindexedMember()
	g.addMembers(1)
	for _, member := range g.members {
		member.eraseSettlements(2)
	}
	require.NoError(t, unindexed.repairArchive())
	unindexed.requireBidSets(2)
	require.NoError(t, g.members[1].repairArchive())
	g.members[1].service.repeatSalvages(t.Context())

	lost, err := unindexed.service.FindLost(t.Context(), false)
	require.NoError(t, err)
	require.True(t, lost.IsEmpty())
	unindexed.requireBidSets()
}

func TestHashInADamagedSettlementVerifiesItsRound(t *testing.T) {
	const hashSize = len(network.Hash{})
	for name, distanceFromEnd := range map[string]int{"running hash": 3 * hashSize, "order hash": hashSize} {
		t.Run(name, func(t *testing.T) {
			member := newTestGroup(t, 0).addUnindexedMember()
			for _, round := range []int{2, 4} {
				end := round * settlementRecordSize
				member.eraseRange(archiveID, end-settlementRecordSize, settlementRecordSize-distanceFromEnd)
				member.eraseRange(archiveID, end-distanceFromEnd+hashSize, distanceFromEnd-hashSize)
			}
			member.cutLastBid(4)
			require.NoError(t, member.repairArchive())
			member.requireBidSets(4)
		})
	}
}

// The file and the ID index keep a bid that the recovery has lost, behind the one that the round was served with.
func TestSalvageAddsNoSupersededBidToAMarkedRound(t *testing.T) {
	const round = settledRoundCount + 1
	g := newTestGroup(t, 0)
	g.addMembers(1)
	member := g.members[0]
	member.appendSupersededBid(round)
	member.appendSupersededBid(round)
	member.InstallSnapshot(g.Leader)
	g.startGeneration(1, roundset.New(round, round))
	g.settleNextRound(1)
	member.CatchUp()
	require.NoError(t, member.History.Sync())
	member.eraseSettlements(round)
	require.NoError(t, member.repairArchive())
	member.requireBidSets(round)
}

func TestRepeatedSalvageWithdrawsARoundThatContradictsItsAnchor(t *testing.T) {
	g := newTestGroup(t, 0)
	g.addMembers(1)
	member := g.members[0]
	member.eraseSettlements(2)
	require.NoError(t, member.repairArchive())
	g.sets[2] = proof.ComputeBidSet(2, []network.Hash{{1}, {2}, {3}, {4}})
	g.anchorRound(2)
	member.CatchUp()
	member.service.repeatSalvages(t.Context())
	member.requireBidSets(2)
}

// The member settled a round in the superseded generation, and then joined the next one from a snapshot.
func TestSalvageKeepsNoSupersededRecordOfItsOwnDisk(t *testing.T) {
	const round = settledRoundCount + 1
	g := newTestGroup(t, 0)
	g.addMembers(1)
	replica := g.members[0].Replica
	require.NoError(t, replica.History.FinalizeRound(proof.ComputeBidSet(round, []network.Hash{g.members[0].appendSupersededBid(round)})))
	g.startGeneration(1, roundset.New(round, round))
	g.settleNextRound(1)
	g.attestRound(round)
	replica.InstallSnapshot(g.Leader)
	replica.Restart()
	g.members = nil
	g.connectMember(replica)
	member := g.members[0]

	require.Error(t, member.repairArchive())
	_, err := member.service.FindLost(t.Context(), false)
	require.ErrorContains(t, err, "--discard-lost-rounds")
	lost, err := member.service.FindLostOrUnreadable(t.Context(), false)
	require.NoError(t, err)
	require.Equal(t, segment.Rounds{Bids: roundset.New(round, round)}, lost)
	member.requireBidSets(round)
}

// The peer has missed a recovery and returns after the retention, so its inventory lacks no round.
func TestSalvageCopiesNoSupersededRecordOfAPeerThatHasRejoined(t *testing.T) {
	const round = settledRoundCount + 1
	g := newTestGroup(t, 0)
	g.addMembers(1)
	returned := g.members[0]
	require.NoError(t, returned.History.FinalizeRound(proof.ComputeBidSet(round, []network.Hash{returned.appendSupersededBid(round)})))
	g.startGeneration(1, roundset.New(round, round))
	g.anchorRound(g.settleNextRound(1))
	g.addMembers(1)
	member := g.members[1]
	returned.InstallSnapshot(g.Leader)
	for _, member := range g.members {
		member.History.Expire(round)
	}
	member.eraseSettlements(2, round)

	require.NoError(t, member.repairArchive())
	for _, round := range []network.Round{2, round} {
		actual, err := member.History.ReadBidSet(t.Context(), round)
		require.NoError(t, err)
		require.Equal(t, g.sets[round], actual)
	}
}

func TestSalvageUsesAnArchiveThatWasVerifiedAfterARecovery(t *testing.T) {
	g := newTestGroup(t, 0)
	g.addMembers(1)
	member := g.members[0]
	g.startGeneration(1, nil)
	g.attestRound(1)
	member.InstallSnapshot(g.Leader)
	member.Backfill(g.Leader)
	require.NoError(t, member.History.Sync())
	member.eraseSettlements(2)
	require.NoError(t, member.History.ScrubHistory(t.Context()))
	require.NoError(t, member.repairArchive())
	require.Equal(t, 1, member.countAttestations())
}

func TestRecoveryCopiesTheCommonRoundsOfThePreviousGeneration(t *testing.T) {
	const round = settledRoundCount + 1
	g := newTestGroup(t, 0)
	g.addMembers(1)
	removed := g.members[0]
	require.NoError(t, removed.History.FinalizeRound(proof.ComputeBidSet(round, []network.Hash{removed.appendSupersededBid(round)})))
	g.startGeneration(1, roundset.New(round, round))
	g.attestRound(g.settleNextRound(1))
	wiped := g.AddReplica()
	wiped.InstallSnapshot(g.Leader)
	g.connectMember(wiped)
	survivor := g.members[1]
	survivor.service.group = singleReplicaGroup{survivor}

	survivor.service.AddExtraSources([]network.Identity{removed.service.config.Self})
	lost, err := survivor.service.FindLost(t.Context(), false)
	require.NoError(t, err)
	require.Equal(t, segment.Rounds{Bids: roundset.New(round, round)}, lost)
	survivor.requireBidSets(round)
}

// The second gateway was away during the salvage, and lacks only the first of the records that one substitute replaces.
func TestFetchedSubstituteReplacesNoIntactRecord(t *testing.T) {
	g := newTestGroup(t, 0)
	offset, size := g.addAttestation(1, 0)
	g.addAttestation(2, 0)
	g.addMembers(2)
	g.members[0].eraseRange(archiveID, offset, 2*size)
	g.members[1].isDown = true
	_, err := g.members[0].service.FindLost(t.Context(), true)
	require.NoError(t, err)

	g.members[1].eraseRange(archiveID, offset, size)
	require.NoError(t, g.members[1].repairArchive())
	require.Equal(t, 1, g.members[1].countAttestations())
}

func TestRecoveryReportsNoLossAfterATransientFailureOfARemovedGateway(t *testing.T) {
	g := newTestGroup(t, 0)
	g.addMembers(2)
	survivor, removed := g.members[0], g.members[1]
	survivor.service.group = singleReplicaGroup{survivor}
	survivor.eraseSettlements(2)
	require.NoError(t, survivor.Directory.RemoveFile(segment.GetBidsID(2).String()))
	require.NoError(t, survivor.repairArchive())
	removed.isDown = true
	survivor.service.AddExtraSources([]network.Identity{removed.service.config.Self})
	_, err := survivor.service.FindLost(t.Context(), false)
	require.True(t, IsSourceUnreachable(err), "error: %v", err)

	removed.isDown = false
	lost, err := survivor.service.FindLost(t.Context(), false)
	require.NoError(t, err)
	require.True(t, lost.IsEmpty())
	survivor.requireBidSets()
}

func TestRecoveryReportsNoLossOfBidsWhoseReadsFail(t *testing.T) {
	for name, failingIndex := range map[string]int{"local": 0, "at a peer": 1} {
		t.Run(name, func(t *testing.T) {
			g, id := newTestGroup(t, 0), segment.GetBidsID(2)
			g.addMembers(2)
			g.members[failingIndex].breakBlock(id, 0)
			g.members[1-failingIndex].eraseRange(id, 100, 10)
			_, _ = g.members[0].ReadBidHashes(2, 0) // Both stores record what they cannot read.
			_, err := g.members[0].service.FindLost(t.Context(), false)
			require.ErrorContains(t, err, segment.ErrUnreadable.Error())
			lost, err := g.members[0].service.FindLostOrUnreadable(t.Context(), false)
			require.NoError(t, err)
			require.Equal(t, roundset.New(2, 2), lost.Bids)
		})
	}
}

func TestRecoveryFailsIfItCannotOpenAnUnsettledRound(t *testing.T) {
	const round = settledRoundCount + 1
	g := newTestGroup(t, 0)
	g.Submit(g.SealMany(g.NewSealer(round).Encapsulate(g.DeriveKey("trader")), 1)...)
	g.addMembers(1)
	g.members[0].failOpens(segment.GetBidsID(round).String(), syscall.EMFILE)
	_, err := g.members[0].service.FindLost(t.Context(), false)
	require.ErrorIs(t, err, syscall.EMFILE)
}

func TestUnreadableBidSetIsNotCalledExpired(t *testing.T) {
	g := newTestGroup(t, 0)
	g.addMembers(1)
	member := g.members[0]
	member.eraseSettlements(2)
	require.NoError(t, member.repairArchive())
	member.History.Expire(2)
	member.failOpens("history/bid-sets/000000000002", syscall.EIO)
	_, err := member.History.ReadBidSet(t.Context(), 2)
	require.ErrorIs(t, err, segment.ErrIncomplete)
	require.NotErrorIs(t, err, segment.ErrExpired)
}
