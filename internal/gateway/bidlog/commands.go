package bidlog

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A command is its kind followed by any number of items. The items of a submit
// command are: bid hash, decoded U, size (4), sealed bid. The others are the
// fixed-size structs named below, in the big-endian layout of encoding/binary.
const (
	commandSubmit  byte = iota + 1
	commandClose        // closeItem
	commandEnroll       // Trader
	commandRevoke       // network.Identity
	commandAttest       // RoundAttestation
	commandAdvance      // KeyperCursor
	commandExpire       // expireItem
	// commandSubmitAbsent is the lowest absentAt (8) of its bids, then the items of commandSubmit.
	commandSubmitAbsent
)

const submitPrefixSize = hashSize + pointSize + 4

// Verdict is the outcome of one bid.
type Verdict byte

// The verdicts, after VerdictStored in the order in which they are tested.
const (
	// VerdictStored is that of a new bid. A Standing uses it for a bid that nothing refuses.
	VerdictStored Verdict = iota + 1
	// VerdictDuplicate means that the same bytes were stored before.
	VerdictDuplicate
	VerdictIDConflict
	VerdictExpired
	VerdictTooLate
	VerdictNotEnrolled
	VerdictRoundFull
)

// Submission is a bid whose signature, point and epoch a gateway has checked,
// and whose round was not due when it arrived.
type Submission struct {
	Sealed *bid.Sealed
	Hash   network.Hash
	Point  bid.Point
	// absentAt is ClosedThrough of a snapshot in which ReadStandings did not find the bid's ID, or 0.
	absentAt network.Round
}

// RoundAttestation is a verified attestation with its round.
type RoundAttestation struct {
	Round       network.Round
	Attestation network.Attestation
}

// KeyperCursor states that the archive lacks no attestation of Keyper up to the round Through.
type KeyperCursor struct {
	Keyper  network.Identity
	Through network.Round
}

type closeItem struct{ Triggered, Released network.Round }

type expireItem struct {
	Through network.Round
	Root    network.Hash
}

func encodeSubmit(submissions []*Submission) []byte {
	size, absentAt := 1+8, network.Round(math.MaxUint64)
	for _, submission := range submissions {
		size, absentAt = size+submitPrefixSize+len(submission.Sealed.Bytes()), min(absentAt, submission.absentAt)
	}
	command := appendUint64(append(make([]byte, 0, size), commandSubmitAbsent), absentAt)
	for _, submission := range submissions {
		sealed := submission.Sealed.Bytes()
		command = append(append(command, submission.Hash[:]...), submission.Point[:]...)
		command = append(binary.BigEndian.AppendUint32(command, uint32(len(sealed))), sealed...)
	}
	return command
}

// submitItem is a Submission whose point stays encoded.
type submitItem struct {
	sealed *bid.Sealed
	hash   network.Hash
	point  []byte
}

func decodeSubmit(body []byte) (items []submitItem, valid bool) {
	for len(body) > 0 {
		if len(body) < submitPrefixSize {
			return nil, false
		}
		size, rest := uint64(binary.BigEndian.Uint32(body[submitPrefixSize-4:])), body[submitPrefixSize:]
		if size > uint64(len(rest)) {
			return nil, false
		}
		sealed, err := bid.Parse(rest[:size])
		if err != nil {
			return nil, false
		}
		items = append(items, submitItem{sealed, network.Hash(body), body[hashSize : hashSize+pointSize]})
		body = rest[size:]
	}
	return items, true
}

// Submit replicates submissions and returns their verdicts. After an error the outcome is unknown.
func (l *Log) Submit(ctx context.Context, submissions []*Submission) ([]Verdict, error) {
	result, err := l.group.Propose(ctx, encodeSubmit(submissions))
	if err != nil {
		return nil, fmt.Errorf("replicate %d bids: %w", len(submissions), err)
	}
	if len(result) != len(submissions) {
		return nil, fmt.Errorf("replicate %d bids: got %d verdicts", len(submissions), len(result))
	}
	verdicts := make([]Verdict, len(result))
	for i, verdict := range result {
		verdicts[i] = Verdict(verdict)
	}
	return verdicts, nil
}

func proposeItems[T any](ctx context.Context, log *Log, kind byte, items ...T) error {
	command, err := binary.Append([]byte{kind}, binary.BigEndian, items)
	if err == nil {
		_, err = log.group.Propose(ctx, command)
	}
	return err
}

// CloseRounds closes the rounds up to triggered, and starts the retention of those up to released.
func (l *Log) CloseRounds(ctx context.Context, triggered, released network.Round) error {
	return proposeItems(ctx, l, commandClose, closeItem{triggered, released})
}

// EnrollTraders enrols traders, or replaces their rate limits.
func (l *Log) EnrollTraders(ctx context.Context, traders []Trader) error {
	return proposeItems(ctx, l, commandEnroll, traders...)
}

// RevokeTraders refuses the traders' new bids. Their stored bids stay.
func (l *Log) RevokeTraders(ctx context.Context, identities []network.Identity) error {
	return proposeItems(ctx, l, commandRevoke, identities...)
}

// AddAttestations archives attestations. A keyper's first one for a round counts.
// The command is cheapest to apply if they are grouped by round.
func (l *Log) AddAttestations(ctx context.Context, attestations []RoundAttestation) error {
	return proposeItems(ctx, l, commandAttest, attestations...)
}

// AdvanceCursors raises the stored cursors of keypers.
func (l *Log) AdvanceCursors(ctx context.Context, cursors []KeyperCursor) error {
	return proposeItems(ctx, l, commandAdvance, cursors...)
}

// ExpireRounds ends the retention of the rounds up to through, which PlanExpiry
// returned, and keeps root as that round's Merkle root. Each call also deletes a
// bounded number of expired bids, and does only that if through has expired.
func (l *Log) ExpireRounds(ctx context.Context, through network.Round, root network.Hash) error {
	return proposeItems(ctx, l, commandExpire, expireItem{through, root})
}
