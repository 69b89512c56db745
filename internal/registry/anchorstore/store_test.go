package anchorstore

import (
	"errors"
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir/datadirtest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

var marketID = network.Hash{1}

// openStore starts a process whose first live round is firstLiveRound.
func openStore(t *testing.T, disk vfs.FS, firstLiveRound network.Round) *Store {
	store, err := Open(datadirtest.Open(t, disk), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	store.SetFirstLiveRound(firstLiveRound)
	require.NoError(t, store.SaveManifest())
	return store
}

func reopenStore(t *testing.T, store *Store, disk vfs.FS) *Store {
	require.NoError(t, store.directory.Close())
	return openStore(t, disk, 1<<20)
}

func newCopy(round network.Round) (copied anchor.Copy) {
	copied.Signer, copied.Offer.Round = network.Identity{7}, round
	return copied
}

// syncRounds stores a copy of each of rounds, and a denial of the round after each.
func syncRounds(store *Store, rounds ...network.Round) error {
	for _, round := range rounds {
		store.Add(Record{MarketID: marketID, Copy: newCopy(round)})
		store.Add(Record{MarketID: marketID, Denied: roundset.Range{First: round + 1, Last: round + 1}})
	}
	_, err := store.Sync()
	return err
}

func requireRound(t *testing.T, store *Store, round network.Round) {
	t.Helper()
	expected := []Entry{{Copies: []anchor.Copy{newCopy(round)}, IsRecorded: true}, {IsDenied: true, IsRecorded: true}, {IsRecorded: true}}
	require.Equal(t, expected, store.Read(t.Context(), marketID, round, round+1, round+2))
}

func requireUnknown(t *testing.T, store *Store, round network.Round) {
	t.Helper()
	require.Equal(t, []Entry{{}}, store.Read(t.Context(), marketID, round))
}

func TestSyncedRecordsOutlastAFaultAtEveryWrite(t *testing.T) {
	t.Parallel()
	var synced []network.Round
	datadirtest.RunFaults(t, 3, func(disk vfs.FS) error {
		synced = nil
		directory, err := datadirtest.TryOpen(disk)
		if err != nil {
			return err
		}
		defer directory.Close()
		store, err := Open(directory, slog.New(slog.DiscardHandler))
		if err != nil {
			return err
		}
		store.SetFirstLiveRound(1)
		for _, round := range []network.Round{10, 300, 20, 600} {
			if err := errors.Join(store.SaveManifest(), syncRounds(store, round)); err != nil {
				return err
			}
			synced = append(synced, round)
			if err := store.Flush(round+2, 1); err != nil {
				return err
			}
		}
		return nil
	}, func(recovered vfs.FS) {
		store := openStore(t, recovered, 1000)
		defer store.directory.Close()
		for _, round := range synced {
			requireRound(t, store, round)
		}
	})
}

func TestOnlyASignersFirstCopyIsKeptAndAcknowledged(t *testing.T) {
	t.Parallel()
	store, first, second := openStore(t, vfs.NewMem(), 1), Record{MarketID: marketID, Copy: newCopy(5)}, Record{MarketID: marketID, Copy: newCopy(5)}
	second.Copy.Offer.BidCount++
	require.False(t, store.Add(first) || store.Add(second))
	require.Equal(t, []Entry{{QueuedCopies: []anchor.Copy{first.Copy}, IsRecorded: true}}, store.Read(t.Context(), marketID, 5))
	require.NoError(t, syncRounds(store, 5))
	require.True(t, store.Add(first))
	require.False(t, store.Add(second))
	requireRound(t, store, 5)
	require.Empty(t, store.ListRecentCopies(network.Hash{2}, 5))
}

func TestRoundsBeforeTheFirstStartAndPrunedRoundsAreUnknown(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	store := openStore(t, disk, 10)
	require.NoError(t, errors.Join(syncRounds(store, 10, 300, 600), store.Flush(1000, 1)))
	require.NoError(t, store.Prune(func(network.Hash) roundset.Set { return roundset.CollectRounds([]network.Round{200, 600}) }))
	require.NoError(t, errors.Join(store.SaveManifest(), syncRounds(store, 1000), store.Flush(1000, 1)))
	for range 2 {
		requireUnknown(t, store, 9)
		requireUnknown(t, store, 300)
		requireRound(t, store, 10)
		requireRound(t, store, 600)
		store = reopenStore(t, store, disk)
	}
}

func TestDamageMakesRoundsUnknownAndIsRemoved(t *testing.T) {
	t.Parallel()
	for namePart, lostRound := range map[string]network.Round{"archive-0-": 10, ".log": 600, "manifest": 900} {
		disk := vfs.NewMem()
		store := openStore(t, disk, 1)
		require.NoError(t, errors.Join(syncRounds(store, 10), store.Flush(20, 1), syncRounds(store, 300), store.Flush(400, 1), syncRounds(store, 600)))
		names, err := store.directory.ListFiles(Subdirectory)
		require.NoError(t, err)
		for _, name := range names {
			if strings.Contains(name, namePart) {
				require.NoError(t, faultfs.RewriteFile(disk, store.directory.Join(Subdirectory, name), func(data []byte) []byte { data[20]++; return data }))
			}
		}
		damage, err := Verify(store.directory)
		require.NoError(t, err)
		require.NotEmpty(t, damage, namePart)

		store = reopenStore(t, store, disk)
		requireUnknown(t, store, lostRound)
		require.NoError(t, errors.Join(store.Scrub(t.Context()), store.SaveManifest()))
		datadirtest.RequireNoDamage(t, store.directory, Verify)
		requireUnknown(t, reopenStore(t, store, disk), lostRound)
	}
}

func TestFilesOfFormat4AreImported(t *testing.T) {
	t.Parallel()
	disk, fixture := vfs.NewMem(), networktest.New(t, networktest.Options{Gateways: 1})
	store, own, other := openStore(t, disk, 1), newCopy(5), newCopy(5)
	own.Signer, own.Offer.Gateway, other.Offer.Gateway = store.directory.Self, fixture.Gateways[0].Member.Identity, fixture.Gateways[0].Member.Identity
	for name, file := range map[string]*peerpb.Countersignatures{
		"countersignatures": {Countersignatures: [][]byte{anchor.EncodeMessage(own.Countersignature)}},
		"copies-5":          {Copies: [][]byte{anchor.EncodeMessage(other)}},
	} {
		data, err := proto.Marshal(file)
		require.NoError(t, errors.Join(err, store.directory.WriteFile(Subdirectory+"/"+name, data)))
	}
	require.NoError(t, store.ImportLegacyFiles(fixture.Chain))
	require.Equal(t, []Entry{{Copies: []anchor.Copy{other, own}}}, reopenStore(t, store, disk).Read(t.Context(), fixture.Chain.ID, 5))
}
