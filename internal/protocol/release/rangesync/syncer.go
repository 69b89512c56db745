// Package rangesync decides which finished rounds a node fetches from which
// peer. It performs no I/O and reads no clock.
//
// Invariants: a round is requested only from a peer that advertises it, so a
// node at the head or in a stalled network sends no request. A peer has at most
// one request in flight. A peer whose response is late, incomplete or invalid is
// backed off and tried last, but never excluded.
package rangesync

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/backoff"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// MaxRequestRounds bounds one request. It is also the size of one
	// verification batch, which a live round may have to share a core with.
	MaxRequestRounds = 32
	// RequestTimeout is the time after which the driver must fail a request.
	RequestTimeout = 1500 * time.Millisecond

	maxActiveRequests = 4
	// hedgeDelay is the time after which other peers are asked for the same rounds.
	hedgeDelay = 400 * time.Millisecond
	// hedgeFanOut further peers are asked for each one after the first that has failed
	// to deliver the rounds. That asks 1, 1, 4, 16 and 64 peers in turn, so one honest
	// holder among 85 liars is reached within four hedge delays.
	hedgeFanOut = 3
	minBackoff  = 100 * time.Millisecond
	// A silent peer may be the only holder of a round that the next signature
	// depends on, so it is retried well within the 3 s that a release may take.
	// A bad response costs verification and backs off further.
	maxSilenceBackoff = 500 * time.Millisecond
	maxBackoff        = 10 * time.Second
)

// Request asks Peer for the releases in Range.
type Request struct {
	Peer network.Identity
	roundset.Range
}

type source struct {
	identity     network.Identity
	advertised   roundset.Set
	failureCount int
	retryAt      time.Time
	request      *pendingRequest
	// undelivered holds the rounds of the peer's last request that was late or failed.
	undelivered roundset.Set
}

type pendingRequest struct {
	rounds  roundset.Range
	hedgeAt time.Time
	// received is set while the response is being verified.
	received bool
	late     bool
}

// Syncer schedules the requests of one node. It is not safe for concurrent use.
type Syncer struct {
	random  *rand.Rand
	sources []*source
}

// NewSyncer returns a Syncer that draws its choices and jitter from random.
func NewSyncer(random *rand.Rand) *Syncer { return &Syncer{random: random} }

func (s *Syncer) getSource(peer network.Identity) *source {
	index := slices.IndexFunc(s.sources, func(candidate *source) bool { return candidate.identity == peer })
	if index < 0 {
		index, s.sources = len(s.sources), append(s.sources, &source{identity: peer})
	}
	return s.sources[index]
}

// SetAdvertised records the rounds that peer claims to hold; nil for an unreachable peer.
func (s *Syncer) SetAdvertised(peer network.Identity, rounds roundset.Set) {
	s.getSource(peer).advertised = rounds
}

// Plan starts requests for missing rounds, newest first. It returns them with
// the time at which Plan should run again, which is zero if only an event can
// change the outcome. The caller must call Finish once for each request.
func (s *Syncer) Plan(now time.Time, missing roundset.Set) (requests []Request, deadline time.Time) {
	if len(missing) == 0 {
		return nil, deadline
	}
	lowerDeadline := func(instant time.Time) {
		if deadline.IsZero() || instant.Before(deadline) {
			deadline = instant
		}
	}
	activeCount := 0
	var candidates []*source
	for _, peer := range s.sources {
		switch request := peer.request; {
		case request == nil && peer.retryAt.After(now):
			lowerDeadline(peer.retryAt)
		case request == nil:
			candidates = append(candidates, peer)
		case request.received || request.hedgeAt.After(now):
			activeCount++
			missing = missing.Subtract(roundset.Set{request.rounds})
			if !request.received {
				lowerDeadline(request.hedgeAt)
			}
		default:
			request.late, peer.undelivered = true, roundset.Set{request.rounds}
		}
	}
	s.random.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
	slices.SortStableFunc(candidates, func(a, b *source) int { return a.failureCount - b.failureCount })
	// copyCount further peers are to be asked for the same rounds.
	copyCount := 0
	for _, peer := range candidates {
		if (activeCount >= maxActiveRequests && copyCount == 0) || len(missing) == 0 {
			break
		}
		available := missing.Intersect(peer.advertised)
		if len(available) == 0 {
			continue
		}
		rounds := available[len(available)-1]
		rounds.First = rounds.Last + 1 - network.Round(min(rounds.Count(), MaxRequestRounds))
		peer.request = &pendingRequest{rounds: rounds, hedgeAt: now.Add(hedgeDelay)}
		lowerDeadline(peer.request.hedgeAt)
		requests = append(requests, Request{Peer: peer.identity, Range: rounds})
		if copyCount > 0 {
			copyCount--
		} else {
			activeCount, copyCount = activeCount+1, hedgeFanOut*max(s.countFailedPeers(rounds)-1, 0)
		}
		if copyCount == 0 {
			missing = missing.Subtract(roundset.Set{rounds})
		}
	}
	return requests, deadline
}

// countFailedPeers returns the number of peers that have failed to deliver any of rounds.
func (s *Syncer) countFailedPeers(rounds roundset.Range) (count int) {
	for _, peer := range s.sources {
		if len(peer.undelivered.Intersect(roundset.Set{rounds})) > 0 {
			count++
		}
	}
	return count
}

// MarkReceived records that the response to request awaits verification, so
// that its rounds are not requested from another peer meanwhile.
func (s *Syncer) MarkReceived(request Request) { s.getSource(request.Peer).request.received = true }

// Finish ends request. complete tells whether the peer delivered a valid
// release for each of its rounds.
func (s *Syncer) Finish(now time.Time, request Request, complete bool) {
	peer := s.getSource(request.Peer)
	late, limit := peer.request.late, maxSilenceBackoff
	if peer.request.received && !complete {
		limit = maxBackoff
	}
	peer.request = nil
	if complete && !late {
		peer.failureCount /= 2
		return
	}
	peer.undelivered = roundset.Set{request.Range}
	peer.retryAt = now.Add(backoff.Policy{Min: minBackoff, Max: limit}.DrawDelay(peer.failureCount, s.random.Int64N))
	peer.failureCount++
}
