// Command auction settles every round of a network as a uniform-price auction. docs/tutorial.md walks through it.
//
// For each round with bids it writes the evidence and the settlement to its directory, and prints the settlement.
// A cursor there lets it resume after a stop or a crash without skipping a round.
package main

import (
	"context"
	"flag"
	"log"
	"os"
	"os/signal"

	"github.com/tuvalo-exchange/tuvalo/client"
)

type settings struct {
	networkFile, market, keyFile, directory string
	firstRound, supply, reservePrice        uint64
}

func main() {
	var settings settings
	flag.StringVar(&settings.networkFile, "network", "network.json", "the network file")
	flag.StringVar(&settings.keyFile, "key", "exchange.key", "a credential with the scope read-bids, or the root key")
	flag.StringVar(&settings.market, "market", "", "the name of the market (default: the default market)")
	flag.StringVar(&settings.directory, "dir", "settlements", "the directory of the cursor, the settlements and the evidence")
	flag.Uint64Var(&settings.firstRound, "from", 0, "the first round, unless one has been processed (default: the next one)")
	flag.Uint64Var(&settings.supply, "supply", 100, "the units that each round sells")
	flag.Uint64Var(&settings.reservePrice, "reserve", 100, "the reserve price in cents")
	flag.Parse()
	client.ReserveCores()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if err := settleRounds(ctx, settings, os.Stdout); ctx.Err() == nil {
		log.Fatal(err)
	}
}
