package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/scenario"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
)

func TestLateOpeningOfARunningNetworkNeedsAListedOutage(t *testing.T) {
	ctx, cluster := devnettest.NewContext(t), devnettest.Start(t, devnet.Options{})
	connection, exchange := devnettest.Connect(t, cluster)
	scenarioPath, outagePath := filepath.Join(t.TempDir(), "scenario.toml"), filepath.Join(t.TempDir(), "outages.toml")
	require.NoError(t, os.WriteFile(scenarioPath, []byte("duration = '6s'\nclients = { traders = 1, subscribers = 0 }"), 0o600))
	file, err := scenario.LoadFile(scenarioPath)
	require.NoError(t, err)

	initialTraders, err := exchange.ListTraders(ctx)
	require.NoError(t, err)

	// Two runs observe the same outage, and only the second is told of it.
	var runs errgroup.Group
	var reports [2]*scenario.Report
	for index, outageFile := range []string{"", outagePath} {
		runs.Go(func() (err error) {
			options := scenario.Options{Genesis: cluster.Genesis, ExchangeKey: cluster.ExchangeKey, OutageFile: outageFile}
			reports[index], err = scenario.Run(ctx, file, options)
			return err
		})
	}
	waitForReleaseAfter := func(delay time.Duration) {
		_, err := connection.GetRelease(ctx, cluster.Genesis.GetDueRound(time.Now().Add(delay)))
		require.NoError(t, err)
	}
	// Each run enrols two traders, and its first round is due within 4 s of that.
	wait.Until(t, func() error {
		traders, err := exchange.ListTraders(ctx)
		if count := len(traders) - len(initialTraders); err == nil && count != 4 {
			return fmt.Errorf("the runs have enrolled %d traders", count)
		}
		return err
	})
	waitForReleaseAfter(4 * time.Second)
	start, paused := time.Now(), cluster.GetGateways("")[1:]
	for _, gateway := range paused {
		require.NoError(t, gateway.Pause())
	}
	waitForReleaseAfter(5 * time.Second)
	outage := fmt.Sprintf("[[outage]]\nstart = %s\nend = %s\ngateways_only = true", start.Format(time.RFC3339Nano), time.Now().Format(time.RFC3339Nano))
	require.NoError(t, os.WriteFile(outagePath, []byte(outage), 0o600))
	for _, gateway := range paused {
		require.NoError(t, gateway.Resume())
	}

	require.NoError(t, runs.Wait())
	require.NotEmpty(t, reports[0].Violations)
	for _, violation := range reports[0].Violations {
		require.Equal(t, "late_opening", violation.Check, violation.Detail)
	}
	require.Equal(t, map[string]int{"late_opening": len(reports[0].Violations)}, reports[0].ViolationCounts)
	require.Empty(t, reports[1].Violations)
}
