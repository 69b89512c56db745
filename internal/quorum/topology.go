package quorum

import (
	"errors"

	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// topology says who holds the registers and who may write them.
type topology interface {
	// GetServingCommittee returns the roster of the last round that is due.
	GetServingCommittee() (*network.Roster, error)
	// ListPredecessors returns the other committees before serving that are not retired.
	ListPredecessors(serving *network.Roster) ([]*network.Roster, error)
	GetRosterVersion() uint64
	ListGroups() []Group
	IsMember(group Group, identity network.Identity) bool
	MayRead(group Group, peer network.Identity) bool
}

// scheduleTopology reads the topology from a node's copy of the schedule.
type scheduleTopology struct {
	follower *registrysync.Follower
	mesh     *transport.Mesh
}

func (t scheduleTopology) GetServingCommittee() (*network.Roster, error) {
	latest, _ := t.follower.GetTrigger()
	if first, last := t.follower.GetScheduledRange(); latest.GetRound() > 0 && latest.GetRound() <= last {
		entry, err := t.follower.GetEntry(max(first, latest.GetRound()))
		if err != nil {
			return nil, err
		}
		return entry.Epoch.Roster, nil
	}
	newest := t.follower.GetNewestCommittee()
	if latest.GetRound() > 0 {
		return newest, nil
	}
	if predecessors, err := t.ListPredecessors(newest); err != nil || len(predecessors) > 0 {
		return nil, errors.Join(errors.New("no trigger has shown yet which committee is serving"), err)
	}
	return newest, nil
}

func (t scheduleTopology) ListPredecessors(serving *network.Roster) (predecessors []*network.Roster, err error) {
	first, last := t.follower.GetScheduledRange()
	if last == 0 || t.follower.GetOldestRosterVersion() >= serving.Version {
		return nil, nil
	}
	entry, err := t.follower.GetEntry(min(max(first, t.follower.GetErasure().LastRound+1), last))
	for err == nil && entry.Epoch.Roster.Version < serving.Version && entry.Assignment.LastRound < last {
		committee := entry.Epoch.Roster
		if entry, err = t.follower.GetEntry(entry.Assignment.LastRound + 1); err == nil && schedule.ChangesCommittee(committee, entry.Epoch.Roster) {
			predecessors = append(predecessors, committee)
		}
	}
	return predecessors, err
}

func (t scheduleTopology) GetRosterVersion() uint64 {
	return t.follower.GetChain().GetLatestRoster().Version
}

func (t scheduleTopology) ListGroups() []Group {
	chain, groups := t.follower.GetChain(), []Group{RegistryGroup}
	for _, market := range chain.GetLatestRoster().ListMarkets() {
		groups = append(groups, Group(market.ComputeID(chain.ID)))
	}
	return groups
}

// IsMember includes a removed gateway for as long as it may vote, or may be the survivor of a recovery.
func (t scheduleTopology) IsMember(group Group, identity network.Identity) bool {
	if group == RegistryGroup {
		_, found := t.follower.GetChain().GetLatestRoster().FindMember(network.RoleRegistry, identity)
		return found
	}
	return Group(t.mesh.GetPeerMarket(identity)) == group && t.follower.CheckGateway(identity) == nil
}

// MayRead keeps a gateway from the registers of other groups.
func (t scheduleTopology) MayRead(group Group, peer network.Identity) bool {
	market := t.mesh.GetPeerMarket(peer)
	return market == network.Hash{} || Group(market) == group
}
