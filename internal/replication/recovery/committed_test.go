package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
)

func FuzzParseCommittedTerms(f *testing.F) {
	generation := membership.Generation{Number: 1, GroupID: 2}
	f.Add(CommittedTerms{3: 4, 5: 6}.Encode(generation))
	f.Add(CommittedTerms{3: 4}.Encode(membership.Generation{Number: 1, GroupID: 3}))
	f.Add([]byte{1})
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, data []byte) {
		if terms, err := ParseCommittedTerms(data, generation); err == nil {
			actual, err := ParseCommittedTerms(terms.Encode(generation), generation)
			require.NoError(t, err)
			require.Equal(t, terms, actual)
			actual, err = ParseCommittedTerms(terms.Encode(generation), membership.Generation{Number: 1, GroupID: 3})
			require.NoError(t, err)
			require.Empty(t, actual)
		}
	})
}

func FuzzParseEntryID(f *testing.F) {
	valid := AppendEntryID(nil, membership.Generation{Number: 1, GroupID: 2}, raftlog.Position{Term: 3, Index: 4})
	f.Add(valid)
	f.Add(valid[1:])
	f.Fuzz(func(t *testing.T, data []byte) {
		entry, isValid := ParseEntryID(data)
		require.Equal(t, len(data) >= len(valid), isValid)
		if isValid {
			require.Equal(t, data[:len(valid)], AppendEntryID(nil, entry.Generation, entry.Committed))
		}
	})
}
