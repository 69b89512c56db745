package main

import (
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/scenario"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

const sharedScenario = `duration = "2s"
clients = { traders = 20, subscribers = 0, own_connections = true }
network.markets = ["close"]
load = [{ bids_per_second = 100, spread = "2s" }, { market = "close", bids_per_second = 30, spread = "2s" }]
`

func TestGeneratorsShareOneScenarioAndOneReport(t *testing.T) {
	ctx, cluster := devnettest.NewContext(t), devnettest.Start(t, devnet.Options{Markets: []string{"close"}})
	path := filepath.Join(t.TempDir(), "shared.toml")
	require.NoError(t, os.WriteFile(path, []byte(sharedScenario), 0o600))
	file, err := scenario.LoadFile(path)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()

	var generators errgroup.Group
	var bidCounts [2]int
	for index := range bidCounts {
		generators.Go(func() (err error) {
			bidCounts[index], err = scenario.Generate(ctx, listener.Addr().String(), cluster.Genesis, cluster.ExchangeKey)
			return err
		})
	}
	report, err := scenario.Run(ctx, file, scenario.Options{
		Genesis: cluster.Genesis, ExchangeKey: cluster.ExchangeKey, GeneratorCount: len(bidCounts), GeneratorListener: listener,
	})
	require.NoError(t, err)
	require.NoError(t, generators.Wait())

	require.Empty(t, report.Violations)
	require.Positive(t, min(bidCounts[0], bidCounts[1], report.AcknowledgedCount))
	require.Equal(t, bidCounts[0]+bidCounts[1], report.AcknowledgedCount+report.TooLateCount+report.RefusedCount+report.UnknownCount)
	require.Positive(t, min(report.Markets["default"].OpenedCount, report.Markets["close"].OpenedCount))
	require.Equal(t, report.OpenedCount, report.Markets["default"].OpenedCount+report.Markets["close"].OpenedCount)
	require.GreaterOrEqual(t, report.OpenedCount, report.AcknowledgedCount)
}
