// Package opening decrypts stripes of rounds for the exchange.
//
// Opening reads the local replica of the bid log and writes nothing, so any
// gateway can open any retained round, any number of times.
//
// Invariants:
//   - A stream that ends without an error has delivered every bid of its stripe once.
//   - A stream's memory is bounded whatever the size of the round, and a stream
//     whose reader stalls holds nothing that another stream waits for.
package opening

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidtree"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// MaxStreams bounds the concurrent calls of OpenStripe, StreamKeys and DeriveKeys.
const MaxStreams = 128

// ErrTooManyStreams refuses a call beyond MaxStreams.
var ErrTooManyStreams = errors.New("too many rounds are being opened; retry later or at another gateway")

// ErrNoSuchBid refuses an index beyond the end of a closed round.
var ErrNoSuchBid = errors.New("no such bid")

// Releases is the part of releasedriver.Releaser that opening uses.
type Releases interface {
	WaitKey(context.Context, network.Round) (network.G2, error)
	WaitRelease(context.Context, network.Round) (network.Release, error)
}

// Config holds a Service's dependencies.
type Config struct {
	NetworkID   network.Hash
	Log         *bidlog.Log
	Trees       *bidtree.Cache
	Releases    Releases
	FetchEntry  func(context.Context, network.Round) (*network.ScheduleEntry, error)
	WorkerCount int
	Logger      *slog.Logger
}

// Stripe selects the bids of Round whose U, in its last 4 bytes, is Index modulo Count.
// Bids that share an encapsulation are therefore in one stripe.
type Stripe struct {
	Round        network.Round
	Index, Count uint32
}

func (s Stripe) contains(point *network.G1) bool {
	return binary.BigEndian.Uint32(point[len(point)-4:])%s.Count == s.Index
}

// Summary describes a stripe of a closed and released round.
type Summary struct {
	Release network.Release
	// Root is unsigned.
	Root     proof.BidRoot
	BidCount uint64
}

// Stats describes the load of a Service.
type Stats struct {
	StreamCount, QueuedTaskCount int
	// PairingCount is cumulative, and leaves out the second check of invalid bids.
	PairingCount uint64
}

// Service opens rounds. It is safe for concurrent use.
type Service struct {
	Config
	pool           *pool
	sharedKeyCount atomic.Int64
	// pendingCount counts the pending bids of all streams.
	pendingCount atomic.Int64
	pairingCount atomic.Uint64

	mutex       sync.Mutex
	streamCount int
	rounds      map[network.Round]*roundKeys
}

// NewService returns a Service. Its owner calls Run.
func NewService(config Config) *Service {
	return &Service{Config: config, pool: newPool(config.WorkerCount), rounds: map[network.Round]*roundKeys{}}
}

// Run computes pairings until ctx ends. The contexts of all streams must end with it.
func (s *Service) Run(ctx context.Context) error {
	s.pool.runWorkers(ctx, s.Logger)
	return nil
}

// GetStats returns the current load.
func (s *Service) GetStats() Stats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Stats{s.streamCount, len(s.pool.tasks), s.pairingCount.Load()}
}

// runStream passes one stripe to output, on the calling goroutine.
func (s *Service) runStream(ctx context.Context, stripe Stripe, output output) error {
	return s.useStream(stripe, output, func(current *stream) error { return current.run(ctx) })
}

func (s *Service) useStream(stripe Stripe, output output, use func(*stream) error) error {
	keys := s.acquireKeys(stripe.Round)
	if keys == nil {
		return ErrTooManyStreams
	}
	defer s.releaseKeys(stripe.Round, keys)
	current := &stream{service: s, stripe: stripe, keys: keys, output: output}
	defer func() { s.pendingCount.Add(-int64(len(current.pending))) }()
	return use(current)
}

func (s *Service) acquireKeys(round network.Round) *roundKeys {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.streamCount == MaxStreams {
		return nil
	}
	if s.rounds[round] == nil {
		s.rounds[round] = &roundKeys{sharedCount: &s.sharedKeyCount, slots: map[encapsulation]keySlot{}}
	}
	s.streamCount++
	s.rounds[round].streamCount++
	return s.rounds[round]
}

func (s *Service) releaseKeys(round network.Round, keys *roundKeys) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.streamCount--
	if keys.streamCount--; keys.streamCount == 0 {
		delete(s.rounds, round)
		s.sharedKeyCount.Add(-int64(len(keys.slots)))
	}
}
