package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

func TestFenceBoundariesAreThoseOfTheLatestFences(t *testing.T) {
	// Each fence is followed by an ordinary election.
	var entries []*raftpb.Entry
	const lastIndex = 2*MaxFenceBoundaryCount + 1
	for index := uint64(2); index <= lastIndex; index++ {
		entries = append(entries, &raftpb.Entry{Index: new(index), Term: new(index/2<<20 + index%2)})
	}
	boundaries := ListFenceBoundaries(&peerpb.ReplicationAppliedState{Index: 1, Term: 1}, entries)
	require.Len(t, boundaries, MaxFenceBoundaryCount)
	for offset, boundary := range boundaries {
		expected := entries[len(entries)-1-MaxFenceBoundaryCount+offset]
		require.Equal(t, expected.GetIndex(), boundary.GetIndex())
		require.Equal(t, expected.GetTerm(), boundary.GetTerm())
	}
}
