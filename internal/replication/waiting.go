package replication

import (
	"strings"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// firstWaitingLogDelay is longer than an election or an ordinary restart.
	firstWaitingLogDelay = 5 * time.Second
	waitingLogInterval   = 30 * time.Second

	waitingForLeader = "waiting for a leader"
	waitingForReplay = "replaying the log"
)

// IsReplayProblem reports whether a problem in a node's status ends with the Status.Waiting of a replay.
func IsReplayProblem(problem string) bool { return strings.HasSuffix(problem, waitingForReplay) }

type waitingState struct {
	// waitingSince is zero while the replica is caught up and has a leader.
	waitingSince, nextWaitingLogAt time.Time
}

// describeWaiting returns why the replica is not caught up, or "".
func (r *replica) describeWaiting() string {
	switch {
	case r.isCaughtUp:
		return ""
	case r.isReplaying():
		return waitingForReplay
	case r.witnessed.isPending:
		return "waiting for a majority of the registry to name the current generation"
	case r.isObsolete(r.membership):
		return "this disk is from before a recovery; waiting for a leader of the current generation"
	case r.getNewestMembership() == nil:
		return "waiting for a peer that has the group's data, or for a bootstrap with every initial member up"
	case !r.recovery.IsAdmitted() && r.recovery.GetReachedFenceTerm() != 0 && r.recovery.GetReachedFenceTerm() != r.witnessed.recordedFenceTerm:
		return "waiting for a majority of the registry to record the restart of the group"
	case !r.recovery.IsAdmitted():
		return "waiting for enough voters to confirm that this disk is current; start them or declare them lost"
	case r.leaderID == raft.None:
		return waitingForLeader
	}
	return "catching up from the leader"
}

// logWaiting reports a long wait, with the other voters that cannot help to end it.
func (r *replica) logWaiting() {
	reason, now := r.describeWaiting(), time.Now()
	if reason == "" && r.leaderID == raft.None {
		reason = waitingForLeader
	}
	switch {
	case reason == "":
		r.waitingSince = time.Time{}
		return
	case r.waitingSince.IsZero():
		r.waitingSince, r.nextWaitingLogAt = now, now.Add(firstWaitingLogDelay)
	}
	if now.Before(r.nextWaitingLogAt) {
		return
	}
	r.nextWaitingLogAt = now.Add(waitingLogInterval)
	var unreachable, withoutData, unverified []network.Identity
	for _, voter := range membership.ListVoters(r.getNewestMembership()) {
		identity := membership.GetIdentity(voter)
		switch p := r.peers.FindByIdentity(identity); {
		case identity == r.group.config.Self:
		case !r.peers.IsLive(p):
			unreachable = append(unreachable, identity)
		case p.Status.GetRaftId() != voter.GetRaftId():
			withoutData = append(withoutData, identity)
		case !p.Status.GetIsVerified():
			unverified = append(unverified, identity)
		}
	}
	r.log.Warn("replica is waiting", "reason", reason, "duration", now.Sub(r.waitingSince).Round(time.Second),
		"unreachable_voters", unreachable, "voters_without_data", withoutData, "unverified_voters", unverified)
}
