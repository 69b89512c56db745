package anchoring

import (
	"context"
	"slices"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// offerInterval gives a round with a long margin about ten offers, so a short outage of a registry node costs no anchor.
const offerInterval = anchor.OfferLead / 10

// pendingOffers holds the closed rounds that can still get an anchor.
type pendingOffers struct {
	mutex  sync.Mutex
	rounds []network.Round
}

// positionedSet is a bid set with the log position behind it, which the registry must know before it countersigns.
type positionedSet struct {
	proof.BidSet
	position witness.Position
}

// runOffers offers each round that closes ahead of its trigger. The leader applies the close
// first. The other voters offer too, in case it does not reach every registry node.
func (s *Service) runOffers(ctx context.Context) error {
	for round := network.Round(0); ctx.Err() == nil; {
		changed, progress := s.log.WatchProgress(), s.log.GetProgress()
		// Only the first rounds of a network close before any trigger.
		isAtGenesis := progress.ClosedThrough > 0 &&
			progress.ClosedThrough <= 1+network.Round(progress.Cutoff.Margin/s.runtime.Chain.Genesis.GetPeriod())
		if progress.Cutoff.Margin == 0 || s.getTriggeredRound() == 0 && !isAtGenesis {
			wakeup.Wait(ctx, changed, maxTransitTime)
			continue
		}
		round = max(round, s.getTriggeredRound()) + 1
		s.offerAtClose(ctx, round)
	}
	return nil
}

// offerAtClose waits for the close of the set that has key, offers it, and hands it to the repeated offers.
func (s *Service) offerAtClose(ctx context.Context, key network.Round) {
	// A replica that has just started cannot read its closed rounds yet, and leaves them to the repeated offers.
	if set, err := s.waitPositionedSet(ctx, key); err != nil {
		s.runtime.Log.Debug("bid set not offered yet", "set", setkey.Describe(key), "error", err)
	} else {
		s.sendOffer(set)
	}
	s.pending.mutex.Lock()
	defer s.pending.mutex.Unlock()
	s.pending.rounds = append(s.pending.rounds, key)
}

func (s *Service) waitPositionedSet(ctx context.Context, round network.Round) (set positionedSet, err error) {
	set.position = s.witness.ReadPosition(func() { set.BidSet, err = s.trees.WaitBidSet(ctx, round) })
	return set, err
}

// RunRepeatedOffers offers each round again until it has an anchor or a trigger. The registry ignores
// the first offer of a round that closes more than anchor.OfferLead early. findLastRound returns
// the highest round that is due within that time.
func (s *Service) RunRepeatedOffers(ctx context.Context, findLastRound func() network.Round) error {
	for wakeup.Sleep(ctx, offerInterval) {
		// The position is read again, because the registry refuses one from before a restart of the group.
		readContext, cancel := context.WithTimeout(ctx, offerInterval)
		for _, round := range s.listPendingRounds(findLastRound()) {
			if set, err := s.waitPositionedSet(readContext, round); err == nil {
				s.sendOffer(set)
			}
		}
		cancel()
	}
	return nil
}

func (s *Service) listPendingRounds(last network.Round) (rounds []network.Round) {
	triggered := s.getTriggeredRound()
	s.pending.mutex.Lock()
	defer s.pending.mutex.Unlock()
	s.pending.rounds = slices.DeleteFunc(s.pending.rounds, func(round network.Round) bool { return setkey.GetRound(round) <= triggered })
	for _, round := range s.pending.rounds {
		if setkey.GetRound(round) <= last && s.collectors.getCompletionTime(round).IsZero() {
			rounds = append(rounds, round)
		}
	}
	return rounds
}

func (s *Service) sendOffer(set positionedSet) {
	chain := s.follower.GetChain()
	signingID, err := s.auctions.FindSigningID(set.Round)
	if err != nil || !anchor.IsVoter(chain, s.runtime.Self) {
		return
	}
	signed := proof.SignBidSet(setkey.GetSignedForm(set.BidSet), s.runtime.Keys.Identity, signingID, chain.GetLatestRoster().Version)
	signed.BidSet = set.BidSet
	offer := set.position.Prepend(anchor.EncodeMessage(signed))
	// The peers include a removed registry node for as long as an epoch names it.
	for _, peer := range s.follower.ListPeers(network.RoleRegistry) {
		s.runtime.Mesh.Send(peer, transport.KindPositionedBidSet, offer)
	}
}
