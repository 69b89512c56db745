package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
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
	// IsLagging is set at a follower that has not applied what its leader had committed maxLag ago.
	IsLagging bool
}

// maxLag is above the pause that a few lost packets cause between regions.
const maxLag = time.Second

// lagDetector holds the leader's reported commit index at each of the last ticks, oldest first.
type lagDetector [maxLag / tickInterval]uint64

// checkLag runs on every tick. leaderCommitIndex is 0 while the replica follows no leader.
func (d *lagDetector) checkLag(leaderCommitIndex, appliedIndex uint64) (isLagging bool) {
	if *d == (lagDetector{}) {
		// A replica that was cut off must not look current while it fetches what it has missed.
		for tick := range d {
			d[tick] = leaderCommitIndex
		}
	}
	d[copy(d[:], d[1:])] = leaderCommitIndex
	return appliedIndex < min(d[0], leaderCommitIndex)
}

// GetCommitPath returns the path as of the last tick.
func (g *Group) GetCommitPath() CommitPath {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.commitPath
}

func (r *replica) publishCommitPath() {
	var path CommitPath
	voters := membership.ListVoters(r.membership)
	roundTrips := []time.Duration{0}
	for _, voter := range voters {
		if p := r.peers.FindByRaftID(voter.GetRaftId()); r.peers.IsLive(p) {
			roundTrips = append(roundTrips, p.GetRoundTrip())
		}
	}
	slices.Sort(roundTrips)
	path.MajorityRoundTrip = roundTrips[min(len(voters)/2, len(roundTrips)-1)]
	// An entry may wait for the write before its own. The leader's disk stands for the followers'.
	r.gate.baseLatency = path.MajorityRoundTrip + 2*r.storage.usualAppendDuration
	var leaderCommitIndex uint64
	if leader := r.peers.FindByRaftID(r.leaderID); leader != nil {
		leaderCommitIndex = leader.Status.GetCommitIndex()
		path.LeaderRoundTrip, path.AwaitedPeer = leader.GetRoundTrip(), leader.Identity
	} else if r.isLeader() && len(voters) > 1 {
		progress := r.getProgress()
		followers := slices.DeleteFunc(slices.Clone(voters), func(voter *peerpb.ReplicationMember) bool { return voter.GetRaftId() == r.id })
		slices.SortFunc(followers, func(a, b *peerpb.ReplicationMember) int {
			return cmp.Compare(progress[b.GetRaftId()].Match, progress[a.GetRaftId()].Match)
		})
		neededFollowerCount := len(voters) / 2
		path.AwaitedPeer = membership.GetIdentity(followers[neededFollowerCount-1])
	}
	path.IsLagging = r.lag.checkLag(leaderCommitIndex, r.applied.GetIndex())
	r.group.mutex.Lock()
	defer r.group.mutex.Unlock()
	r.group.commitPath = path
}
