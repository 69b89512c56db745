package replication

import (
	"time"

	"go.etcd.io/raft/v3/tracker"
)

// While Raft probes for the end of a follower's log, it answers every heartbeat response with a new
// copy of a full-sized append. A replica that resumes after a pause answers dozens of heartbeats at
// once. The copies would stall the leader's loop and fill the link that the replica must catch up on.

const (
	// A smaller probe is cheap enough to repeat on every heartbeat.
	largeAppendSize = 64 << 10
	// largeProbeInterval lets two heartbeat responses through in each checkQuorumTimeout.
	largeProbeInterval = 400 * time.Millisecond
)

// isProbeInFlight reports whether a heartbeat response from p would only duplicate a large append.
func (r *replica) isProbeInFlight(p *peer) bool {
	return r.isLeader() && time.Since(p.largeAppendAt) < largeProbeInterval &&
		r.getProgress()[p.status.GetRaftId()].State == tracker.StateProbe
}
