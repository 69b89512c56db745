package replication

import (
	"context"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/election"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
)

// maxSuccessorLag bounds the age of a successor's log, because proposals wait while it catches up.
const maxSuccessorLag = 300 * time.Millisecond

// placement connects election.Placement, which has the rules and their reasons, to the replica.
type placement struct {
	election.Placement
	// commitIndexes holds the commit index at each of the last ticks, oldest first.
	commitIndexes [maxSuccessorLag / tickInterval]uint64
}

// RebalanceLeadership makes a leader hand over if another voter has been clearly nearer to the
// proposals for some time. That delays proposals by about three round trips, so the caller chooses the moment.
func (g *Group) RebalanceLeadership(ctx context.Context) {
	if r := g.getReplica(); r != nil {
		_ = r.runInLoop(ctx, r.rebalanceLeadership) // A replica that has stopped does not lead.
	}
}

func (r *replica) rebalanceLeadership() {
	successorID := r.placement.GetSuccessor(time.Now())
	if successorID == raft.None || !r.isLeaderReady() || r.pendingMembership != nil || !r.shutdownAt.IsZero() {
		return
	}
	successor, progress := r.peers.FindByRaftID(successorID), r.getProgress()[successorID]
	if r.peers.IsLive(successor) && progress.State == tracker.StateReplicate && progress.Match >= r.placement.commitIndexes[0] {
		r.log.Info("transferring leadership to a voter nearer to the traffic", "peer", successor.Identity,
			"latency", r.computeEstimate().Latency, "expected_latency", time.Duration(successor.Status.GetLeaderLatency()))
		r.placement.RecordTransfer(time.Now())
		r.node.TransferLeader(successorID)
	}
}

func (r *replica) computeEstimate() election.Estimate {
	links := []election.Link{{ProposalRate: r.placement.GetProposalRate(), IsVoter: true}}
	for _, p := range r.peers.ListLive() {
		links = append(links, election.Link{
			RoundTrip: p.GetRoundTrip(), ProposalRate: p.Status.GetProposalRate(),
			IsVoter: membership.IsVoter(r.membership, p.Status.GetRaftId()),
		})
	}
	return election.ComputeEstimate(links, len(membership.ListVoters(r.membership)))
}

// updatePlacement runs on every tick.
func (r *replica) updatePlacement() {
	r.placement.RecordProposals(r.group.recentProposalBytes.Swap(0))
	indexes := r.placement.commitIndexes[:]
	indexes[copy(indexes, indexes[1:])] = r.commitIndex
	// Retransmissions would pass for distance.
	if !r.isLeaderReady() || r.election.IsEveryMajorityLossy() {
		r.placement.Compare(time.Now(), election.Estimate{}, nil)
		return
	}
	candidates := map[uint64]election.Estimate{}
	for p := range r.peers.All() {
		if r.isEligibleSuccessor(p) {
			candidates[p.Status.GetRaftId()] = election.Estimate{
				Latency: time.Duration(p.Status.GetLeaderLatency()), ReachableRate: p.Status.GetReachableRate(),
			}
		}
	}
	r.placement.Compare(time.Now(), r.computeEstimate(), candidates)
}
