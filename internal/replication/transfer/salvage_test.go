package transfer

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
)

// parseEntries reads one digit per entry, its term. A following "e" makes the entry empty.
func parseEntries(text string) (entries []*raftpb.Entry) {
	for _, character := range text {
		if character == 'e' {
			entries[len(entries)-1].Data = nil
		} else {
			entries = append(entries, &raftpb.Entry{Index: new(uint64(len(entries) + 1)), Term: new(uint64(character - '0')), Data: []byte{1}})
		}
	}
	return entries
}

func TestSalvageIgnoresOnlyEmptyEntriesOfANewerLog(t *testing.T) {
	for name, test := range map[string]struct {
		own, other   string
		appliedIndex int
		expected     bool
	}{
		"same log":                        {"111", "111", 1, false},
		"shorter log":                     {"111", "11", 2, false},
		"older term":                      {"12e", "1111", 1, false},
		"one more command":                {"11", "111", 1, true},
		"elections":                       {"11", "112e3e", 1, false},
		"elections after the applied one": {"11", "112e3e", 2, false},
		"different elections":             {"112e", "113e4e", 1, false},
		"command between elections":       {"11", "112e23e", 1, true},
		"command in place of an election": {"12e", "113e", 1, true},
		"applied beyond the own log":      {"11", "1112e", 3, true},
		"applied up to its end":           {"11", "111", 3, true},
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem, metadata, other := vfs.NewMem(), raftlog.Metadata{RaftID: 1}, parseEntries(test.other)
			require.NoError(t, raftlog.Create(fileSystem, "/log", metadata))
			own, err := raftlog.Open(fileSystem, "/log", 1<<20)
			require.NoError(t, err)
			defer own.Close()
			require.NoError(t, own.SyncRecovered())
			require.NoError(t, own.Append(metadata, parseEntries(test.own)))
			fetchEntry := func(index uint64) ([]*raftpb.Entry, error) {
				return other[min(int(index)-1, len(other)):min(int(index), len(other))], nil
			}
			applied := raftlog.Position{Term: other[test.appliedIndex-1].GetTerm(), Index: uint64(test.appliedIndex)}
			isNewer, err := hasNewerCommands(fetchEntry, applied, own)
			require.NoError(t, err)
			require.Equal(t, test.expected, isNewer)
		})
	}
}
