package drandapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// maxListedChains bounds the answer to /chains.
	maxListedChains = 1024
	// scanStep is the number of older entries that one step of a search reads.
	scanStep        = 16
	indexRetryDelay = time.Second
)

var errUnknownChain = errors.New("unknown chain")

// chainIndex maps a chain hash to its epoch's last scheduled round. It is only a
// hint: every answer is built from the verified entry of that round.
//
// It reads from the newest entry backwards: all of them in indexAll, and before
// that has ended as far as a request needs. It never reads an indexed entry again.
type chainIndex struct {
	genesis  *network.Genesis
	schedule Schedule

	// scanning limits reading to one core. It guards low and high: the entries from low up to high are indexed.
	scanning  *semaphore.Weighted
	low, high uint64

	mutex      sync.RWMutex
	lastRounds map[network.Hash]network.Round
	// newest holds up to maxListedChains hashes, in ascending order of rounds.
	newest []network.Hash
}

func newChainIndex(genesis *network.Genesis, schedule Schedule) *chainIndex {
	return &chainIndex{genesis: genesis, schedule: schedule, scanning: semaphore.NewWeighted(1), lastRounds: map[network.Hash]network.Round{}}
}

// indexEntries adds the entries from first up to end, which adjoin the indexed ones.
func (x *chainIndex) indexEntries(first, end uint64) error {
	for next := first; next < end; {
		entries := x.schedule.ReadEntries(next)
		if len(entries) == 0 {
			return fmt.Errorf("this gateway is still fetching schedule entry %d", next)
		}
		for _, entry := range entries[:min(uint64(len(entries)), end-next)] {
			var reader convert.Reader
			assignment := reader.ReadAssignment(entry.GetAssignment())
			publicKey := convert.ReadFixed[network.G1](&reader, "public_key", entry.GetEpoch().GetPublicKey())
			if reader.Err != nil {
				return fmt.Errorf("schedule entry %d: %w", next, reader.Err)
			}
			x.addChain(newChainInfo(x.genesis, publicKey, assignment.EpochHash).Hash, assignment.LastRound)
			next++
		}
	}
	return nil
}

func (x *chainIndex) addChain(hash network.Hash, lastRound network.Round) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	previous, known := x.lastRounds[hash]
	x.lastRounds[hash] = max(previous, lastRound)
	if !known {
		position, _ := slices.BinarySearchFunc(x.newest, lastRound, func(other network.Hash, round network.Round) int {
			return cmp.Compare(x.lastRounds[other], round)
		})
		x.newest = slices.Insert(x.newest, position, hash)
		x.newest = x.newest[max(len(x.newest)-maxListedChains, 0):]
	}
}

// scanStepUnless indexes all new entries and then, unless isDone, one step of older ones. It reports whether the search has ended.
func (x *chainIndex) scanStepUnless(ctx context.Context, isDone func() bool) (ended bool, err error) {
	if err := x.scanning.Acquire(ctx, 1); err != nil {
		return false, fmt.Errorf("search the schedule: %w", err)
	}
	defer x.scanning.Release(1)
	count := x.schedule.GetEntryCount()
	if x.low == x.high {
		x.low, x.high = count, count
	}
	if err := x.indexEntries(x.high, count); err != nil {
		return false, err
	}
	x.high = count
	// The holder of scanning is the only writer, so isDone needs no other lock.
	if x.low == 0 || isDone() {
		return true, nil
	}
	first := x.low - min(x.low, scanStep, x.high-x.low+1) // The first steps are short, because a new gateway holds only the newest entries.
	if err := x.indexEntries(first, x.low); err != nil {
		return false, err
	}
	x.low = first
	return false, nil
}

// scanUntil takes turns with other requests, so a search through old epochs does not delay one for the current epoch.
func (x *chainIndex) scanUntil(ctx context.Context, isDone func() bool) error {
	for {
		if ended, err := x.scanStepUnless(ctx, isDone); ended || err != nil {
			return err
		}
	}
}

// indexAll returns once every entry is indexed, or when ctx ends. A new gateway has to fetch its entries first.
func (x *chainIndex) indexAll(ctx context.Context) error {
	for x.schedule.GetEntryCount() == 0 || x.scanUntil(ctx, func() bool { return false }) != nil {
		if !wakeup.Sleep(ctx, indexRetryDelay) {
			break
		}
	}
	return nil
}

func (x *chainIndex) findLastRound(ctx context.Context, hash network.Hash) (lastRound network.Round, err error) {
	err = x.scanUntil(ctx, func() bool { return x.lastRounds[hash] != 0 })
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if lastRound = x.lastRounds[hash]; lastRound == 0 && err == nil {
		err = fmt.Errorf("%w %s; GET /drand/rounds/{round}/chain returns the chain of a round", errUnknownChain, hash)
	}
	return lastRound, err
}

func (x *chainIndex) listNewest(ctx context.Context) ([]network.Hash, error) {
	err := x.scanUntil(ctx, func() bool { return len(x.newest) == maxListedChains })
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return append([]network.Hash{}, x.newest...), err
}
