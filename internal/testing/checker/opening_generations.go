package checker

import (
	"slices"

	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// assignOpeningGenerations finds the generation of each opening whose call spans a recovery. The SDK reads a round at some time
// between its cutoff and its delivery, and holds it until it has the key and the earlier rounds. An opening belongs to the latest
// generation of that interval that has served no other marked root of its round, and all rules of that generation apply to it.
func (c *checker) assignOpeningGenerations() {
	type rootKey struct {
		round      network.Round
		generation int
	}
	markedRoots := map[rootKey]network.Hash{}
	addRoot := func(root *proof.BidRoot, seenAt Instant) {
		if root != nil && root.MayBeIncomplete {
			markedRoots[rootKey{root.Round, c.countRecoveries(seenAt)}] = root.Root
		}
	}
	for _, served := range c.Proofs {
		addRoot(served.IncompleteRoot, served.ReceivedAt)
	}
	for _, followUp := range c.FollowUps {
		if followUp.Inclusion != nil {
			addRoot(&followUp.Inclusion.Root, followUp.AnsweredAt)
		}
	}
	history := *c.History
	history.Openings = slices.Clone(c.Openings)
	c.History = &history
	var spanning []*Opening
	for index := range c.Openings {
		if opening := &c.Openings[index]; c.getEarliestGeneration(opening) < c.countRecoveries(opening.getBidsTime()) {
			spanning = append(spanning, opening)
		} else {
			addRoot(opening.Root, opening.getBidsTime())
		}
	}
	for _, opening := range spanning {
		round := opening.Release.Round
		for generation := c.countRecoveries(opening.getBidsTime()); generation > c.getEarliestGeneration(opening); generation-- {
			if root, isKnown := markedRoots[rootKey{round, generation}]; !isKnown || root == computeBidSet(round, opening.Bids).Root {
				break
			}
			opening.readAt = c.Recoveries[generation-1].StartedAt - 1
		}
	}
}

func (c *checker) getEarliestGeneration(opening *Opening) int {
	if opening.SentAt == 0 {
		return c.countRecoveries(opening.getBidsTime())
	}
	return c.countRecoveries(max(opening.SentAt, c.GetTriggerTime(opening.Release.Round).Add(-c.CutoffMargin-c.ClockTolerance)))
}
