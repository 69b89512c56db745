// Package anchor holds the rules by which a round closes ahead of its trigger and its bid set
// gets an anchor. It performs no I/O and reads no clock, and no type is safe for concurrent use.
//
// A Cutoff tells the gateways' leader when to close a round. The voting gateways then offer its bid
// set to the Countersigner of each registry node, and a Collector turns their answers into an anchor.
//
// Invariants, which hold while the registry nodes that lie or have a wrong clock are together a minority:
//   - A correct registry node countersigns at most one bid set per round, also across restarts.
//   - It does so only before the round's trigger time.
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
	// Window is how long before its trigger time a round may be countersigned. It exceeds the
	// largest margin by the amount by which the lower bound of the true time may lag.
	Window = network.MaxCutoffMargin + trigger.ClockTolerance
	// Abstention is how long a node countersigns nothing after its start. Every round that an earlier
	// process countersigned is due by then, so nothing is written to disk. The excess allows for clock drift.
	Abstention = Window + Window/10
	// RecentRoundCount rounds keep their countersignatures: over an hour at one round a second,
	// and far more than Window at the shortest period.
	RecentRoundCount = 4096
)

// ErrRepeated marks the offer of a bid set that the node has already countersigned. Every voter offers each set.
var ErrRepeated = errors.New("bid set is already countersigned")

// Countersigner decides which bid sets one registry node countersigns.
type Countersigner struct {
	key    ed25519.PrivateKey
	ticker *trigger.Ticker
	recent map[network.Round]Countersignature
	// rounds holds the keys of recent in the order of signing.
	rounds []network.Round
}

// NewCountersigner returns the countersigner of a starting node. ticker supplies the clock samples.
func NewCountersigner(key ed25519.PrivateKey, ticker *trigger.Ticker) *Countersigner {
	return &Countersigner{key: key, ticker: ticker, recent: map[network.Round]Countersignature{}}
}

// Countersign countersigns offer or says why not. roster is that of the epoch record of the offer's round.
func (c *Countersigner) Countersign(chain *network.Chain, roster *network.Roster, offer proof.SignedBidSet, now trigger.Reading) (Countersignature, error) {
	earlier, isSigned := c.recent[offer.Round]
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
	if !IsVoter(chain.GetLatestRoster(), offer.Gateway) {
		return Countersignature{}, fmt.Errorf("signer %s is not a voting gateway of the latest roster", offer.Gateway)
	}
	if err := offer.Verify(chain); err != nil {
		return Countersignature{}, err
	}
	signed := Countersignature{Offer: offer, Signature: network.Sign(c.key, offer.ComputeAnchorDigest(chain.ID))}
	c.recent[offer.Round], c.rounds = signed, append(c.rounds, offer.Round)
	if len(c.rounds) > RecentRoundCount {
		delete(c.recent, c.rounds[0])
		c.rounds = c.rounds[1:]
	}
	return signed, nil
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

// FindCountersignature returns the node's countersignature of a recent round.
func (c *Countersigner) FindCountersignature(round network.Round) (signed Countersignature, found bool) {
	signed, found = c.recent[round]
	return signed, found
}

// ListLatest returns up to count of the latest countersignatures.
func (c *Countersigner) ListLatest(count int) (latest []Countersignature) {
	for _, round := range c.rounds[max(len(c.rounds)-count, 0):] {
		latest = append(latest, c.recent[round])
	}
	return latest
}

// IsVoter reports whether identity is a voting gateway of roster.
func IsVoter(roster *network.Roster, identity network.Identity) bool {
	index, found := roster.FindMember(network.RoleGateway, identity)
	return found && !roster.Gateways[index].NonVoting
}
