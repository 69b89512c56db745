package bidlog

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
)

// An item of commandAppend is: y coordinate of U, size (2), sealed bid. Every byte of it is written to the
// Raft log of each gateway, so the bid hash and the x coordinate are derived instead.
const (
	coordinateSize   = pointSize / 2
	appendPrefixSize = coordinateSize + 2
)

// encodeAppend returns the command for submissions, and its suffix that is the body of a commandAppend.
func encodeAppend(submissions []*Submission, recordsHistory bool) (command, body []byte) {
	header := encodeAppendHeader(submissions, recordsHistory)
	size, sequence := len(header)+8, uint64(math.MaxUint64)
	for _, submission := range submissions {
		size, sequence = size+appendPrefixSize+len(submission.Sealed.Bytes()), min(sequence, submission.absence.sequence)
	}
	command = statekv.AppendUint64(append(make([]byte, 0, size), header...), sequence)
	for _, submission := range submissions {
		sealed := submission.Sealed.Bytes()
		command = append(command, submission.Point[coordinateSize:]...)
		command = append(binary.BigEndian.AppendUint16(command, uint16(len(sealed))), sealed...)
	}
	return command, command[len(header):]
}

type appendItem struct {
	sealed     *bid.Sealed
	coordinate []byte
}

// parseAppendItems returns nil if encoded is malformed.
func parseAppendItems(encoded []byte) (items []appendItem) {
	for rest := encoded; len(rest) > 0; {
		if len(rest) < appendPrefixSize {
			return nil
		}
		end := appendPrefixSize + int(binary.BigEndian.Uint16(rest[coordinateSize:]))
		if end > len(rest) {
			return nil
		}
		sealed, err := bid.Parse(rest[appendPrefixSize:end])
		if err != nil {
			return nil
		}
		items, rest = append(items, appendItem{sealed, rest[:coordinateSize]}), rest[end:]
	}
	return items
}

// ownAppends holds the commands that this replica is proposing. Admission has parsed their bids, so applying them
// does not. It is safe for concurrent use.
type ownAppends struct {
	mutex sync.Mutex
	// pending is oldest first, and has a few dozen elements.
	pending []*ownAppend
}

type ownAppend struct {
	body  []byte
	items []appendItem
}

// encodeCommand returns the command for submissions, whose bids it remembers until the call of forget.
func (o *ownAppends) encodeCommand(submissions []*Submission, recordsHistory bool) (command []byte, forget func()) {
	command, body := encodeAppend(submissions, recordsHistory)
	own := &ownAppend{body: body, items: make([]appendItem, len(submissions))}
	rest := own.body[8:]
	for i, submission := range submissions {
		own.items[i] = appendItem{submission.Sealed, rest[:coordinateSize]}
		rest = rest[appendPrefixSize+len(submission.Sealed.Bytes()):]
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.pending = append(o.pending, own)
	return command, func() {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.pending = slices.DeleteFunc(o.pending, func(other *ownAppend) bool { return other == own })
	}
}

// findItems returns nil unless body is that of a pending command.
func (o *ownAppends) findItems(body []byte) []appendItem {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, own := range o.pending {
		if bytes.Equal(own.body, body) {
			return own.items
		}
	}
	return nil
}

// decodeCommand returns no items if body is malformed. Its result depends only on body.
func (o *ownAppends) decodeCommand(body []byte) (absentSequence uint64, items []appendItem) {
	if len(body) < 8 {
		return 0, nil
	}
	if items = o.findItems(body); items == nil {
		items = parseAppendItems(body[8:])
	}
	if slices.ContainsFunc(items, func(item appendItem) bool { return setkey.GetBidKey(item.sealed) == 0 }) {
		return 0, nil
	}
	return binary.BigEndian.Uint64(body), items
}
