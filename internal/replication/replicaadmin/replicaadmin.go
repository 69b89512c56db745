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

// Register keeps the group's members equal to the latest roster's, serves
// ReplicaAdminService on the admin listener and fills the node's Raft status.
func Register(runtime *node.Runtime, source *registrysync.Follower, group *replication.Group) {
	runtime.Admin.Handle(tuvalov1connect.NewReplicaAdminServiceHandler(&service{runtime, source, group}, node.HandlerOptions))
	runtime.OnStatus(func(status *tuvalov1.NodeStatus) { fillStatus(group.GetStatus(), status) })
	// A removed replica hears from no leader, and is retired only once its roster's last epoch is erased.
	promauto.With(runtime.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tuvalo_replica_removed", Help: "1 if this registry node or gateway has a replica, but the latest roster does not list it.",
	}, func() float64 {
		chain := source.GetChain()
		_, isListed := chain.FindMember(chain.GetLatestRoster(), runtime.Role, runtime.Self)
		if isListed || group.GetStatus().AppliedIndex == 0 {
			return 0
		}
		return 1
	})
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

func (s *service) DeclareReplicaLost(ctx context.Context, request *connect.Request[tuvalov1.DeclareReplicaLostRequest]) (*connect.Response[tuvalov1.DeclareReplicaLostResponse], error) {
	name, roster := request.Msg.GetName(), s.follower.GetChain().GetLatestRoster()
	members := s.follower.GetChain().GetMembers(roster, s.runtime.Role)
	index := slices.IndexFunc(members, func(member network.Member) bool { return member.Name == name })
	if index < 0 {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("roster version %d has no %s named %q", roster.Version, s.runtime.Role, name))
	}
	if err := s.group.DeclareLost(ctx, members[index].Identity); err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("declare %s lost: %w", name, err))
	}
	s.runtime.Log.Warn("an operator declared a replica lost", "name", name)
	return connect.NewResponse(&tuvalov1.DeclareReplicaLostResponse{}), nil
}
