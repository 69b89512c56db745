package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/client/evidence"
	"github.com/tuvalo-exchange/tuvalo/examples/auction/uniformprice"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

// runUntilSettlement starts the service, and stops it after its first output.
func runUntilSettlement(t *testing.T, settings settings) (settled settlement) {
	ctx, cancel := context.WithCancel(devnettest.NewContext(t))
	reader, writer := io.Pipe()
	var running sync.WaitGroup
	running.Go(func() { writer.CloseWithError(settleRounds(ctx, settings, writer)) })
	line, err := bufio.NewReader(reader).ReadBytes('\n')
	cancel()
	reader.Close()
	running.Wait()
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(line, &settled))
	return settled
}

func TestServiceSettlesEachRoundOnceAcrossRestarts(t *testing.T) {
	ctx, cluster := devnettest.NewContext(t), devnettest.Start(t, devnet.Options{RegistryCount: 1, GatewayCount: 1})
	connection, _ := devnettest.Connect(t, cluster)
	options := settings{
		networkFile: cluster.Join(devnet.NetworkFileName), keyFile: cluster.Join(devnet.ExchangeKeyFileName),
		directory: t.TempDir(), supply: 10,
	}
	for _, price := range []uint64{900, 1250} {
		payload := fmt.Appendf(nil, `{"order":"a","quantity":25,"price":%d}`, price)
		receipt, err := devnettest.SubmitBid(ctx, connection, cluster.TraderKey, payload)
		require.NoError(t, err)
		_, err = connection.GetRelease(ctx, receipt.Round)
		require.NoError(t, err)

		options.firstRound = cmp.Or(options.firstRound, uint64(receipt.Round))
		settled := runUntilSettlement(t, options)
		fill := uniformprice.Fill{Trader: network.GetIdentity(cluster.TraderKey), Order: "a", Quantity: 10}
		require.Equal(t, receipt.Round, settled.Round)
		require.Equal(t, uniformprice.Result{Price: price, Fills: []uniformprice.Fill{fill}}, settled.Result)
		exports, err := evidence.OpenDirectory(ctx, connection, options.directory, func(message string) { t.Error(message) })
		require.NoError(t, err)
		require.NoError(t, exports.Flush(ctx))
		require.FileExists(t, filepath.Join(options.directory, "0000000000", fmt.Sprintf("round-%d.jsonl", receipt.Round)))
	}
}

func TestServiceVoidsAnIncompleteRoundAndGoesOn(t *testing.T) {
	t.Parallel()
	ctx, cluster := devnettest.NewContext(t), devnettest.Start(t, devnet.Options{RegistryCount: 1, GatewayCount: 3})
	connection, _ := devnettest.Connect(t, cluster)
	receipt, err := devnettest.SubmitBid(ctx, connection, cluster.TraderKey, []byte(`{"order":"a","quantity":25,"price":900}`))
	require.NoError(t, err)
	_, _, err = connection.CheckInclusion(ctx, receipt.Round, receipt.BidHash)
	require.NoError(t, err)

	gateways := cluster.GetNodes(network.RoleGateway)
	gateways[1].Kill()
	gateways[2].Kill()
	for _, lost := range gateways[1:] {
		require.NoError(t, errors.Join(os.RemoveAll(cluster.Join("nodes", lost.Name, "data")), lost.Start()))
	}
	wait.Until(t, func() error {
		_, err := devnettest.RunCommand(devnettest.NewCommand(ctx, "admin", "recover", "--admin", gateways[0].AdminURL), "")
		return err
	})

	options := settings{
		networkFile: cluster.Join(devnet.NetworkFileName), keyFile: cluster.Join(devnet.ExchangeKeyFileName),
		directory: t.TempDir(), firstRound: uint64(receipt.Round) + 1, supply: 10,
	}
	first, second := runUntilSettlement(t, options), runUntilSettlement(t, options)
	require.True(t, first.IsVoid && second.IsVoid)
	require.Greater(t, second.Round, first.Round)
}

func TestRepeatedRoundKeepsItsSale(t *testing.T) {
	t.Parallel()
	ctx, cluster := devnettest.NewContext(t), devnettest.Start(t, devnet.Options{RegistryCount: 1, GatewayCount: 1})
	connection, _ := devnettest.Connect(t, cluster)
	receipt, err := devnettest.SubmitBid(ctx, connection, cluster.TraderKey, []byte(`{"order":"a","quantity":25,"price":900}`))
	require.NoError(t, err)
	options := settings{
		networkFile: cluster.Join(devnet.NetworkFileName), keyFile: cluster.Join(devnet.ExchangeKeyFileName),
		directory: t.TempDir(), firstRound: uint64(receipt.Round), supply: 10,
	}
	expected := runUntilSettlement(t, options)
	require.NoError(t, os.Remove(filepath.Join(options.directory, cursorFileName)))
	options.supply = 5
	require.Equal(t, expected, runUntilSettlement(t, options))
}

func TestCorrectedFirstRoundReplacesAnUnusedCursor(t *testing.T) {
	t.Parallel()
	fixture := networktest.New(t, networktest.Options{})
	connection, err := client.New(fixture.Genesis, client.Options{})
	require.NoError(t, err)
	defer connection.Close()
	s := &service{settings{directory: t.TempDir()}, connection}
	requireFirstRound := func(flagValue uint64, expected network.Round) {
		t.Helper()
		s.firstRound = flagValue
		first, err := s.findFirstRound(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, first)
	}
	require.NoError(t, s.writeCursor(cursor{StartedAt: time.Now()}))
	requireFirstRound(1, 1)
	requireFirstRound(500, 500)
	requireFirstRound(0, 500)
	require.NoError(t, s.saveCursor(501))
	requireFirstRound(500, 501)
}
