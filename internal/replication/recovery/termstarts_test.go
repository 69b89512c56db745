package recovery

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

func TestAppliedTermStartsAreTheLastOnesOfTheGeneration(t *testing.T) {
	// Term T has the indexes 3T-2 to 3T. A rebuild starts term 3.
	const lastTerm, rebuildTerm = 20, 3
	var entries []*raftpb.Entry
	for index := uint64(1); index <= 3*lastTerm; index++ {
		entries = append(entries, &raftpb.Entry{Index: new(index), Term: new((index + 2) / 3), Type: raftpb.EntryNormal.Enum()})
	}
	entries[3*rebuildTerm-3].Type = raftpb.EntryConfChange.Enum()
	generation := membership.Generation{Number: 2, GroupID: 7}
	listStarts := func(firstTerm, lastTerm uint64) (starts []TermStart) {
		for term := firstTerm; term <= lastTerm; term++ {
			starts = append(starts, TermStart{generation, raftlog.Position{Term: term, Index: 3*term - 2}})
		}
		return starts
	}
	log := newTermStartLog(t, entries)
	loadStarts := func(index, term uint64) []TermStart {
		var loaded TermStarts
		loaded.LoadApplied(log, &peerpb.ReplicationAppliedState{
			Index: index, Term: term, Membership: &peerpb.ReplicationMembership{Generation: generation.Number, GroupId: generation.GroupID},
		})
		return loaded.ListApplied()
	}
	var batched TermStarts
	for index := uint64(3*rebuildTerm - 2); index <= 3*lastTerm; index++ {
		term := entries[index-1].GetTerm()
		expected := listStarts(max(rebuildTerm, term+1-min(term, MaxTermStartCount)), term)
		require.Equal(t, expected, loadStarts(index, term), "loaded at index %d", index)
		var whole TermStarts
		whole.RecordApplied(generation, 0, entries[:index])
		require.Equal(t, expected, whole.ListApplied(), "applied in one batch through index %d", index)
		batched.RecordApplied(generation, entries[index-2].GetTerm(), entries[index-1:index])
		require.Equal(t, expected, batched.ListApplied(), "applied singly through index %d", index)
	}
	require.Empty(t, loadStarts(3*lastTerm, lastTerm+1), "the log lacks the applied entry")
	log.Compact(3*15 - 3)
	require.Equal(t, listStarts(15, lastTerm), loadStarts(3*lastTerm, lastTerm))
	log.Compact(3*15 - 2)
	require.Equal(t, listStarts(16, lastTerm), loadStarts(3*lastTerm, lastTerm))
}

func newTermStartLog(t *testing.T, entries []*raftpb.Entry) *raftlog.Log {
	fileSystem := vfs.NewMem()
	require.NoError(t, raftlog.Create(fileSystem, "log", raftlog.Metadata{RaftID: 1}))
	log, err := raftlog.Open(fileSystem, "log", 1<<20)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	require.NoError(t, log.Append(log.GetMetadata(), entries))
	return log
}
