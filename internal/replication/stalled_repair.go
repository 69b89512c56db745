package replication

import (
	"slices"
	"time"
)

// stalledRepairTimeout lets a replica first give up a lost log entry by itself.
const stalledRepairTimeout = 2 * lossTimeout

const (
	waitingForCopies   = "repairing damaged files; start the other members, which hold the copies"
	waitingForOperator = `the repair of damaged files keeps failing, although all members run; follow "No intact replica" in docs/guides/recovery.md`
)

// publishRepairAdvice follows a failed repair. connectedSince is the start of the repair, or the previous result.
func (r *repairer) publishRepairAdvice(connectedSince time.Time) time.Time {
	desired, _ := r.group.getDesiredMembers()
	if slices.ContainsFunc(desired, func(member Member) bool { return member.Identity != r.self && !r.mesh.IsConnected(member.Identity) }) {
		connectedSince = time.Now()
	}
	advice := waitingForCopies
	if time.Since(connectedSince) > stalledRepairTimeout {
		advice = waitingForOperator
	}
	if !r.isLogUnreadable.Load() {
		r.group.publishStatus(Status{Waiting: advice}, route{})
	}
	return connectedSince
}
