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

	// A follower waits for a proposer during minRequestDelay and requestDelayRoundTrips. TCP needs
	// between one and three round trips to replace a lost packet.
	minRequestDelay        = 50 * time.Millisecond
	requestDelayRoundTrips = 4
	// appendTimeout is the time without progress after which the queue is dropped, and Raft retransmits.
	appendTimeout = 2 * time.Second
)

// Assembler is the follower's side. Set both callbacks before use. It is not safe for concurrent use.
type Assembler struct {
	// Deliver passes a complete append to Raft.
	Deliver func(leader network.Identity, message *raftpb.Message)
	// Request asks source to send the command of the entry at index.
	Request func(source network.Identity, index uint64)

	senders map[network.Identity]*sender
	fetcher fetcher
}

type sender struct {
	// commands are those that no append has named yet, oldest first.
	commands     []cachedCommand
	commandBytes int
	// isOverdue is set from a request for one of this proposer's commands until it next sends one.
	// Its commands are not waited for meanwhile.
	isOverdue bool
	// appends is empty, or starts with an incomplete append.
	appends     []*queuedAppend
	appendBytes int
	// advancedAt is when the first append became the first, or last got a command.
	advancedAt time.Time
}

type cachedCommand struct {
	hash       network.Hash
	data       []byte
	receivedAt time.Time
}

type queuedAppend struct {
	message *raftpb.Message
	size    int
	misses  []miss
}

type miss struct {
	entry       *raftpb.Entry
	reference   Reference
	isRequested bool
	// fetch is set if reference has no proposer. The fetcher then makes the requests, and isRequested is true.
	fetch *fetch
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

// AddCommand handles a command from its proposer, or from any replica after a request.
// reference is NewReference(sender, command), which the caller can compute without a lock.
func (a *Assembler) AddCommand(now time.Time, reference Reference, command []byte) {
	source := a.getSender(reference.Proposer)
	source.isOverdue = false
	if a.resolveMiss(now, reference.Hash, command) {
		a.fetcher.sendRequests(now, a.Request)
		return
	}
	source.commands = append(source.commands, cachedCommand{reference.Hash, command, now})
	source.commandBytes += len(command)
	for source.commandBytes > maxSenderBytes || len(source.commands) > maxSenderItems {
		source.takeCommand(0)
	}
}

// resolveMiss gives command to the first entry that waits for it, and reports whether there is one.
func (a *Assembler) resolveMiss(now time.Time, hash network.Hash, command []byte) bool {
	for identity, leader := range a.senders {
		for _, queued := range leader.appends {
			if offset := slices.IndexFunc(queued.misses, func(m miss) bool { return m.reference.Hash == hash }); offset >= 0 {
				restoreEntry(queued.misses[offset].entry, command)
				if answered := queued.misses[offset].fetch; answered != nil {
					a.fetcher.recordAnswer(now, answered)
				}
				queued.misses = slices.Delete(queued.misses, offset, offset+1)
				queued.size += len(command)
				leader.appendBytes += len(command)
				if queued == leader.appends[0] {
					leader.advancedAt = now
				}
				a.deliverComplete(identity, leader)
				return true
			}
		}
	}
	return false
}

// AddAppend handles any append, with or without references, and takes ownership of it.
func (a *Assembler) AddAppend(now time.Time, from network.Identity, message *raftpb.Message) {
	queued := &queuedAppend{message: message}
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
	if len(leader.appends) == 0 {
		leader.advancedAt = now
	}
	leader.appends = append(leader.appends, queued)
	leader.appendBytes += queued.size
	for offset := range queued.misses {
		if missing := &queued.misses[offset]; !missing.reference.hasProposer() {
			missing.isRequested, missing.fetch = true, a.fetcher.addFetch(from, missing.entry.GetIndex())
		}
	}
	a.fetcher.sendRequests(now, a.Request)
	a.requestOverdue(from, queued)
	a.deliverComplete(from, leader)
}

// resolveReference restores entry or records a miss. It returns false for a malformed reference.
func (a *Assembler) resolveReference(queued *queuedAppend, entry *raftpb.Entry) bool {
	reference, isValid := parseReference(entry.GetData())
	if !isValid {
		return false
	}
	for identity, proposer := range a.senders {
		if reference.hasProposer() && identity != reference.Proposer {
			continue
		}
		offset := slices.IndexFunc(proposer.commands, func(c cachedCommand) bool { return c.hash == reference.Hash })
		if offset >= 0 {
			restoreEntry(entry, proposer.takeCommand(offset))
			return true
		}
	}
	queued.misses = append(queued.misses, miss{entry: entry, reference: reference})
	return true
}

// Tick requests overdue commands and drops whatever has expired. roundTrip is that to the farthest replica.
func (a *Assembler) Tick(now time.Time, roundTrip time.Duration) {
	for identity, source := range a.senders {
		for len(source.commands) > 0 && now.Sub(source.commands[0].receivedAt) > commandLifetime {
			source.takeCommand(0)
		}
		switch waited := now.Sub(source.advancedAt); {
		case len(source.appends) == 0:
		case waited > appendTimeout:
			source.dropAppends()
		case waited >= minRequestDelay+requestDelayRoundTrips*roundTrip:
			for _, missing := range source.appends[0].misses {
				if !missing.isRequested {
					a.getSender(missing.reference.Proposer).isOverdue = true
				}
			}
			a.requestOverdue(identity, source.appends...)
		}
	}
	a.fetcher.roundTrip = roundTrip
	a.fetcher.expireRequests(now)
	a.fetcher.sendRequests(now, a.Request)
}

// requestOverdue requests the commands that appends lack from overdue proposers.
func (a *Assembler) requestOverdue(leader network.Identity, appends ...*queuedAppend) {
	for _, queued := range appends {
		for offset := range queued.misses {
			missing := &queued.misses[offset]
			if proposer := a.senders[missing.reference.Proposer]; proposer != nil && proposer.isOverdue && !missing.isRequested {
				missing.isRequested = true
				a.Request(leader, missing.entry.GetIndex())
			}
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

func (s *sender) dropAppends() {
	for _, queued := range s.appends {
		for _, missing := range queued.misses {
			if missing.fetch != nil {
				missing.fetch.finish()
			}
		}
	}
	s.appends, s.appendBytes = nil, 0
}
