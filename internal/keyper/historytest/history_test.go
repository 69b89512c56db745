// Package historytest times a real keyper process that has a year of releases on disk.
package historytest

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/roundlog"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

// BenchmarkStartWithAYearOfReleases measures from the start of the process until
// it has served the latest release. The old rounds hold filler, because computing
// them would take days. It needs 9.3 GB in TMPDIR.
func BenchmarkStartWithAYearOfReleases(b *testing.B) {
	cluster := devnettest.Start(b, devnet.Options{Period: time.Second, Age: 365 * 24 * time.Hour})
	keyper := cluster.GetNodes(network.RoleKeyper)[0]
	connection, _ := devnettest.Connect(b, cluster)
	progress, err := connection.GetProgress(b.Context())
	require.NoError(b, err)
	keyper.Stop()

	directory, err := datadir.OpenStopped(vfs.Default, keyper.Config.DataDirectory)
	require.NoError(b, err)
	log, err := roundlog.Open(directory)
	require.NoError(b, err)
	for round := network.Round(1); round < progress.FirstScheduledRound; round++ {
		if err := log.Put(roundlog.Record{Release: network.Release{Round: round, Epoch: 1, Key: network.G2{1}, Signature: network.G2{1}}}); err != nil {
			b.Fatal(err)
		}
	}
	require.NoError(b, errors.Join(log.Sync(), log.Close(), directory.Close()))

	var peakMemory uint64
	for b.Loop() {
		b.StopTimer()
		latest, err := connection.GetLatestRelease(b.Context())
		require.NoError(b, err)
		pinned, err := client.New(cluster.Genesis, client.Options{ReleaseURL: keyper.URL})
		require.NoError(b, err)
		b.StartTimer()
		require.NoError(b, keyper.Start())
		_, err = pinned.GetRelease(b.Context(), latest.Round)
		b.StopTimer()
		require.NoError(b, err)
		_, err = pinned.GetRelease(b.Context(), latest.Round+3)
		require.NoError(b, err)
		process, err := procfs.NewProc(keyper.GetPID())
		require.NoError(b, err)
		status, err := process.NewStatus()
		require.NoError(b, err)
		peakMemory = max(peakMemory, status.VmHWM)
		pinned.Close()
		keyper.Kill()
		b.StartTimer()
	}
	b.ReportMetric(float64(peakMemory)/(1<<20), "peak-MiB")
	b.ReportMetric(float64(progress.FirstScheduledRound), "rounds")
}
