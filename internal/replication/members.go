package replication

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/core"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// SetMembers sets the desired membership, which is InitialMembers until then.
// Every node calls it with its newest roster, first before Run. The leader
// converges to its own value, one safe change at a time, unless the group has
// already followed a higher RosterVersion.
func (g *Group) SetMembers(rosterVersion uint64, members []Member) {
	if err := membership.CheckMembers(members); err != nil {
		g.log.Error("ignoring desired membership", "error", err)
		return
	}
	g.access.SetRoster(membership.Roster{Version: rosterVersion, Members: slices.Clone(members)})
}

// SetFoundingGuard makes the coordinator wait for mayFound, which must not block, to accept its
// Raft ID. Empty members cannot tell a new group from a wiped one. Call it before Run.
func (g *Group) SetFoundingGuard(mayFound func(raftID uint64) bool) { g.mayFound = mayFound }

// SetRemovedMemberSource sets the function, which must not block, from which a recovery learns of removed members. Call it before Run.
func (g *Group) SetRemovedMemberSource(listRemovedMembers func() []RemovedMember) {
	g.listRemovedMembers = listRemovedMembers
}

// DeclareLost states that an unreachable member's data is gone. Restarted
// replicas stop waiting for its log and the leader removes it. The node joins
// again if it returns. The declaration lasts until then, or until this node stops.
// A member that is no longer desired may be running: this replica then refuses its messages.
func (g *Group) DeclareLost(ctx context.Context, identity network.Identity) error {
	return g.callReplica(ctx, func(r *replica) error {
		err := r.core.DeclareLost(identity, identity != g.config.Self && g.access.Exclude(identity))
		if errors.Is(err, core.ErrNotMember) {
			err = fmt.Errorf("%w of the %s group", err, g.config.Name)
		}
		if err != nil {
			return fmt.Errorf("declare %s lost: %w", identity, err)
		}
		return nil
	})
}

// GetMemberReports returns a report for each member of the applied membership. The caller must not modify them.
func (g *Group) GetMemberReports() []MemberReport { return g.publisher.report.Load().Members }

// GetFormerSettings returns the settings that a node had reported when it was last removed from the
// applied membership, or nil. They still count while the roster lists a voter that was declared lost or left out of a rebuild.
func (g *Group) GetFormerSettings(identity network.Identity) []byte {
	return membership.FindFormerSettings(g.access.GetAccess().Current, identity)
}

// ListMembers returns the nodes that DeclareLost accepts. It may repeat an identity.
func (g *Group) ListMembers(ctx context.Context) ([]network.Identity, error) {
	return queryReplica(ctx, g, func(r *replica) []network.Identity { return r.view.ListPossibleMembers() })
}

// ListPossibleVoters returns the nodes that the group may need for their votes or their history: the members of the stored memberships
// or, for an empty replica, the voters that the witness knows. It omits excluded ones. Only with isComplete is every other node unneeded.
func (g *Group) ListPossibleVoters() (voters []network.Identity, isComplete bool) {
	// The replica publishes its memberships before its status, so they are at least as new.
	status, access := g.GetStatus(), g.access.GetAccess()
	voters = append(membership.ListIdentities(access.Current), membership.ListIdentities(access.Pending)...)
	isComplete = status.CaughtUp && status.Leader != network.Identity{}
	if access.Current == nil && g.getReplica() != nil {
		witnessed := g.witness.getInput().Record.ListVoters()
		voters, isComplete = append(voters, witnessed...), isComplete || len(witnessed) > 0
	}
	return g.access.OmitExcluded(voters), isComplete
}

// ListRecoverySources returns the removed members from which a recovery may copy history. It returns nil while the replica has a leader.
func (g *Group) ListRecoverySources() []network.Identity {
	return g.access.OmitExcluded(g.access.GetAccess().RecoverySources)
}

// ListConnectedRemovedMembers is ListRecoverySources for a group that may have a leader. It omits those that do not run.
func (g *Group) ListConnectedRemovedMembers() (members []network.Identity) {
	for _, removed := range g.listRemovedMembers() {
		if g.config.Mesh.IsConnected(removed.Identity) {
			members = append(members, removed.Identity)
		}
	}
	return g.access.OmitExcluded(members)
}

// CheckMember fails unless from may read the group's data: it may take part in the group, or it is a recovery candidate after a loss.
func (g *Group) CheckMember(from network.Identity) error {
	if !g.access.MayRead(from) {
		return g.newNonMemberError(from)
	}
	return nil
}

func (g *Group) newNonMemberError(from network.Identity) error {
	return fmt.Errorf("%s is not a member of the %s group", from, g.config.Name)
}

// RebalanceLeadership makes a leader hand over if another voter has been clearly nearer to the
// proposals for some time. That delays proposals by about three round trips, so the caller chooses the moment.
func (g *Group) RebalanceLeadership(ctx context.Context) {
	if r := g.getReplica(); r != nil {
		_ = r.runInLoop(ctx, r.core.RebalanceLeadership) // A replica that has stopped does not lead.
	}
}
