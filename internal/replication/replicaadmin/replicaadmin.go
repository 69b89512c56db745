// Package replicaadmin ties the membership of a node's Raft group to the roster,
// and serves the operator's calls about that group. Registry nodes and gateways both use it.
package replicaadmin

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// ListMembers returns the Raft members of the group that the nodes with role form. chain selects the market of gateways.
func ListMembers(chain *network.Chain, roster *network.Roster, role network.Role) []replication.Member {
	return convert.Map(chain.GetMembers(roster, role), func(member network.Member) replication.Member {
		return replication.Member{Identity: member.Identity, NonVoting: member.NonVoting}
	})
}

// gatewayGroup implements registrysync.GatewayGroup.
type gatewayGroup struct{ *replication.Group }

func (g gatewayGroup) HasLeader() bool {
	status := g.GetStatus()
	return status.CaughtUp && status.Leader != network.Identity{}
}

func (g gatewayGroup) GetAppliedIndex() uint64 { return g.GetStatus().AppliedIndex }

// Register keeps the group's members equal to the latest roster's, serves
// ReplicaAdminService on the admin listener and fills the node's Raft status.
func Register(runtime *node.Runtime, source *registrysync.Follower, group *replication.Group) {
	runtime.Admin.Handle(tuvalov1connect.NewReplicaAdminServiceHandler(&service{runtime, source, group}, node.HandlerOptions, runtime.RequireNodeKey()))
	runtime.OnStatus(func(status *tuvalov1.NodeStatus) {
		replica := group.GetStatus()
		if _, roster := findLastListing(source.GetChain(), runtime.Role, runtime.Self); roster != nil && !isInLatestRoster(runtime, source) {
			replica.Waiting = "the node is removed from the roster"
		}
		fillStatus(replica, status)
		if replica.CaughtUp && LacksVote(runtime, source, replica) {
			status.Problems = append(status.Problems, "the replica does not vote yet")
		}
	})
	// A removed replica hears from no leader, and is retired no sooner than its roster's last epoch is erased.
	promauto.With(runtime.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tuvalo_replica_removed", Help: "1 if this registry node or gateway has a replica, but the latest roster does not list it.",
	}, func() float64 {
		if isInLatestRoster(runtime, source) || group.GetStatus().AppliedIndex == 0 {
			return 0
		}
		return 1
	})
	if runtime.Role == network.RoleGateway {
		source.ReportVoters(gatewayGroup{group})
	}
	changes, roster := source.Subscribe(), source.GetChain().GetLatestRoster()
	setMembers := func() {
		// The gateways of a removed market keep their last membership until they are stopped.
		if members := ListMembers(source.GetChain(), roster, runtime.Role); len(members) > 0 {
			group.SetMembers(roster.Version, members)
		}
	}
	setMembers()
	runtime.Go("replica membership", func(ctx context.Context) error {
		for {
			select {
			case <-ctx.Done():
				return nil
			case <-changes:
			}
			if latest := source.GetChain().GetLatestRoster(); latest.Version != roster.Version {
				roster = latest
				setMembers()
			}
		}
	})
}

func isInLatestRoster(runtime *node.Runtime, follower *registrysync.Follower) bool {
	chain := follower.GetChain()
	_, isListed := chain.FindMember(chain.GetLatestRoster(), runtime.Role, runtime.Self)
	return isListed
}

// LacksVote reports whether the latest roster lists this node as a voter, and its replica has no vote.
func LacksVote(runtime *node.Runtime, follower *registrysync.Follower, replica replication.Status) bool {
	chain := follower.GetChain()
	member, isListed := chain.FindMember(chain.GetLatestRoster(), runtime.Role, runtime.Self)
	return isListed && !member.NonVoting && !replica.Voting && !replica.IsLeader
}

func fillStatus(replica replication.Status, status *tuvalov1.NodeStatus) {
	status.ActiveFormat, status.RaftTerm = replica.ActiveFormat, replica.Term
	switch {
	case replica.IsLeader:
		status.RaftState = "leader"
	case !replica.CaughtUp:
		status.RaftState = "recovering"
		status.Problems = append(status.Problems, "the replica has not caught up: "+replica.Waiting)
	case replica.Voting:
		status.RaftState = "follower"
	default:
		status.RaftState = "learner"
	}
	if replica.CaughtUp && replica.Leader == (network.Identity{}) {
		status.Problems = append(status.Problems, "the replication group has no leader")
	}
}

type service struct {
	runtime  *node.Runtime
	follower *registrysync.Follower
	group    *replication.Group
}

// findLastListing returns the newest roster that lists identity, or nil.
func findLastListing(chain *network.Chain, role network.Role, identity network.Identity) (network.Member, *network.Roster) {
	for roster, err := chain.GetLatestRoster(), error(nil); err == nil; roster, err = chain.GetRoster(roster.Version - 1) {
		if member, found := chain.FindMember(roster, role, identity); found {
			return member, roster
		}
	}
	return network.Member{}, nil
}

// HasVotingPredecessor reports whether a gateway that left the roster before self joined it still votes.
func HasVotingPredecessor(chain *network.Chain, group *replication.Group, self network.Identity) bool {
	voters, _ := group.ListPossibleVoters()
	return slices.ContainsFunc(voters, func(voter network.Identity) bool {
		_, roster := findLastListing(chain, network.RoleGateway, voter)
		if roster == nil || roster.Version == chain.GetLatestRoster().Version {
			return false
		}
		_, hasServedWithSelf := chain.FindMember(roster, network.RoleGateway, self)
		return !hasServedWithSelf
	})
}

// resolveMember returns the Raft member that has name, or name as its identity. A group without
// a leader still has the members that the roster has replaced, whose successors may have their names.
func (s *service) resolveMember(ctx context.Context, name string) (network.Identity, error) {
	members, err := s.group.ListMembers(ctx)
	if err != nil {
		return network.Identity{}, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("declare %s lost: %w", name, err))
	}
	var matches []network.Identity
	for _, identity := range members {
		member, _ := findLastListing(s.follower.GetChain(), s.runtime.Role, identity)
		if (member.Name == name || identity.String() == name) && !slices.Contains(matches, identity) {
			matches = append(matches, identity)
		}
	}
	switch len(matches) {
	case 0:
		return network.Identity{}, connect.NewError(connect.CodeNotFound, fmt.Errorf("the group has no %s named %q", s.runtime.Role, name))
	case 1:
		return matches[0], nil
	}
	return network.Identity{}, connect.NewError(connect.CodeFailedPrecondition,
		fmt.Errorf("the group has %d members named %q; pass one of their identities: %s", len(matches), name, matches))
}

func (s *service) DeclareReplicaLost(ctx context.Context, request *connect.Request[tuvalov1.DeclareReplicaLostRequest]) (*connect.Response[tuvalov1.DeclareReplicaLostResponse], error) {
	name := request.Msg.GetName()
	identity, err := s.resolveMember(ctx, name)
	if err != nil {
		return nil, err
	}
	if err := s.group.DeclareLost(ctx, identity); err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("declare %s lost: %w", name, err))
	}
	s.runtime.Log.Warn("an operator declared a replica lost", "name", name)
	return connect.NewResponse(&tuvalov1.DeclareReplicaLostResponse{}), nil
}
