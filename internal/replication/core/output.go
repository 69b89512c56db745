package core

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/recovery"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Output holds the effects of the events since the last TakeOutput, in the order in which the caller carries them out.
type Output struct {
	// Messages leave before Append starts, so a leader syncs in parallel with its followers.
	Messages []Message
	// Append and Apply are nil or the next job of an idle worker. They end with FinishAppend and FinishApply.
	Append *AppendBatch
	Apply  *ApplyJob
	// Each of Snapshots ends with FinishSnapshotTransfer, also after it has appeared in StaleSnapshots.
	Snapshots      []SnapshotTransfer
	StaleSnapshots []network.Identity
	// StartsAppendInterval makes the caller collect proposals for MinAppendInterval to AppendInterval, and pass them to EndAppendInterval.
	StartsAppendInterval bool
	// IsFenceReached and IsConfirmationDue ask the witness to record the result of GetCheckpoint.
	IsFenceReached, IsConfirmationDue bool
	// Report is nil unless the event was a tick.
	Report *TickReport
	// HasLeaderTimedOut ends the requests that were forwarded to the last leader, and so does a LeaderChange.
	HasLeaderTimedOut bool
	LeaderChanges     []LeaderChange
	// Restart, unless nil, ends the replica. Access and Status are then not set.
	Restart *Restart
	Access  membership.Access
	Status  Status
	// Answers come last, because a caller that has its result must find it in the status too.
	Answers []Answer
}

// Message is for one peer.
type Message struct {
	To   network.Identity
	Kind transport.Kind
	// The payload is Command if Body is nil.
	Body    proto.Message
	Command []byte
	// IsUrgent overtakes commands, behind which heartbeats would look like a silent leader, and votes and acknowledgements would come late.
	IsUrgent bool
	// FollowerID is set for an append. The caller passes it to ReportUnreachable if it cannot queue the message.
	FollowerID uint64
}

// SnapshotTransfer asks for the current state to be sent to a follower, with Raft's MsgSnap.
type SnapshotTransfer struct {
	To      network.Identity
	Message *raftpb.Message
}

// LeaderChange names the leader of a new term.
type LeaderChange struct {
	Leader network.Identity
	// IsHandover is true if the previous leader has asked for the election, and so still answers.
	IsHandover bool
}

// Restart is a decision of the recovery machine, or else the first membership of the group, which the caller stores.
type Restart struct {
	recovery.Decision
	Genesis *peerpb.ReplicationMembership
}

// TickReport holds the values that are too costly to compute after every event.
type TickReport struct {
	// FreeFileCount is how many small files a majority of the voters is known to have space for.
	FreeFileCount uint64
	Members       []MemberReport
	CommitPath    CommitPath
	// RetainedIndex is the last index that no live member needs from this log.
	RetainedIndex uint64
	// RelaySources holds the last index of each peer that can supply a relayed command.
	RelaySources      map[network.Identity]uint64
	FarthestRoundTrip time.Duration
}

// Status is a replica's view of itself and of the group.
type Status struct {
	// IsLeader is true once this node leads and has applied all earlier terms.
	IsLeader bool
	// Leader is zero while no leader is known.
	Leader network.Identity
	Term   uint64
	// CaughtUp is true once the state includes everything that was committed
	// when the replica started. Damage resets it; a later lag does not.
	CaughtUp bool
	// IsFenced is true while the replica is not known to be of the current generation.
	IsFenced bool
	// Voting is true of a voter that has shown its log to be current.
	Voting bool
	// IsLowOnSpace is true while the group depends on a voter whose disk is nearly
	// full. The caller should then propose only small or space-freeing commands.
	IsLowOnSpace bool
	AppliedIndex uint64
	// ActiveFormat is the format of the applied state, or 0 while the replica is not running.
	ActiveFormat uint32
	// Waiting says why the replica is not caught up. It is empty otherwise.
	Waiting string
}
