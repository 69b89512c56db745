// Package anchor holds the rules by which a round closes ahead of its trigger and its bid set
// gets an anchor. It performs no I/O and reads no clock, and no type is safe for concurrent use.
//
// A Cutoff tells the gateways' leader when to close a round. The voting gateways then offer its bid
// set to the Countersigner of each registry node, and a Collector turns their answers into an anchor.
// A node that has countersigned no set of a round by its trigger denies the round, and enough denials rule an anchor out.
//
// A closing round of an auction is decided in the same way. Its messages have its key of package setkey as their round.
//
// Invariants, which hold while the registry nodes that lie or have a wrong clock are together a minority:
//   - A correct registry node countersigns at most one bid set per market name and round, also across restarts.
//   - It does so only before the round's trigger time.
//   - It never both countersigns and denies a market's round. A Countersigner denies only rounds that no earlier
//     process can have signed, and an Inquiry decides about the others.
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

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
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
	// RecentDuration is how long after its trigger time the registry answers clients about a round, whatever the gateways have stored.
	RecentDuration = 70 * time.Minute
)

// GetFirstRoundWithin returns the first round that was due at most duration before latest.
func GetFirstRoundWithin(genesis *network.Genesis, duration time.Duration, latest network.Round) network.Round {
	return max(1, latest-min(latest, network.Round(duration/genesis.GetPeriod())))
}

// ErrRepeated marks the offer of a bid set that the node has already countersigned. Every voter offers each set.
var ErrRepeated = errors.New("bid set is already countersigned")

// Countersigner decides which bid sets one registry node countersigns.
type Countersigner struct {
	key    ed25519.PrivateKey
	ticker *trigger.Ticker
	// recent holds the countersignatures of the rounds above finished.Last.
	recent map[marketSet]Countersignature
	// finished holds the rounds that FinishRounds has decided, all of which only this process can have signed.
	finished roundset.Range
	// startedBy is an upper bound of the true time of the start, or zero until FinishRounds has found one.
	startedBy time.Time
}

// marketSet has the market's name, not its ID. A verifier may select a market by name, and must
// not meet two anchors of one round even if the name was reused just before that round.
type marketSet struct {
	market string
	round  network.Round
}

// NewCountersigner returns the countersigner of a starting node. ticker supplies the clock samples.
func NewCountersigner(key ed25519.PrivateKey, ticker *trigger.Ticker) *Countersigner {
	return &Countersigner{key: key, ticker: ticker, recent: map[marketSet]Countersignature{}, finished: roundset.Range{First: roundset.MaxRound}}
}

// Countersign countersigns offer or says why not. roster is that of the epoch record of the offer's round.
// identity counts only for the set of an auction, which must be one of the market of the offer's gateway.
func (c *Countersigner) Countersign(chain *network.Chain, roster *network.Roster, identity network.Hash, offer proof.SignedBidSet, now trigger.Reading,
) (Countersignature, error) {
	marketID, _ := chain.FindGatewayMarket(offer.Gateway)
	chain = chain.SelectMarketID(marketID)
	market, signedOffer := chain.GetMarketName(), offer
	signedOffer.BidSet = setkey.GetSignedForm(offer.BidSet)
	earlier, isSigned := c.recent[marketSet{market, offer.Round}]
	if isSigned && earlier.Offer.BidSet == offer.BidSet {
		return Countersignature{}, ErrRepeated
	} else if isSigned {
		return Countersignature{}, fmt.Errorf("gateway %s has offered another bid set", earlier.Offer.Gateway)
	}
	// The node's own tick may have completed a trigger, whatever the clocks say now.
	if ticked := max(c.ticker.GetTickedRound(), c.finished.Last); signedOffer.Round <= ticked {
		return Countersignature{}, fmt.Errorf("the node has ticked round %d", ticked)
	}
	if err := c.checkTime(roster, chain.Genesis.GetTriggerTime(signedOffer.Round), now); err != nil {
		return Countersignature{}, err
	}
	if !IsVoter(chain, offer.Gateway) {
		return Countersignature{}, fmt.Errorf("signer %s is not a voting gateway of the latest roster", offer.Gateway)
	}
	if setkey.IsAuction(offer.Round) {
		chain = chain.SelectAuction(identity)
	}
	if err := signedOffer.Verify(chain); err != nil {
		return Countersignature{}, err
	}
	signed := Countersignature{Offer: offer, Signature: network.Sign(c.key, signedOffer.ComputeAnchorDigest(chain.MarketID))}
	c.recent[marketSet{market, offer.Round}] = signed
	return signed, nil
}

// FinishRounds ends the signing of the rounds up to triggered, whose trigger the node has verified. It returns, by
// market ID, the rounds since the previous call that the node denies. These exclude every round that was due within
// Abstention of the node's start, because an earlier process may have signed that, whatever the disk holds.
// It returns no set of an auction, because the node may not know of each yet. Those are denied when a gateway asks.
func (c *Countersigner) FinishRounds(chain *network.Chain, triggered network.Round, now trigger.Reading) map[network.Hash]roundset.Set {
	if triggered <= c.finished.Last {
		return nil
	}
	if c.finished.Count() == 0 {
		// The node's own wall clock could put its start too early.
		_, upper, ok := c.ticker.BoundTrueTime(chain.GetLatestRoster(), now)
		if !ok {
			return nil
		}
		c.startedBy = upper.Add(-now.Uptime)
		c.finished.First = chain.Genesis.GetDueRound(c.startedBy.Add(Abstention)) + 1
	}
	denied := map[network.Hash]roundset.Set{}
	for _, market := range chain.GetLatestRoster().ListMarkets() {
		denied[market.ComputeID(chain.ID)] = roundset.New(max(c.finished.First, c.finished.Last+1), triggered)
	}
	for key, signed := range c.recent {
		if setkey.GetRound(key.round) <= triggered {
			marketID, _ := chain.FindGatewayMarket(signed.Offer.Gateway)
			denied[marketID] = denied[marketID].Subtract(roundset.New(key.round, key.round))
			delete(c.recent, key)
		}
	}
	c.finished.Last = triggered
	return denied
}

// GetFinishedRounds returns the rounds that this process has decided. The node signs no round up to Last,
// and no earlier process has signed one from First on. First may still change while the range is empty.
func (c *Countersigner) GetFinishedRounds() roundset.Range { return c.finished }

// HadStarted reports whether this process is known to have replaced any earlier one at instant.
func (c *Countersigner) HadStarted(instant time.Time) bool {
	return !c.startedBy.IsZero() && instant.After(c.startedBy)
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

// IsVoter reports whether the latest roster lists identity as a voting gateway of the market that chain selects.
func IsVoter(chain *network.Chain, identity network.Identity) bool {
	member, found := chain.FindMember(chain.GetLatestRoster(), network.RoleGateway, identity)
	return found && !member.NonVoting
}
