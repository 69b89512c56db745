package witness

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A lost log may hold a bid for any scheduled round, which is hours of rounds. So that a recovery has to mark fewer, a
// gateway proposes a bid only after a registry majority and the keypers know that its round is reserved.
//
// The closing rounds of auctions are reserved in the same set, under their keys of package setkey.
//
// The registry nodes keep reservations in memory, so no bid waits for their disks. A node that has started
// knows all of them only once a leader has told it the rounds of the bids that are already stored,
// or once it has pulled them from a majority, as a recovery would. A recovery after the restart of a majority reads the keypers.

const (
	// reservationUnit is the granularity of reservations, and the least by which they are ahead of a bid.
	reservationUnit = 15 * time.Second
	// maxRangeCount bounds the ranges of rounds in a set of reservations, and separately those of auctions.
	// Two ranges of rounds start at least three units apart, so it suffices for a schedule of 25 hours.
	maxRangeCount = 2048
	// shortRangeCount bounds all ranges in a notice, and in a report to a registry node below longReportWireLevel.
	shortRangeCount     = 256
	longReportWireLevel = 6
	// reservationRetryInterval is that of a probe, which the same bids wait for.
	reservationRetryInterval = 100 * time.Millisecond
)

// uniteRounds never joins a round to an auction's key, which would reserve the rest of the schedule.
func uniteRounds(set, other roundset.Set) roundset.Set {
	return limitRanges(set.Union(other), maxRangeCount)
}

// limitRanges returns a superset of keys with at most rangeCount ranges of rounds, and as many of auctions.
func limitRanges(keys roundset.Set, rangeCount int) roundset.Set {
	if len(keys) <= rangeCount {
		return keys
	}
	rounds := setkey.SelectRounds(keys)
	return rounds.FillSmallestGaps(rangeCount).Union(keys.Subtract(rounds).FillSmallestGaps(rangeCount))
}

// encodeReportedRounds keeps a report within the size limit of every connected node of roster.
func (c *Client) encodeReportedRounds(roster *network.Roster, rounds roundset.Set) []uint64 {
	if slices.ContainsFunc(roster.Registries, func(member network.Member) bool {
		level := c.runtime.Mesh.GetWireLevel(member.Identity)
		return level > 0 && level < longReportWireLevel
	}) {
		rounds = limitRanges(rounds, shortRangeCount/2)
	}
	return encodeRounds(rounds)
}

func encodeRounds(set roundset.Set) (bounds []uint64) {
	for _, span := range set {
		bounds = append(bounds, uint64(span.First), uint64(span.Last))
	}
	return bounds
}

func decodeRounds(bounds []uint64) roundset.Set {
	var ranges []roundset.Range
	for pair := range slices.Chunk(bounds, 2) {
		first, last := network.Round(pair[0]), network.Round(pair[len(pair)-1])
		ranges = append(ranges, roundset.Range{First: first, Last: min(last, roundset.MaxRound)})
	}
	return uniteRounds(roundset.CollectRanges(ranges), nil)
}

// marketReservations is what a registry node knows of one market.
type marketReservations struct {
	rounds     roundset.Set
	isComplete bool
}

// listCompleteReservations omits a market with damaged revocations, because a complete node vouches for those too.
func (s *Server) listCompleteReservations() map[string]*response {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	complete := map[string]*response{}
	for market, reserved := range s.reservations {
		if _, isDamaged := s.revocations.damagedMarkets.Load(market); reserved.isComplete && !isDamaged {
			complete[market] = &response{ReservedRounds: encodeRounds(reserved.rounds), HasAllReservations: true}
		}
	}
	return complete
}

// adoptReservations does nothing unless majorityCount of answers have all reservations of market.
func (s *Server) adoptReservations(market string, answers []registryAnswer, majorityCount int) {
	rounds, isKnown := uniteReservations(slices.Values(answers), majorityCount)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if own := s.reservations[market]; isKnown && !own.isComplete {
		s.reservations[market] = marketReservations{uniteRounds(own.rounds, rounds), true}
	}
}

// reserver is a gateway's side.
type reserver struct {
	roundsPerUnit network.Round
	// reportDue asks the client for a report.
	reportDue        chan struct{}
	confirmedChanged wakeup.Broadcast

	mutex                sync.Mutex
	requested, confirmed roundset.Set
}

func newReserver(period time.Duration) *reserver {
	return &reserver{roundsPerUnit: network.Round(max(1, reservationUnit/period)), reportDue: make(chan struct{}, 1)}
}

// widenRound returns the unit of round and the next one, so that a steady flow of bids finds its rounds reserved.
// The neighbours of an auction's set key are other auctions, which a recovery should not mark.
func (r *reserver) widenRound(round network.Round) roundset.Range {
	if setkey.IsAuction(round) {
		return roundset.Range{First: round, Last: round}
	}
	first := round - round%r.roundsPerUnit
	return roundset.Range{First: max(first, 1), Last: first + 2*r.roundsPerUnit - 1}
}

// requestThrough requests every round up to the units of closedRound, and returns all that are requested.
func (r *reserver) requestThrough(closedRound network.Round) roundset.Set {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	through := roundset.New(1, r.widenRound(closedRound).Last)
	if setkey.IsAuction(r.requested.GetHighest()) {
		through = setkey.AddAuctions(through) // This joins the ranges of the closed sets.
	}
	r.requested = uniteRounds(r.requested, through)
	return r.requested
}

// requestRounds reports whether all of rounds are confirmed.
func (r *reserver) requestRounds(rounds []network.Round) (areConfirmed bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	areConfirmed = true
	for _, round := range rounds {
		if span := r.widenRound(round); !r.requested.ContainsRange(span) {
			r.requested = uniteRounds(r.requested, roundset.Set{span})
		}
		areConfirmed = areConfirmed && r.confirmed.Contains(round)
	}
	return areConfirmed
}

func (r *reserver) confirmRounds(rounds roundset.Set) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.confirmed = r.confirmed.Union(rounds)
	r.confirmedChanged.Notify()
}

// forgetConfirmations follows the loss of a connection, after which a registry node may have restarted.
func (r *reserver) forgetConfirmations() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.confirmed = nil
	wakeup.Signal(r.reportDue)
}

func (c *Client) reserveAtKeypers(ctx context.Context, rounds []network.Round) error {
	if !c.reserver.requestRounds(rounds) {
		wakeup.Signal(c.reserver.reportDue) // The registry's round trip runs at the same time.
	}
	c.keyperReserver.requestRounds(c.reserver.requestThrough(c.log.GetClosedRound()), false)
	return c.keyperReserver.waitConfirmed(ctx, rounds)
}

// RepeatReservations takes the rounds of stored bids, which another process may have reserved at fewer keypers than run now.
// Each keyper that confirms a later position then holds their reservations. A closed round needs none, because the record covers it.
func (c *Client) RepeatReservations(ctx context.Context, rounds []network.Round) error {
	closedRound := c.log.GetClosedRound()
	if open := slices.DeleteFunc(slices.Clone(rounds), func(round network.Round) bool { return setkey.GetRound(round) <= closedRound }); len(open) > 0 {
		return c.reserveAtKeypers(ctx, open)
	}
	return nil
}

// ReserveRounds returns once a registry majority and the keypers know that rounds may get bids. That
// takes a round trip only for a round far from the closed one and from earlier bids.
func (c *Client) ReserveRounds(ctx context.Context, rounds []network.Round) error {
	if err := c.reserveAtKeypers(ctx, rounds); err != nil {
		return err
	}
	for {
		changed := c.reserver.confirmedChanged.GetChannel()
		if c.reserver.requestRounds(rounds) {
			return nil
		}
		wakeup.Signal(c.reserver.reportDue)
		if !wakeup.Wait(ctx, changed, reservationRetryInterval) {
			return fmt.Errorf("no registry majority reserved the bids' rounds: %w", ctx.Err())
		}
	}
}
