package repair

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/repair/salvage"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// serveOutdatedRead answers an outdated member's raw read of the archive with the bytes of its file, of whichever history.
func (m *testMember) serveOutdatedRead(encoded []byte) (data []byte, isServed bool) {
	var request chunkRequest
	size, err := binary.Decode(encoded, binary.BigEndian, &request)
	if !m.isOutdated || err != nil || len(encoded) == size || request.ID != archiveID {
		return nil, false
	}
	m.rewriteSegment(archiveID, func(file []byte) []byte {
		rest := file[min(int(request.Offset), len(file)):]
		data = append(data, rest[:min(len(rest), int(request.MaxBytes))]...)
		return file
	})
	return data, true
}

// addOutdatedRejoinedMember returns an upgraded member. Its outdated peer has settled round with other bids, and then rejoined from a snapshot.
func (g *testGroup) addOutdatedRejoinedMember(round network.Round) (upgraded *testMember) {
	g.addMembers(1)
	outdated := g.members[0]
	outdated.isOutdated = true
	require.NoError(g.t, outdated.History.FinalizeRound(proof.ComputeBidSet(round, []network.Hash{outdated.appendSupersededBid(round)})))
	g.startGeneration(1, roundset.New(round, round))
	g.anchorRound(g.settleNextRound(1))
	g.addMembers(1)
	outdated.InstallSnapshot(g.Leader)
	require.NoError(g.t, outdated.History.Sync())
	return g.members[1]
}

func TestSalvageCopiesNoSupersededRecordOfAnOutdatedPeer(t *testing.T) {
	const round = settledRoundCount + 1
	member := newTestGroup(t, 0).addOutdatedRejoinedMember(round)
	member.eraseSettlements(round)
	for _, other := range member.group.members {
		other.eraseSettlements(2) // With a substitute in the segment, the running hash refutes no record.
	}

	err := member.repairArchive()
	if actual, readErr := member.History.ReadBidSet(t.Context(), round); readErr == nil {
		require.Equal(t, member.group.sets[round], actual)
	}
	require.Error(t, err, "only an operator may give up the peer's record")
	_, err = member.service.FindLost(t.Context(), false)
	require.ErrorIs(t, err, salvage.ErrOutdatedPeer)

	lost, err := member.service.FindLostOrUnreadable(t.Context(), false)
	require.NoError(t, err)
	require.True(t, lost.IsEmpty())
	member.requireBidSets()
}

func TestOutdatedPeerWithoutTheLostRecordDoesNotBlockASalvage(t *testing.T) {
	member := newTestGroup(t, 0).addOutdatedRejoinedMember(settledRoundCount + 1)
	for _, other := range member.group.members {
		other.eraseSettlements(2)
	}
	require.NoError(t, member.repairArchive())
	member.requireBidSets()
}
