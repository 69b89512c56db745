package checker

import (
	"crypto/ed25519"
	"math"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// startDelay is how long after the start of a process or a generation a round can be due that its predecessor may have signed.
const startDelay = 3 * time.Second

const (
	// A gateway asks about an undecided round at intervals that double up to maxInquiryInterval.
	maxInquiryInterval = 64 * time.Second
	// decisionDuration is the time from such a question to the commit of the decision.
	decisionDuration = 6 * time.Second
)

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
		answers = append(answers, anchorAnswer{"the exchange", opening.Release.Round, opening.getBidsTime(), opening.AnchorStatus, opening.Anchor, opening.Denials})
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
	anchorSources, wasFinal := map[network.Round]string{}, map[network.Round]bool{}
	for _, answer := range answers {
		if answer.anchor != nil {
			anchorSources[answer.round] = answer.source
		}
		wasFinal[answer.round] = wasFinal[answer.round] || answer.status == proof.Anchored || answer.status == proof.Unanchored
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
		round := served.Release.Round
		// The anchor of a marked round may be of lost bids.
		isExcused := c.markedRounds[round] || !wasFinal[round] && c.mayStayUndecided(round)
		if served.Final && served.AnchorStatus == proof.Undecided && !isExcused {
			c.report("undecided_round", "round %d is neither anchored nor unanchored in its final proof at %s", round, served.Node)
		}
	}
}

// mayStayUndecided reports whether no process can tell that round has no countersignature, unless it was decided before.
// After a restart of a registry majority, which may be a restore, only a late close shows that.
// A restart or a loss excuses nothing if the round should have been decided by then.
func (c *checker) mayStayUndecided(round network.Round) bool {
	due, assignment := c.GetTriggerTime(round), c.findAssignment(round)
	deadline := c.getDecisionDeadline(due)
	hasRestarted := assignment != nil && c.hasMajorityRestarted(assignment.Registries, due.Add(-startDelay), deadline)
	if c.RegistryLostAt != 0 && due <= c.RegistryLostAt.Add(startDelay) && (c.RegistryLostAt <= deadline || hasRestarted) {
		return true // Too few nodes have the records that a denial needs.
	}
	return hasRestarted && !c.isKnownToCloseLate(due)
}

// getDecisionDeadline returns when the gateways must have committed the decision about a round, for good.
func (c *checker) getDecisionDeadline(due Instant) Instant {
	if slices.ContainsFunc(c.Recoveries, func(recovery Recovery) bool { return due <= recovery.LostAt }) {
		return math.MaxInt64 // The recovery may have lost it.
	}
	outages := sortOutages(append(listOpeningOutages(c.History), c.RegistryAbsences...))
	for start := due; ; {
		duration := min(start.Sub(due), maxInquiryInterval) + decisionDuration
		next := skipOutages(outages, start, duration)
		if next == start {
			return start.Add(duration)
		}
		start = next
	}
}

func (c *checker) countRestarted(nodes []network.Identity, since, until Instant) (count int) {
	for _, node := range nodes {
		if slices.ContainsFunc(c.Restarts[node], func(restartedAt Instant) bool { return since <= restartedAt && restartedAt <= until }) {
			count++
		}
	}
	return count
}

func (c *checker) hasMajorityRestarted(nodes []network.Identity, since, until Instant) bool {
	if c.Restarts == nil {
		return slices.ContainsFunc(c.Outages, func(outage Outage) bool { return since <= outage.End && outage.Start <= until })
	}
	return 2*c.countRestarted(nodes, since, until) > len(nodes)
}

func (c *checker) hasRunningGatewayMajority(since Instant) bool {
	voters := slices.DeleteFunc(slices.Clone(c.Gateways), func(gateway network.Identity) bool { return slices.Contains(c.NonVoters, gateway) })
	return c.Restarts != nil && 2*c.countRestarted(voters, since, math.MaxInt64) < len(voters)
}

// isKnownToCloseLate reports whether a round is due too long after the start of a registry outage
// to close before its trigger, and a majority of the gateways has been running since before the outage.
// A gateway that starts during the outage cannot catch up, and so does not see the close.
func (c *checker) isKnownToCloseLate(due Instant) bool {
	maxLead := c.CutoffMargin + time.Duration(c.Genesis.PeriodMillis)*time.Millisecond + c.ClockTolerance
	return slices.ContainsFunc(c.Outages, func(registry Outage) bool {
		return registry.WithoutRegistry && registry.Start.Add(maxLead) < due && due < registry.End.Add(-c.ClockTolerance) &&
			c.hasRunningGatewayMajority(registry.Start.Add(-startDelay)) &&
			!slices.ContainsFunc(c.GatewayOutages, func(gateways Outage) bool { return registry.End <= gateways.Start }) &&
			!slices.ContainsFunc(c.Recoveries, func(recovery Recovery) bool { return due <= max(recovery.StartedAt, recovery.LeaderAt).Add(startDelay) })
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
