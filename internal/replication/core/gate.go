package core

import "time"

// A control command, such as a round's close, commits behind every earlier entry. When the links suddenly slow
// tenfold, each millisecond of load that still enters the log delays it by ten. The proposers learn of that late,
// and what they have sent keeps arriving. So the leader holds other commands outside the log from the first overdue
// entry on, where control commands overtake them. The proposers' windows bound what is held.
// See journal/sudden-drops.md.

const (
	// overdueSlack beyond the base latency makes an entry overdue. It is above most pauses of a busy process.
	overdueSlack = 75 * time.Millisecond
	// While commands are held, the log gets what it commits within a drain time. That includes
	// retransmissionCount further base latencies, or packet loss would pass for a full link.
	retransmissionCount = 2
	// minRelayedDrainTime applies within a site. The commands that the leader's own links carry so yield
	// first, and a leader behind a slow link leaves the intake to its followers.
	minRelayedDrainTime = 250 * time.Millisecond
	// maxGateGrowth bounds the factor by which one fast commit raises the uncommitted bytes.
	maxGateGrowth = 4
)

// appendGate decides when the leader appends a proposal. It reads no clock.
type appendGate struct {
	// minBytes of each queue may always be uncommitted.
	minBytes int
	// baseLatency is what distance and disks explain of a commit.
	baseLatency      time.Duration
	carried, relayed gateQueue
}

// selectQueue returns nil for a control command.
func (g *appendGate) selectQueue(proposal *Request) *gateQueue {
	switch {
	case proposal.IsControl():
		return nil
	case proposal.Reference != nil:
		return &g.relayed
	}
	return &g.carried
}

func (g *appendGate) isHolding() bool { return len(g.carried.held)+len(g.relayed.held) > 0 }

// selectProposals takes over arrived, and returns the proposals to append now.
func (g *appendGate) selectProposals(now time.Time, arrived []*Request) (selected []*Request) {
	overdueAge := g.baseLatency + overdueSlack
	for _, proposal := range arrived {
		if queue := g.selectQueue(proposal); queue != nil && (len(queue.held) > 0 || queue.getOldestAge(now) > overdueAge) {
			queue.held = append(queue.held, proposal)
		} else {
			selected = append(selected, proposal)
		}
	}
	drainTime := overdueAge + retransmissionCount*g.baseLatency
	selected = append(selected, g.relayed.releaseProposals(now, max(drainTime, minRelayedDrainTime), g.minBytes)...)
	return append(selected, g.carried.releaseProposals(now, drainTime, g.minBytes)...)
}

// recordAppend reports proposals that have their indexes.
func (g *appendGate) recordAppend(now time.Time, batch []*Request) {
	for _, proposal := range batch {
		if queue := g.selectQueue(proposal); queue != nil {
			queue.uncommittedBytes += len(proposal.Command)
			queue.uncommitted = append(queue.uncommitted, appendedEntry{proposal.index, now, len(proposal.Command), queue.uncommittedBytes})
		}
	}
}

func (g *appendGate) recordCommit(now time.Time, commitIndex uint64) {
	g.carried.recordCommit(now, commitIndex)
	g.relayed.recordCommit(now, commitIndex)
}

// reset returns the held proposals, none of which has entered the log.
func (g *appendGate) reset() (dropped []*Request) {
	dropped = append(append(dropped, g.carried.held...), g.relayed.held...)
	g.carried, g.relayed = gateQueue{}, gateQueue{}
	return dropped
}

// gateQueue holds the commands that reach the followers in one way.
type gateQueue struct {
	held             []*Request
	uncommitted      []appendedEntry
	uncommittedBytes int
	// The log last committed sampleBytes within sampleLatency.
	sampleBytes   int
	sampleLatency time.Duration
}

type appendedEntry struct {
	index      uint64
	appendedAt time.Time
	// aheadBytes were uncommitted after the append, byteCount included.
	byteCount, aheadBytes int
}

func (q *gateQueue) getOldestAge(now time.Time) time.Duration {
	if len(q.uncommitted) == 0 {
		return 0
	}
	return now.Sub(q.uncommitted[0].appendedAt)
}

// releaseProposals returns the held proposals that the log can commit within drainTime.
func (q *gateQueue) releaseProposals(now time.Time, drainTime time.Duration, minBytes int) (released []*Request) {
	latency := max(q.sampleLatency, q.getOldestAge(now), drainTime/maxGateGrowth)
	maxBytes := max(int(float64(q.sampleBytes)*float64(drainTime)/float64(latency)), minBytes)
	if latency < drainTime {
		// A factor near 1 would add less than one command, and the limit would never grow.
		maxBytes = max(maxBytes, q.sampleBytes+minBytes/2)
	}
	for byteCount := q.uncommittedBytes; len(q.held) > 0; q.held = q.held[1:] {
		next := q.held[0]
		if byteCount > 0 && byteCount+len(next.Command) > maxBytes {
			break
		}
		byteCount += len(next.Command)
		released, q.held[0] = append(released, next), nil
	}
	return released
}

func (q *gateQueue) recordCommit(now time.Time, commitIndex uint64) {
	for ; len(q.uncommitted) > 0 && q.uncommitted[0].index <= commitIndex; q.uncommitted = q.uncommitted[1:] {
		committed := q.uncommitted[0]
		q.uncommittedBytes -= committed.byteCount
		q.sampleBytes, q.sampleLatency = committed.aheadBytes, now.Sub(committed.appendedAt)
	}
}
