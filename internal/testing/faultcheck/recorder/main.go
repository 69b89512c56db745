// Command recorder generates load on a running network and writes every request and response as JSON Lines.
// It verifies signatures and evidence, and leaves every comparison of answers to the checker.
// It prints "trader MARKET IDENTITY" for each trader, and then "started FIRST_ROUND".
// It reads the commands "stop" (end the load) and "sweep" (read everything from every node, then exit) from standard input.
package main

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

var (
	outputMutex sync.Mutex
	output      *bufio.Writer
	genesis     *network.Genesis
	rootKey     ed25519.PrivateKey
	httpClient  *http.Client
	firstRound  uint64
	seenBodies  sync.Map
	loadFactor  = flag.Float64("load", 1, "factor for the rates of requests, which are about 200 a second and market at 1")
	loadSeconds = flag.Float64("seconds", 0, "expected duration of the load")
	journalRoot = flag.String("journals", "", "directory for the sessions' journals")
	retention   = flag.Uint64("retention", 0, "bid_retention in rounds, or 0 for the default")
)

func main() {
	networkPath, keyPath, outputPath := flag.String("network", "", "network file"), flag.String("key", "", "root key file"), flag.String("output", "", "record file")
	flag.Parse()
	var err error
	genesis, err = network.LoadGenesis(*networkPath)
	exitOnError(err)
	rootKey, err = client.LoadKey(*keyPath)
	exitOnError(err)
	file, err := os.Create(*outputPath)
	exitOnError(err)
	output = bufio.NewWriterSize(file, 1<<18)
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	httpClient = &http.Client{Transport: &http.Transport{Protocols: &protocols}}
	var markets []*market
	releaseNodes := append([]network.Member{}, genesis.Roster.Keypers...)
	for _, entry := range genesis.Roster.ListMarkets() {
		markets = append(markets, connectMarket(entry.GetDisplayName()))
		releaseNodes = append(releaseNodes, entry.Gateways...)
	}
	listReleaseNodes := func() []network.Member {
		roster := markets[0].sdk.GetChain().GetLatestRoster()
		nodes := append([]network.Member{}, roster.Keypers...)
		for _, entry := range roster.ListMarkets() {
			nodes = append(nodes, entry.Gateways...)
		}
		return nodes
	}
	firstRound = getDueRound() + 1
	loadContext, stopLoad := context.WithCancel(context.Background())
	readContext, stopReads := context.WithCancel(context.Background())
	for _, m := range markets {
		m.startLoad(loadContext, readContext)
	}
	for _, node := range releaseNodes {
		go watchReleases(readContext, node, firstRound, 1<<60, "watch")
	}
	allNodes := append(append([]network.Member{}, releaseNodes...), genesis.Roster.Registries...)
	startRequests(loadContext, 30, func() {
		readRelease(pickItem(listReleaseNodes()), pickItem([]uint64{0, pickPastRound(), pickPastRound(), getDueRound() + 1}))
	})
	startRequests(loadContext, 20, func() { readAssignment(pickItem(allNodes), pickPastRound()+rand.Uint64N(30)) })
	fmt.Println("started", firstRound)
	lastRound := uint64(0)
	for commands := bufio.NewScanner(os.Stdin); commands.Scan(); {
		switch commands.Text() {
		case "stop":
			stopLoad()
			lastRound = getDueRound() + 1
		case "sweep":
			deadline, start := time.Now().Add(100*time.Second), getTime()
			sweepContext, cancel := context.WithDeadline(context.Background(), deadline)
			var group sync.WaitGroup
			for _, m := range markets {
				group.Go(func() { m.waitTasks(deadline) })
				for _, gateway := range m.listGateways() {
					group.Go(func() { m.sweepGateway(gateway, lastRound, deadline) })
				}
			}
			for _, node := range listReleaseNodes() {
				group.Go(func() { watchReleases(sweepContext, node, firstRound, lastRound, "sweep") })
			}
			group.Wait()
			cancel()
			writeEvent("sweep", start, event{"nodes": convert.Map(listReleaseNodes(), func(node network.Member) string { return node.Name }), "first": firstRound, "last": lastRound, "retention": *retention}, nil)
			os.Stdin.Close()
		}
	}
	stopLoad()
	stopReads()
	outputMutex.Lock()
	exitOnError(output.Flush())
}
