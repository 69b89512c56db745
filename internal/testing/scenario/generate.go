package scenario

import (
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"net"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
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
	load := &localLoad{exchangeKey: exchangeKey}
	for _, market := range job.Markets {
		connection, err := client.Connect(setupContext, genesis, client.Options{Market: market.Market, SendMargin: client.NoSendMargin})
		if err != nil {
			return 0, err
		}
		defer connection.Close()
		load.generators = append(load.generators, newGenerator(connection, &Options{}))
	}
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
	bidCount := 0
	for _, generator := range load.generators {
		bidCount += len(generator.records)
		for chunk := range slices.Chunk(generator.records, recordChunkSize) {
			if err := connection.Encode(chunk); err != nil {
				return 0, fmt.Errorf("send the records to %s: %w", address, err)
			}
		}
	}
	return bidCount, nil
}

// localLoad is the loadSource that sends bids from this process.
type localLoad struct {
	exchangeKey ed25519.PrivateKey
	// generators has one element, with its client, per market of the job.
	generators []*generator
}

func (l *localLoad) prepareLoad(ctx context.Context, job generatorJob) (size loadSize, err error) {
	traders := deriveTraderKeys(l.exchangeKey, job.RunID, job.Markets[0].Clients.Traders)
	for index, g := range l.generators {
		g.options, g.traders = job.Markets[index].Clients, traders
		g.plan = job.Markets[index].createPlan(g.client.GetChain().Genesis.GetPeriod(), job.ShareIndex, job.ShareCount)
		size.BidCounts = append(size.BidCounts, len(g.plan))
		for _, planned := range g.plan {
			size.LastRoundOffset = max(size.LastRoundOffset, planned.roundOffset)
		}
		if g.options.OwnConnections {
			if err := g.dialTraderConnections(ctx); err != nil {
				return size, err
			}
		}
	}
	return size, nil
}

func (l *localLoad) runLoad(ctx context.Context, startRound network.Round) error {
	var group errgroup.Group
	for _, generator := range l.generators {
		group.Go(func() error { return generator.runLoad(ctx, startRound) })
	}
	return group.Wait()
}

func (l *localLoad) collectRecords() (records [][]checker.Bid, err error) {
	for _, generator := range l.generators {
		records = append(records, generator.records)
	}
	return records, nil
}
