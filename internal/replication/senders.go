package replication

import (
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The mesh keeps a removed node connected until its roster's epochs are erased.
// Raft trusts every sender, so the group itself refuses that node from its removal on.

// knownMemberships holds the applied, the pending and the newest membership. Each may be nil.
type knownMemberships [3]*peerpb.ReplicationMembership

func (r *replica) publishMemberships() {
	current := knownMemberships{r.membership, r.pendingMembership, r.getNewestMembership()}
	r.group.mutex.Lock()
	defer r.group.mutex.Unlock()
	r.group.memberships = current
}

// checkSender accepts a desired member and a member of a known membership. A
// replica that knows no membership accepts every sender, because the only holder
// of the group's data may be a voter that it is about to replace.
func (g *Group) checkSender(from network.Identity) error {
	g.mutex.Lock()
	desired, memberships := g.desired, g.memberships
	g.mutex.Unlock()
	if _, isDesired := findMember(desired, from); isDesired || memberships == (knownMemberships{}) ||
		slices.ContainsFunc(memberships[:], func(membership *peerpb.ReplicationMembership) bool { return hasIdentity(membership, from) }) {
		return nil
	}
	return fmt.Errorf("%s is not a member of the %s group", from, g.config.Name)
}

// CheckMember fails unless from may take part in the group, and so may read its data.
func (g *Group) CheckMember(from network.Identity) error { return g.checkSender(from) }
