package registrysync

import (
	"context"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// retirementDelay keeps the members of a retired roster connected for long
// enough to fetch the erasure that retires them.
const retirementDelay = 3 * time.Second

// setPeers makes the members of every roster from oldestVersion on the node's peers, and the removed gateways that are not retired.
func (f *Follower) setPeers(oldestVersion uint64) {
	chain := f.GetChain()
	var rosters []*network.Roster
	for _, kept := range f.ListKeptRosters() {
		rosters = append(rosters, &network.Roster{Version: kept.Version, Keypers: kept.Keypers})
	}
	rosters = slices.Concat(rosters, f.voters.listVoterRosters(oldestVersion), f.proposals.listApprovedAddresses(chain.GetLatestRoster()))
	for version := oldestVersion; ; version++ {
		roster, err := chain.GetRoster(version)
		if err != nil {
			break
		}
		rosters = append(rosters, roster)
	}
	f.config.SetRosters(rosters...)
	f.peerRosters.Store(&rosters)
}

// KeepKeypers keeps the keypers of rosters as peers, also after their last epoch is erased. It replaces its last argument.
func (f *Follower) KeepKeypers(rosters []*network.Roster) {
	f.keptRosters.Store(&rosters)
	wakeup.Signal(f.keptChanged)
}

// ListKeptRosters returns the last argument of KeepKeypers.
func (f *Follower) ListKeptRosters() []*network.Roster {
	if rosters := f.keptRosters.Load(); rosters != nil {
		return *rosters
	}
	return nil
}

// ListPeers returns the other nodes with one of roles that are peers of this
// node: the latest roster's, those of rosters with an epoch that is not erased, kept keypers, and removed gateways that are not retired.
// A gateway's peers exclude the gateways of other markets.
func (f *Follower) ListPeers(roles ...network.Role) []network.Identity {
	var peers []network.Identity
	seen := map[network.Identity]bool{f.config.Self: true}
	for _, role := range roles {
		for _, roster := range *f.peerRosters.Load() {
			for _, member := range f.listPeerMembers(roster, role) {
				if !seen[member.Identity] {
					seen[member.Identity] = true
					peers = append(peers, member.Identity)
				}
			}
		}
	}
	return peers
}

func (f *Follower) listPeerMembers(roster *network.Roster, role network.Role) []network.Member {
	if f.config.Role == network.RoleGateway {
		return f.GetChain().GetMembers(roster, role)
	}
	return roster.ListAllMembers(role)
}

// isRetired reports whether the network no longer needs this node.
func (f *Follower) isRetired() bool {
	return f.IsLastEpochErased() && !f.voters.getRemovedGateway(f.config.Self).isNeeded() && f.checkRemainingWork() == nil
}

// DelayRetirement keeps the node from being retired while check fails. It may be called only during setup.
func (f *Follower) DelayRetirement(check func() error) { f.checkRemainingWork = check }

// IsLastEpochErased reports whether the newest roster that lists this node has no epoch left that is not erased.
func (f *Follower) IsLastEpochErased() bool {
	current := f.view.Load()
	for count := current.chain.GetLatestRoster().Version + 1; count > 0; count-- {
		if roster, err := current.chain.GetRoster(count - 1); err == nil {
			if _, found := current.chain.FindMember(roster, f.config.Role, f.config.Self); found {
				return roster.Version < current.oldestRosterVersion
			}
		}
	}
	return false
}

func (f *Follower) isRegistry(peer network.Identity) bool {
	_, found := f.GetChain().GetLatestRoster().FindMember(network.RoleRegistry, peer)
	return found
}

// runPeers adds the members of a new roster at once and removes those of a retired one after a delay.
// oldestVersion is the argument of the first setPeers.
func (f *Follower) runPeers(ctx context.Context, oldestVersion uint64) error {
	var retire <-chan time.Time
	var retiredVersion uint64
	for {
		current, rosters := f.view.Load(), *f.peerRosters.Load()
		if rosters[len(rosters)-1].Version != current.chain.GetLatestRoster().Version {
			f.setPeers(oldestVersion)
		}
		if retire == nil && current.oldestRosterVersion > oldestVersion {
			retire, retiredVersion = time.After(retirementDelay), current.oldestRosterVersion
		}
		select {
		case <-ctx.Done():
			return nil
		case <-current.replaced:
		case <-f.voters.changed:
			f.setPeers(oldestVersion)
		case <-f.proposals.changed:
			f.setPeers(oldestVersion)
		case <-f.keptChanged:
			f.setPeers(oldestVersion)
		case <-retire:
			retire, oldestVersion = nil, retiredVersion
			f.setPeers(oldestVersion)
		}
	}
}
