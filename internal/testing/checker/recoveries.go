package checker

import (
	"crypto/ed25519"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// Recovery is the loss of the data of a majority of one market's gateways, and the group that replaced them.
type Recovery struct {
	// LostAt is when the last of those gateways had stopped.
	LostAt Instant
	// StartedAt precedes every answer of the new group, and follows every answer of the old one.
	StartedAt Instant
	// LeaderAt is when the new group's first leader was seen. Promise 8 counts from it, and not from the return of "admin recover".
	LeaderAt Instant
	// LostNames lists those gateways. All others are survivors.
	LostNames []string
	// MarkedRounds is what "admin recover" has reported, which includes rounds that no client reads.
	MarkedRounds []network.Round
}

// countRecoveries returns the generation of the gateways that answer at instant.
func (h *History) countRecoveries(instant Instant) (count int) {
	for _, recovery := range h.Recoveries {
		if recovery.StartedAt <= instant {
			count++
		}
	}
	return count
}

// listRecoveryOutages returns the times in which recoveries suspend promise 8. One without a leader excuses nothing.
func (h *History) listRecoveryOutages() (outages []Outage) {
	for _, recovery := range h.Recoveries {
		if recovery.LeaderAt != 0 {
			outages = append(outages, Outage{Start: recovery.LostAt, End: recovery.LeaderAt})
		}
	}
	return outages
}

// collectMarks verifies every marked root. Only a valid one excuses anything.
func (c *checker) collectMarks() {
	addMark := func(source string, round network.Round, root *proof.BidRoot, seenAt Instant) bool {
		if root == nil || !root.MayBeIncomplete {
			return false
		}
		message := hashFields("tuvalo/incomplete-bid-root/v1", c.computeMarketID(), round, root.BidCount, root.Root, root.Gateway, root.RosterVersion)
		switch {
		case !slices.Contains(c.Gateways, root.Gateway) || !ed25519.Verify(root.Gateway[:], message, root.Signature[:]):
			c.report("invalid_mark", "round %d: %s returned a mark that no gateway has signed for that round", round, source)
		case c.countRecoveries(seenAt) == 0:
			c.report("invalid_mark", "round %d: %s returned a mark before any recovery", round, source)
		default:
			c.markedRounds[round] = true
			return true
		}
		return false
	}
	for index := range c.Openings {
		opening := &c.Openings[index]
		round := opening.Release.Round
		if !addMark("an opening", round, opening.Root, opening.getBidsTime()) {
			continue
		}
		if set := computeBidSet(round, opening.Bids); set.Root != opening.Root.Root || set.BidCount != opening.Root.BidCount {
			c.report("invalid_mark", "round %d opened to %d bids that are not those of its marked root", round, set.BidCount)
		} else {
			c.markedOpenings[opening] = true
		}
	}
	for _, followUp := range c.FollowUps {
		if followUp.Inclusion != nil {
			addMark(followUp.Node, followUp.Bid.Round, &followUp.Inclusion.Root, followUp.AnsweredAt)
		}
	}
	hasMark := make([]bool, len(c.Proofs))
	for index, proof := range c.Proofs {
		hasMark[index] = addMark(proof.Node, proof.Release.Round, proof.IncompleteRoot, proof.ReceivedAt)
	}
	for index, proof := range c.Proofs {
		if proof.Final && c.markedRounds[proof.Release.Round] && !hasMark[index] {
			c.report("lost_mark", "round %d was marked, but its final proof at %s is not", proof.Release.Round, proof.Node)
		}
	}
}

// isMarked reports whether a recovery precedes instant, and a signed root or the operator's report shows a mark of round.
func (c *checker) isMarked(round network.Round, instant Instant) bool {
	recoveries := c.Recoveries[:c.countRecoveries(instant)]
	hasReported := func(recovery Recovery) bool { return slices.Contains(recovery.MarkedRounds, round) }
	return len(recoveries) > 0 && (c.markedRounds[round] || slices.ContainsFunc(recoveries, hasReported))
}

// mayHaveChanged reports whether a recovery between two answers has marked round.
func (c *checker) mayHaveChanged(round network.Round, earlier, later Instant) bool {
	return c.markedRounds[round] && c.countRecoveries(earlier) != c.countRecoveries(later)
}

// findOpening returns an opening of round that an answer at instant must agree with, or nil.
func (c *checker) findOpening(round network.Round, instant Instant) *Opening {
	for _, opening := range c.openings[round] {
		if !c.mayHaveChanged(round, opening.getBidsTime(), instant) {
			return opening
		}
	}
	return nil
}

// mayProofChange reports whether a recovery of the default market, which archives every market's proofs, has lost all copies of earlier.
func (c *checker) mayProofChange(earlier, later *Proof) bool {
	return c.defaultMarket != nil && slices.ContainsFunc(c.defaultMarket.Recoveries, func(recovery Recovery) bool {
		hasSurvivor := slices.ContainsFunc(c.defaultMarket.Proofs, func(held Proof) bool {
			return held.Release.Round == earlier.Release.Round && slices.Equal(held.Attestations, earlier.Attestations) &&
				!slices.Contains(recovery.LostNames, held.Node)
		})
		return earlier.SentAt < recovery.LostAt && later.ReceivedAt >= recovery.StartedAt && !hasSurvivor
	})
}
