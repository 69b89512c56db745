package auction

import (
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// MaxOperationCount bounds a record. The locks of one trigger fit in one.
const MaxOperationCount = 128

// Header places a record in the log.
type Header struct {
	// Index counts records from 1. Previous is the preceding record's hash, or zero.
	Index    uint64
	Previous network.Hash
	// Round is the time at which the operations are judged. No later round was due when the record was made.
	Round network.Round
	// RosterVersion supplies the exchange's key, the markets, and the registry nodes that vouch for Round.
	RosterVersion uint64
	// The keypers of these two rosters vote on the record. The versions differ only during a handover.
	CommitteeVersion, SuccessorVersion uint64
}

// Record is one element of the log. It is immutable.
type Record struct {
	Header
	Operations []Operation
}

// ComputeHash returns what a keyper signs. It is the same for every excerpt of the record.
func (r *Record) ComputeHash(networkID network.Hash) network.Hash {
	builder := digest.New("tuvalo/auction-record/v1").AddFixed(networkID[:]).AddFixed(encode(&r.Header))
	for _, operation := range r.Operations {
		builder.AddFixed(omitOperation(operation)[:])
	}
	return builder.Sum()
}

// Operation is a *Change, a *Lock, a *Sharing, an *Erasure, a *Takeover or, in an excerpt, an *Omission.
type Operation interface {
	encodable
	getKind() uint8
}

// Change is a command with the number of its auction.
type Change struct {
	Auction Number
	SignedCommand
}

// LockNumber counts the locks of a network from 1. Keys are released in that order.
type LockNumber uint64

// Lock ends the changes of an auction, and permits the release of its key at OpeningRound.
type Lock struct {
	Number        LockNumber
	Auction       Number
	Identity      network.Hash
	Version       uint64
	OpeningRound  network.Round
	ClosingRounds []network.Round
	// Epoch and EpochHash name the sharing whose committee releases the key.
	Epoch     network.Epoch
	EpochHash network.Hash
}

// Sharing is the outcome of a resharing if the log has its public key, and otherwise a new long-term key.
type Sharing network.EndorsedEpoch

// Omission is the digest of an operation that an excerpt leaves out.
type Omission network.Hash

func omitOperation(operation Operation) *Omission {
	if omission, isOmitted := operation.(*Omission); isOmitted {
		return omission
	}
	encoded := append([]byte{operation.getKind()}, encode(operation)...)
	return new(Omission(digest.New("tuvalo/auction-operation/v1").AddVariable(encoded).Sum()))
}
