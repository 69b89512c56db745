package relay

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// These bound both the commands and the appends that are held for one sender.
	maxSenderBytes = 32 << 20
	maxSenderItems = 4096

	// requestDelay is how long a missing command may take to arrive from its proposer.
	// Asking the leader sooner would load its link just when the links are slow.
	requestDelay = 50 * time.Millisecond
	// requestRetryInterval exceeds a round trip between regions.
	requestRetryInterval = 250 * time.Millisecond
	// proposerTimeout is the silence after which a proposer's commands are not waited for.
	proposerTimeout = 250 * time.Millisecond
	// appendTimeout is the wait after which the queue is dropped, and Raft retransmits.
	appendTimeout = time.Second
)

// Assembler is the follower's side. Set both callbacks before use. It is not safe for concurrent use.
type Assembler struct {
	// Deliver passes a complete append to Raft.
	Deliver func(leader network.Identity, message *raftpb.Message)
	// Request asks leader to send the command of the entry at index.
	Request func(leader network.Identity, index uint64)

	senders map[network.Identity]*sender
}

type sender struct {
	// commands are those that no append has named yet, oldest first.
	commands      []cachedCommand
	commandBytes  int
	lastCommandAt time.Time
	// appends is empty, or starts with an incomplete append.
	appends     []*queuedAppend
	appendBytes int
}

type cachedCommand struct {
	hash       network.Hash
	data       []byte
	receivedAt time.Time
}

type queuedAppend struct {
	message    *raftpb.Message
	size       int
	receivedAt time.Time
	misses     []miss
}

type miss struct {
	entry     *raftpb.Entry
	hash      network.Hash
	requestAt time.Time
}

func (a *Assembler) getSender(identity network.Identity) *sender {
	if a.senders == nil {
		a.senders = map[network.Identity]*sender{}
	}
	if a.senders[identity] == nil {
		a.senders[identity] = &sender{}
	}
	return a.senders[identity]
}

// AddCommand handles a command from its proposer, or from the leader after a request.
// reference is NewReference(sender, command), which the caller can compute without a lock.
func (a *Assembler) AddCommand(now time.Time, reference Reference, command []byte) {
	source := a.getSender(reference.Proposer)
	source.lastCommandAt = now
	if a.resolveMiss(reference.Hash, command) {
		return
	}
	source.commands = append(source.commands, cachedCommand{reference.Hash, command, now})
	source.commandBytes += len(command)
	for source.commandBytes > maxSenderBytes || len(source.commands) > maxSenderItems {
		source.takeCommand(0)
	}
}

// resolveMiss gives command to the first entry that waits for it, and reports whether there is one.
func (a *Assembler) resolveMiss(hash network.Hash, command []byte) bool {
	for identity, leader := range a.senders {
		for _, queued := range leader.appends {
			if offset := slices.IndexFunc(queued.misses, func(m miss) bool { return m.hash == hash }); offset >= 0 {
				restoreEntry(queued.misses[offset].entry, command)
				queued.misses = slices.Delete(queued.misses, offset, offset+1)
				queued.size += len(command)
				leader.appendBytes += len(command)
				a.deliverComplete(identity, leader)
				return true
			}
		}
	}
	return false
}

// AddAppend handles any append, with or without references, and takes ownership of it.
func (a *Assembler) AddAppend(now time.Time, from network.Identity, message *raftpb.Message) {
	queued := &queuedAppend{message: message, receivedAt: now}
	for _, entry := range message.GetEntries() {
		if entry.GetType() == entryReference && !a.resolveReference(queued, entry) {
			return
		}
		queued.size += len(entry.GetData())
	}
	leader := a.getSender(from)
	if leader.appendBytes+queued.size > maxSenderBytes || len(leader.appends) == maxSenderItems {
		leader.dropAppends()
	}
	leader.appends = append(leader.appends, queued)
	leader.appendBytes += queued.size
	a.requestMisses(now, from, queued)
	a.deliverComplete(from, leader)
}

// resolveReference restores entry or records a miss. It returns false for a malformed reference.
func (a *Assembler) resolveReference(queued *queuedAppend, entry *raftpb.Entry) bool {
	reference, isValid := parseReference(entry.GetData())
	if !isValid {
		return false
	}
	requestAt := queued.receivedAt
	if proposer := a.senders[reference.Proposer]; proposer != nil {
		offset := slices.IndexFunc(proposer.commands, func(c cachedCommand) bool { return c.hash == reference.Hash })
		if offset >= 0 {
			restoreEntry(entry, proposer.takeCommand(offset))
			return true
		}
		if queued.receivedAt.Sub(proposer.lastCommandAt) < proposerTimeout {
			requestAt = requestAt.Add(requestDelay)
		}
	}
	queued.misses = append(queued.misses, miss{entry, reference.Hash, requestAt})
	return true
}

// Tick requests overdue commands and drops whatever has expired.
func (a *Assembler) Tick(now time.Time) {
	for identity, source := range a.senders {
		for len(source.commands) > 0 && now.Sub(source.commands[0].receivedAt) > commandLifetime {
			source.takeCommand(0)
		}
		if len(source.appends) > 0 && now.Sub(source.appends[0].receivedAt) > appendTimeout {
			source.dropAppends()
		}
		for _, queued := range source.appends {
			a.requestMisses(now, identity, queued)
		}
	}
}

func (a *Assembler) requestMisses(now time.Time, leader network.Identity, queued *queuedAppend) {
	for offset := range queued.misses {
		if missing := &queued.misses[offset]; !now.Before(missing.requestAt) {
			missing.requestAt = now.Add(requestRetryInterval)
			a.Request(leader, missing.entry.GetIndex())
		}
	}
}

func (a *Assembler) deliverComplete(identity network.Identity, leader *sender) {
	for len(leader.appends) > 0 && len(leader.appends[0].misses) == 0 {
		first := leader.appends[0]
		leader.appends[0], leader.appends = nil, leader.appends[1:]
		leader.appendBytes -= first.size
		a.Deliver(identity, first.message)
	}
}

// restoreEntry leaves the type unset, which is raftpb.EntryNormal.
func restoreEntry(entry *raftpb.Entry, command []byte) { entry.Type, entry.Data = nil, command }

func (s *sender) takeCommand(offset int) []byte {
	command := s.commands[offset].data
	s.commands = slices.Delete(s.commands, offset, offset+1)
	s.commandBytes -= len(command)
	return command
}

func (s *sender) dropAppends() { s.appends, s.appendBytes = nil, 0 }
