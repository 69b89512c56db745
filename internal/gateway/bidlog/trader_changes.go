package bidlog

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Clients retry and hedge, and a copy of a request can be delayed for any time. Two records keep such a copy
// from undoing a later change:
//
//	'v'         the revision: the number of changes so far
//	'v' trader  the revision of the trader's last change; it outlives a revocation
//	'x' slot    the ID of the change whose revision, modulo rememberedChangeCount, is slot (8)
//	'x' id      the result of that change
const (
	prefixRevision     = 'v'
	prefixChangeResult = 'x'
	// commandChangeTraders is a changeHeader followed by Trader items.
	commandChangeTraders byte = 25
	// commandRaiseRevision is a raiseItem. Only a rebuild, which activates format 4 first, appends it.
	commandRaiseRevision byte = 48
	// rememberedChangeCount changes return their first result when they are repeated. An older one is a conflict.
	rememberedChangeCount = 1024

	// lostEnrolmentCount is a margin for changes that the previous version made without telling the registry their revision.
	lostEnrolmentCount = 1024
	// maxRepeatedTraders bounds each command with which a recovery starts.
	maxRepeatedTraders = 10_000
)

// TraderChange enrols or revokes traders, all of them or none.
type TraderChange struct {
	// ID is the same in every copy of the change.
	ID [16]byte
	// KnownRevision makes the change a conflict if one of its traders has a later change.
	KnownRevision uint64
	IsRevocation  bool
	Traders       []Trader
}

type changeHeader struct {
	ID            [16]byte
	KnownRevision uint64
	IsRevocation  bool
}

// ChangeResult is the outcome of a TraderChange.
type ChangeResult struct {
	Revision   uint64
	IsConflict bool
	// WasEnrolled is each trader's state before the change. It is empty after a conflict.
	WasEnrolled []bool
}

func (c TraderChange) encode() ([]byte, error) {
	command, headerErr := binary.Append([]byte{commandChangeTraders}, binary.BigEndian, changeHeader{c.ID, c.KnownRevision, c.IsRevocation})
	command, itemErr := binary.Append(command, binary.BigEndian, c.Traders)
	return command, errors.Join(headerErr, itemErr)
}

// NewUnguardedChangeID returns the ID of a change whose sender has chosen none.
func NewUnguardedChangeID() (id [16]byte) {
	_, _ = rand.Read(id[:]) // Read never returns an error.
	return id
}

// EncodeLostChanges returns the commands that repeat the revocations which a recovery of state has lost.
//
// A late copy of an enrolment may know any revision of the lost log, and must conflict with these and all later
// revocations. So the first command raises the revision beyond that log's. lostRevision is the highest known one.
// That command also revokes every trader, unless the log has reached requiredRevision by then.
func EncodeLostChanges(state pebble.Reader, revoked []network.Identity, lostRevision, requiredRevision uint64) (commands [][]byte, err error) {
	revision, err := statekv.ReadUint64(state, []byte{prefixRevision})
	// The bound keeps a false record from making the revision wrap around.
	minimum := max(min(lostRevision, math.MaxInt64), revision) + lostEnrolmentCount
	commands = [][]byte{statekv.AppendUint64(statekv.AppendUint64([]byte{commandRaiseRevision}, minimum), requiredRevision)}
	for chunk := range slices.Chunk(revoked, maxRepeatedTraders) {
		traders := convert.Map(chunk, func(identity network.Identity) Trader { return Trader{Identity: identity} })
		command, encodeErr := TraderChange{NewUnguardedChangeID(), math.MaxUint64, true, traders}.encode()
		commands, err = append(commands, command), errors.Join(err, encodeErr)
	}
	return commands, err
}

type raiseItem struct{ MinimumRevision, RequiredRevision uint64 }

// applyRaiseRevision lists the traders only now, because a rebuild also commits entries that its survivor had not applied.
func (m *Machine) applyRaiseRevision(batch *pebble.Batch, item raiseItem) error {
	revision, err := statekv.ReadUint64(batch, []byte{prefixRevision})
	if err != nil {
		return err
	}
	raised := statekv.AppendUint64(nil, max(revision+1, item.MinimumRevision))
	var revoked []network.Identity
	if revision < item.RequiredRevision {
		revoked, err = listEnrolledTraders(batch)
	}
	for _, identity := range revoked {
		err = errors.Join(err, m.applyRevoke(batch, identity), batch.Set(statekv.MakeIdentityKey(prefixRevision, identity), raised, nil))
	}
	return errors.Join(err, batch.Set([]byte{prefixRevision}, raised, nil))
}

// ErrTraderRevoked refuses an enrolment that cannot show that it was sent after the trader's revocation.
var ErrTraderRevoked = errors.New("a revoked trader is enrolled only with a guard, because this request may be a delayed copy")

// EnrollUnguarded is ChangeTraders for an enrolment whose sender knows no revision.
func (l *Log) EnrollUnguarded(ctx context.Context, traders []Trader) (result ChangeResult, err error) {
	change := TraderChange{ID: NewUnguardedChangeID(), Traders: traders}
	// A conflict means that one of the traders has changed since this replica's state.
	for result.IsConflict = true; result.IsConflict && err == nil; {
		if err = l.WaitCurrent(ctx); err == nil {
			change.KnownRevision, err = l.readUnrevokedRevision(traders)
		}
		if err == nil {
			result, err = l.ChangeTraders(ctx, change)
		}
	}
	return result, err
}

// readUnrevokedRevision returns a revision at which none of traders is revoked, or ErrTraderRevoked.
func (l *Log) readUnrevokedRevision(traders []Trader) (revision uint64, err error) {
	err = l.group.View(func(state pebble.Reader) (err error) {
		for _, trader := range traders {
			isEnrolled := false
			changedAt, err := statekv.ReadUint64(state, statekv.MakeIdentityKey(prefixRevision, trader.Identity))
			err = errors.Join(err, statekv.ReadValue(state, statekv.MakeIdentityKey(prefixTrader, trader.Identity), 0, func([]byte) { isEnrolled = true }))
			if err != nil {
				return err
			}
			if changedAt > 0 && !isEnrolled {
				return fmt.Errorf("trader %s: %w", trader.Identity, ErrTraderRevoked)
			}
		}
		revision, err = statekv.ReadUint64(state, []byte{prefixRevision})
		return err
	})
	return revision, err
}

// EnrollGuarded is ChangeTraders for an enrolment. A KnownRevision beyond this log's is that of a lost log, and counts as 0.
func (l *Log) EnrollGuarded(ctx context.Context, change TraderChange) (ChangeResult, error) {
	if err := l.WaitCurrent(ctx); err != nil {
		return ChangeResult{}, err
	}
	revision, err := l.readUnrevokedRevision(nil)
	if err != nil {
		return ChangeResult{}, err
	}
	if change.KnownRevision > revision {
		change.KnownRevision = 0
	}
	return l.ChangeTraders(ctx, change)
}

func listEnrolledTraders(state pebble.Reader) (identities []network.Identity, err error) {
	err = scanTraders(state, nil, func(trader Trader) bool {
		identities = append(identities, trader.Identity)
		return true
	})
	return identities, err
}

// ChangeTraders commits change. Revoked traders' stored bids stay.
func (l *Log) ChangeTraders(ctx context.Context, change TraderChange) (ChangeResult, error) {
	if err := l.requireSegments(ctx); err != nil {
		return ChangeResult{}, err
	}
	command, err := change.encode()
	if err != nil {
		return ChangeResult{}, err
	}
	encoded, err := l.group.Propose(ctx, command)
	if err != nil {
		return ChangeResult{}, err
	}
	if len(encoded) < 9 {
		return ChangeResult{}, fmt.Errorf("result of a trader change has %d bytes, expected at least 9", len(encoded))
	}
	return ChangeResult{binary.BigEndian.Uint64(encoded), encoded[8] != 0, decodeItems[bool](encoded[9:])}, nil
}

// applyTraderChange returns the fields of a ChangeResult, with one byte for each bool.
func (m *Machine) applyTraderChange(batch *pebble.Batch, body []byte) (result []byte, err error) {
	var header changeHeader
	headerSize, err := binary.Decode(body, binary.BigEndian, &header)
	if err != nil {
		return nil, nil // A malformed command has no effect.
	}
	traders, resultKey := decodeItems[Trader](body[headerSize:]), append([]byte{prefixChangeResult}, header.ID[:]...)
	if err := statekv.ReadValue(batch, resultKey, 0, func(value []byte) { result = slices.Clone(value) }); err != nil || result != nil {
		return result, err
	}
	revision, err := statekv.ReadUint64(batch, []byte{prefixRevision})
	if err != nil {
		return nil, err
	}
	for _, trader := range traders {
		changedAt, err := statekv.ReadUint64(batch, statekv.MakeIdentityKey(prefixRevision, trader.Identity))
		if err != nil || changedAt > header.KnownRevision {
			return append(statekv.AppendUint64(nil, revision), 1), err
		}
	}

	revision++
	encodedRevision := statekv.AppendUint64(nil, revision)
	result = slices.Concat(encodedRevision, make([]byte, 1+len(traders)))
	for index, trader := range traders {
		if _, isEnrolled := m.traders.getRateLimit(trader.Identity); isEnrolled {
			result[9+index] = 1
		}
		if header.IsRevocation {
			err = m.applyRevoke(batch, trader.Identity)
		} else {
			err = m.applyEnroll(batch, trader)
		}
		if err := errors.Join(err, batch.Set(statekv.MakeIdentityKey(prefixRevision, trader.Identity), encodedRevision, nil)); err != nil {
			return nil, err
		}
	}
	return result, errors.Join(
		batch.Set([]byte{prefixRevision}, encodedRevision, nil), rememberResult(batch, revision, resultKey, result))
}

// rememberResult stores result under resultKey, in place of the oldest remembered one.
func rememberResult(batch *pebble.Batch, revision uint64, resultKey, result []byte) error {
	slotKey := statekv.AppendUint64([]byte{prefixChangeResult}, revision%rememberedChangeCount)
	var oldestKey []byte
	err := statekv.ReadValue(batch, slotKey, 0, func(id []byte) { oldestKey = append([]byte{prefixChangeResult}, id...) })
	if err == nil && oldestKey != nil {
		err = batch.Delete(oldestKey, nil)
	}
	return errors.Join(err, batch.Set(slotKey, resultKey[1:], nil), batch.Set(resultKey, result, nil))
}
