// Package opening gives the exchange the sealed bids of a round, their keys or their plaintexts.
//
// Opening reads the local replica of the bid log and writes nothing, so any
// gateway can open any retained round, any number of times.
//
// A round may be the key of an auction's closing round; see package setkey.
//
// Invariants:
//   - A stream that ends without an error has delivered every bid of its stripe once.
//   - A request's memory is bounded whatever the size of the round. One that waits, or
//     whose reader stalls, holds nothing that another request needs, so none is refused.
//   - The work for a live round never queues behind that for an older one.
package opening

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tuvalo-exchange/tuvalo/internal/backoff"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidtree"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// A round is live until liveDuration after its close, which covers the cutoff margin and the release.
	liveDuration = 3 * time.Second
	// replayReadCount reads of other rounds may run at once, so that they leave the disk and the cores to live ones.
	replayReadCount = 2
)

// The log announces no single bid, so a request for one that this replica lacks polls, ever more rarely.
var pollPolicy = backoff.Policy{Min: time.Millisecond, Max: time.Second}

// ErrNoSuchBid refuses an index beyond the end of a closed round.
var ErrNoSuchBid = errors.New("no such bid")

// Releases is the part of releasedriver.Releaser that opening uses.
type Releases interface {
	WaitKey(context.Context, network.Round) (network.G2, error)
	WaitRelease(context.Context, network.Round) (network.Release, error)
}

// Config holds a Service's dependencies.
type Config struct {
	NetworkID network.Hash
	Period    time.Duration
	Log       *bidlog.Log
	Trees     *bidtree.Cache
	Releases  Releases
	// LockReleases takes the number of an auction's lock as its round.
	LockReleases Releases
	Auctions     Auctions
	FetchEntry   func(context.Context, network.Round) (*network.ScheduleEntry, error)
	WorkerCount  int
	Logger       *slog.Logger
	// GetTriggerTime affects only when garbage is collected.
	GetTriggerTime func(network.Round) time.Time
	// WaitFinal, if set, returns once the bid set of a closed round may be served.
	WaitFinal func(context.Context, network.Round) error
}

// Stats describes the load of a Service.
type Stats struct {
	RequestCount, QueuedTaskCount int
	// PairingCount is cumulative, and leaves out the second check of invalid bids.
	PairingCount uint64
}

// Service opens rounds. It is safe for concurrent use.
type Service struct {
	Config
	pool           *keypool.Pool
	replayReads    *semaphore.Weighted
	sharedKeyCount atomic.Int64
	pairingCount   atomic.Uint64
	// roundAdded wakes Run.
	roundAdded chan struct{}

	mutex        sync.Mutex
	requestCount int
	rounds       map[network.Round]*roundState
}

// NewService returns a Service. Its owner calls Run.
func NewService(config Config) *Service {
	return &Service{
		Config: config, pool: keypool.New(config.WorkerCount),
		replayReads: semaphore.NewWeighted(replayReadCount),
		roundAdded:  make(chan struct{}, 1), rounds: map[network.Round]*roundState{},
	}
}

// Run follows the requested rounds and computes pairings until ctx ends. The contexts of all requests must end with it.
func (s *Service) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { s.pool.RunAtLowPriority(ctx, s.Logger) })
	for {
		progressed := s.Log.WatchProgress()
		s.updateRounds(ctx, &tasks)
		select {
		case <-ctx.Done():
			return nil
		case <-progressed:
		case <-s.roundAdded:
		case <-time.After(idleTimeout):
		}
	}
}

// GetStats returns the current load.
func (s *Service) GetStats() Stats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Stats{s.requestCount, s.pool.CountQueuedTasks(), s.pairingCount.Load()}
}

// countRounds returns the number of rounds that cover duration.
func (s *Service) countRounds(duration time.Duration) network.Round {
	return network.Round((duration + s.Period - 1) / s.Period)
}

func (s *Service) isLive(round network.Round) bool {
	return s.getOpeningRound(round)+s.countRounds(liveDuration) > s.Log.GetProgress().ClosedThrough
}

// IsLive reports whether round is open or has just closed.
func (s *Service) IsLive(round network.Round) bool { return s.isLive(round) }

// readLog runs read, at once for a live round and otherwise in turn.
func (s *Service) readLog(ctx context.Context, round network.Round, read func() error) error {
	if !s.isLive(round) {
		if err := s.replayReads.Acquire(ctx, 1); err != nil {
			return err
		}
		defer s.replayReads.Release(1)
	}
	return read()
}

// waitForBid waits until this replica holds the bid of round at index, which another one may have reported first.
func (s *Service) waitForBid(ctx context.Context, round network.Round, index uint64) error {
	for pollCount := 0; ; pollCount++ {
		// The close is read first: a count that is read after it is final.
		progressed, isClosed := s.Log.WatchProgress(), s.Log.GetProgress().IsClosed(round)
		bidCount, err := s.Log.ReadBidCount(round)
		switch {
		case err != nil || index < bidCount:
			return err
		case isClosed:
			return fmt.Errorf("%w: index is %d, but %s has %d bids", ErrNoSuchBid, index, setkey.Describe(round), bidCount)
		case !wakeup.Wait(ctx, progressed, pollPolicy.GetDelay(pollCount)):
			return fmt.Errorf("wait for bid %d of %s: %w", index, setkey.Describe(round), ctx.Err())
		}
	}
}

// WaitSealedBids waits for a positive count of bids of round from firstIndex on.
func (s *Service) WaitSealedBids(ctx context.Context, round network.Round, firstIndex uint64, count int) error {
	return s.waitForBid(ctx, round, max(firstIndex, firstIndex+uint64(count-1)))
}

// ReadSealedBids is WaitSealedBids, and returns the bids.
func (s *Service) ReadSealedBids(ctx context.Context, round network.Round, firstIndex uint64, count int) ([]bidlog.Body, error) {
	indexes := make([]uint64, count)
	for offset := range indexes {
		indexes[offset] = firstIndex + uint64(offset)
	}
	if err := s.WaitSealedBids(ctx, round, firstIndex, count); err != nil {
		return nil, err
	}
	return s.readBodies(ctx, round, indexes)
}

func (s *Service) readBodies(ctx context.Context, round network.Round, indexes []uint64) (bodies []bidlog.Body, err error) {
	err = s.readLog(ctx, round, func() (err error) {
		bodies, err = s.Log.ReadBodies(round, indexes)
		return err
	})
	return bodies, err
}
