package simulation

import (
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// maxClockSkew is the lateness that a clock query accepts beyond its round trips.
const maxClockSkew = 5 * time.Millisecond

func (n *node) getUptime() time.Duration { return n.getNow().Sub(n.startedAt) }

// saveRecords syncs new releases. A keyper first waits until it serves them and
// asks for the time to attest, as package releasedriver does.
func (n *node) saveRecords(records []release.Record) {
	for _, record := range records {
		n.undated = n.undated.Union(roundset.New(record.Release.Round, record.Release.Round))
	}
	rounds := n.undated
	if n.role == network.RoleKeyper && len(rounds) > 0 {
		rounds = rounds.Intersect(n.releaser.Machine.GetServed())
	}
	if len(rounds) == 0 {
		return
	}
	n.undated = n.undated.Subtract(rounds)
	save := func() { n.runAfter(n.fsyncDelay, func() { n.markSynced(rounds) }) }
	if n.role != network.RoleKeyper {
		save()
		return
	}
	if served := n.releaser.Machine.GetReleasedThrough(); rounds.GetHighest() > served {
		n.checker.fail(checkOpeningTime, "%s dates round %d, but serves through round %d", n.Member.Name, rounds.GetHighest(), served)
	}
	heldAt := n.getNow()
	// A node with an old roster ignores the answers.
	isHealthy := n.isHealed && n.view.chain.GetLatestRoster().Version == n.log.view.chain.GetLatestRoster().Version
	n.queryClocks(func(query *trigger.ClockQuery) {
		n.checker.checkAttestedTime(n, rounds[0].First, query, heldAt, isHealthy)
		save()
	})
}

// queryClocks calls done once, as registrysync.Follower.QueryClocks returns.
func (n *node) queryClocks(done func(*trigger.ClockQuery)) {
	roster, sent, isDone := n.view.chain.GetLatestRoster(), n.getUptime(), false
	query := trigger.NewClockQuery(roster)
	finish := func() {
		if !isDone {
			isDone = true
			done(query)
		}
	}
	n.runAfter(trigger.ClockQueryTimeout, finish)
	for _, server := range n.getNodes(roster.Registries) {
		n.call(server, func(respond func(func())) {
			sample := trigger.Sample{Wall: server.registry.readClocks().Wall, Sent: sent}
			sample.RosterVersion = server.view.chain.GetLatestRoster().Version
			respond(func() {
				sample.Received = n.getUptime()
				if query.AddSample(server.Member.Identity, sample); query.IsConfirmed() {
					finish()
				}
			})
		})
	}
}

// checkAttestedTime compares the time that n attests with heldAt, the true time at which it got
// the release. A proof's opened_at lies between the times of two honest keypers.
func (c *checker) checkAttestedTime(n *node, round network.Round, query *trigger.ClockQuery, heldAt time.Time, isHealthy bool) {
	attested, ok := query.GetUpperBound()
	switch lateness := attested.Sub(heldAt); {
	case !ok && isHealthy:
		c.fail(checkOpeningTime, "%s reaches a registry majority, but got no time for round %d", n.Member.Name, round)
	case !ok:
		c.countEvent("attestation delayed")
	case lateness < 0:
		c.fail(checkOpeningTime, "%s attests round %d at %v before it held the release", n.Member.Name, round, -lateness)
	case isHealthy && lateness > 4*c.plan.MaxDelay+maxClockSkew:
		c.fail(checkOpeningTime, "%s attests round %d late by %v, limit two round trips", n.Member.Name, round, lateness)
	default:
		c.recordTrace(n, uint64(attested.UnixNano()), nil)
	}
}
