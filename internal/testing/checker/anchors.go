package checker

import (
	"bytes"
	"crypto/sha256"
	"math/bits"
	"slices"

	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// checkAnchors checks that an anchored round has exactly one bid set, fixed before its trigger time (promise 7).
func (c *checker) checkAnchors() {
	sets := map[network.Round]proof.BidSet{}
	// servedAt holds the times at which a round's anchor was returned.
	servedAt := map[network.Round][]Instant{}
	answers := c.listAnchorAnswers()
	for _, answer := range answers {
		round, anchor := answer.round, answer.anchor
		if anchor == nil {
			continue
		}
		servedAt[round] = append(servedAt[round], answer.seenAt)
		if anchor.Round != round || !c.verifyAnchor(anchor) {
			c.report("invalid_anchor", "round %d: %s returned an anchor without enough valid signatures for that round", round, answer.source)
		} else if first, seen := sets[round]; seen && first != anchor.BidSet {
			c.report("conflicting_anchor", "round %d has anchors of the bid sets %+v and %+v", round, first, anchor.BidSet)
		} else {
			sets[round] = anchor.BidSet
		}
	}
	for _, proof := range c.Proofs {
		round := proof.Release.Round
		if _, isAnchored := sets[round]; isAnchored && proof.Final && proof.Anchor == nil && !c.mayHaveChanged(round, slices.Max(servedAt[round]), proof.ReceivedAt) {
			c.report("lost_anchor", "round %d had an anchor, but its final proof at %s has none", round, proof.Node)
		}
	}
	c.checkAnchoredBids(sets, servedAt)
	c.checkAnchorStatuses(answers)
}

func (c *checker) checkAnchoredBids(sets map[network.Round]proof.BidSet, servedAt map[network.Round][]Instant) {
	isLate := map[bidKey]bool{}
	for index := range c.Bids {
		if bid := &c.Bids[index]; bid.SentAt >= c.GetTriggerTime(bid.Round).Add(c.ClockTolerance) {
			isLate[bidKey{bid.Trader, bid.ID}] = true
		}
	}
	for round, set := range sets {
		for _, opening := range c.openings[round] {
			// A recovery can lose the anchored bids, and a later one can restore them from an older backup.
			opened, generation := opening.Bids, c.countRecoveries(opening.getBidsTime())
			if c.markedOpenings[opening] && c.countRecoveries(slices.Min(servedAt[round])) < generation &&
				!slices.ContainsFunc(servedAt[round], func(instant Instant) bool { return c.countRecoveries(instant) == generation }) {
				continue
			}
			if computeBidSet(round, opened) != set {
				c.report("anchor_mismatch", "round %d opened to %d bids that are not its anchor's %d, in order", round, len(opened), set.BidCount)
			}
			if slices.ContainsFunc(opened, func(bid OpenedBid) bool { return isLate[bidKey{bid.Trader, bid.ID}] }) {
				c.report("late_anchor", "round %d is anchored, but holds a bid that was sent after its trigger time", round)
			}
		}
	}
}

func (c *checker) verifyAnchor(anchor *proof.Anchor) bool {
	message := hashFields("tuvalo/anchor/v1", c.computeMarketID(), anchor.Round, anchor.BidCount, anchor.Root, anchor.OrderHash)
	return isAnchorQuorum(c.countRegistrySigners(anchor.Round, message, anchor.Signatures))
}

// isAnchorQuorum demands that more than half of the correct nodes have signed, even if all others are among the signers.
func isAnchorQuorum(nodeCount, signerCount int) bool {
	liarCount := (nodeCount - 1) / 2
	return 2*(signerCount-liarCount) > nodeCount-liarCount
}

func computeBidSet(round network.Round, bids []OpenedBid) proof.BidSet {
	hashes, order := make([][]byte, len(bids)), sha256.New()
	for index := range bids {
		hashes[index] = bids[index].Hash[:]
		order.Write(hashes[index])
	}
	slices.SortFunc(hashes, bytes.Compare)
	return proof.BidSet{Round: round, BidCount: uint64(len(bids)), Root: network.Hash(computeRoot(hashes)), OrderHash: network.Hash(order.Sum(nil))}
}

func computeRoot(leaves [][]byte) []byte {
	switch len(leaves) {
	case 0:
		return rfc6962.DefaultHasher.EmptyRoot()
	case 1:
		return rfc6962.DefaultHasher.HashLeaf(leaves[0])
	}
	split := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	return rfc6962.DefaultHasher.HashChildren(computeRoot(leaves[:split]), computeRoot(leaves[split:]))
}
