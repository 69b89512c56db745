package simulation

import (
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	forgeryInterval = 310 * time.Millisecond
	// cutoffSettlingTime after the healing, a healed gateway has only clock samples of the healed network.
	cutoffSettlingTime = 7 * time.Second
)

type roundOfNode struct {
	round network.Round
	node  *node
}

// anchorRecords holds what the correct registry nodes have countersigned in one market, across their restarts.
type anchorRecords struct {
	sets    map[roundOfNode]proof.BidSet
	signers map[proof.BidSet][]*node
	// anchored holds the sets for which the liars could complete an anchor.
	anchored map[network.Round]proof.BidSet
}

func newAnchorRecords() anchorRecords {
	return anchorRecords{map[roundOfNode]proof.BidSet{}, map[proof.BidSet][]*node{}, map[network.Round]proof.BidSet{}}
}

// startOffers makes a gateway offer each round at its cutoff. All gateways also
// lie: they offer other sets of nearby rounds to some of the registry nodes.
func (n *node) startOffers() {
	var cutoff anchor.Cutoff
	var closed network.Round
	n.runEvery(anchor.ClockQueryInterval, func() { n.queryClocks(cutoff.AddQuery) })
	n.runEvery(2*pollInterval, func() {
		if last, _ := cutoff.FindLastRound(n.genesis, n.getCutoffMargin(), n.getTriggeredRound(), n.getUptime()); last > closed {
			closed = last
			n.checker.checkClose(n, last)
			n.offerBidSet(proof.BidSet{Round: last}, n.registries)
		}
	})
	if n.getCutoffMargin() > anchor.OfferLead {
		n.runEvery(anchor.OfferLead/10, func() {
			last, _ := cutoff.FindLastRound(n.genesis, anchor.OfferLead, n.getTriggeredRound(), n.getUptime())
			n.offerBidSet(proof.BidSet{Round: last}, n.registries)
		})
	}
	n.runEvery(forgeryInterval, func() {
		round := n.genesis.GetDueRound(n.getNow().Add(n.sampleDuration(0, sampleElement(n.random, time.Second, 4*time.Second))))
		n.offerBidSet(proof.BidSet{Round: round, BidCount: n.random.Uint64N(3)}, n.shuffleNodes(n.registries)[n.random.IntN(len(n.registries)):])
	})
}

func (n *node) offerBidSet(set proof.BidSet, servers []*node) {
	chain := n.view.chain.SelectMarket(n.market)
	if chain.CheckMarket() != nil {
		return
	}
	offer := proof.SignBidSet(set, n.Key, chain.MarketID, chain.GetFoundingRoster().Version)
	for _, server := range servers {
		n.send(server, func() {
			entry := server.view.getEntry(set.Round)
			if entry == nil || server.countersignsAnything {
				return
			}
			if signed, err := server.registry.countersigner.Countersign(server.view.chain, entry.Epoch.Roster, network.Hash{}, offer, server.registry.readClocks()); err == nil {
				n.checker.checkCountersignature(server, entry.Epoch.Roster, n.checker.findSignedMarket(server, signed), set)
			}
		})
	}
}

func (c *checker) checkClose(n *node, round network.Round) {
	early := c.computeTriggerTime(round).Sub(c.getNow()) - n.getCutoffMargin()
	isSettled := n.isHealed && c.getNow().Sub(c.healedAt) > cutoffSettlingTime
	if early > c.plan.Period || (isSettled && early > 4*c.plan.MaxDelay+maxClockSkew) {
		c.fail(checkCutoff, "%s closes round %d %v before its cutoff", n.Member.Name, round, early)
	}
}

// checkCountersignature checks promise 7. The lying registry nodes are assumed to sign every set.
func (c *checker) checkCountersignature(n *node, roster *network.Roster, market string, set proof.BidSet) {
	records, key := c.anchors[market], roundOfNode{set.Round, n}
	c.recordTrace(n, uint64(set.Round), []byte{byte(set.BidCount)})
	if late := c.getNow().Sub(c.computeTriggerTime(set.Round)); late >= 0 {
		c.fail(checkAnchor, "%s countersigns round %d %v after its trigger time", n.Member.Name, set.Round, late)
	}
	if earlier, found := records.sets[key]; found && earlier != set {
		c.fail(checkAnchor, "%s countersigns two bid sets of round %d", n.Member.Name, set.Round)
	}
	records.sets[key], records.signers[set] = set, append(records.signers[set], n)
	signers := filterNodes(c.getNodes(roster.Registries), func(member *node) bool {
		return member.countersignsAnything || slices.Contains(records.signers[set], member)
	})
	if len(signers) < proof.GetAnchorThreshold(roster) {
		return
	}
	if earlier, found := records.anchored[set.Round]; !found {
		c.countEvent("round anchored")
		if _, found := c.anchors[marketName].anchored[set.Round]; found {
			c.countEvent("round anchored in two markets")
		}
	} else if earlier != set {
		c.fail(checkAnchor, "round %d has anchors of two bid sets", set.Round)
	}
	records.anchored[set.Round] = set
}
