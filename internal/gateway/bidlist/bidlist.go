// Package bidlist finds one trader's bids in the bid log, a page at a time.
//
// No file indexes bids by trader, so a page reads its rounds. To leave the cores and the disk to openings, each page has a
// budget, one is read at a time, and a pause of the same duration follows it. See journal/bid-list.md.
package bidlist

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/costcache"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	// MaxPageBids bounds Page.Receipts.
	MaxPageBids = 1024
	// pageBudget is the number of bytes after which a page ends. Each round counts for roundCost more.
	pageBudget = 16 << 20
	roundCost  = 2 << 10
	// maxPause keeps a page that has waited for a repair from delaying the next one as long again.
	maxPause = time.Second
	// queueCount queues take turns. Enrolled traders are spread over all but the first.
	queueCount = 256
	// indexBits is the size of the part of Cursor.Index that counts the bids of one set.
	indexBits = 40
)

// cacheLimits is in bids, which take 4 bytes each.
var cacheLimits = costcache.Limits{Count: 64, IdleSize: 1 << 18, Size: 1 << 22}

// Cursor is an index in the order of a round. The round's own bids are followed by those of each auction that
// closes with it, whose number is in the bits of Index above indexBits.
type Cursor struct {
	Round network.Round
	Index uint64
}

// Page is a trader's bids from one Cursor to the next.
type Page struct {
	// Receipts are unsigned.
	Receipts []proof.Receipt
	Next     Cursor
	// IsLast is set if no round from Next on was to be listed.
	IsLast           bool
	ExpiredThrough   network.Round
	IncompleteRounds roundset.Set
	// SetKeys is indexed like Receipts. ExpiredSets has the keys of the auctions' sets after ExpiredThrough whose bids have expired.
	SetKeys, ExpiredSets []network.Round
}

// Selection says which bids a page has beside those of closed rounds.
type Selection struct{ IncludesOpen, IncludesAuctions bool }

// Lister is safe for concurrent use.
type Lister struct {
	log *bidlog.Log
	// queues each let one call wait for reading, so that one trader's calls, or those of made-up identities, cannot crowd out the others.
	queues [queueCount]*semaphore.Weighted
	// reading guards the values of prefixes.
	reading *semaphore.Weighted
	// prefixes holds the start of each bid's trader, so that a round is read once for all traders that follow it.
	prefixes costcache.Cache[cacheKey, []uint32]
}

type cacheKey struct {
	round     network.Round
	loadCount uint64
}

// New returns the Lister of log.
func New(log *bidlog.Log) *Lister {
	l := &Lister{log: log, reading: semaphore.NewWeighted(1)}
	for index := range l.queues {
		l.queues[index] = semaphore.NewWeighted(1)
	}
	return l
}

func getPrefix(trader *network.Identity) uint32 { return binary.BigEndian.Uint32(trader[:]) }

// ReadPage is linearizable. Unless selection includes the open rounds, the page ends with the last closed round at the latest.
func (l *Lister) ReadPage(ctx context.Context, trader network.Identity, start Cursor, selection Selection) (Page, error) {
	if err := l.log.WaitCurrent(ctx); err != nil {
		return Page{}, err
	}
	if err := l.acquireTurn(ctx, trader); err != nil {
		return Page{}, fmt.Errorf("wait for the other lists of bids: %w", err)
	}
	defer func(startedAt time.Time) {
		time.AfterFunc(min(time.Since(startedAt), maxPause), func() { l.reading.Release(1) })
	}(time.Now())
	for {
		// A round can expire while the page is read. The next attempt names it instead.
		if page, err := l.scanPage(trader, start, selection); !errors.Is(err, bidlog.ErrExpired) || ctx.Err() != nil {
			return page, err
		}
	}
}

// scanPage requires reading.
func (l *Lister) scanPage(trader network.Identity, start Cursor, selection Selection) (Page, error) {
	// The open rounds are read before the progress, so a round that closes in between is in both.
	loadCount := l.log.GetLoadCount()
	open, err := l.log.ListRoundsAtRisk()
	if err != nil {
		return Page{}, err
	}
	progress := l.log.GetProgress()
	rounds := roundset.New(1, progress.ClosedThrough)
	if selection.IncludesOpen {
		rounds = rounds.Union(setkey.SelectRounds(open))
	}
	firstRetained := max(start.Round, progress.ExpiredThrough+1)
	reader := pageReader{Lister: l, trader: trader, loadCount: loadCount, firstRetained: firstRetained, page: Page{Next: start}}
	var expiredSets []network.Round
	if selection.IncludesAuctions {
		// The sets are read after the progress, so they include every one that has closed in it.
		if reader.auctionSets, expiredSets, err = l.log.ListAuctionSetsWithBids(firstRetained); err != nil {
			return Page{}, err
		}
	}
	var closingRounds []network.Round
	for _, key := range slices.Concat(reader.auctionSets, expiredSets) {
		if round := setkey.GetRound(key); round >= start.Round && (selection.IncludesOpen || progress.IsClosed(key)) {
			closingRounds = append(closingRounds, round)
		}
	}
	if err := reader.readRounds(rounds.Subtract(roundset.New(1, firstRetained-1)).Union(roundset.CollectRounds(closingRounds))); err != nil {
		return Page{}, err
	}
	page := &reader.page
	if page.IsLast && page.Next.Round < firstRetained {
		page.Next = Cursor{Round: firstRetained}
	}
	// A page names the gaps before the round in which it ends.
	page.ExpiredThrough = min(progress.ExpiredThrough, page.Next.Round-1)
	page.IncompleteRounds = l.log.GetIncompleteRounds().Intersect(roundset.New(firstRetained, page.Next.Round-1))
	page.ExpiredSets = slices.DeleteFunc(expiredSets, func(key network.Round) bool { return setkey.GetRound(key) >= page.Next.Round })
	if l.log.GetLoadCount() != loadCount {
		return Page{}, bidlog.ErrStateReplaced
	}
	return reader.page, nil
}

// acquireTurn acquires reading.
func (l *Lister) acquireTurn(ctx context.Context, trader network.Identity) error {
	queue := l.queues[0]
	if l.log.IsEnrolled(trader) {
		queue = l.queues[1+getPrefix(&trader)%(queueCount-1)]
	}
	if err := queue.Acquire(ctx, 1); err != nil {
		return err
	}
	defer queue.Release(1)
	return l.reading.Acquire(ctx, 1)
}

// pageReader adds bids to page, and moves page.Next past them.
type pageReader struct {
	*Lister
	trader    network.Identity
	loadCount uint64
	// firstRetained is the first round whose own bids are read. auctionSets has ascending keys.
	firstRetained network.Round
	auctionSets   []network.Round
	page          Page
	cost          int
}

func (r *pageReader) isFull() bool {
	return r.cost >= pageBudget || len(r.page.Receipts) == MaxPageBids
}

func (r *pageReader) readRounds(rounds roundset.Set) error {
	for round := range rounds.All() {
		if round > r.page.Next.Round {
			r.page.Next = Cursor{Round: round}
		}
		if r.isFull() {
			return nil
		}
		if err := r.readRound(round); err != nil || r.page.Next.Round == round {
			return err
		}
	}
	r.page.IsLast = true
	return nil
}

func (r *pageReader) readRound(round network.Round) error {
	first, _ := slices.BinarySearch(r.auctionSets, setkey.Make(0, round))
	end, _ := slices.BinarySearch(r.auctionSets, setkey.Make(0, round+1))
	keys := r.auctionSets[first:end]
	if round >= r.firstRetained {
		keys = append([]network.Round{round}, keys...)
	}
	for _, key := range keys {
		number := uint64(setkey.GetNumber(key))
		if number < r.page.Next.Index>>indexBits {
			continue
		}
		base := number << indexBits
		if r.page.Next.Index = max(r.page.Next.Index, base); r.isFull() {
			return nil
		}
		next := r.page.Next.Index - base
		bidCount, err := r.log.ReadBidCount(key)
		if r.cost += roundCost; err == nil && next < bidCount {
			err = r.readSet(key, &next, bidCount)
		}
		if r.page.Next.Index = base + next; err != nil || next < bidCount {
			return err
		}
	}
	r.page.Next = Cursor{Round: round + 1}
	return nil
}

// readSet moves next past the bids that it has read of the set with key.
func (r *pageReader) readSet(key network.Round, next *uint64, bidCount uint64) (err error) {
	var indexes []uint64
	r.prefixes.Use(cacheKey{key, r.loadCount}, bidCount, bidCount, cacheLimits, func(prefixes *[]uint32) {
		indexes, err = r.findIndexes(key, next, prefixes, bidCount)
	})
	if err != nil || len(indexes) == 0 {
		return err
	}
	bodies, err := r.log.ReadBodies(key, indexes)
	if err != nil {
		return err
	}
	for _, body := range bodies {
		sealed, err := bid.Parse(body.Sealed)
		if err != nil {
			return fmt.Errorf("read a bid of %s: %w", setkey.Describe(key), err)
		}
		if r.cost += len(body.Sealed); sealed.Trader == r.trader {
			receipt := proof.NewReceipt(sealed)
			receipt.ReceivedAt = body.ReceivedAt
			r.page.Receipts, r.page.SetKeys = append(r.page.Receipts, receipt), append(r.page.SetKeys, key)
		}
	}
	return nil
}

// findIndexes returns the next bids of round whose prefix is the trader's. It extends prefixes if it reads the bids that follow them.
func (r *pageReader) findIndexes(round network.Round, next *uint64, prefixes *[]uint32, bidCount uint64) (indexes []uint64, err error) {
	ownPrefix := getPrefix(&r.trader)
	visitBid := func(prefix uint32, cost int) (hasRoom bool) {
		if prefix == ownPrefix {
			indexes = append(indexes, *next)
		}
		*next, r.cost = *next+1, r.cost+cost
		return r.cost < pageBudget && len(r.page.Receipts)+len(indexes) < MaxPageBids
	}
	for *next < uint64(len(*prefixes)) {
		if !visitBid((*prefixes)[*next], 4) {
			return indexes, nil
		}
	}
	if *next < bidCount {
		err = r.log.ScanHeaders(round, *next, func(header *bidlog.Header) bool {
			if header.Index == uint64(len(*prefixes)) {
				*prefixes = append(*prefixes, getPrefix(&header.Trader))
			}
			return visitBid(getPrefix(&header.Trader), int(header.Size))
		})
	}
	return indexes, err
}
