// Package relay keeps large commands off the leader's links. The replica that proposes
// a command sends it straight to all others. The leader's append then carries a
// reference in place of the entry's data, and the follower restores the data before
// Raft sees the message. The package does no I/O and reads no clock.
//
//	reference: SHA-256 of the command (32) | identity of the proposer (32)
//
// The proposer is zero in a reference for a lagging follower; see fetcher.go.
//
// Invariants:
//   - Raft receives exactly the message that the leader's Raft produced, or nothing.
//     The receiver hashes every command itself, so a proposer cannot change an entry.
//     Raft tolerates delayed and lost messages, so its safety argument is unchanged.
//   - The leader proposes only bytes that it holds, so it can serve any miss, and no
//     entry depends on its proposer staying up.
//   - A follower gets each of the two kinds of reference to an entry at most once, unless
//     Raft has since gone back further. Whatever made those attempts fail cannot make the retransmission fail.
//   - A follower requests a relayed command at most once, and only after its appends have stopped
//     advancing. A copy of what is merely slow would load the links just when they are full.
//   - The appends of one leader reach Raft in order. Otherwise one late command would
//     make Raft reject, and the leader resend, everything that follows it.
//   - The cache and the queue are bounded for each sender.
package relay

import (
	"crypto/sha256"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// entryReference is the type of an entry whose data is a reference. It exists only on the wire.
	entryReference raftpb.EntryType = 100
	referenceSize                   = len(network.Hash{}) + len(network.Identity{})

	// referenceLifetime is how long a leader expects its followers to have a command.
	referenceLifetime = 2 * time.Second
	// commandLifetime is how long they keep it. The difference covers the append's transit on a slow link.
	commandLifetime = referenceLifetime + 8*time.Second
)

// Reference names a command that Proposer has sent to every replica.
type Reference struct {
	Hash     network.Hash
	Proposer network.Identity
}

// NewReference hashes command.
func NewReference(proposer network.Identity, command []byte) Reference {
	return Reference{Hash: sha256.Sum256(command), Proposer: proposer}
}

func (r Reference) hasProposer() bool { return r.Proposer != network.Identity{} }

func (r Reference) encode() []byte { return slices.Concat(r.Hash[:], r.Proposer[:]) }

func parseReference(data []byte) (reference Reference, isValid bool) {
	if len(data) != referenceSize {
		return reference, false
	}
	return Reference{Hash: network.Hash(data), Proposer: network.Identity(data[len(reference.Hash):])}, true
}
