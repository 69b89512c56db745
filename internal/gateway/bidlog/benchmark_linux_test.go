package bidlog_test

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidtree"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport/transporttest"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

var (
	benchmarkDirectory = flag.String("directory", "", "data directory that the benchmarks reuse and keep; default: a temporary one")
	usesRandomIDs      = flag.Bool("random-ids", false, "use random bid IDs instead of time-ordered ones")
	usesAuctions       = flag.Bool("auctions", false, "store the bids of each round in an auction that closes then, and never expires")
	roundBidCount      = flag.Int("round-bids", 20_480, "bids in each round of the benchmarks")
	retentionRounds    = flag.Uint64("retention", 1<<40, "retention of the benchmarks, in rounds")
)

const (
	benchmarkTraderCount = 1000
	benchmarkBatchSize   = 64
	benchmarkWorkerCount = 8
)

// soleReplica is a real Raft group of one gateway on the real disk.
type soleReplica struct {
	*bidlog.Log
	store    *segment.Store
	trees    *bidtree.Cache
	openTime time.Duration
	path     string
}

type syncedHistory struct{ *segment.Store }

func (syncedHistory) IsHeldByMajority([]network.Identity) bool { return true }
func (syncedHistory) InvalidateUnfinalizedSegments() error     { return nil }
func (syncedHistory) PrepareSnapshot(context.Context, pebble.Reader, []network.Identity, bool) error {
	return errors.ErrUnsupported
}

func startSoleReplica(b *testing.B) *soleReplica {
	debug.SetGCPercent(500) // As in a gateway.
	key, logger := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), slog.New(slog.DiscardHandler)
	self, mesh := network.GetIdentity(key), transporttest.NewCluster(b, transporttest.Node{Key: key, Role: network.RoleGateway}).Meshes[0]
	start := time.Now()
	directory, err := datadir.Open(vfs.Default, cmp.Or(*benchmarkDirectory, b.TempDir()), network.Hash{}, network.RoleGateway, self)
	require.NoError(b, err)
	store, err := segment.Open(segment.Config{Directory: directory, Log: logger})
	require.NoError(b, err)
	machine := bidlog.NewMachine(store)
	group, err := replication.Open(replication.Config{
		Directory: directory, Mesh: mesh, Self: self, InitialMembers: []replication.Member{{Identity: self}}, Bootstrap: true,
		Machine: machine, History: syncedHistory{store}, MaxFormat: bidlog.SegmentFormat, Log: logger,
	})
	require.NoError(b, err)
	var tasks errgroup.Group
	tasks.Go(func() error { return group.Run(b.Context()) })
	tasks.Go(func() error { return store.Run(b.Context()) })
	b.Cleanup(func() { require.NoError(b, errors.Join(tasks.Wait(), group.Close(), store.Close(), directory.Close())) })
	replica := &soleReplica{Log: bidlog.NewLog(machine, group), store: store, openTime: time.Since(start), path: directory.Path}
	replica.trees = bidtree.NewCache(replica.Log)
	traders := make([]bidlog.Trader, benchmarkTraderCount)
	for i := range traders {
		binary.BigEndian.PutUint16(traders[i].Identity[:], uint16(i))
	}
	wait.Until(b, func() error {
		_, err := replica.ChangeTraders(b.Context(), bidlog.TraderChange{Traders: traders})
		return err
	})
	return replica
}

// drawSubmission returns a bid with the real layout and the size classes of the scenarios' default
// payloads. Its signature and point are random bytes, because the log checks neither.
func drawSubmission(random *rand.ChaCha8, round network.Round) *bidlog.Submission {
	sizeClass, draw := 256, random.Uint64()%1000
	for _, threshold := range []uint64{900, 980, 995} {
		if draw >= threshold {
			sizeClass *= 4
		}
	}
	data := make([]byte, bid.MaxSealedSize-bid.MaxPayloadSize+sizeClass)
	_, _ = random.Read(data[49:])
	data[0] = 1
	binary.BigEndian.PutUint64(data[1:], uint64(round))
	if *usesAuctions {
		data[0] = 2
		binary.BigEndian.PutUint64(data[9:], uint64(round))
	}
	binary.BigEndian.PutUint16(data[17:], uint16(random.Uint64()%benchmarkTraderCount))
	if id := bid.NewID(); !*usesRandomIDs {
		copy(data[49:], id[:])
	}
	sealed, _ := bid.Parse(data)
	return &bidlog.Submission{Sealed: sealed, Hash: sealed.ComputeHash()}
}

// fillRound stores, closes and settles the next round, and expires the old ones.
func (r *soleReplica) fillRound(b *testing.B) (round network.Round, byteCount int64) {
	round = r.GetProgress().ClosedThrough + 1
	var workers errgroup.Group
	var sealedBytes atomic.Int64
	for range benchmarkWorkerCount {
		workers.Go(func() error {
			var seed [32]byte
			binary.BigEndian.PutUint64(seed[:], rand.Uint64())
			random, submissions := rand.NewChaCha8(seed), make([]*bidlog.Submission, benchmarkBatchSize)
			for range *roundBidCount / benchmarkWorkerCount / benchmarkBatchSize {
				for i := range submissions {
					submissions[i] = drawSubmission(random, round)
					sealedBytes.Add(int64(len(submissions[i].Sealed.Bytes())))
				}
				verdicts, err := r.Submit(b.Context(), submissions)
				if err != nil || slices.Max(verdicts) != bidlog.VerdictStored {
					return errors.Join(err, fmt.Errorf("got verdicts %v", verdicts))
				}
			}
			return nil
		})
	}
	require.NoError(b, workers.Wait())
	require.NoError(b, r.CloseRounds(b.Context(), round, round))
	_, err := r.trees.SettleNext(b.Context())
	require.NoError(b, err)
	_, err = r.trees.ExpireNext(b.Context(), *retentionRounds, math.MaxUint64)
	require.NoError(b, err)
	if *usesAuctions {
		round = setkey.Make(auction.Number(round), round)
		_, err = r.trees.WaitBidSet(b.Context(), round)
		require.NoError(b, err)
	}
	return round, sealedBytes.Load()
}

// readUsage returns the process's CPU time and the bytes that the replica's disk has written, for any process.
// The process's own counter would charge a whole multi-page folio for each small write.
func (r *soleReplica) readUsage(b *testing.B) (cpuSeconds, writtenBytes float64) {
	process, processErr := procfs.Self()
	devices, err := blockdevice.NewDefaultFS()
	require.NoError(b, errors.Join(processErr, err))
	stat, statErr := process.Stat()
	disks, err := devices.ProcDiskstats()
	require.NoError(b, errors.Join(statErr, err))
	var info unix.Stat_t
	require.NoError(b, unix.Stat(r.path, &info))
	for _, disk := range disks {
		if unix.Mkdev(disk.MajorNumber, disk.MinorNumber) == info.Dev {
			writtenBytes = float64(disk.WriteSectors) * 512
		}
	}
	return stat.CPUTime(), writtenBytes
}

// BenchmarkStoreRound covers all that one gateway does with a checked bid: the ID lookup, the Raft log, apply,
// the root and expiry. The CPU time includes generating the bids.
func BenchmarkStoreRound(b *testing.B) {
	replica := startSoleReplica(b)
	startCPU, startBytes := replica.readUsage(b)
	var bidCount, sealedBytes float64
	for b.Loop() {
		_, byteCount := replica.fillRound(b)
		bidCount, sealedBytes = bidCount+float64(*roundBidCount), sealedBytes+float64(byteCount)
	}
	require.NoError(b, replica.store.Sync())
	cpuSeconds, writtenBytes := replica.readUsage(b)
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(bidCount/b.Elapsed().Seconds(), "bids/s")
	b.ReportMetric((cpuSeconds-startCPU)*1e6/bidCount, "cpu-µs/bid")
	b.ReportMetric((writtenBytes-startBytes)/sealedBytes, "written/byte")
	b.ReportMetric(float64(memory.HeapAlloc)/(1<<20), "heap-MiB")
	b.ReportMetric(replica.openTime.Seconds()*1e3, "open-ms")
}

// BenchmarkReadRound reads a round in the pieces that opening uses.
func BenchmarkReadRound(b *testing.B) {
	const pieceSize = 400
	replica := startSoleReplica(b)
	round, byteCount := replica.fillRound(b)
	indexes := make([]uint64, *roundBidCount)
	for i := range indexes {
		indexes[i] = uint64(i)
	}
	measure := func(name string, read func(indexes []uint64) error) {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(byteCount)
			for b.Loop() {
				for piece := range slices.Chunk(indexes, pieceSize) {
					require.NoError(b, read(piece))
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(indexes)), "ns/bid")
		})
	}
	measure("headers", func(indexes []uint64) error { return replica.ReadHeaders(round, indexes, func(*bidlog.Header) {}) })
	measure("bodies", func(indexes []uint64) error {
		_, err := replica.ReadBodies(round, indexes)
		return err
	})
}
