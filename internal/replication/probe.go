package replication

import (
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
)

// While Raft probes for the end of a follower's log, it answers every heartbeat response with a new
// copy of a full-sized append. A replica that resumes after a pause answers dozens of heartbeats at once,
// and one behind a slow link answers dozens before the first copy has arrived. The copies would fill the
// link that the replica must catch up on.

// A smaller probe is cheap enough to repeat on every heartbeat.
const largeAppendSize = 4 << 10

// trimRepeatedProbe removes the entries from a large probe that p has been sent already. The
// answer to the empty append ends the probing just as well, in case the first copy was lost.
func (r *replica) trimRepeatedProbe(p *peer, message *raftpb.Message) {
	if proto.Size(message) < largeAppendSize {
		return
	}
	probe := raftlog.Position{Term: message.GetTerm(), Index: message.GetIndex()}
	if probe == p.lastLargeAppend && r.getProgress()[message.GetTo()].State == tracker.StateProbe {
		message.Entries = nil
	}
	p.lastLargeAppend = probe
}
