package witness

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/quorum"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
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
	require.Equal(t, decodeTermStarts(newTermRecord(2, 3).GetTermStarts()), decodeTermStarts(selected.GetTermStarts()))
}

func TestAllTermStartsFitIntoARegister(t *testing.T) {
	const highest = math.MaxUint64
	starts := slices.Repeat([]*peerpb.TermStart{{Number: highest, GroupId: highest, Term: highest, Index: highest}}, replication.MaxTermStartCount)
	require.LessOrEqual(t, proto.Size(&peerpb.TermStarts{Starts: starts}), quorum.MaxValueSize)
}
