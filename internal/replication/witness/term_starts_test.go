package witness

import (
	"testing"

	"github.com/stretchr/testify/require"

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

func TestRecordKeepsTheStartThatANonVotingGatewayNeeds(t *testing.T) {
	starts := getTermStarts(mergeElections())
	require.NotEmpty(t, starts)
	knownbug.ExpectFailure(t, "the record lacks that gateway's progress, so later terms displace the start", func(t require.TestingT) {
		require.Contains(t, starts, getTermStarts(newTermRecord(2))[0])
	})
}
