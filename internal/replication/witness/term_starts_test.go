package witness

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func newTermRecord(terms ...uint64) *record {
	result := &record{Number: 1, GroupId: 1}
	for _, term := range terms {
		result.TermStarts = append(result.TermStarts, &peerpb.TermStart{Number: 1, GroupId: 1, Term: term, Index: 10 * term})
	}
	return result
}

func TestKeypersReturnTheTermStartsThatEnoughOfThemHold(t *testing.T) {
	// The last keyper lies.
	selected := selectSupportedValues([]*record{newTermRecord(2, 3), newTermRecord(2, 3, 4), newTermRecord(5, 5)}, 2)
	require.Equal(t, getTermStarts(newTermRecord(2, 3)), getTermStarts(selected))
}

// mergeElections returns the record after the leaders of terms 2 to 200 have reported. Each of lastTerms is that of a voter that then stays down.
func mergeElections(lastTerms ...uint64) (merged *record) {
	for term := uint64(2); term <= 200; term++ {
		report := newTermRecord(term)
		report.Term, report.Index = term, 10*term
		report.Synced = map[string]*peerpb.LogPosition{network.Identity{}.String(): {Term: term, Index: 10 * term}}
		for _, lastTerm := range lastTerms {
			position := &peerpb.LogPosition{}
			// A voter's last term ends before its progress is reported.
			if term < lastTerm {
				position.Term, position.Index = term, 10*term
			}
			report.Synced[network.Identity{byte(lastTerm)}.String()] = position
		}
		merged = mergeRecords(merged, report)
	}
	return merged
}

// A rebuild from the leader of term 1 needs the start of term 2 to drop the entries that were replaced.
func TestRecordKeepsTheStartOfADeposedLeadersSuccessor(t *testing.T) {
	lastTerms := []uint64{1, 50, 100}
	merged := mergeElections(lastTerms...)
	claimed := mergeRecords(merged, newClaimedRecord(2, 1))
	for name, actual := range map[string]*record{
		"reported":                merged,
		"relearned":               selectSupportedValues([]*record{merged, merged}, 2),
		"claimed":                 claimed,
		"claimed at a stale node": mergeRecords(newTermRecord(20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31), claimed),
	} {
		require.NoError(t, checkRecord(actual), name)
		for _, lastTerm := range append(lastTerms, 200-recentTermStartCount) {
			require.Contains(t, getTermStarts(actual), getTermStarts(newTermRecord(lastTerm + 1))[0], name)
		}
	}
}

// The non-voting gateway stops in term 1, and the removed one as a voter in term 50. Three voters are absent too.
func TestRecordKeepsTheStartThatANonVotingGatewayNeeds(t *testing.T) {
	leader, nonVoting, removed := network.Identity{1}, network.Identity{2}, network.Identity{3}
	voterLastTerms := []uint64{100, 120, 140}
	var merged *record
	mergeReport := func(term uint64, peers ...network.Identity) {
		getPosition := func(lastTerm uint64) raftlog.Position {
			if term < lastTerm {
				return raftlog.Position{Term: term, Index: 10 * term}
			}
			return raftlog.Position{}
		}
		checkpoint := replication.Checkpoint{
			Generation: replication.Generation{Number: 1, GroupID: 1}, Committed: getPosition(math.MaxUint64),
			Synced: map[string]raftlog.Position{leader.String(): getPosition(math.MaxUint64)},
		}
		for _, lastTerm := range voterLastTerms {
			checkpoint.Synced[network.Identity{byte(lastTerm)}.String()] = getPosition(lastTerm)
		}
		if term < 80 {
			checkpoint.Synced[removed.String()] = getPosition(50)
		}
		report := newRecord(checkpoint)
		report.TermStarts, report.NonVoterIndexes = newTermRecord(term).GetTermStarts(), listNonVoterIndexes(checkpoint, peers)
		merged = mergeRecords(merged, report)
	}
	for term := uint64(2); term <= 200; term++ {
		mergeReport(term, leader, nonVoting, removed)
	}
	claimed := mergeRecords(merged, newClaimedRecord(2, 1))
	for name, actual := range map[string]*record{
		"reported":                merged,
		"relearned":               selectSupportedValues([]*record{merged, merged}, 2),
		"claimed":                 claimed,
		"claimed at a stale node": mergeRecords(newTermRecord(20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31), claimed),
	} {
		require.NoError(t, checkRecord(actual), name)
		for _, lastTerm := range append(voterLastTerms, 1, 50) {
			require.Contains(t, getTermStarts(actual), getTermStarts(newTermRecord(lastTerm + 1))[0], name)
		}
	}
	// A retired gateway is no peer.
	mergeReport(201, leader, nonVoting)
	require.Equal(t, map[uint64]uint64{getNonVoterKey(nonVoting): 0}, merged.GetNonVoterIndexes())
}

// Non-voting gateway n stops in term 2n, so a rebuild from it needs the start of term 2n+1.
func TestRecordKeepsTheStartsOfMoreThanTenAbsentGateways(t *testing.T) {
	requireStarts := func(t require.TestingT, absentCount uint64) {
		var merged *record
		for term := uint64(2); term <= 200; term++ {
			report := newTermRecord(term)
			report.Term, report.Index, report.NonVoterIndexes = term, 10*term, map[uint64]uint64{}
			report.Synced = map[string]*peerpb.LogPosition{network.Identity{}.String(): {Term: term, Index: 10 * term}}
			for key := uint64(1); key <= absentCount; key++ {
				report.NonVoterIndexes[key] = 10 * min(term, 2*key)
			}
			merged = mergeRecords(merged, report)
		}
		for key := uint64(1); key <= absentCount; key++ {
			require.Contains(t, getTermStarts(merged), getTermStarts(newTermRecord(2*key + 1))[0])
		}
	}
	requireStarts(t, unsyncedTermStartCount)
	knownbug.ExpectFailure(t, "the bounded record lacks the start that one absent gateway needs", func(t require.TestingT) {
		requireStarts(t, unsyncedTermStartCount+1)
	})
}
