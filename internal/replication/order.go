package replication

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A node sends each proposal on its own goroutine, and the leader handles each on another, so they overtake each other.
// An ordered proposal therefore has a number, and the leader queues it after the previous one of its sender.

const (
	// predecessorTimeout bounds the wait for a proposal that was lost. It is above most pauses of a busy process.
	predecessorTimeout = 75 * time.Millisecond
	// An order header is the number (8), and one byte each for hasPredecessor and isRelayed.
	orderHeaderSize = 10
	// maxNumberLead tells a later proposal of one process from any of another, whose numbers start at random.
	maxNumberLead = 1 << 32
)

type orderKey struct{}

// WithOrder returns a context with which Propose calls onOrdered, at least once if it reaches a leader. An ordered proposal that
// this node starts after that call enters the log later, unless an election, a lost message or an overloaded link intervenes.
func WithOrder(ctx context.Context, onOrdered func()) context.Context {
	return context.WithValue(ctx, orderKey{}, onOrdered)
}

type orderHeader struct {
	number uint64
	// hasPredecessor is set if the proposal with the previous number may not have reached the leader's queue.
	hasPredecessor, isRelayed bool
}

func (h orderHeader) prependTo(command []byte) []byte {
	payload := binary.BigEndian.AppendUint64(make([]byte, 0, orderHeaderSize+len(command)), h.number)
	payload, _ = binary.Append(payload, binary.BigEndian, [2]bool{h.hasPredecessor, h.isRelayed}) // The type has a fixed size.
	return append(payload, command...)
}

func parseOrderHeader(payload []byte) (header orderHeader, command []byte, err error) {
	if len(payload) < orderHeaderSize {
		return header, nil, fmt.Errorf("ordered proposal has %d bytes, expected at least %d", len(payload), orderHeaderSize)
	}
	return orderHeader{binary.BigEndian.Uint64(payload), payload[8] != 0, payload[9] != 0}, payload[orderHeaderSize:], nil
}

// orderSender numbers the ordered proposals that this node forwards. It is safe for concurrent use.
type orderSender struct {
	mutex      sync.Mutex
	lastNumber uint64
	// pendingLeader is the receiver of the last proposal until that call has ended, and zero afterwards.
	pendingLeader network.Identity
}

// startProposal returns the next header. The caller runs finish once the call to leader has ended.
func (s *orderSender) startProposal(leader network.Identity) (header orderHeader, finish func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lastNumber == 0 {
		s.lastNumber = rand.Uint64()
	}
	s.lastNumber++
	header = orderHeader{number: s.lastNumber, hasPredecessor: s.pendingLeader == leader}
	s.pendingLeader = leader
	return header, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.lastNumber == header.number {
			s.pendingLeader = network.Identity{}
		}
	}
}

// orderReceiver is the leader's side. It is safe for concurrent use.
type orderReceiver struct {
	mutex sync.Mutex
	// lastNumbers has the highest queued number of each member that has sent one.
	lastNumbers map[network.Identity]uint64
	changed     wakeup.Broadcast
}

// isQueued requires the mutex.
func (r *orderReceiver) isQueued(sender network.Identity, number uint64) bool {
	lastNumber, isKnown := r.lastNumbers[sender]
	return isKnown && lastNumber-number < maxNumberLead
}

// waitForPredecessor returns once the proposal of header may be queued. The caller then runs recordQueued.
func (r *orderReceiver) waitForPredecessor(ctx context.Context, sender network.Identity, header orderHeader) {
	for deadline := time.Now().Add(predecessorTimeout); header.hasPredecessor; {
		r.mutex.Lock()
		isQueued, changed := r.isQueued(sender, header.number-1), r.changed.GetChannel()
		r.mutex.Unlock()
		if timeout := time.Until(deadline); isQueued || timeout <= 0 || !wakeup.Wait(ctx, changed, timeout) {
			return
		}
	}
}

func (r *orderReceiver) recordQueued(sender network.Identity, number uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.lastNumbers == nil {
		r.lastNumbers = map[network.Identity]uint64{}
	}
	if !r.isQueued(sender, number) {
		r.lastNumbers[sender] = number
		r.changed.Notify()
	}
}
