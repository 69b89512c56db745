package segment

import (
	"errors"
	"path"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
)

// openStoreWithBids returns a store with three bids in testRound, and its view.
func openStoreWithBids(t *testing.T) (*Store, View) {
	s := openStore(t, vfs.NewMem())
	require.NoError(t, appendBids(s, 0, 3))
	require.NoError(t, s.Sync())
	return s, View{Sequence: s.GetSequence(), Extents: map[ID]Extent{testID: s.GetExtent(testID)}}
}

func isQuarantined(t *testing.T, s *Store) bool {
	names, err := s.directory.ListFiles(DefaultRoot)
	require.NoError(t, err)
	_, err = s.directory.FS.Stat(s.directory.Join(DefaultRoot, names[len(names)-1], path.Base(testID.String())))
	return err == nil
}

func TestQuarantinedRoundsReturnWithTheirReplica(t *testing.T) {
	s, view := openStoreWithBids(t)
	rebuilt := View{Sequence: 1, Fork: Fork{ID: 1}}
	for range 2 {
		require.NoError(t, s.Load(View{}))
		require.NoError(t, s.QuarantineDivergedRounds(rebuilt))
		require.NoError(t, s.Load(View{}))
		require.True(t, isQuarantined(t, s))
		require.NoError(t, s.Load(view))
		_, err := s.directory.FS.Stat(s.directory.Join(testID.String()))
		require.NoError(t, err)
		require.NoError(t, s.Repair(t.Context(), testID, nil))
		requireBidCount(t, s, 3)
	}
}

// The round was open at the first recovery, and settled at the second.
func TestMarkedRoundIsQuarantinedAfterTwoRecoveries(t *testing.T) {
	s, _ := openStoreWithBids(t)
	fork := Fork{ID: 2, PreviousID: 1, SettledThrough: testRound}
	require.NoError(t, s.QuarantineDivergedRounds(View{Fork: fork, Incomplete: roundset.New(testRound, testRound)}))
	require.True(t, isQuarantined(t, s))
}

func TestRoundsAreQuarantinedIfTheGroupIsRebuiltWithoutHistory(t *testing.T) {
	s, _ := openStoreWithBids(t)
	require.NoError(t, s.QuarantineUnnamedRounds(1))
	require.False(t, isQuarantined(t, s))
	require.NoError(t, s.Load(View{}))
	require.NoError(t, s.QuarantineUnnamedRounds(1))
	require.True(t, isQuarantined(t, s))
}

// The group has kept two of the three bids, and will overwrite the third.
func TestExtraBidsAreKeptIfTheirRoundCannotBeCopied(t *testing.T) {
	var isFailing atomic.Bool
	s := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isRead := operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt; isRead && isFailing.Swap(false) {
			return syscall.EIO
		}
		return nil
	})))
	require.NoError(t, appendBids(s, 0, 2))
	view := View{Sequence: s.GetSequence(), Extents: map[ID]Extent{testID: s.GetExtent(testID)}}
	require.NoError(t, errors.Join(appendBids(s, 2, 3), s.Sync(), s.Load(view)))
	expected, err := s.directory.ReadRawFile(testID.String())
	require.NoError(t, err)

	isFailing.Store(true)
	require.NoError(t, s.QuarantineUnnamedRounds(1))
	s.StartFork(1, 0)
	require.NoError(t, errors.Join(appendBids(s, 10, 11), s.Sync()))
	names, err := s.directory.ListFiles(DefaultRoot)
	require.NoError(t, err)
	actual, err := s.directory.ReadRawFile(path.Join(DefaultRoot, names[len(names)-1], path.Base(testID.String())))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	hashes, err := s.ReadBidHashes(t.Context(), testRound, 0)
	require.NoError(t, err)
	require.Len(t, hashes, 3)
}
