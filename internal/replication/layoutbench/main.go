// Command layoutbench compares ways to spread the replication of bids over the gateways' links.
// Start it on every machine of -hosts, each with its own -index.
package main

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	bidSize       = 810
	traderCount   = 10_000
	batchInterval = 4 * time.Millisecond
)

var (
	hostList = flag.String("hosts", "", "comma-separated host names")
	ownIndex = flag.Int("index", 0, "index of this machine in -hosts")
	basePort = flag.Int("port", 7600, "first of the ports, of which each machine and group has one")
	dataPath = flag.String("data", "", "parent of the temporary data directories")
	bidRate  = flag.Int("rate", 5000, "bids per second over all machines")
	duration = flag.Duration("duration", 10*time.Second, "length of the load")
	layout   = flag.String("layout", "compact", "full: one group; compact: one group with compact appends; "+
		"partitioned: one group per machine, chosen by trader; routed: the same, with each trader sending to its leader")
)

// countingMachine counts the applied bytes, so that the storage of bids is no part of the comparison.
type countingMachine struct{ byteCount *atomic.Int64 }

func (countingMachine) Load(pebble.Reader) error { return nil }
func (countingMachine) Committed(uint64)         {}

func (m countingMachine) Apply(_ *pebble.Batch, _ uint64, command []byte) ([]byte, error) {
	m.byteCount.Add(int64(len(command)))
	return make([]byte, len(command)/bidSize), nil
}

// firstLevelMesh turns compact appends off.
type firstLevelMesh struct{ *transport.Mesh }

func (firstLevelMesh) GetWireLevel(network.Identity) int { return 1 }

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// startGroup starts this machine's replica of the group that the machine at leaderIndex leads.
func startGroup(hosts []string, leaderIndex int, machine countingMachine) *replication.Group {
	var peers []transport.Peer
	var initial, voters []replication.Member
	createKey := func(index int) ed25519.PrivateKey {
		return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(index)}, ed25519.SeedSize))
	}
	getPort := func(index int) int { return *basePort + index*len(hosts) + leaderIndex }
	for index, host := range hosts {
		identity, address := network.GetIdentity(createKey(index)), fmt.Sprint(host, ":", getPort(index))
		peers = append(peers, transport.Peer{Identity: identity, Role: network.RoleGateway, Address: address})
		// The only initial voter becomes the leader.
		initial = append(initial, replication.Member{Identity: identity, NonVoting: index != leaderIndex})
		voters = append(voters, replication.Member{Identity: identity})
	}
	logger := slog.New(slog.DiscardHandler)
	mesh := must(transport.New(transport.Config{
		Key: createKey(*ownIndex), Role: network.RoleGateway, Log: logger,
		Listener: must(net.Listen("tcp", fmt.Sprint(":", getPort(*ownIndex)))),
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	}))
	mesh.SetPeers(peers)
	path := must(os.MkdirTemp(*dataPath, "group"))
	config := replication.Config{
		Directory: must(datadir.Open(vfs.Default, path, network.Hash{}, network.RoleGateway, mesh.GetSelf())),
		Mesh:      mesh, Self: mesh.GetSelf(), InitialMembers: initial, Bootstrap: true, Machine: machine, Log: logger,
	}
	if *layout != "compact" {
		config.Mesh = firstLevelMesh{mesh}
	}
	group := must(replication.Open(config))
	group.SetMembers(1, voters)
	go func() { log.Fatal(mesh.Run(context.Background())) }()
	go func() { log.Fatal(group.Run(context.Background())) }()
	return group
}

// proposeAll proposes one command in each group, and returns the time since scheduledAt, or an hour after a failure.
func proposeAll(groups []*replication.Group, commands [][]byte, scheduledAt time.Time) time.Duration {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	var proposals errgroup.Group
	for index, command := range commands {
		if len(command) > 0 {
			proposals.Go(func() error { _, err := groups[index].Propose(ctx, command); return err })
		}
	}
	if proposals.Wait() != nil {
		return time.Hour
	}
	return time.Since(scheduledAt)
}

func measureUsage() (cpuTime time.Duration, writtenBytes int64) {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), int64(usage.Oublock) * 512 //nolint:unconvert // int32 on some systems.
}

func main() {
	flag.Parse()
	hosts, machine := strings.Split(*hostList, ","), countingMachine{new(atomic.Int64)}
	groups := []*replication.Group{startGroup(hosts, 0, machine)}
	for index := 1; index < len(hosts) && (*layout == "partitioned" || *layout == "routed"); index++ {
		groups = append(groups, startGroup(hosts, index, machine))
	}
	for slices.ContainsFunc(groups, func(group *replication.Group) bool { return !group.GetStatus().Voting }) {
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(300 * time.Millisecond) // The other learners are promoted one per tick.

	source := rand.NewChaCha8([32]byte{byte(*ownIndex)})
	traders := rand.NewZipf(rand.New(source), 1.1, 1, traderCount)
	batchSize := int(float64(*bidRate/len(hosts)) * batchInterval.Seconds())
	latencies := make([]time.Duration, *duration/batchInterval)
	var batches sync.WaitGroup
	start := time.Now()
	initialTime, _ := measureUsage()
	for number := range latencies {
		sizes, commands := make([]int, len(groups)), make([][]byte, len(groups))
		for range batchSize {
			partition := int(traders.Uint64()) % len(groups)
			if *layout == "routed" {
				partition = *ownIndex
			}
			sizes[partition] += bidSize
		}
		for index, size := range sizes {
			commands[index] = make([]byte, size)
			must(source.Read(commands[index][:min(size, 32)]))
		}
		scheduledAt := start.Add(time.Duration(number) * batchInterval)
		time.Sleep(time.Until(scheduledAt))
		batches.Go(func() { latencies[number] = proposeAll(groups, commands, scheduledAt) })
	}
	batches.Wait()
	cpuTime, writtenBytes := measureUsage()
	time.Sleep(time.Second) // The others may still need this replica's vote.
	slices.Sort(latencies)
	bidCount := len(latencies) * batchSize * len(hosts)
	answeredCount, _ := slices.BinarySearch(latencies, time.Hour)
	fmt.Printf("%s %d: p50 %.1f p99 %.1f ms, failed %d%%, applied %d%%, %.1f us/bid, %d MB written\n", *layout, *bidRate,
		latencies[len(latencies)/2].Seconds()*1e3, latencies[len(latencies)*99/100].Seconds()*1e3,
		100-100*answeredCount/len(latencies), 100*machine.byteCount.Load()/int64(bidCount*bidSize),
		(cpuTime-initialTime).Seconds()*1e6/float64(bidCount), writtenBytes/1e6)
}
