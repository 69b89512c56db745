// Package session submits one trader's bids in order and at most once, also across crashes.
//
// A bid has a client ID of the trader's choice. The session selects its round, seals it, syncs it to a journal, and only then
// sends it. After a crash the trader submits again, in the original order, every bid whose answer it has not saved. The session
// finds the client ID in the journal, and looks that bid up instead of making another.
//
// Invariants:
//   - One client ID makes at most one sealed bid, however old it is.
//   - A failure is durable before it is returned, and its bid is never sent again.
//   - A bid from an earlier call is sent only if a lookup has shown that its round is open and lacks it.
//   - The stored bids of one round are in the order of the first Submit calls for them.
package session

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	// MaxClientIDSize is in bytes.
	MaxClientIDSize = 128
	// MaxPendingBids carries 50,000 bids a second at the 160 ms that an acknowledgement takes across regions.
	MaxPendingBids = 8192
	// DefaultRetainedBids take about 70 MB of disk and 200 MB of memory.
	DefaultRetainedBids = 1_000_000
	// maxActiveLookups bounds the requests of a replay, each of which asks for one bid.
	maxActiveLookups = 256
	// maxAnswerDelay is how long after the end of its context a bid may wait for the journal's disk, or for an earlier bid's query.
	maxAnswerDelay = 3 * time.Second
)

var (
	// ErrInvalidBid marks a Bid that the session has ignored. Its client ID stays unused.
	ErrInvalidBid = errors.New("invalid bid")
	// ErrClientIDConflict marks a Bid whose client ID was used for another payload or round number. The first bid is unaffected.
	ErrClientIDConflict = errors.New("client ID conflict")
	// ErrJournalFailed is the cause of an unknown outcome after a failed write. The session sends no further bid until it is opened again.
	// It is also the cause, at every opening, if the gateways show that the journal is an old backup, or replaces a deleted one.
	ErrJournalFailed = errors.New("journal failed")
	// ErrAnswerEvicted is the cause of an unknown outcome for a used client ID beyond Options.RetainedBids. No new bid is made,
	// and a repeated call gets the same error. client.Client.ListBids returns the stored bids.
	ErrAnswerEvicted = errors.New("its answer is no longer retained")
	// ErrClosed is the cause with which Close ends the pending bids.
	ErrClosed = errors.New("session closed")

	errStalled = errors.New("its time has ended, and it still waits for the journal's disk or for an earlier bid's query")
)

// Options configures a Session.
type Options struct {
	// JournalDirectory is created if it is absent, locked, and bound to the client's market and the trader.
	// Without one, the session forgets its client IDs and its order when it ends.
	JournalDirectory string
	// RetainedBids is how many of the latest bids can be repeated for their answers. A journal also keeps all bids of open rounds.
	// An older client ID gets ErrAnswerEvicted, and takes about 10 bytes of disk and of memory. 0 selects DefaultRetainedBids.
	RetainedBids int
	// Auction, if set, gets every bid, at its current closing round. Bid.Round must then be zero, and the journal is bound to the auction.
	Auction *client.Auction
}

// Bid is what a trader submits.
type Bid struct {
	// ClientID identifies the bid in a repeated call. If it is empty, every call makes a new bid.
	ClientID string
	Round    RoundSelector
	Payload  []byte
}

// Result describes a stored bid.
type Result struct {
	Receipt *proof.Receipt
	// Sealed is nil in a repeated call, once the session has dropped the bid's bytes.
	Sealed *bid.Sealed
}

// Pending is the future answer to a bid.
type Pending struct {
	finishing sync.Once
	done      chan struct{}
	result    Result
	err       error
}

// Done returns a channel that is closed once Wait would return at once.
func (p *Pending) Done() <-chan struct{} { return p.done }

// Wait returns the answer, at the latest 3 s after the context of Submit has ended. An error is ErrInvalidBid,
// ErrClientIDConflict or one of client.Client.Submit. A *client.RefusalError and client.ErrNotSent are final for the client ID.
// After a *client.UnknownOutcomeError, whose Bid may have no bytes, submit the same Bid again, unless its cause is ErrAnswerEvicted.
func (p *Pending) Wait() (Result, error) {
	<-p.done
	return p.result, p.err
}

func (p *Pending) finish(result Result, err error) *Pending {
	p.finishing.Do(func() {
		p.result, p.err = result, err
		close(p.done)
	})
	return p
}

// Session is one trader's ordered stream of bids. It is safe for concurrent use.
type Session struct {
	client   *client.Client
	auction  *client.Auction
	trader   ed25519.PrivateKey
	sequence *client.Sequence
	index    *index
	// journal is nil without Options.JournalDirectory.
	journal      *journal
	closeJournal func() error
	lookups      *semaphore.Weighted
	// pendingSlots has one element for each unanswered bid.
	pendingSlots chan struct{}

	// submitting gives the calls of Submit their order. placements has room for each of pendingSlots.
	submitting  *semaphore.Weighted
	placements  chan *placement
	stopPlacing func()

	lifetime context.Context
	stop     context.CancelCauseFunc
	bids     sync.WaitGroup
}

// Open starts or continues a session, without contacting the network. It fails if the journal is damaged,
// because a forgotten client ID could make a second bid. The first bid also checks the journal against the gateways. Close the session before the client.
func Open(connection *client.Client, trader ed25519.PrivateKey, options Options) (*Session, error) {
	if len(trader) != ed25519.PrivateKeySize {
		return nil, fmt.Errorf("private key has %d bytes, expected %d", len(trader), ed25519.PrivateKeySize)
	} else if options.RetainedBids < 0 {
		return nil, fmt.Errorf("RetainedBids is %d, expected at least 0", options.RetainedBids)
	}
	s := &Session{
		client: connection, auction: options.Auction, trader: bytes.Clone(trader), index: newIndex(cmp.Or(options.RetainedBids, DefaultRetainedBids)),
		lookups: semaphore.NewWeighted(maxActiveLookups), pendingSlots: make(chan struct{}, MaxPendingBids),
		submitting: semaphore.NewWeighted(1), placements: make(chan *placement, MaxPendingBids),
	}
	s.sequence = connection.NewSequence(newSessionID())
	if path := options.JournalDirectory; path != "" {
		chain, auctionNumber := connection.GetChain(), uint64(0)
		if s.auction != nil {
			chain, auctionNumber = chain.SelectAuction(s.auction.Identity), s.auction.Number
		}
		var err error
		if s.journal, s.closeJournal, err = startJournal(path, chain, s.trader, s.index); err != nil {
			return nil, fmt.Errorf("open journal %s: %w", path, err)
		}
		pathID, resolvedPathID, err := findPathIDs(path, chain, s.trader)
		if err != nil {
			return nil, fmt.Errorf("open journal %s: %w", path, errors.Join(err, s.closeJournal()))
		}
		s.sequence = connection.NewSequence(s.journal.sessionID)
		s.sequence.SetPathIDs(pathID, resolvedPathID)
		s.sequence.SetStoredRound(s.index.findLastStoredRound(s.journal.check.lastNumber), auctionNumber)
	}
	s.stopPlacing = sync.OnceFunc(func() { close(s.placements) })
	rounds := roundResolver{client: connection, lastNextRound: s.index.lastNextRound}
	s.bids.Go(func() { s.placeBids(rounds) })
	s.lifetime, s.stop = context.WithCancelCause(context.Background())
	return s, nil
}

// Format implements fmt.Formatter, so that no format verb prints the trader's key.
func (*Session) Format(state fmt.State, _ rune) { _, _ = state.Write([]byte("Session(redacted)")) }

// Close ends the pending bids, waits for their answers and unlocks the journal.
func (s *Session) Close() error {
	s.stop(ErrClosed)
	_ = s.submitting.Acquire(context.Background(), 1) // This context never ends.
	defer s.submitting.Release(1)
	s.stopPlacing()
	s.bids.Wait()
	if s.journal == nil {
		return nil
	}
	return s.closeJournal()
}

// Submit adds request to the session's order, and returns without waiting for its answer. It waits only while MaxPendingBids
// are unanswered, or for a repeated bid while 256 are being looked up. ctx bounds the whole submission, so keep it alive until the answer.
// A refused bid does not affect the later ones. If a bid with the same client ID is pending, the result is that one's.
func (s *Session) Submit(ctx context.Context, request Bid) *Pending {
	pending := &Pending{done: make(chan struct{})}
	if err := s.checkBid(request); err != nil {
		return pending.finish(Result{}, fmt.Errorf("%w: %w", ErrInvalidBid, err))
	}
	ctx, cancel := context.WithCancelCause(ctx)
	unregister := context.AfterFunc(s.lifetime, func() { cancel(ErrClosed) })
	releaseContext := func() {
		unregister()
		cancel(nil)
	}
	if err := s.acquireTurn(ctx); err != nil {
		defer releaseContext()
		if request.ClientID == "" {
			return pending.finish(Result{}, markNotSent(ctx, err))
		}
		// Nothing is recorded, so an earlier or a later call with this client ID may store a bid.
		return pending.finish(Result{}, s.newUnknownOutcome(record{}, err))
	}
	defer s.submitting.Release(1)

	added := record{key: computeKey(request.ClientID), payloadHash: computeShortHash(request.Payload), isNextRound: request.Round.isNext}
	var submit func() (Result, error)
	known, joined, err := s.index.startCall(added, request, pending)
	if errors.Is(err, ErrAnswerEvicted) {
		err = s.newUnknownOutcome(record{}, err)
	}
	switch {
	case err != nil || joined != nil:
		<-s.pendingSlots
		releaseContext()
		return cmp.Or(joined, pending.finish(Result{}, err))
	case known != nil:
		submit = s.prepareReplay(ctx, *known)
	default:
		submit = s.prepareNewBid(ctx, added, request)
	}
	s.bids.Go(func() {
		// The call goes on after such an answer, so that a repeated one sends nothing before the record is durable.
		stopWatching := context.AfterFunc(ctx, func() {
			select {
			case <-pending.done:
			case <-time.After(maxAnswerDelay):
				pending.finish(Result{}, s.newUnknownOutcome(record{}, errStalled))
			}
		})
		result, err := submit()
		stopWatching()
		s.index.endCall(added.key)
		<-s.pendingSlots
		releaseContext()
		pending.finish(result, err)
	})
	return pending
}

func (s *Session) checkBid(request Bid) error {
	if len(request.ClientID) > MaxClientIDSize {
		return fmt.Errorf("client ID has %d bytes, expected at most %d", len(request.ClientID), MaxClientIDSize)
	}
	if s.auction != nil && request.Round != (RoundSelector{}) {
		return fmt.Errorf("it selects a round, but the session is for auction %q", s.auction.Name)
	} else if s.auction != nil {
		return nil
	}
	return request.Round.check(s.client.GetChain().Genesis)
}

// acquireTurn acquires submitting and one of pendingSlots, or neither.
func (s *Session) acquireTurn(ctx context.Context) error {
	if s.submitting.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	if s.lifetime.Err() == nil {
		select {
		case s.pendingSlots <- struct{}{}:
			return nil
		case <-ctx.Done():
		}
	}
	s.submitting.Release(1)
	return cmp.Or(context.Cause(ctx), ErrClosed)
}
