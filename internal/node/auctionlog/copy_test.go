package auctionlog

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction/auctiontest"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir/datadirtest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// newSource returns a log of four records: a key, and the creation, the postponement and the lock of "tender".
func newSource(t testing.TB) *auctiontest.Log {
	source := auctiontest.New(t, networktest.New(t, networktest.Options{}))
	source.CommitCommands(2, source.NewCreate("tender", 20, 30), source.NewCreate("other", 200, 300))
	source.CommitCommands(3, source.NewChange("tender", auction.ActionPostpone, 40, 50))
	source.CommitLocks(40)
	return source
}

func openCopy(t testing.TB, data *datadir.Directory, source *auctiontest.Log) *Copy {
	local, err := Open(data, func() *network.Chain { return source.Chain })
	require.NoError(t, err)
	require.NoError(t, local.Replay(t.Context()))
	return local
}

func TestHistoryVerifiesAfterRestart(t *testing.T) {
	source, data := newSource(t), datadirtest.Open(t, vfs.NewMem())
	require.NoError(t, openCopy(t, data, source).Append(t.Context(), source.Records...))
	local := openCopy(t, data, source)
	excerpts, err := local.ReadHistory(source.Chain.MarketID, "tender")
	require.NoError(t, err)
	verified, err := auction.VerifyHistory(source.Chain, "tender", excerpts)
	require.NoError(t, err)
	require.Equal(t, source.FindAuction("tender"), verified)
	_, err = local.ReadHistory(source.Chain.MarketID, "absent")
	require.ErrorIs(t, err, auction.ErrUnknown)
	datadirtest.RequireNoDamage(t, data, Verify)
}

func TestEmptyLogWritesNothing(t *testing.T) {
	data := datadirtest.Open(t, vfs.NewMem())
	syncCount := data.GetSyncCount()
	require.NoError(t, openCopy(t, data, newSource(t)).Sync())
	require.Equal(t, syncCount, data.GetSyncCount())
}

func TestAppendRefusesInvalidRecords(t *testing.T) {
	source := newSource(t)
	local := openCopy(t, datadirtest.Open(t, vfs.NewMem()), source)
	unfinished := *source.Records[1]
	unfinished.CommitteeVotes = unfinished.CommitteeVotes[1:]
	require.ErrorContains(t, local.Append(t.Context(), source.Records[0], &unfinished), "committee votes")
	require.ErrorIs(t, local.Append(t.Context(), source.Records[2]), auction.ErrConflict)
	require.EqualValues(t, 1, local.GetIndex())

	require.NoError(t, local.Append(t.Context(), source.Records...))
	fork := source.Records[3].Record
	fork.Round++
	require.ErrorContains(t, local.Append(t.Context(), source.Finalize(&fork)), "another final record")
}

func TestReplayWaitsForRoster(t *testing.T) {
	source, data := newSource(t), datadirtest.Open(t, vfs.NewMem())
	chain := source.Chain
	source.CreateMarket("second", source.NewNode(network.RoleGateway, 10))
	source.CommitCommands(41, source.NewCreate("late", 200, 300))
	require.NoError(t, openCopy(t, data, source).Append(t.Context(), source.Records...))

	local, err := Open(data, func() *network.Chain { return chain })
	require.NoError(t, err)
	require.NoError(t, local.Replay(t.Context()))
	require.EqualValues(t, 4, local.GetIndex())
	require.False(t, local.isReplayed())
	chain = source.Chain
	require.NoError(t, local.Replay(t.Context()))
	require.NoError(t, local.WaitReplayed(t.Context()))
	require.EqualValues(t, 5, local.GetIndex())
}

func TestAppendedRecordsSurvivePowerLoss(t *testing.T) {
	source := newSource(t)
	var acknowledgedIndex uint64
	datadirtest.RunFaults(t, 2, func(fileSystem vfs.FS) error {
		acknowledgedIndex = 0
		data, err := datadirtest.TryOpen(fileSystem)
		if err != nil {
			return err
		}
		defer data.Close()
		local, err := Open(data, func() *network.Chain { return source.Chain })
		if err != nil {
			return err
		}
		for _, record := range source.Records {
			if err := local.Append(t.Context(), record); err != nil {
				return fmt.Errorf("append record %d: %w", record.Index, err)
			}
			acknowledgedIndex = record.Index
		}
		return nil
	}, func(recovered vfs.FS) {
		data := datadirtest.Open(t, recovered)
		defer data.Close()
		require.GreaterOrEqual(t, openCopy(t, data, source).GetIndex(), acknowledgedIndex)
	})
}

// BenchmarkReplay replays 200 records of one command each, with the votes of 43 keypers.
func BenchmarkReplay(b *testing.B) {
	source := auctiontest.New(b, networktest.New(b, networktest.Options{Keypers: 64, Registries: 5}))
	for index := range network.Round(200) {
		source.CommitCommands(2, source.NewCreate(fmt.Sprint("lot-", index), 100+index, 100+index))
	}
	data := datadirtest.Open(b, vfs.NewMem())
	require.NoError(b, openCopy(b, data, source).Append(b.Context(), source.Records...))
	for b.Loop() {
		require.EqualValues(b, len(source.Records), openCopy(b, data, source).GetIndex())
	}
	b.ReportMetric(float64(len(source.Records[1].Encode())), "bytes/record")
}
