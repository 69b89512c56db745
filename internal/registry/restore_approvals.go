package registry

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A log loses commands only between two terms, and a node that has kept running does not notice. So once in each
// term, every node fetches the copies of a majority of current nodes, which include all that is confirmed (confirm.go).
// It then proposes the approvals that the log lacks, before it answers a call about the rosters.

const (
	// refusedApprovalDelay separates the attempts to restore an approval that checkProposal refuses for now.
	refusedApprovalDelay = 10 * time.Second
	// proposalRefillInterval is how long a wiped keyper lacks a pending proposal. Lying keypers can make a refill cost megabytes per keyper.
	proposalRefillInterval = time.Hour
)

// termCheck is the result of that work in one term.
type termCheck struct {
	term uint64
	// startedAt is the time of the first attempt in term.
	startedAt time.Time
	err       error
}

// termChecks publishes the latest termCheck. Its zero value has none.
type termChecks struct {
	latest  atomic.Pointer[termCheck]
	changed wakeup.Broadcast
}

// waitForTerm returns nil once the log is known to have everything that was confirmed before term.
// It waits only for the first survey of a term, so that an outage of the keypers delays no change of their addresses.
func (t *termChecks) waitForTerm(ctx context.Context, term uint64) error {
	ctx, cancel := context.WithTimeout(ctx, registrysync.SurveyTimeout)
	defer cancel()
	for {
		changed, latest := t.changed.GetChannel(), t.latest.Load()
		switch {
		case latest != nil && latest.err == nil && latest.term == term:
			return nil
		case latest != nil && latest.term == term && time.Since(latest.startedAt) > registrysync.SurveyTimeout:
			return latest.err
		case wakeup.Wait(ctx, changed, idleInterval):
		case latest != nil && latest.err != nil:
			return latest.err
		default:
			return registrysync.ErrNotCurrent
		}
	}
}

func (s *server) runApprovalRestorer(ctx context.Context) error {
	var checkedTerm uint64
	// retryAt is zero unless an approval was refused.
	var retryAt time.Time
	for changes, delay := s.group.Subscribe(), retryDelay; wakeup.Wait(ctx, changes, delay); {
		status := s.group.GetStatus()
		isDue := status.Term != checkedTerm || !retryAt.IsZero() && time.Now().After(retryAt) ||
			retryAt.IsZero() && len(readState(s.machine, s.listDeferredProposals)) > 0
		if delay = idleInterval; !isDue || status.Leader == (network.Identity{}) {
			continue
		}
		startedAt := time.Now()
		if previous := s.termChecks.latest.Load(); previous != nil && previous.term == status.Term {
			startedAt = previous.startedAt
		}
		hasRefusal, err := s.restoreApprovals(ctx)
		s.termChecks.latest.Store(&termCheck{status.Term, startedAt, err})
		s.termChecks.changed.Notify()
		switch checkedTerm, retryAt = status.Term, (time.Time{}); {
		case err != nil:
			checkedTerm, delay = 0, retryDelay
		case hasRefusal:
			retryAt = time.Now().Add(refusedApprovalDelay)
		}
	}
	return nil
}

func (s *server) restoreApprovals(ctx context.Context) (hasRefusal bool, err error) {
	if err := s.follower.FetchFromCurrentMajority(ctx); err != nil {
		return false, err
	}
	if err := s.checkRestored(ctx); err != nil {
		return false, err
	}
	for _, copied := range s.follower.ListProposalCopies() {
		commands := readState(s.machine, func(state *schedule.State) []*peerpb.RegistryCommand { return state.ListLostApprovals(copied) })
		current := readState(s.machine, (*schedule.State).GetChain).GetLatestRoster()
		for _, command := range commands {
			err := s.submit(ctx, command, func() error { return s.checkProposal(current, &copied.Change.Roster) })
			if errors.Is(err, errRefused) && !errors.Is(err, schedule.ErrRestoring) {
				s.runtime.Log.Debug("a copied approval is refused", "roster", copied.Hash, "error", err)
				hasRefusal = true
				break
			} else if err != nil {
				return false, err
			}
			s.runtime.Log.Warn("an approval is restored from the other nodes' copies", "roster", copied.Hash)
		}
	}
	return hasRefusal, s.waitReadIndex(ctx)
}

// checkRestored is a read barrier that fails while the log lacks a roster or an assignment that this node has.
func (s *server) checkRestored(ctx context.Context) error {
	// The head is read before the barrier, so what this node merely has not applied yet does not count.
	head := s.follower.GetHead()
	if err := s.waitReadIndex(ctx); err != nil {
		return err
	}
	if readState(s.machine, func(state *schedule.State) bool { return state.IsRestoring() || state.IsBehind(head) }) {
		return schedule.ErrRestoring
	}
	return nil
}

// runProposalHandover has the leader copy the pending proposals to each new committee, which a restored node will read.
func (s *server) runProposalHandover(ctx context.Context) error {
	var copiedTo *network.Roster
	for copiedAt := time.Now(); wakeup.Sleep(ctx, idleInterval); {
		if s.group.IsLeader() {
			s.confirmAddressProposals(ctx)
		}
		committee := s.follower.GetNewestCommittee()
		isDue := copiedTo == nil || copiedTo.Version != committee.Version || time.Since(copiedAt) > proposalRefillInterval
		if !isDue || !s.group.IsLeader() || !s.keypers.IsThresholdConnected() {
			continue
		}
		copiedTo, copiedAt = committee, time.Now()
		for _, proposal := range readState(s.machine, (*schedule.State).ListProposals) {
			if err := s.confirmer.copyProposal(ctx, proposal); err != nil {
				s.runtime.Log.Debug("copy a proposal to the keypers", "roster", proposal.Hash, "error", err)
				copiedTo = nil
				break
			}
		}
	}
	return nil
}
