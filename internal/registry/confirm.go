package registry

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/quorum"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The registry's log can lose committed commands, if disks are restored from backups. So an assignment, a roster
// or an approval reaches a client only once it is confirmed, which takes two steps in this order:
//
//  1. Enough keypers have synced it that every threshold of them has a holder.
//  2. A majority of the registry nodes is current, holds it, and holds nothing that contradicts it.
//
// A node is current once it has read a threshold of the keypers since its start, or enough current nodes (restore.go).
// Two confirmations therefore never contradict each other. Their majorities share a node. If that node has kept running, it has
// compared them. If it has restarted in between, on whatever disk, its read began after step 1 of the first and has found it.
//
// The argument uses neither the log nor its terms, so any node may confirm, also without a leader. Nothing inside
// the network waits for a confirmation: the registry signs, and the keypers release, as soon as they can.

// confirmer performs those two steps. It is safe for concurrent use.
type confirmer struct {
	follower *registrysync.Follower
	keypers  *quorum.Client
	// failure points to the error of the last attempt to confirm the schedule.
	failure atomic.Pointer[error]
	// Anyone can repeat a public approval, so these two keep a repetition from causing further calls.
	proposalCalls singleflight.Group
	// confirmedDigests maps the network.Hash of a pending roster to the digest of its confirmed approvals.
	confirmedDigests sync.Map
	keyperMarks      keyperMarks
}

// run confirms each roster and assignment that this node gets.
func (c *confirmer) run(ctx context.Context, changes <-chan struct{}) error {
	for ctx.Err() == nil {
		if head := c.follower.GetHead(); c.follower.GetConfirmedMark().Covers(head) {
			wakeup.Wait(ctx, changes, idleInterval)
		} else {
			c.confirmHead(ctx, head)
		}
	}
	return nil
}

// confirmHead repeats its attempts with the same head. Keypers with slow disks might never have the newest one in time.
func (c *confirmer) confirmHead(ctx context.Context, head *peerpb.ScheduleHead) {
	for sendCopy := c.follower.NewCopyCall(head, nil); !c.follower.GetConfirmedMark().Covers(head); {
		err := c.confirm(ctx, sendCopy)
		if c.failure.Store(&err); err == nil {
			c.follower.MarkConfirmed(head)
			return
		}
		if !wakeup.Sleep(ctx, retryDelay) {
			return
		}
	}
}

// copyProposal makes one attempt to confirm proposal, which depends on the rosters but on no assignment.
func (c *confirmer) copyProposal(ctx context.Context, proposal *schedule.Proposal) error {
	return c.confirm(ctx, c.follower.NewCopyCall(&peerpb.ScheduleHead{RosterVersion: c.follower.GetHead().GetRosterVersion()}, proposal))
}

// confirm makes one attempt at both steps.
func (c *confirmer) confirm(ctx context.Context, sendCopy registrysync.CopyCall) error {
	keyperErr := c.callCommittees(func(committee *network.Roster) error {
		return c.keypers.ConfirmWithMinimum(ctx, committee, func(ctx context.Context, keyper network.Identity) error {
			response, err := sendCopy(ctx, keyper)
			if err == nil {
				c.keyperMarks.recordRound(keyper, network.Round(response.GetConfirmedRound()))
			}
			return err
		})
	})
	if keyperErr != nil && !c.keypers.IsLifted() {
		return keyperErr
	}
	return c.copyToRegistry(ctx, sendCopy, keyperErr)
}

// checkMinimum fails if a confirmation is bound to. It calls no peer.
func (c *confirmer) checkMinimum() error {
	if c.keypers.IsLifted() {
		return nil
	}
	return c.callCommittees(c.keypers.CheckCommittee)
}

// callCommittees returns the first error of call for a result of listCommittees.
func (c *confirmer) callCommittees(call func(*network.Roster) error) error {
	committees, err := c.listCommittees()
	if err != nil {
		return err
	}
	for _, committee := range committees {
		if err := call(committee); err != nil {
			return fmt.Errorf("committee of roster version %d: %w", committee.Version, err)
		}
	}
	return nil
}

// listCommittees returns the committees from that of the last confirmed assignment to the newest. A restored node reads
// the newest committee that it knows, so it has to hear of each later one from its predecessor.
// A restore lowers this node's own mark, so that of the newest committee counts too.
func (c *confirmer) listCommittees() ([]*network.Roster, error) {
	f := c.follower
	committees := []*network.Roster{f.GetNewestCommittee()}
	first, last := f.GetScheduledRange()
	confirmedRound := max(f.GetConfirmedMark().LastRound, c.keyperMarks.findSupportedRound(committees[0]))
	for round := max(first, confirmedRound, f.GetErasure().LastRound+1); round <= last; {
		entry, err := f.GetEntry(round)
		if err != nil || entry.Epoch.Roster.Version >= committees[0].Version {
			return committees, err
		}
		if !slices.ContainsFunc(committees, func(listed *network.Roster) bool { return !schedule.ChangesCommittee(listed, entry.Epoch.Roster) }) {
			committees = append(committees, entry.Epoch.Roster)
		}
		round = entry.Assignment.LastRound + 1
	}
	return committees, nil
}

// copyToRegistry is step 2. The nodes that have committed a new roster may confirm it, because an added one need not run yet.
// A node with the minimum lifted always counts, and after keyperErr no other does.
func (c *confirmer) copyToRegistry(ctx context.Context, sendCopy registrysync.CopyCall, keyperErr error) error {
	chain := c.follower.GetChain()
	rosters := []*network.Roster{chain.GetLatestRoster()}
	if previous, err := chain.GetRoster(rosters[0].Version - 1); err == nil && c.follower.GetConfirmedMark().RosterVersion <= previous.Version {
		rosters = append(rosters, previous)
	}
	var nodes []network.Identity
	for _, roster := range rosters {
		for _, member := range roster.Registries {
			if !slices.Contains(nodes, member.Identity) {
				nodes = append(nodes, member.Identity)
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, quorum.CallTimeout)
	defer cancel()
	holderCounts := make([]int, len(rosters))
	var cause error
	for result := range transport.CallAll(ctx, nodes, sendCopy) {
		if result.Err == nil && !result.Value.GetIsMinimumLifted() && (keyperErr != nil || !result.Value.GetIsCurrent()) {
			result.Err = cmp.Or(keyperErr, registrysync.ErrNotCurrent)
		}
		if result.Err != nil {
			cause = result.Err
			continue
		}
		for index, roster := range rosters {
			if _, isMember := roster.FindMember(network.RoleRegistry, result.Peer); isMember {
				holderCounts[index]++
			}
			if holderCounts[index] >= roster.GetRegistryMajority() {
				return nil
			}
		}
	}
	return fmt.Errorf("%d registry nodes have confirmed it, expected at least %d: %w", holderCounts[0], rosters[0].GetRegistryMajority(), cause)
}

// confirmProposal returns nil once the approvals of a pending proposal are confirmed. It tries until ctx ends.
func (c *confirmer) confirmProposal(ctx context.Context, proposal *schedule.Proposal) error {
	var cause error
	for digest := proposal.ComputeDigest(); ; {
		if confirmed, _ := c.confirmedDigests.Load(proposal.Hash); confirmed == digest {
			return nil
		}
		_, err, _ := c.proposalCalls.Do(digest.String(), func() (any, error) { return nil, c.copyProposal(ctx, proposal) })
		if err == nil {
			c.recordProposal(proposal.Hash, digest)
			return nil
		}
		if cause == nil || ctx.Err() == nil {
			cause = err
		}
		if !wakeup.Sleep(ctx, retryDelay) {
			return cause
		}
	}
}

func (c *confirmer) recordProposal(hash, digest network.Hash) {
	pending := c.follower.ListProposalCopies()
	for known := range c.confirmedDigests.Range {
		if !slices.ContainsFunc(pending, func(proposal *schedule.Proposal) bool { return proposal.Hash == known }) {
			c.confirmedDigests.Delete(known)
		}
	}
	c.confirmedDigests.Store(hash, digest)
}

// waitForRoster returns nil once a roster that this node's log has committed is confirmed.
func (c *confirmer) waitForRoster(ctx context.Context, committed *schedule.Proposal) error {
	err := c.follower.WaitForConfirmedRoster(ctx, committed.Change.Roster.Version, committed.Hash)
	if failure := c.failure.Load(); err != nil && failure != nil && *failure != nil {
		return *failure
	}
	return err
}
