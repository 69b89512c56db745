// Package evidencetest checks the proofs, anchors and exports of real node processes.
package evidencetest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

// connectAfterFirstProof waits until the network's schedule has begun.
func connectAfterFirstProof(t *testing.T, cluster *devnet.Cluster) (*client.Client, *client.Exchange) {
	ctx := devnettest.NewContext(t)
	connection, exchange := devnettest.Connect(t, cluster)
	round, err := connection.FindRoundAfter(ctx, 1)
	require.NoError(t, err)
	_, err = connection.GetProof(ctx, round)
	require.NoError(t, err)
	return connection, exchange
}

// waitForDueRounds returns the next round, once it and the count-1 rounds after it are due.
func waitForDueRounds(t *testing.T, cluster *devnet.Cluster, count network.Round) network.Round {
	due := cluster.Genesis.GetDueRound(time.Now())
	wait.Until(t, wait.NewCheck("due rounds", func() bool { return cluster.Genesis.GetDueRound(time.Now()) >= due+count }))
	return due + 1
}

// The keypers receive an old trigger, and release its rounds while no registry node answers.
func TestProofOfADelayedTriggerIsNotBackdated(t *testing.T) {
	t.Parallel()
	ctx, cluster := devnettest.NewContext(t), devnettest.Start(t, devnet.Options{GatewayCount: 1})
	connection, _ := connectAfterFirstProof(t, cluster)
	keypers, registries := cluster.GetNodes(network.RoleKeyper), cluster.GetNodes(network.RoleRegistry)
	for _, keyper := range keypers {
		keyper.Stop()
	}
	round := waitForDueRounds(t, cluster, 1)
	wait.Until(t, wait.NewCheck("the gateway's trigger", func() bool {
		progress, err := connection.GetProgress(ctx)
		return err == nil && progress.TriggeredRound > round
	}))
	for _, registry := range registries {
		registry.Kill()
	}
	waitForDueRounds(t, cluster, 10)

	restartedAt := time.Now()
	for _, keyper := range keypers {
		require.NoError(t, keyper.Start())
	}
	_, err := connection.GetRelease(ctx, round)
	require.NoError(t, err)
	// The clock queries time out meanwhile, so the keypers save the release without an attestation.
	waitForDueRounds(t, cluster, 15)
	for _, registry := range registries {
		require.NoError(t, registry.Start())
	}
	verified, err := connection.GetProof(ctx, round)
	require.NoError(t, err)
	require.WithinRange(t, verified.Opening.OpenedAt, restartedAt, time.Now().Add(time.Millisecond))
}
