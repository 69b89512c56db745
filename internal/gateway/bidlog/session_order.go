package bidlog

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A trader's session sends bids without waiting for receipts, and retries and hedges reorder them. Only the log sees all
// copies in one order, so it enforces theirs. It keeps the number of each session's last bid in each open round:
//
//	'u' round trader session ID  the number of the last stored bid
//
// A bid is stored only if Predecessor <= last < Number. The right half is the guarantee: stored numbers ascend.
// The left half keeps a bid that arrives early from shutting out its predecessor. See journal/session-order.md.

const (
	// commandAppendOrdered is a count (4) of positionItem, those items, the same for timeItem, and the body of a commandAppend.
	commandAppendOrdered byte = 80
	prefixSession        byte = 'u'
)

// SessionOrderFormat is the first format of the group in which a Submission may have a Position.
const SessionOrderFormat = 5

// Position orders a bid among those of its trader's session. Number is 0 for a bid without an order.
type Position struct {
	SessionID, Number uint64
	// Predecessor is the number of the bid that has to be stored first, or 0.
	Predecessor uint64
	// Each of PathIDs that is not 0 replaces the high 32 bits of SessionID in one more key of the session's history.
	PathIDs [2]uint32
}

// SessionKey names the bids of one session in one round, or in the set whose key Round is.
type SessionKey struct {
	Round     network.Round
	Trader    network.Identity
	SessionID uint64
}

// GetSessionKey requires a Position.
func (s *Submission) GetSessionKey() SessionKey {
	return SessionKey{s.GetSetKey(), s.Sealed.Trader, s.Position.SessionID}
}

func (k SessionKey) encode() []byte {
	return statekv.AppendUint64(append(statekv.MakeRoundKey(prefixSession, k.Round), k.Trader[:]...), k.SessionID)
}

// ReadLastNumbers returns the number of the last bid that this replica has applied for each of keys. It is 0 in a closed round.
func (l *Log) ReadLastNumbers(keys []SessionKey) ([]uint64, error) {
	numbers := make([]uint64, len(keys))
	return numbers, l.group.View(func(state pebble.Reader) (err error) {
		for i := 0; i < len(keys) && err == nil; i++ {
			numbers[i], err = statekv.ReadUint64(state, keys[i].encode())
		}
		return err
	})
}

type positionItem struct {
	BidIndex                       uint32
	SessionID, Number, Predecessor uint64
}

// encodeAppendHeader returns what precedes the body of a commandAppend in the command for submissions.
func encodeAppendHeader(submissions []*Submission, recordsHistory bool) []byte {
	var items []positionItem
	for i, submission := range submissions {
		if position := submission.Position; position.Number > 0 {
			items = append(items, positionItem{uint32(i), position.SessionID, position.Number, position.Predecessor})
		}
	}
	times := listTimeItems(submissions)
	if len(items) == 0 && len(times) == 0 {
		return []byte{commandAppend}
	}
	header := []byte{commandAppendOrdered}
	if recordsHistory {
		header = appendCountedItems([]byte{selectRecordedCommand(submissions)}, listPathItems(submissions))
	}
	return appendCountedItems(appendCountedItems(header, items), times)
}

func appendCountedItems[T any](header []byte, items []T) []byte {
	header, _ = binary.Append(binary.BigEndian.AppendUint32(header, uint32(len(items))), binary.BigEndian, items) // The type has a fixed size.
	return header
}

// cutCountedItems returns no rest if body is malformed.
func cutCountedItems[T any](body []byte) (items []T, rest []byte) {
	counts, body := cutItems[uint32](body, 1)
	if len(counts) == 0 {
		return nil, nil
	}
	return cutItems[T](body, counts[0])
}

func (m *Machine) applyOrderedAppend(batch *pebble.Batch, body []byte) ([]byte, error) {
	return m.appendOrderedBids(batch, body, nil, nil)
}

func (m *Machine) appendOrderedBids(batch *pebble.Batch, body []byte, getBucket bucketFunc, paths []pathItem) ([]byte, error) {
	items, body := cutCountedItems[positionItem](body)
	times, body := cutCountedItems[timeItem](body)
	order := sessionOrder{positions: make(map[int]Position, len(items)), lastNumbers: map[SessionKey]*lastNumber{}, getBucket: getBucket}
	for _, item := range items {
		order.positions[int(item.BidIndex)] = Position{SessionID: item.SessionID, Number: item.Number, Predecessor: item.Predecessor}
	}
	for _, item := range paths {
		if position, isOrdered := order.positions[int(item.BidIndex)]; isOrdered {
			position.PathIDs = item.PathIDs
			order.positions[int(item.BidIndex)] = position
		}
	}
	return m.appendBids(batch, body, &order, times)
}

// sessionOrder checks the positions of one command, and writes one key for each session, however many bids it has added.
// The zero value has no positions.
type sessionOrder struct {
	// positions is indexed like the command's bids.
	positions   map[int]Position
	lastNumbers map[SessionKey]*lastNumber
	changed     []*lastNumber
	// getBucket is nil unless the command records the sessions' history.
	getBucket bucketFunc
}

type lastNumber struct {
	session   SessionKey
	key       []byte
	number    uint64
	isChanged bool
	// pathIDs are those of the bid with number.
	pathIDs [2]uint32
	// isRoundFull spares each successor of a bid with VerdictRoundFull a repetition that would get the same verdict.
	isRoundFull bool
}

// checkPosition returns VerdictAdmissible if the bid at index may be stored now. The caller then passes last to recordVerdict.
func (o *sessionOrder) checkPosition(state pebble.Reader, index int, item appendItem) (_ Verdict, last *lastNumber, err error) {
	position, isOrdered := o.positions[index]
	if !isOrdered {
		return VerdictAdmissible, nil, nil
	}
	key := SessionKey{setkey.GetBidKey(item.sealed), item.sealed.Trader, position.SessionID}
	if last = o.lastNumbers[key]; last == nil {
		last = &lastNumber{session: key, key: key.encode()}
		last.number, err = statekv.ReadUint64(state, last.key)
		o.lastNumbers[key] = last
	}
	switch {
	case position.Number <= last.number:
		return VerdictOvertaken, nil, err
	case last.isRoundFull:
		return VerdictRoundFull, nil, err
	case position.Predecessor > last.number:
		return VerdictPredecessorMissing, nil, err
	}
	return VerdictAdmissible, last, err
}

func (o *sessionOrder) recordVerdict(index int, last *lastNumber, verdict Verdict) {
	if last == nil {
		return
	} else if last.isRoundFull = verdict == VerdictRoundFull; verdict != VerdictStored {
		return
	}
	if last.number, last.pathIDs = o.positions[index].Number, o.positions[index].PathIDs; !last.isChanged {
		last.isChanged, o.changed = true, append(o.changed, last)
	}
}

func (o *sessionOrder) saveNumbers(batch *pebble.Batch) (err error) {
	for _, last := range o.changed {
		err = errors.Join(err, batch.Set(last.key, statekv.AppendUint64(nil, last.number), nil))
		if o.getBucket != nil {
			err = errors.Join(err, recordSessionNumbers(batch, o.getBucket(last.session.Round), last))
		}
	}
	return err
}
