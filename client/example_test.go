package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func check[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

// startExampleNetwork stands for `tuvalo devnet --dir DIRECTORY`.
func startExampleNetwork(ctx context.Context) (directory string, stop func()) {
	directory = check(os.MkdirTemp("", "tuvalo-example-"))
	cluster := check(devnet.Start(ctx, devnet.Options{Directory: directory, KeyperCount: 4, RegistryCount: 1, GatewayCount: 1}))
	return directory, func() { check(0, errors.Join(cluster.Stop(), os.RemoveAll(directory))) }
}

// A trader seals a bid, the exchange opens its round, and anyone checks the proof.
func Example() {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	directory, stop := startExampleNetwork(ctx)
	defer stop()

	genesis := check(network.LoadGenesis(directory + "/network.json"))
	tuvalo := check(client.New(genesis, client.Options{}))
	defer tuvalo.Close()

	// The trader prepares before it knows its price, then seals and submits.
	trader := check(client.LoadKey(directory + "/trader.key"))
	round := check(tuvalo.FindRoundAfter(ctx, 4))
	prepared := check(tuvalo.Prepare(ctx, trader, round))
	sealed := check(prepared.Seal(bid.NewID(), []byte("1250")))
	receipt := check(tuvalo.Submit(ctx, sealed))

	// The exchange waits for the trigger and gets every bid.
	exchange := check(tuvalo.NewExchange(check(client.LoadKey(directory + "/exchange.key"))))
	for _, opened := range check(exchange.OpenRound(ctx, round)).Bids {
		fmt.Printf("payload %s, matches the receipt: %t\n", opened.Payload, opened.Hash == receipt.BidHash)
	}
	fmt.Println("signers:", len(check(tuvalo.GetProof(ctx, round)).Opening.Signers))

	// A refusal says why.
	_, err := tuvalo.Submit(ctx, check(tuvalo.Seal(ctx, trader, round, []byte("1300"))))
	fmt.Println("too late:", errors.Is(err, client.ErrTooLate))
	// Output:
	// payload 1250, matches the receipt: true
	// signers: 3
	// too late: true
}

func ExampleClient_WatchReleases() {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	directory, stop := startExampleNetwork(ctx)
	defer stop()
	tuvalo := check(client.New(check(network.LoadGenesis(directory+"/network.json")), client.Options{}))
	defer tuvalo.Close()

	first := check(tuvalo.FindRoundAfter(ctx, 1))
	for release, err := range tuvalo.WatchReleases(ctx, first) {
		if err != nil {
			log.Panic(err)
		}
		fmt.Printf("round first + %d has a verified key of %d bytes\n", release.Round-first, len(release.Key))
		if release.Round == first+1 {
			break
		}
	}
	// Output:
	// round first + 0 has a verified key of 96 bytes
	// round first + 1 has a verified key of 96 bytes
}
