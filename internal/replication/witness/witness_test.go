package witness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func newClaimedRecord(number uint64, firstRound network.Round) *record {
	return Claim{Generation: replication.Generation{Number: number, GroupID: 1}, firstUncertainRound: firstRound}.newRecord()
}

func TestSurvivorOfAnOlderGenerationMarksFromTheFirstLaterStart(t *testing.T) {
	var merged *record
	for number := uint64(1); number <= 2*maxStartCount; number++ {
		merged = mergeRecords(merged, newClaimedRecord(number, network.Round(100*number)))
		require.Equal(t, network.Round(100), findFirstUncertainRound(merged, 0, 1e6))
		require.Equal(t, network.Round(100*number), findFirstUncertainRound(merged, number-1, 1e6))
		require.Equal(t, network.Round(1e6), findFirstUncertainRound(merged, number, 1e6))
	}
	require.NoError(t, checkRecord(merged))
}

func TestSecondFoundingReplacesNoRecord(t *testing.T) {
	working := &record{GroupId: 1, Term: 2, Index: 3}
	require.True(t, proto.Equal(working, mergeRecords(working, &record{GroupId: 9, Term: 9, Index: 9})))
}

func TestNewLeaderKeepsWhatAnAbsentVoterHadSynced(t *testing.T) {
	earlier := &record{GroupId: 1, Term: 2, Index: 30, Synced: map[string]*peerpb.LogPosition{"absent": {Index: 30}, "removed": {Index: 30}}}
	later := &record{GroupId: 1, Term: 3, Index: 31, Synced: map[string]*peerpb.LogPosition{"absent": {}, "leader": {Term: 3, Index: 31}}}
	for _, merged := range []*record{mergeRecords(earlier, later), mergeRecords(later, earlier)} {
		require.Len(t, merged.GetSynced(), 2)
		require.NotContains(t, merged.GetSynced(), "removed")
		require.EqualValues(t, 30, merged.GetSynced()["absent"].GetIndex())
	}
}

// An announcement has no voters, and usually reaches an entry before the leader's report of it.
func TestLeadersVotersReplaceThoseThatAnAnnouncementHasInherited(t *testing.T) {
	newReport := func(index uint64, voter string) *record {
		return &record{GroupId: 1, Term: 2, Index: index, Synced: map[string]*peerpb.LogPosition{voter: {Term: 2, Index: index}}}
	}
	for _, announcedIndex := range []uint64{40, 41} {
		announced, report := mergeRecords(newReport(30, "removed"), &record{GroupId: 1, Term: 2, Index: announcedIndex}), newReport(40, "added")
		for _, merged := range []*record{mergeRecords(announced, report), mergeRecords(report, announced)} {
			require.Equal(t, getCheckpoint(report).Synced, getCheckpoint(merged).Synced)
		}
	}
}

func TestClaimKeepsTheVotersAndTermStartsUntilTheFirstReport(t *testing.T) {
	previous := &record{GroupId: 1, Term: 2, Index: 30, Synced: map[string]*peerpb.LogPosition{"removed": {Term: 2, Index: 30}}}
	for term := range uint64(reportedTermStartCount + 1) {
		previous.TermStarts = append(previous.TermStarts, &peerpb.TermStart{GroupId: 1, Term: 3 + term, Index: 31 + term})
	}
	claim := Claim{Generation: replication.Generation{Number: 1, GroupID: 2}, previousVoters: []string{"removed"}}
	claimed := mergeRecords(previous, claim.newRecord())
	require.Equal(t, map[string]raftlog.Position{"removed": {}}, getCheckpoint(claimed).Synced)
	require.Len(t, claimed.GetTermStarts(), len(previous.GetTermStarts()))

	announced := mergeRecords(claimed, &record{Number: 1, GroupId: 2, Term: 20, Index: 51})
	report := &record{Number: 1, GroupId: 2, Term: 20, Index: 50, Synced: map[string]*peerpb.LogPosition{"leader": {Term: 20, Index: 50}}}
	for _, earlier := range []*record{claimed, announced} {
		require.Equal(t, getCheckpoint(report).Synced, getCheckpoint(mergeRecords(earlier, report)).Synced)
		require.Equal(t, getCheckpoint(report).Synced, getCheckpoint(mergeRecords(report, earlier)).Synced)
	}
}

func TestLostRevocations(t *testing.T) {
	const survivorNumber, traderRevision = 5, 10
	for _, test := range []struct {
		name                 string
		generation, revision uint64
		isLost               bool
	}{
		{"after the survivor's log", survivorNumber, traderRevision + 1, true},
		{"before a new enrolment", survivorNumber, traderRevision - 1, false},
		{"in a later generation, which counts its own revisions", survivorNumber + 1, 1, true},
		{"in an earlier generation", survivorNumber - 1, traderRevision + 1, false},
	} {
		copied := &revocation{Generation: test.generation, Revision: test.revision}
		require.Equal(t, test.isLost, isMissing(copied, survivorNumber, traderRevision), test.name)
	}
}

func TestSteadyBidsFindTheirRoundsReserved(t *testing.T) {
	r := newReserver(time.Second)
	require.False(t, r.requestRounds([]network.Round{3600}))
	for closed := range network.Round(100) {
		r.confirmRounds(r.requestThrough(closed))
		require.True(t, r.requestRounds([]network.Round{closed + 15, closed + 3601}))
	}
	require.False(t, r.requestThrough(100).Contains(1000))
	r.forgetConfirmations()
	require.False(t, r.requestRounds([]network.Round{3600}))
}

func FuzzMergeRequest(f *testing.F) {
	seed, err := proto.Marshal(&peerpb.GenerationRequest{Record: newClaimedRecord(7, 70), ReservedRounds: []uint64{1, 30, 90, 119}})
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var request peerpb.GenerationRequest
		if proto.Unmarshal(data, &request) != nil || checkRecord(request.GetRecord()) != nil {
			return
		}
		own := newClaimedRecord(5, 50)
		merged := mergeRecords(own, request.GetRecord())
		require.NoError(t, checkRecord(merged))
		require.GreaterOrEqual(t, getGeneration(merged).Compare(getGeneration(own)), 0)
		require.LessOrEqual(t, findFirstUncertainRound(merged, 4, 100), network.Round(50))

		bounds := request.GetReservedRounds()
		rounds := decodeRounds(bounds)
		require.LessOrEqual(t, len(rounds), 2*maxRangeCount)
		for ; len(bounds) >= 2; bounds = bounds[2:] {
			require.Empty(t, roundset.New(network.Round(bounds[0]), min(network.Round(bounds[1]), roundset.MaxRound)).Subtract(rounds))
		}
	})
}
