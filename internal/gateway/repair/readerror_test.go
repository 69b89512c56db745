package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
)

// attestationCount records reach from the first block of the archive into the third.
const attestationCount = 100

func newAttestedGroup(t *testing.T, memberCount int) *testGroup {
	g := newTestGroup(t, 0)
	for round := range (segment.Rounds{Bids: roundset.New(1, attestationCount)}).All() {
		g.attestRound(round.Round)
	}
	g.addMembers(memberCount)
	return g
}

func (m *testMember) breakBlock(id segment.ID, offset int64) *faultfs.PageCacheFS {
	disk := faultfs.NewPageCacheFS(m.Directory.FS, id.String())
	disk.BreakBlock(offset)
	m.Directory.FS = disk
	return disk
}

func (m *testMember) eraseSecondBlock() {
	m.eraseRange(archiveID, datadir.BlockSize, datadir.BlockSize)
}

func (m *testMember) countAttestations() (count int) {
	rounds, err := m.ReadAttestations(1, attestationCount)
	require.NoError(m.group.t, err)
	for _, attestations := range rounds {
		count += len(attestations)
	}
	return count
}

func TestReadErrorsCauseNoSalvage(t *testing.T) {
	for name, failingIndex := range map[string]int{"local": 0, "at a peer": 1} {
		t.Run(name, func(t *testing.T) {
			g := newAttestedGroup(t, 2)
			disk := g.members[failingIndex].breakBlock(archiveID, datadir.BlockSize)
			g.members[1-failingIndex].eraseSecondBlock()
			require.Error(t, g.members[0].repairArchive())
			_, err := g.members[0].service.FindLost(t.Context(), true)
			require.ErrorContains(t, err, "--discard-lost-rounds")

			disk.HealBlocks()
			for _, member := range g.members {
				require.NoError(t, member.repairArchive())
				require.Equal(t, attestationCount, member.countAttestations())
			}
		})
	}
}

func TestOperatorSalvagesPastReadErrorsAndTheRecordsReturn(t *testing.T) {
	g := newAttestedGroup(t, 1)
	member := g.members[0]
	disk := member.breakBlock(archiveID, datadir.BlockSize)
	lost, err := member.service.FindLostOrUnreadable(t.Context(), false)
	require.NoError(t, err)
	require.True(t, lost.IsEmpty())
	member.requireBidSets()
	require.Less(t, member.countAttestations(), attestationCount)

	disk.HealBlocks()
	member.service.repeatSalvages(t.Context())
	require.Equal(t, attestationCount, member.countAttestations())
}

// The second gateway was away during the salvage, and has the only copy.
func TestSubstitutesDestroyNoRecordsThatAreUnreadableForAWhile(t *testing.T) {
	g := newAttestedGroup(t, 2)
	g.members[0].eraseSecondBlock()
	g.members[1].isDown = true
	_, err := g.members[0].service.FindLost(t.Context(), true)
	require.NoError(t, err)

	g.members[1].isDown = false
	disk := g.members[1].breakBlock(archiveID, datadir.BlockSize)
	require.NoError(t, g.members[1].repairArchive())
	disk.HealBlocks()
	for _, index := range []int{1, 0} {
		g.members[index].service.repeatSalvages(t.Context())
		require.Equal(t, attestationCount, g.members[index].countAttestations())
	}
}

func TestRoundWithReadErrorsIsNotIndexedAsLost(t *testing.T) {
	g, id := newTestGroup(t, 0), segment.GetBidsID(2)
	g.addMembers(1)
	g.members[0].breakBlock(id, 0)
	wiped := g.AddReplica()
	wiped.InstallSnapshot(g.Leader)
	g.connectMember(wiped)
	g.members[1].service.lostRounds.Store(new(roundset.New(2, 2)))
	g.members[1].service.indexLostRounds(t.Context())
	require.True(t, wiped.History.GetIndex().GetUnindexedRounds().Contains(2))
}
