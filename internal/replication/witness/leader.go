package witness

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A confirmation proves a fact about an entry, whoever has made it: each later claim or fence finds that entry at the witnesses.
// So the leader confirms each append and each close unasked, and sends the result to the other gateways as a notice.
// A notice only saves work. A gateway that gets none confirms by itself (notices.go). See journal/leader-confirms.md.

// runLeaderConfirmations requests a shared confirmation for each append, each close and the start of a term.
func (c *Client) runLeaderConfirmations(ctx context.Context, statusChanges <-chan struct{}) error {
	for ctx.Err() == nil {
		c.confirmWhileLeader(ctx)
		select {
		case <-ctx.Done():
		case <-statusChanges:
		}
	}
	return nil
}

func (c *Client) confirmWhileLeader(ctx context.Context) {
	var requested replication.Checkpoint
	var requestedRound network.Round
	appended, progressed := c.log.WatchAppends(), c.log.WatchProgress()
	// A proposer waits for the entry that was committed when it got its verdicts, which can be a later command of any kind.
	// So the leader confirms every entry for a while after an append. It does so while it applies the entry, which is committed.
	for appendedAt, reservedAt := time.Now(), time.Now(); c.group.IsLeader(); {
		if appendedAt.After(reservedAt) && time.Since(reservedAt) >= reportInterval {
			reservedAt = time.Now()
			c.reserveRoundsWithBids()
		}
		isBusy, pollInterval := time.Since(appendedAt) < noticeTimeout, reportInterval
		var applyStarted <-chan struct{}
		if isBusy {
			pollInterval, applyStarted = reportSpacing, c.group.WatchApplyStarts()
		}
		closedRound, applied := c.log.GetClosedRound(), c.group.GetApplied()
		if closedRound != requestedRound || !isOneTerm(applied, requested) || isBusy && applied.Committed != requested.Committed {
			requested, requestedRound = applied, closedRound
			c.requestConfirmation(true)
		}
		select {
		case <-ctx.Done():
			return
		case <-appended:
			appended, appendedAt = c.log.WatchAppends(), time.Now()
		case <-progressed:
			progressed = c.log.WatchProgress()
		case <-applyStarted:
		case <-time.After(pollInterval):
		}
	}
}

// reserveRoundsWithBids repeats the other gateways' reservations, so that the notices come to cover their distant rounds and auctions.
func (c *Client) reserveRoundsWithBids() {
	if atRisk, err := c.log.ListRoundsAtRisk(); err == nil { // After a failure those gateways go on confirming by themselves.
		c.reserver.requestRounds(slices.Collect(atRisk.Subtract(c.log.GetMarkedRounds()).All()))
	}
}

// shareConfirmation sends the notices of sent. It repeats no failed call of the registry, because the gateways that wait do so.
func (c *Client) shareConfirmation(ctx context.Context, sent *confirmation) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	stored := sent.applied.record
	if c.waitForKeypers(ctx, sent.keyperCall) != nil {
		return
	}
	notice := &peerpb.ConfirmationNotice{
		Number: stored.GetNumber(), GroupId: stored.GetGroupId(), Term: stored.GetTerm(), Index: stored.GetIndex(), ClosedRound: stored.GetClosedRound(),
	}
	// A bid set must not wait for the registry's disks.
	if c.noticedRound.Swap(stored.GetClosedRound()) != stored.GetClosedRound() {
		c.sendNotice(notice)
	}
	<-sent.done
	if sent.err == nil && c.repeatAfterFetch(ctx, sent) == nil && sent.applied.check(c.getRecord()) == nil {
		// A gateway confirms the bids for the omitted ranges by itself.
		notice.IsComplete, notice.ReservedRounds = true, encodeRounds(sent.reserved[:min(len(sent.reserved), shortRangeCount)])
		c.sendNotice(notice)
	}
}

func (c *Client) sendNotice(notice *peerpb.ConfirmationNotice) {
	encoded, _ := proto.Marshal(notice) // It has no string that could be invalid.
	for _, peer := range c.follower.ListPeers(network.RoleGateway) {
		c.runtime.Mesh.Send(peer, transport.KindConfirmationNotice, encoded)
	}
	c.notices.addNotice(c.runtime.Self, notice)
}

// handleNotice trusts each current gateway of the market, as Raft does. The key of a removed one may be stolen.
func (c *Client) handleNotice(sender network.Identity, payload []byte) {
	notice := &peerpb.ConfirmationNotice{}
	isMember := slices.ContainsFunc(c.follower.GetChain().GetGateways(), func(member network.Member) bool { return member.Identity == sender })
	if isMember && proto.Unmarshal(payload, notice) == nil {
		c.notices.addNotice(sender, notice)
	}
}
