package core

import (
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// While Raft probes for the end of a follower's log, it answers every heartbeat response with a new
// copy of a full-sized append. A replica that resumes after a pause answers dozens of heartbeats at once,
// and one behind a slow link answers dozens before the first copy has arrived. The copies would fill the
// link that the replica must catch up on.

// LargeAppendSize is the size below which a probe is cheap enough to repeat on every heartbeat.
const LargeAppendSize = 4 << 10

// probeFilter holds, for each peer, the leader's term and the preceding index of the last large append.
type probeFilter map[network.Identity]raftlog.Position

// recordAppend reports whether message is large and starts where the last large one did.
func (f probeFilter) recordAppend(to network.Identity, message *raftpb.Message) (isRepeated bool) {
	if proto.Size(message) < LargeAppendSize {
		return false
	}
	start := raftlog.Position{Term: message.GetTerm(), Index: message.GetIndex()}
	isRepeated, f[to] = f[to] == start, start
	return isRepeated
}

// trimRepeatedProbe removes the entries from a large probe that has been sent already. The
// answer to the empty append ends the probing just as well, in case the first copy was lost.
func (f probeFilter) trimRepeatedProbe(to network.Identity, message *raftpb.Message, getProgress func() progressMap) {
	if !f.recordAppend(to, message) {
		return
	}
	// The answer to the first copy may have ended the probing since Raft produced message.
	if progress := getProgress()[message.GetTo()]; progress.State == tracker.StateProbe || progress.Match > message.GetIndex() {
		message.Entries = nil
	}
}
