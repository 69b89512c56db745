package repair

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment/idindex"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

var (
	benchmarkRoundCount  = flag.Int("round-count", 10_000, "rounds of BenchmarkHistory")
	benchmarkBidCount    = flag.Int("round-bid-count", 4, "bids in each round of BenchmarkHistory")
	benchmarkRoundTrip   = flag.Duration("round-trip", 2*time.Millisecond, "duration of each call of BenchmarkHistory")
	benchmarkArchiveSize = flag.Int("round-archive-size", 43*74, "bytes of attestations in each round of BenchmarkHistory")
)

// distantPeer is a connectedPeer behind a link of unlimited bandwidth.
type distantPeer struct {
	*connectedPeer
}

func (p distantPeer) Call(ctx context.Context, to network.Identity, kind transport.Kind, request []byte) ([]byte, error) {
	time.Sleep(*benchmarkRoundTrip)
	return p.connectedPeer.Call(ctx, to, kind, request)
}

// historyBenchmark is a history of ten rounds a second on the real disk.
type historyBenchmark struct {
	*testing.B
	format uint32
	source segment.Config
	view   segment.View
	// byteCount is the size of all segments.
	byteCount uint64
}

// BenchmarkHistory compares a file for each round with packs, and a call for each round with batches. Run it with -benchtime 1x.
func BenchmarkHistory(b *testing.B) {
	for _, format := range []uint32{segment.PackFormat - 1, segment.PackFormat} {
		b.Run(fmt.Sprint("format=", format), func(b *testing.B) {
			for b.Loop() {
				h := &historyBenchmark{B: b, format: format}
				h.writeHistory()
				source := h.measureStart()
				h.measureLookups(source)
				h.measureBackfill(source, "batched")
				h.measureExpiry(source)
			}
		})
	}
}

func (h *historyBenchmark) createStore() (*segment.Store, segment.Config) {
	directory, err := datadir.Open(vfs.Default, h.TempDir(), network.Hash{}, network.RoleGateway, network.Identity{})
	require.NoError(h, errors.Join(err, directory.RequireFormat(h.format)))
	config := segment.Config{Directory: directory, Period: 100 * time.Millisecond, Log: slog.New(slog.DiscardHandler)}
	store, err := segment.Open(config)
	require.NoError(h, err)
	return store, config
}

func makeBenchmarkBid(round network.Round, index int) *bid.Sealed {
	data := make([]byte, bid.MaxSealedSize-bid.MaxPayloadSize+256)
	data[0] = 1
	binary.BigEndian.PutUint64(data[1:], uint64(round))
	binary.BigEndian.PutUint64(data[49:], uint64(round)<<24|uint64(index))
	sealed, _ := bid.Parse(data)
	return sealed
}

func (h *historyBenchmark) readWrittenByteCount() int64 {
	var usage syscall.Rusage
	require.NoError(h, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Oublock * 512
}

func (h *historyBenchmark) writeHistory() {
	store, config := h.createStore()
	h.source, h.view = config, segment.View{SettledThrough: network.Round(*benchmarkRoundCount), Extents: map[segment.ID]segment.Extent{}}
	start, writtenBefore := time.Now(), h.readWrittenByteCount()
	for round := network.Round(1); round <= h.view.SettledThrough; round++ {
		for index := range *benchmarkBidCount {
			sealed := makeBenchmarkBid(round, index)
			_, err := store.AppendBid(sealed, make([]byte, len(bid.Point{})/2), time.Time{}, idindex.ComputeKey(sealed.Trader, sealed.ID))
			require.NoError(h, err)
		}
		h.byteCount += store.GetExtent(segment.GetBidsID(round)).Size
		require.NoError(h, errors.Join(store.FinalizeRound(proof.BidSet{Round: round, BidCount: uint64(*benchmarkBidCount)}),
			store.AppendArchive(round, segment.RecordAttestations, make([]byte, *benchmarkArchiveSize))))
		if h.view.Extents[segment.GetArchiveID(round)] = store.GetExtent(segment.GetArchiveID(round)); round%100 == 0 {
			require.NoError(h, store.Sync())
		}
	}
	h.view.Sequence = store.GetSequence()
	require.NoError(h, store.Close())
	h.ReportMetric(time.Since(start).Seconds(), "write-s")
	for _, extent := range h.view.Extents {
		h.byteCount += extent.Size
	}
	var fileCount, blockCount int64
	require.NoError(h, filepath.Walk(config.Directory.Path, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			fileCount, blockCount = fileCount+1, blockCount+info.Sys().(*syscall.Stat_t).Blocks
		}
		return err
	}))
	h.ReportMetric(float64(fileCount), "files")
	h.ReportMetric(float64(config.Directory.GetSyncCount()), "fsyncs")
	h.ReportMetric(float64(blockCount*512)/float64(h.byteCount), "allocated/byte")
	h.ReportMetric(float64(h.readWrittenByteCount()-writtenBefore)/float64(h.byteCount), "written/byte")
}

func measureHeapSize() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties the pools.
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

func (h *historyBenchmark) measureStart() *segment.Store {
	heapSize, start := measureHeapSize(), time.Now()
	store, err := segment.Open(h.source)
	require.NoError(h, errors.Join(err, store.Load(h.view)))
	h.ReportMetric(time.Since(start).Seconds()*1e3, "start-ms")
	require.NoError(h, store.ScrubHistory(h.Context()))
	h.ReportMetric((measureHeapSize()-heapSize)/1e6, "scrubbed-heap-MB")
	require.True(h, store.IsComplete())
	return store
}

func (h *historyBenchmark) measureLookups(store *segment.Store) {
	const lookupCount = 500
	start := time.Now()
	for range lookupCount {
		round := 1 + rand.N(h.view.SettledThrough)
		findings, err := store.GetIndex().FindBids(h.Context(), []segment.BidName{{ID: makeBenchmarkBid(round, 0).ID}})
		require.NoError(h, err)
		require.Equal(h, round, findings.Records[0].Round)
	}
	h.ReportMetric(time.Since(start).Seconds()*1e6/lookupCount, "lookup-µs")
	start = time.Now()
	for range lookupCount {
		require.NoError(h, store.ScanBids(h.Context(), h.view.SettledThrough, 0, func(*segment.Bid) bool { return true }))
	}
	h.ReportMetric(time.Since(start).Seconds()*1e6/lookupCount, "scan-µs")
}

// measureBackfill ends when all rounds are synced and indexed.
func (h *historyBenchmark) measureBackfill(source *segment.Store, name string) {
	store, _ := h.createStore()
	require.NoError(h, store.Load(h.view))
	server, _ := newConnectedService(&bidlogtest.Replica{History: source}, nil)
	service, peer := newConnectedService(&bidlogtest.Replica{History: store}, server)
	service.config.Mesh, service.config.Genesis = distantPeer{peer}, networktest.New(h, networktest.Options{}).Chain.Genesis
	ctx, cancel := context.WithCancel(h.Context())
	var tasks errgroup.Group
	start := time.Now()
	tasks.Go(func() error { return store.Run(ctx) })
	tasks.Go(func() error { return service.runBackfill(ctx) })
	for !store.IsComplete() || !store.GetInventory().FindMissing(h.view).IsEmpty() {
		time.Sleep(5 * time.Millisecond)
	}
	h.ReportMetric(float64(h.view.SettledThrough)/time.Since(start).Seconds(), name+"-rounds/s")
	h.ReportMetric(float64(h.byteCount)/1e6/time.Since(start).Seconds(), name+"-MB/s")
	cancel()
	require.NoError(h, errors.Join(tasks.Wait(), store.ScrubHistory(h.Context()), store.Close()))
	require.Zero(h, store.GetDamageCount())
}

func (h *historyBenchmark) measureExpiry(store *segment.Store) {
	store.Expire(h.view.SettledThrough)
	require.NoError(h, store.Sync())
	start := time.Now()
	require.NoError(h, store.RemoveExpired(h.Context()))
	h.ReportMetric(time.Since(start).Seconds()*1e3, "expiry-ms")
	require.NoError(h, store.Close())
}
