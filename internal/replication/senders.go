package replication

import (
	"context"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/peertable"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The mesh keeps a removed node connected at least until its roster's epochs are erased.
// Raft trusts every sender, so the group itself refuses that node from its removal on.

// knownMemberships holds the applied, the pending and the newest membership. Each may be nil.
type knownMemberships [3]*peerpb.ReplicationMembership

func (r *replica) publishMemberships() {
	current := knownMemberships{r.membership, r.pendingMembership, r.getNewestMembership()}
	isSeekingData := r.membership == nil && !slices.ContainsFunc(r.peers.ListLive(), (*peertable.Peer).ClaimsLeadership)
	witnessedVoters, surveyedMembers := r.listVotersAheadOfLog(), r.listRemovedMembersAheadOfLog()
	maySurveyedMembersRead := len(surveyedMembers) > 0 && (r.isUnwitnessed() || r.isMajorityBehindWitness())
	var recoverySources []network.Identity
	if r.leaderID == raft.None {
		recoverySources = r.listMembersRemovedAfter(nil)
	}
	r.group.mutex.Lock()
	defer r.group.mutex.Unlock()
	r.group.recoverySources = recoverySources
	r.group.memberships, r.group.isSeekingData, r.group.witnessedVoters = current, isSeekingData, witnessedVoters
	r.group.surveyedMembers, r.group.maySurveyedMembersRead = surveyedMembers, maySurveyedMembersRead
}

// isUnwitnessed reports whether the group has no witness, or one that does not know of it.
func (r *replica) isUnwitnessed() bool {
	return !r.witnessed.isPending && r.witnessed.Generation.GroupID == 0
}

func (r *replica) isLeaderlessBehindWitness() bool {
	return r.leaderID == raft.None && r.witnessed.IsAheadOf(membership.GetGeneration(r.membership), r.last)
}

// listVotersAheadOfLog returns the witness's voters while the replica has no leader and lacks the witness's checkpoint.
// Its membership may then omit a voter that has the newest log, and that the roster has replaced.
// Without a checkpoint, it returns the result of listAdmittedMembersAfterLoss.
func (r *replica) listVotersAheadOfLog() []network.Identity {
	if r.isUnwitnessed() {
		return r.listAdmittedMembersAfterLoss()
	}
	if !r.isLeaderlessBehindWitness() {
		return nil
	}
	return r.witnessed.listVoters()
}

// checkSender accepts a desired member, a member of a known membership and the result of listVotersAheadOfLog. An empty replica accepts every
// sender until it sees a leader, because the only holder of the group's data may be a node that the roster has replaced.
func (g *Group) checkSender(from network.Identity) error {
	g.mutex.Lock()
	desired, memberships, isSeekingData, isExcluded := g.desired, g.memberships, g.isSeekingData, g.excluded[from]
	isWitnessedVoter := slices.Contains(g.witnessedVoters, from)
	g.mutex.Unlock()
	listsSender := func(m *peerpb.ReplicationMembership) bool { return membership.HasIdentity(m, from) }
	isKnown := memberships == (knownMemberships{}) || isSeekingData || isWitnessedVoter || slices.ContainsFunc(memberships[:], listsSender)
	if _, isDesired := membership.FindMember(desired, from); isDesired || isKnown && !isExcluded {
		return nil
	}
	return fmt.Errorf("%s is not a member of the %s group", from, g.config.Name)
}

// excludeRemovedMember makes the replica refuse a member that is not desired, so that it can be declared lost while it runs.
func (r *replica) excludeRemovedMember(identity network.Identity) {
	g := r.group
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if _, isDesired := membership.FindMember(g.desired, identity); !isDesired && identity != g.config.Self {
		g.excluded[identity] = true
		r.peers.Forget(identity)
	}
}

// ListMembers returns the members of every membership that may be in effect, and the result of listAwaitedJoiningVoters.
func (g *Group) ListMembers(ctx context.Context) (members []network.Identity, err error) {
	err = g.callReplica(ctx, func(r *replica) error {
		members = r.listAwaitedJoiningVoters()
		for _, m := range r.listPossibleMemberships() {
			for _, member := range m.GetMembers() {
				members = append(members, membership.GetIdentity(member))
			}
		}
		return nil
	})
	return members, err
}

// ListPossibleVoters returns the nodes that the group may need for their votes or their history: the members of the stored memberships
// or, for an empty replica, the voters that the witness knows. It omits excluded ones. Only with isComplete is every other node unneeded.
func (g *Group) ListPossibleVoters() (voters []network.Identity, isComplete bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	applied, pending := g.memberships[0], g.memberships[1]
	for _, member := range slices.Concat(applied.GetMembers(), pending.GetMembers()) {
		voters = append(voters, membership.GetIdentity(member))
	}
	isComplete = g.status.CaughtUp && g.status.Leader != network.Identity{}
	if applied == nil && g.replica != nil {
		witnessed := g.witnessed.get().listVoters()
		voters, isComplete = append(voters, witnessed...), isComplete || len(witnessed) > 0
	}
	return slices.DeleteFunc(voters, func(voter network.Identity) bool { return g.excluded[voter] }), isComplete
}

// CheckMember fails unless from may read the group's data: it may take part in the group, or it is
// a surveyed member after a loss. A rebuild at such a member collects history and log entries from the other survivors.
func (g *Group) CheckMember(from network.Identity) error {
	g.mutex.Lock()
	maySurveyedMembersRead := g.maySurveyedMembersRead
	g.mutex.Unlock()
	if maySurveyedMembersRead && g.isSurveyedMember(from) {
		return nil
	}
	return g.checkSender(from)
}
