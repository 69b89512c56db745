package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// CommitPath describes the links that this node's proposals pass.
type CommitPath struct {
	// LeaderRoundTrip is 0 at the leader. A follower's own MajorityRoundTrip stands for the leader's.
	LeaderRoundTrip, MajorityRoundTrip time.Duration
	// AwaitedPeer is the leader, or at the leader the voter whose acknowledgements complete a majority.
	// It is zero while no leader is known.
	AwaitedPeer network.Identity
}

// GetCommitPath returns the path as of the last tick.
func (g *Group) GetCommitPath() CommitPath {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.commitPath
}

func (r *replica) publishCommitPath() {
	var path CommitPath
	voters := listVoters(r.membership)
	roundTrips := []time.Duration{0}
	for _, voter := range voters {
		if p := r.findPeer(voter.GetRaftId()); r.isLive(p) {
			roundTrips = append(roundTrips, p.getRoundTrip())
		}
	}
	slices.Sort(roundTrips)
	path.MajorityRoundTrip = roundTrips[min(len(voters)/2, len(roundTrips)-1)]
	if leader := r.findPeer(r.leaderID); leader != nil {
		path.LeaderRoundTrip, path.AwaitedPeer = leader.getRoundTrip(), leader.identity
	} else if r.isLeader() && len(voters) > 0 {
		progress := r.getProgress()
		byLogLength := slices.SortedFunc(slices.Values(voters), func(a, b *peerpb.ReplicationMember) int {
			return cmp.Compare(progress[b.GetRaftId()].Match, progress[a.GetRaftId()].Match)
		})
		path.AwaitedPeer = getIdentity(byLogLength[len(voters)/2])
	}
	r.group.mutex.Lock()
	defer r.group.mutex.Unlock()
	r.group.commitPath = path
}
