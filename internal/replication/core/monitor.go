package core

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/recovery"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// FirstWaitingLogDelay is longer than an election or an ordinary restart. The warning repeats every WaitingLogInterval.
	FirstWaitingLogDelay = 5 * time.Second
	WaitingLogInterval   = 30 * time.Second
	// MaxLag is above the pause that a few lost packets cause between regions.
	MaxLag = time.Second
	// After its log has lagged for maxRelayedLagDuration, a follower takes no relayed commands until it is current.
	// They would expire before their appends arrive, and fill the links that it needs for the older ones.
	maxRelayedLagDuration = 2 * time.Second
)

// monitor measures the group's lag, latency and space on every tick.
type monitor struct {
	view *recovery.View
	log  *slog.Logger

	applyLag, logLag lagDetector
	// laggingTickCount is for how many ticks logLag has reported a lag.
	laggingTickCount  int
	isGroupLowOnSpace bool
	// waitingSince is zero while the replica is caught up and has a leader.
	waitingSince, nextWaitingLogAt time.Time
}

// CommitPath describes the links that this node's proposals pass.
type CommitPath struct {
	// LeaderRoundTrip is 0 at the leader. A follower's own MajorityRoundTrip stands for the leader's.
	LeaderRoundTrip, MajorityRoundTrip time.Duration
	// AwaitedPeer is the leader, or at the leader the voter whose acknowledgements complete a majority.
	// It is zero while no leader is known.
	AwaitedPeer network.Identity
	// IsLagging is set at a follower that has not applied what its leader had committed MaxLag ago.
	IsLagging bool
}

// lagDetector holds the leader's reported commit index at each of the last ticks, oldest first.
type lagDetector [MaxLag / tickInterval]uint64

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

func (m *monitor) measureCommitPath(getProgress func() progressMap) (path CommitPath) {
	v := m.view
	voters := v.Members.ListVoters()
	roundTrips := []time.Duration{0}
	for _, voter := range voters {
		if p := v.Peers.FindByRaftID(voter.GetRaftId()); v.Peers.IsLive(p) {
			roundTrips = append(roundTrips, p.GetRoundTrip())
		}
	}
	slices.Sort(roundTrips)
	neededFollowerCount := membership.GetQuorumSize(len(voters)) - 1
	path.MajorityRoundTrip = roundTrips[min(neededFollowerCount, len(roundTrips)-1)]
	if leader := v.Peers.FindByRaftID(v.LeaderID); leader != nil {
		path.LeaderRoundTrip, path.AwaitedPeer = leader.GetRoundTrip(), leader.Identity
	} else if v.IsLeader() && len(voters) > 1 {
		progress := getProgress()
		followers := slices.DeleteFunc(slices.Clone(voters), func(voter *peerpb.ReplicationMember) bool { return voter.GetRaftId() == v.RaftID })
		slices.SortFunc(followers, func(a, b *peerpb.ReplicationMember) int {
			return cmp.Compare(progress[b.GetRaftId()].Match, progress[a.GetRaftId()].Match)
		})
		path.AwaitedPeer = membership.GetIdentity(followers[neededFollowerCount-1])
	}
	path.IsLagging = m.applyLag.checkLag(m.getLeaderCommitIndex(), v.Applied.GetIndex())
	return path
}

// getLeaderCommitIndex returns 0 unless the replica follows a leader.
func (m *monitor) getLeaderCommitIndex() uint64 {
	if leader := m.view.Peers.FindByRaftID(m.view.LeaderID); leader != nil {
		return leader.Status.GetCommitIndex()
	}
	return 0
}

func (m *monitor) recordLogLag() {
	if m.laggingTickCount++; !m.logLag.checkLag(m.getLeaderCommitIndex(), m.view.Last.Index) {
		m.laggingTickCount = 0
	}
}

func (m *monitor) isFetchingCommands() bool {
	return time.Duration(m.laggingTickCount)*tickInterval >= maxRelayedLagDuration
}

func (m *monitor) listRelaySources() map[network.Identity]uint64 {
	lastIndexes := map[network.Identity]uint64{}
	for _, p := range m.view.Peers.ListLive() {
		if p.Status.GetLastTerm() == m.view.Term && !p.Status.GetIsDiskStalled() {
			lastIndexes[p.Identity] = p.Status.GetLastIndex()
		}
	}
	return lastIndexes
}

// updateGroupSpace finds out whether the group would lose its majority if the voters that are low on space stopped.
func (m *monitor) updateGroupSpace(isSelfLow bool) {
	v := m.view
	isAnyLow := false
	hasQuorum := membership.HasQuorum(v.Members.ListVoters(), func(voter *peerpb.ReplicationMember) bool {
		isRunning, isLow := voter.GetRaftId() == v.RaftID, isSelfLow
		if p := v.Peers.FindByRaftID(voter.GetRaftId()); v.Peers.IsLive(p) {
			isRunning, isLow = true, p.Status.GetIsLowOnSpace()
		}
		isAnyLow = isAnyLow || isRunning && isLow
		return isRunning && !isLow
	})
	m.isGroupLowOnSpace = isAnyLow && !hasQuorum
}

// countMajorityFreeFiles returns the most files that each voter of some running majority has space for.
func (m *monitor) countMajorityFreeFiles(ownCount uint64) uint64 {
	v := m.view
	var counts []uint64
	for _, voter := range v.Members.ListVoters() {
		count := uint64(0)
		if p := v.Peers.FindByRaftID(voter.GetRaftId()); v.Peers.IsLive(p) {
			count = p.Status.GetFreeFileCount()
		} else if voter.GetRaftId() == v.RaftID {
			count = ownCount
		}
		counts = append(counts, count)
	}
	if len(counts) == 0 {
		return 0
	}
	slices.Sort(counts)
	return counts[len(counts)-membership.GetQuorumSize(len(counts))]
}

// logWaiting reports a long wait, with the other voters that cannot help to end it.
func (m *monitor) logWaiting(reason string) {
	v := m.view
	now := v.Now
	if reason == "" && !v.HasLeader() {
		reason = recovery.WaitingForLeader
	}
	switch {
	case reason == "":
		m.waitingSince = time.Time{}
		return
	case m.waitingSince.IsZero():
		m.waitingSince, m.nextWaitingLogAt = now, now.Add(FirstWaitingLogDelay)
	}
	if now.Before(m.nextWaitingLogAt) {
		return
	}
	m.nextWaitingLogAt = now.Add(WaitingLogInterval)
	var unreachable, withoutData, unverified []network.Identity
	for _, voter := range membership.ListVoters(v.Members.GetNewest()) {
		identity := membership.GetIdentity(voter)
		switch p := v.Peers.FindByIdentity(identity); {
		case identity == v.Self:
		case !v.Peers.IsLive(p):
			unreachable = append(unreachable, identity)
		case p.Status.GetRaftId() != voter.GetRaftId():
			withoutData = append(withoutData, identity)
		case !p.Status.GetIsVerified():
			unverified = append(unverified, identity)
		}
	}
	m.log.Warn("replica is waiting", "reason", reason, "duration", now.Sub(m.waitingSince).Round(time.Second),
		"unreachable_voters", unreachable, "voters_without_data", withoutData, "unverified_voters", unverified)
}
