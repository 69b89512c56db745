package scenario

import (
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"net"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// deriveTraderKeys returns the same count keys in every process of one run.
func deriveTraderKeys(exchangeKey ed25519.PrivateKey, runID string, count int) []ed25519.PrivateKey {
	keys := make([]ed25519.PrivateKey, count)
	for index := range keys {
		hash := hmac.New(sha256.New, exchangeKey.Seed())
		fmt.Fprintf(hash, "tuvalo-bench trader %d of run %s", index, runID)
		keys[index] = ed25519.NewKeyFromSeed(hash.Sum(nil))
	}
	return keys
}

// Generate sends one share of the load of the run that listens at address, and returns the number of its bids.
// It waits for that run to start.
func Generate(ctx context.Context, address string, genesis *network.Genesis, exchangeKey ed25519.PrivateKey) (int, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	setupContext, cancelSetup := context.WithTimeout(ctx, setupTimeout)
	defer cancelSetup()
	var socket net.Conn
	var err error
	if !poll(setupContext, retryDelay, func() bool {
		socket, err = new(net.Dialer).DialContext(setupContext, "tcp", address)
		return err == nil
	}) {
		return 0, fmt.Errorf("connect to the run: %w", err)
	}
	connection := newGobConnection(ctx, socket)

	var job generatorJob
	if err := connection.Decode(&job); err != nil {
		return 0, fmt.Errorf("receive the job from %s: %w", address, err)
	}
	if networkID := genesis.ComputeID(); job.NetworkID != networkID {
		return 0, fmt.Errorf("the run at %s uses network %s, but the network file defines %s", address, job.NetworkID, networkID)
	}
	load := &generator{exchangeKey: exchangeKey}
	if load.client, err = client.New(genesis, client.Options{}); err != nil {
		return 0, err
	}
	defer load.client.Close()
	size, err := load.prepareLoad(setupContext, job)
	if err != nil {
		return 0, err
	}
	if err := connection.Encode(size); err != nil {
		return 0, fmt.Errorf("report to %s: %w", address, err)
	}
	var startRound network.Round
	if err := connection.Decode(&startRound); err != nil {
		return 0, fmt.Errorf("receive the start round from %s: %w", address, err)
	}
	if err := load.runLoad(ctx, startRound); err != nil {
		return 0, err
	}
	for chunk := range slices.Chunk(load.records, recordChunkSize) {
		if err := connection.Encode(chunk); err != nil {
			return 0, fmt.Errorf("send the records to %s: %w", address, err)
		}
	}
	return size.BidCount, nil
}
