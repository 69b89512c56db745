package replication

import (
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/election"
)

// MaxCommandSize bounds a command and its result.
const MaxCommandSize = 8 << 20

// Bounds on memory.
const (
	// Proposals and reads that the leader has accepted and not yet answered.
	maxRequestCount  = 16384
	maxProposalBytes = 64 << 20
	// reservedControlCount of those requests are left for control commands, so that no load keeps a round from closing.
	reservedControlCount = 1024

	maxInboxMessages = 4096
)

// Timing.
const (
	tickInterval = election.TickInterval
	// retryInterval separates two attempts of a request that has had no effect.
	retryInterval       = 20 * time.Millisecond
	maintenanceInterval = 250 * time.Millisecond
	// Bounds the replay after a crash.
	flushInterval = 10 * time.Second
)

// limits are the bounds that tests reduce.
type limits struct {
	segmentSize int64
	// The log keeps this much for followers that are briefly away, and more for one that is
	// catching up (retention.go).
	retainedBytes     int64
	retainedEntries   int
	snapshotChunkSize int
	// While commits are fast, a smaller command travels in the appends: its bytes cost less than a message to each follower.
	minRelayedSize int
	// minUncommittedBytes may enter the log however slow it is (core/gate.go).
	minUncommittedBytes int
}

var defaultLimits = limits{
	segmentSize: 32 << 20, retainedBytes: 256 << 20, retainedEntries: 50_000, snapshotChunkSize: 4 << 20,
	minRelayedSize: 16 << 10, minUncommittedBytes: 32 << 10,
}
