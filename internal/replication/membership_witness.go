package replication

import (
	"sync/atomic"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

// A restarted voter may have forgotten changes of the membership. After two of them, a majority can share no node with the one
// that it knows, and both could elect a leader. So a leader makes a change only once the witness has confirmed the previous one.
// A voter that knows the recorded membership has then forgotten at most one change, and majorities one change apart intersect.

// membershipWitnessFormat is the first in which every leader waits for that confirmation.
const membershipWitnessFormat = 5

// membershipWitness is shared between the replica and the witness's client.
type membershipWitness struct {
	// confirmationDue is nil for a group whose witness records no membership.
	confirmationDue chan struct{}
	confirmed       atomic.Pointer[Checkpoint]
}

// RequireConfirmedMemberships must precede Run. After a signal on confirmationDue, the leader waits for SetConfirmedMembership.
func (g *Group) RequireConfirmedMemberships() (confirmationDue <-chan struct{}) {
	g.witnessed.membership.confirmed.Store(&Checkpoint{})
	g.witnessed.membership.confirmationDue = make(chan struct{}, 1)
	return g.witnessed.membership.confirmationDue
}

// SetConfirmedMembership takes a result of GetCheckpoint that the witness has recorded while it had no higher fence.
func (g *Group) SetConfirmedMembership(checkpoint Checkpoint) {
	g.witnessed.membership.confirmed.Store(&checkpoint)
}

// requestMembershipConfirmation reports whether the leader may already change its membership.
func (r *replica) requestMembershipConfirmation() (isConfirmed bool) {
	witness := &r.group.witnessed.membership
	if witness.confirmationDue == nil {
		return true
	}
	confirmed := witness.confirmed.Load()
	if confirmed.Generation == membership.GetGeneration(r.membership) && confirmed.Committed.Term == r.term && confirmed.MembershipVersion == r.membership.GetVersion() {
		return true
	}
	wakeup.Signal(witness.confirmationDue)
	return false
}

// knowsRecordedMembership reports whether no membership is more than one change ahead of those that this replica knows.
func (r *replica) knowsRecordedMembership() bool {
	newest := r.getNewestMembership()
	if r.group.witnessed.membership.confirmationDue == nil || membership.GetFormat(newest) < membershipWitnessFormat || membership.GetGeneration(newest) != r.witnessed.Generation {
		return false
	}
	for _, membership := range r.listPossibleMemberships() {
		if membership.GetVersion() >= r.witnessed.MembershipVersion {
			return r.witnessed.MembershipVersion > 0
		}
	}
	return false
}
