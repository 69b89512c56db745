package witness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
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

// A rebuild from the leader of term 1 needs the start of term 2 to drop the entries that were replaced.
func TestRecordKeepsTheStartOfADeposedLeadersSuccessor(t *testing.T) {
	first := newTermRecord(2)
	merged := first
	for offset := range uint64(maxTermStartCount) {
		merged = mergeRecords(merged, newTermRecord(3+offset))
	}
	require.NotEmpty(t, getTermStarts(merged))
	knownbug.ExpectFailure(t, "later terms displace the start", func(t require.TestingT) {
		require.Contains(t, getTermStarts(merged), getTermStarts(first)[0])
	})
}
