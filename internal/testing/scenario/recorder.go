package scenario

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const retryDelay = 100 * time.Millisecond

// recorder plays every client of one market except the load generator and writes the history.
// The measured latencies come through the SDK. The other clients use the API
// directly, because the SDK would hide a wrong answer by failing over.
type recorder struct {
	genesis *network.Genesis
	// market is the display name.
	market   string
	client   *client.Client
	exchange *client.Exchange
	dial     dialFunc
	http     *http.Client
	// hasRecovery is set if the scenario recovers any market.
	hasRecovery bool
	// lateTrader submits bids for rounds whose key it has seen.
	lateTrader ed25519.PrivateKey
	// originalMargin is set if the run has changed the cutoff margin.
	originalMargin *time.Duration
	// seenRound is the highest round whose release the SDK has returned.
	seenRound atomic.Uint64
	// openedRound is the highest that the SDK's stream has opened, and lastOverdueRound the highest whose release was overdue.
	openedRound, lastOverdueRound atomic.Uint64

	// mutex guards the slices of history. Its other fields are set before the run.
	mutex   sync.Mutex
	history checker.History
	// failures holds the errors of clients that did not reach the end of the run.
	failures []error
}

// recordFailure ignores a nil err.
func (r *recorder) recordFailure(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil {
		r.failures = append(r.failures, err)
	}
}

func (r *recorder) record(update func(history *checker.History)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.history)
}

// newHTTPClient returns a client with connections of its own.
func newHTTPClient(dial dialFunc) *http.Client {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Client{Transport: &http.Transport{
		DialContext: dial, Protocols: &protocols, HTTP2: &http.HTTP2Config{SendPingTimeout: 3 * time.Second, PingTimeout: 3 * time.Second},
	}}
}

// watchReleases returns after the last round. It calls onRelease for each round.
func (r *recorder) watchReleases(ctx context.Context, onRelease func(network.Round)) error {
	stream := checker.Stream{Name: "the SDK's watch", Timely: true}
	defer r.record(func(history *checker.History) { history.Streams = append(history.Streams, stream) })
	for release, err := range r.client.WatchReleases(ctx, r.history.FirstRound) {
		if err != nil {
			return fmt.Errorf("watch releases: %w", err)
		}
		stream.Deliveries = append(stream.Deliveries, checker.Delivery{Release: release, ReceivedAt: checker.Now()})
		r.seenRound.Store(uint64(release.Round))
		onRelease(release.Round)
		if release.Round >= r.history.LastRound {
			break
		}
	}
	return nil
}

// openRounds returns after the last round. OpenRounds makes the same two calls, so one sequence gives both times.
func (r *recorder) openRounds(ctx context.Context) error {
	// Hashing a large round must not delay the arrival time of the next.
	var hashing sync.WaitGroup
	defer hashing.Wait()
	sentAt := checker.Now()
	for early, err := range r.exchange.OpenRoundsEarly(ctx, r.history.FirstRound) {
		opening := checker.Opening{SentAt: sentAt, PlaintextAt: checker.Now(), Live: true}
		if err == nil {
			opening.Release, err = early.WaitRelease(ctx)
		}
		if err != nil {
			return fmt.Errorf("open rounds: %w", err)
		}
		opening.ReceivedAt = checker.Now()
		r.openedRound.Store(uint64(opening.Release.Round))
		hashing.Go(r.recordOpening(opening, &early.OpenedRound))
		if opening.Release.Round >= r.history.LastRound {
			break
		}
	}
	return nil
}

// recordOpening adds opening to the history, and returns the function that fills in its bids.
func (r *recorder) recordOpening(opening checker.Opening, opened *client.OpenedRound) func() {
	opening.Bids = make([]checker.OpenedBid, len(opened.Bids))
	opening.Anchor, opening.Root = opened.Anchor, new(opened.Root)
	opening.AnchorStatus, opening.Denials = opened.AnchorStatus, opened.Denials
	for index := range opened.Bids {
		opening.ByteCount += len(opened.Bids[index].Payload)
	}
	r.record(func(history *checker.History) { history.Openings = append(history.Openings, opening) })
	return func() {
		for index, bid := range opened.Bids {
			opening.Bids[index] = checker.OpenedBid{Trader: bid.Trader, ID: bid.ID, Hash: bid.Hash, PayloadHash: sha256.Sum256(bid.Payload), Invalid: bid.Invalid}
		}
	}
}

// recordAssignment asks reader, a client with a cache of its own, for the epoch of round.
func (r *recorder) recordAssignment(ctx context.Context, reader *client.Client, round network.Round) (*network.ScheduleEntry, error) {
	entry, err := reader.GetScheduleEntry(ctx, round)
	if err != nil {
		return nil, fmt.Errorf("get the assignment of round %d: %w", round, err)
	}
	assignment := checker.Assignment{
		FirstRound: entry.Assignment.FirstRound, LastRound: entry.Assignment.LastRound,
		Epoch: entry.Epoch.Record.Epoch, PublicKey: entry.Epoch.Record.PublicKey, Threshold: entry.Epoch.Roster.Threshold,
	}
	for _, keyper := range entry.Epoch.Roster.Keypers {
		assignment.Keypers = append(assignment.Keypers, keyper.Identity)
	}
	for _, registry := range entry.Epoch.Roster.Registries {
		assignment.Registries = append(assignment.Registries, registry.Identity)
	}
	r.record(func(history *checker.History) {
		if !slices.ContainsFunc(history.Assignments, func(known checker.Assignment) bool {
			return known.FirstRound == assignment.FirstRound && known.LastRound == assignment.LastRound && known.PublicKey == assignment.PublicKey
		}) {
			history.Assignments = append(history.Assignments, assignment)
		}
	})
	return entry, nil
}

// recordAssignments reads the schedule of the run with a new client.
func (r *recorder) recordAssignments(ctx context.Context) error {
	reader, err := client.New(r.genesis, client.Options{Dial: r.dial})
	if err != nil {
		return err
	}
	defer reader.Close()
	progress, err := reader.GetProgress(ctx)
	for round := r.history.FirstRound; err == nil && round <= max(progress.LastScheduledRound, r.history.LastRound); {
		var entry *network.ScheduleEntry
		if entry, err = r.recordAssignment(ctx, reader, round); err == nil {
			round = entry.Assignment.LastRound + 1
		}
	}
	return err
}
