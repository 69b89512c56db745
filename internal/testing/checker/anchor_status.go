package checker

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// decisionDelay allows for a registry node's abstention after its start, and for the denial of the rounds that it has missed.
const decisionDelay = 3 * time.Second

// anchorAnswer is what one answer says about the anchor of a round.
type anchorAnswer struct {
	source  string
	round   network.Round
	seenAt  Instant
	status  proof.AnchorStatus
	anchor  *proof.Anchor
	denials proof.Denials
}

func (c *checker) listAnchorAnswers() (answers []anchorAnswer) {
	for _, opening := range c.Openings {
		answers = append(answers, anchorAnswer{"the exchange", opening.Release.Round, opening.ReceivedAt, opening.AnchorStatus, opening.Anchor, opening.Denials})
	}
	for _, served := range c.Proofs {
		answers = append(answers, anchorAnswer{served.Node, served.Release.Round, served.ReceivedAt, served.AnchorStatus, served.Anchor, served.Denials})
	}
	for _, followUp := range c.FollowUps {
		if served := followUp.Inclusion; served != nil {
			answers = append(answers, anchorAnswer{followUp.Node, followUp.Bid.Round, followUp.AnsweredAt, served.AnchorStatus, served.Anchor, served.Denials})
		}
	}
	return answers
}

// checkAnchorStatuses checks that signatures show each final status, that no round has both,
// not even across a recovery, and that every gateway has one once the network has settled (promise 7).
func (c *checker) checkAnchorStatuses(answers []anchorAnswer) {
	anchorSources := map[network.Round]string{}
	for _, answer := range answers {
		if answer.anchor != nil {
			anchorSources[answer.round] = answer.source
		}
	}
	for _, answer := range answers {
		isUnanchored := answer.status == proof.Unanchored
		if answer.status == proof.Anchored && answer.anchor == nil || isUnanchored && !c.verifyDenials(answer.round, answer.denials) {
			c.report("invalid_anchor_status", "round %d: %s calls it %s without enough valid signatures", answer.round, answer.source, answer.status)
		}
		if source, isAnchored := anchorSources[answer.round]; isAnchored && isUnanchored {
			c.report("anchor_status_changed", "round %d is unanchored at %s, but %s has returned its anchor", answer.round, answer.source, source)
		}
	}
	for _, served := range c.Proofs {
		if round := served.Release.Round; served.Final && served.AnchorStatus == proof.Undecided && !c.mayStayUndecided(round) {
			c.report("undecided_round", "round %d is neither anchored nor unanchored in its final proof at %s", round, served.Node)
		}
	}
}

// mayStayUndecided is true of a marked round, whose anchor may be of lost bids. It is also true if the
// registry stopped around the round, and the gateways that had closed it stopped before the registry could deny it.
func (c *checker) mayStayUndecided(round network.Round) bool {
	due := c.GetTriggerTime(round)
	closedAt := due.Add(-c.CutoffMargin - c.ClockTolerance)
	return c.markedRounds[round] || slices.ContainsFunc(c.Outages, func(registry Outage) bool {
		decidedAt := registry.End.Add(decisionDelay)
		return registry.WithoutRegistry && registry.Start <= due.Add(decisionDelay) && due <= decidedAt &&
			(slices.ContainsFunc(c.GatewayOutages, func(gateways Outage) bool { return closedAt <= gateways.Start && gateways.Start <= decidedAt }) ||
				slices.ContainsFunc(c.Recoveries, func(recovery Recovery) bool {
					return recovery.LostAt <= decidedAt && due <= max(recovery.StartedAt, recovery.LeaderAt).Add(decisionDelay)
				}))
	})
}

// verifyDenials demands that the nodes that have not denied round are too few for an anchor.
func (c *checker) verifyDenials(round network.Round, denials proof.Denials) bool {
	nodeCount, denierCount := c.countRegistrySigners(round, hashFields("tuvalo/anchor-denial/v1", c.computeMarketID(), round), denials)
	return denierCount > 0 && !isAnchorQuorum(nodeCount, nodeCount-denierCount)
}

func (c *checker) countRegistrySigners(round network.Round, message []byte, votes []network.Vote) (nodeCount, signerCount int) {
	assignment := c.findAssignment(round)
	if assignment == nil {
		return 0, 0
	}
	nodes, signers := assignment.Registries, map[uint16]bool{}
	for _, vote := range votes {
		if int(vote.Index) < len(nodes) && ed25519.Verify(nodes[vote.Index][:], message, vote.Signature[:]) {
			signers[vote.Index] = true
		}
	}
	return len(nodes), len(signers)
}
