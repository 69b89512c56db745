package segment

import (
	"cmp"
	"context"
	"log/slog"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment/idindex"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// segmentSource is what an Index reads of its Store.
type segmentSource interface {
	GetMissing() Rounds
	GetExpiredThrough() network.Round
	ScanBids(ctx context.Context, round network.Round, firstIndex uint64, visit func(*Bid) bool) error
	ReadRawStrictly(ctx context.Context, id ID, offset uint64, maxBytes int) ([]byte, error)
	findExtent(context.Context, ID) (Extent, error)
	findEmptyRounds(context.Context, network.Round) (roundset.Set, error)
	newReader(ID) *segmentReader
	readSegment(context.Context, ID, func(*segmentReader, *table) error) error
}

// Index finds the retained bids of a Store by trader and bid ID, and knows which rounds it covers.
// It is local to one gateway, and is rebuilt from the segments if it is lost. It is safe for concurrent use.
type Index struct {
	segments  segmentSource
	directory *datadir.Directory
	log       *slog.Logger
	ids       *idindex.Index

	// The store calls the index with its own mutex held, so the index never calls segments with this one.
	mutex sync.Mutex
	// view is the store's, without its extents.
	view View
	// version changes when a lookup that is in progress may miss a bid.
	version       uint64
	indexed       Inventory
	partlyIndexed partlyIndexedRounds
	// flushedThrough is the settled round of the last checkpoint.
	flushedThrough network.Round
	// A recovery can retain expired rounds again. So the stored checkpoint lists the rounds up to checkpointExpiredThrough
	// as missing, and those up to compactingThrough are not indexed while a compaction may drop their entries.
	checkpointExpiredThrough, compactingThrough network.Round

	flushMutex sync.Mutex
	// These wake the goroutines of Store.Run.
	flushDue, indexingDue chan struct{}
}

func (f *fileSet) getIndexDirectory() idindex.Directory {
	return idindex.Directory{Directory: f.directory, Subdirectory: f.getName("ids")}
}

func openIndex(directory idindex.Directory, segments segmentSource, log *slog.Logger) (*Index, error) {
	ids, checkpoint, err := idindex.Open(directory)
	indexed, _ := ParseInventory(checkpoint) // A lost checkpoint claims nothing, so all rounds are indexed again.
	return &Index{
		segments: segments, directory: directory.Directory, log: log, ids: ids, indexed: indexed, flushedThrough: indexed.SettledThrough,
		flushDue: make(chan struct{}, 1), indexingDue: make(chan struct{}, 1),
	}, err
}

// load follows Store.Load.
func (x *Index) load(view View) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.version++
	x.indexed.Missing.Bids = x.indexed.Missing.Bids.Union(roundset.New(view.ExpiredThrough+1, x.view.ExpiredThrough))
	x.indexed.skipTo(view)
	x.indexed.Missing = Rounds{Bids: setkey.SelectRounds(x.indexed.Missing.Bids)}
	x.view, x.view.Extents = view, nil
	wakeup.Signal(x.indexingDue)
}

// addBid must precede the advanceTo that covers the bid.
func (x *Index) addBid(key idindex.Key, location idindex.Location) {
	if x.ids.Add(key, location) >= idindex.FlushCount {
		wakeup.Signal(x.flushDue)
	}
}

func (x *Index) advanceTo(view View) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.view, x.view.Extents = view, nil
	x.indexed.advanceTo(view)
}

// limitCoverage lets limit reduce what the index claims to cover.
func (x *Index) limitCoverage(limit func(*Inventory)) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	limit(&x.indexed)
}

func (x *Index) invalidateLookups() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.version++
}

func (x *Index) getVersion() uint64 {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.version
}

func (x *Index) isComplete() bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.indexed.Missing.IsEmpty()
}

// getIndexedRounds returns the settled rounds of which the index has every bid.
func (x *Index) getIndexedRounds() roundset.Set {
	expiredThrough := x.segments.GetExpiredThrough()
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.ids.HasDamage() {
		return nil
	}
	return roundset.New(max(expiredThrough, x.view.ExpiredThrough)+1, x.indexed.SettledThrough).Subtract(x.indexed.Missing.Bids)
}

// GetUnindexedRounds returns the rounds that the ID index lacks, except those that IndexLostRounds has finished.
func (x *Index) GetUnindexedRounds() roundset.Set {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.indexed.Missing.Bids.Subtract(x.getPartlyIndexedRounds())
}

// IndexRounds adds the rounds that this disk holds and the ID index lacks. Run calls it.
func (x *Index) IndexRounds(ctx context.Context) error {
	// A round that cannot be read is damaged, or its archive segment is. Its repair starts the next pass.
	var unreadable roundset.Set
	for ctx.Err() == nil {
		x.mutex.Lock()
		unindexed, version := x.indexed.Missing.Bids.Subtract(roundset.New(1, x.compactingThrough)), x.version
		x.mutex.Unlock()
		pending := unindexed.Subtract(x.segments.GetMissing().Bids).Subtract(unreadable)
		if len(pending) == 0 {
			return nil
		}
		round := pending.GetHighest()
		indexed, err := x.indexRound(ctx, round)
		if err != nil {
			unreadable = unreadable.Union(roundset.New(round, round))
		}
		x.mutex.Lock()
		if err == nil && x.version == version {
			x.indexed.markComplete(KindBids, indexed, x.view)
		}
		x.mutex.Unlock()
		if err := x.flushIDsIfDue(); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// indexRound returns the rounds that it has covered: round, and if that is empty, the empty rounds around it.
func (x *Index) indexRound(ctx context.Context, round network.Round) (roundset.Set, error) {
	var offset uint64
	err := x.segments.ScanBids(ctx, round, 0, func(stored *Bid) bool {
		x.ids.Add(idindex.ComputeKey(stored.Trader, stored.ID), idindex.Location{Round: round, Offset: offset})
		offset += stored.getRecordSize()
		return ctx.Err() == nil
	})
	var empty roundset.Set
	if err == nil && offset == 0 {
		empty, err = x.segments.findEmptyRounds(ctx, round)
	}
	return empty.Union(roundset.New(round, round)), cmp.Or(err, ctx.Err())
}

// After a crash, no bid is admitted until the rounds since the last flush are indexed. Each costs a seek, however small it is.
const maxUnflushedRounds = 2048

func (x *Index) flushIDsIfDue() error {
	x.mutex.Lock()
	isRecent := x.indexed.SettledThrough < x.flushedThrough+maxUnflushedRounds
	x.mutex.Unlock()
	if isRecent && x.ids.GetPendingCount() < idindex.FlushCount && !x.ids.HasDamage() {
		return nil
	}
	return x.flushIDs()
}

// flushIDs stores the ID index with what it covers. After a crash, IndexRounds adds what came later.
func (x *Index) flushIDs() error {
	x.flushMutex.Lock()
	defer x.flushMutex.Unlock()
	// Freeze would discard the entries of a failed flush.
	if err := x.directory.GetFailure(); err != nil {
		return err
	}
	x.mutex.Lock()
	lost := x.ids.Freeze()
	if len(lost) > 0 {
		x.version++
		x.indexed.Missing.Bids = x.indexed.Missing.Bids.Union(lost)
		x.indexed.advanceTo(x.view)
	}
	checkpoint, expiredThrough := x.indexed, x.view.ExpiredThrough
	checkpoint.Missing.Bids = checkpoint.Missing.Bids.Union(roundset.New(1, expiredThrough))
	x.flushedThrough, x.checkpointExpiredThrough = x.indexed.SettledThrough, min(x.checkpointExpiredThrough, expiredThrough)
	x.mutex.Unlock()
	if len(lost) > 0 {
		x.log.Error("the ID index is damaged; indexing its rounds again", "round_count", lost.Count())
		wakeup.Signal(x.indexingDue)
	}
	if err := x.ids.Flush(checkpoint.Encode()); err != nil {
		return x.directory.RecordFailure(err)
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.checkpointExpiredThrough = expiredThrough
	return nil
}

// compactIDs drops the entries of expired rounds, once the stored checkpoint no longer claims them.
func (x *Index) compactIDs(ctx context.Context) error {
	x.mutex.Lock()
	through := min(x.checkpointExpiredThrough, x.view.ExpiredThrough)
	x.compactingThrough = through
	x.mutex.Unlock()
	err := x.ids.Compact(ctx, through)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.compactingThrough = 0
	return err
}
