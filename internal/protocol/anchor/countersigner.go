// Package anchor holds the rules by which a round closes ahead of its trigger and its bid set
// gets an anchor. It performs no I/O and reads no clock, and no type is safe for concurrent use.
//
// A Cutoff tells the gateways' leader when to close a round. The voting gateways then offer its bid
// set to the Countersigner of each registry node, and a Collector turns their answers into an anchor.
//
// Invariants, which hold while the registry nodes that lie or have a wrong clock are together a minority:
//   - A correct registry node countersigns at most one bid set per market name and round, also across restarts.
//   - It does so only before the round's trigger time.
//
// With n registry nodes and a majority of m, an anchor takes n − m + ⌊m/2⌋ + 1 signatures. These attacks fail:
//   - Suspending a node, so that its clock samples look fresh. Samples overrule its wall clock only by as much as
//     that clock was already ahead when they were requested. A node never signs after its own tick.
//   - Restarting a node, so that it signs again. It signs at most 1.25 s ahead, and abstains for longer after a start.
//   - Using a roster change. Only the nodes in the round's epoch record count, and a removed node countersigns
//     until it is retired.
//   - Anchoring an alternative in another market. The signature covers the market ID, which a verifier takes from
//     its caller, and a reused market name gets no second set.
//   - Hiding the anchor. Both SDKs fetch the countersignatures for an inclusion proof that has none. Those of a
//     majority for other bids invalidate the proof, even if they are too few for an anchor.
//   - Marking the round incomplete. A client that accepts such rounds first asks every gateway for the
//     countersigned bids. If none has them, the evidence keeps the signatures as lost_anchor.
//
// Registry nodes see no bids, so only an export shows that a set is well formed. An unsorted tree could prove one
// bid both present and absent.
package anchor

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	// OfferLead is how long before its trigger time a round is offered at the earliest. With a longer margin
	// the gateways hold the offer back, because Window, and so Abstention, would grow for every market.
	OfferLead = time.Second
	// Window is how long before its trigger time a round may be countersigned. It exceeds
	// OfferLead by the amount by which the lower bound of the true time may lag.
	Window = OfferLead + trigger.ClockTolerance
	// Abstention is how long a node countersigns nothing after its start. Every round that an earlier
	// process countersigned is due by then, so it does not matter what the disk holds. The excess allows for clock drift.
	Abstention = Window + Window/10
	// RecentRoundCount rounds keep their countersignatures: over an hour at one round a second,
	// and far more than Window at the shortest period.
	RecentRoundCount = 4096
	// SavedRoundCount countersignatures of each market outlast a restart. A gateway offers no
	// round that would displace those of an anchor that it has not stored yet.
	SavedRoundCount = 64
)

// ErrRepeated marks the offer of a bid set that the node has already countersigned. Every voter offers each set.
var ErrRepeated = errors.New("bid set is already countersigned")

// Countersigner decides which bid sets one registry node countersigns.
type Countersigner struct {
	key    ed25519.PrivateKey
	ticker *trigger.Ticker
	recent map[auction]Countersignature
	// rounds holds each market name's rounds in recent, in the order of signing.
	rounds map[string][]network.Round
	// forgottenThrough is the highest round that was deleted from recent.
	forgottenThrough network.Round
}

// auction has the market's name, not its ID. A verifier may select a market by name, and must
// not meet two anchors of one round even if the name was reused just before that round.
type auction struct {
	market string
	round  network.Round
}

// NewCountersigner returns the countersigner of a starting node. ticker supplies the clock samples.
func NewCountersigner(key ed25519.PrivateKey, ticker *trigger.Ticker) *Countersigner {
	return &Countersigner{key: key, ticker: ticker, recent: map[auction]Countersignature{}, rounds: map[string][]network.Round{}}
}

// Countersign countersigns offer or says why not. roster is that of the epoch record of the offer's round.
func (c *Countersigner) Countersign(chain *network.Chain, roster *network.Roster, offer proof.SignedBidSet, now trigger.Reading) (Countersignature, error) {
	marketID, _ := chain.FindGatewayMarket(offer.Gateway)
	chain = chain.SelectMarketID(marketID)
	market := chain.GetMarketName()
	earlier, isSigned := c.recent[auction{market, offer.Round}]
	if isSigned && earlier.Offer.BidSet == offer.BidSet {
		return Countersignature{}, ErrRepeated
	} else if isSigned {
		return Countersignature{}, fmt.Errorf("gateway %s has offered another bid set", earlier.Offer.Gateway)
	}
	// The node's own tick may have completed a trigger, whatever the clocks say now.
	if ticked := c.ticker.GetTickedRound(); offer.Round <= ticked {
		return Countersignature{}, fmt.Errorf("the node has ticked round %d", ticked)
	}
	if err := c.checkTime(roster, chain.Genesis.GetTriggerTime(offer.Round), now); err != nil {
		return Countersignature{}, err
	}
	if !IsVoter(chain, offer.Gateway) {
		return Countersignature{}, fmt.Errorf("signer %s is not a voting gateway of the latest roster", offer.Gateway)
	}
	if err := offer.Verify(chain); err != nil {
		return Countersignature{}, err
	}
	signed := Countersignature{Offer: offer, Signature: network.Sign(c.key, offer.ComputeAnchorDigest(chain.MarketID))}
	c.AddCountersignature(chain, signed)
	return signed, nil
}

// AddCountersignature records one of the node's own countersignatures, which an earlier process may have made.
func (c *Countersigner) AddCountersignature(chain *network.Chain, signed Countersignature) {
	marketID, found := chain.FindGatewayMarket(signed.Offer.Gateway)
	if !found {
		return
	}
	market := chain.SelectMarketID(marketID).GetMarketName()
	rounds := append(c.rounds[market], signed.Offer.Round)
	if len(rounds) > RecentRoundCount {
		delete(c.recent, auction{market, rounds[0]})
		c.forgottenThrough, rounds = max(c.forgottenThrough, rounds[0]), rounds[1:]
	}
	c.recent[auction{market, signed.Offer.Round}], c.rounds[market] = signed, rounds
}

// GetFirstKnownRound returns the first round from which FindCountersignature finds all that the node has ever signed.
// The countersignatures of an earlier process do not extend that range, because they may come from an old disk.
func (c *Countersigner) GetFirstKnownRound(genesis *network.Genesis, now trigger.Reading) network.Round {
	startedAt := now.Wall.Add(-now.Uptime)
	return max(genesis.GetDueRound(startedAt.Add(Abstention)), c.forgottenThrough) + 1
}

func (c *Countersigner) checkTime(roster *network.Roster, triggerTime time.Time, now trigger.Reading) error {
	lower, upper, ok := c.ticker.BoundTrueTime(roster, now)
	switch {
	case now.Uptime <= Abstention:
		return fmt.Errorf("the node started %s ago and abstains for %s", now.Uptime, Abstention)
	case !ok:
		return fmt.Errorf("the node has not sampled the clocks of a majority of roster version %d", roster.Version)
	case !upper.Before(triggerTime):
		return fmt.Errorf("the round may have been due for %s", upper.Sub(triggerTime))
	case triggerTime.Sub(lower) > Window:
		return fmt.Errorf("the round may be due in %s, limit %s", triggerTime.Sub(lower), Window)
	}
	return nil
}

// FindCountersignature returns the node's countersignature of a recent round of the market that chain selects.
func (c *Countersigner) FindCountersignature(chain *network.Chain, round network.Round) (Countersignature, bool) {
	signed := c.recent[auction{chain.GetMarketName(), round}]
	if marketID, found := chain.FindGatewayMarket(signed.Offer.Gateway); !found || marketID != chain.MarketID {
		return Countersignature{}, false
	}
	return signed, true
}

// ListLatest returns up to count of the latest countersignatures of each market, in the order of signing.
func (c *Countersigner) ListLatest(count int) (latest []Countersignature) {
	for market, rounds := range c.rounds {
		for _, round := range rounds[max(len(rounds)-count, 0):] {
			latest = append(latest, c.recent[auction{market, round}])
		}
	}
	return latest
}

// IsVoter reports whether the latest roster lists identity as a voting gateway of the market that chain selects.
func IsVoter(chain *network.Chain, identity network.Identity) bool {
	member, found := chain.FindMember(chain.GetLatestRoster(), network.RoleGateway, identity)
	return found && !member.NonVoting
}
