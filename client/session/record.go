package session

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A record is big-endian. Its body is the message of a failure if its reason is positive, and otherwise the sealed bid or empty.
//
//	number (8) | round (8) | key (16) | payload hash (16) | bid ID (16) | is next round (1) | reason (1) | body size (2) | body
const (
	recordHeaderSize = 68
	maxMessageSize   = 512
)

// shortHash is half of a SHA-256 value. Only the trader chooses its inputs, so nobody searches for a collision.
type shortHash [16]byte

func computeShortHash(data []byte) shortHash {
	hash := sha256.Sum256(data)
	return shortHash(hash[:])
}

// computeKey returns zero for a bid without a client ID.
func computeKey(clientID string) shortHash {
	if clientID == "" {
		return shortHash{}
	}
	return computeShortHash([]byte(clientID))
}

// record is what a session remembers of one bid. It has no receipt, because the gateways repeat that.
type record struct {
	// number ascends in the session's order.
	number           uint64
	round            network.Round
	key, payloadHash shortHash
	bidID            bid.ID
	isNextRound      bool
	// At most one of these is set.
	failure *failure
	sealed  []byte
}

// parseSealed returns nil if the record has no bytes.
func (r *record) parseSealed() *bid.Sealed {
	sealed, _ := bid.Parse(r.sealed)
	return sealed
}

func (r *record) appendTo(data []byte) []byte {
	var isNextRound, reason byte
	if r.isNextRound {
		isNextRound = 1
	}
	body := r.sealed
	if r.failure != nil {
		reason, body = r.failure.reason, []byte(r.failure.message)
	}
	data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, r.number), uint64(r.round))
	data = append(append(append(data, r.key[:]...), r.payloadHash[:]...), r.bidID[:]...)
	return append(binary.BigEndian.AppendUint16(append(data, isNextRound, reason), uint16(len(body))), body...)
}

// parseRecords passes each record in data to visit. The records retain data only for their sealed bids.
func parseRecords(data []byte, visit func(record)) error {
	for len(data) > 0 {
		end := recordHeaderSize
		if len(data) >= end {
			end += int(binary.BigEndian.Uint16(data[66:]))
		}
		if len(data) < end || data[64] > 1 || int(data[65]) >= len(failureReasons) {
			return fmt.Errorf("malformed record %d bytes before the end", len(data))
		}
		parsed := record{
			number: binary.BigEndian.Uint64(data), round: network.Round(binary.BigEndian.Uint64(data[8:])),
			key: shortHash(data[16:]), payloadHash: shortHash(data[32:]), bidID: bid.ID(data[48:]), isNextRound: data[64] == 1,
		}
		if body := data[recordHeaderSize:end:end]; data[65] > 0 {
			parsed.failure = &failure{data[65], string(body)}
		} else if len(body) > 0 {
			parsed.sealed = body
		}
		visit(parsed)
		data = data[end:]
	}
	return nil
}

// failure is a final answer without a receipt.
type failure struct {
	// reason is an index of failureReasons.
	reason  byte
	message string
}

const (
	reasonNotSent      = 1
	reasonOtherRefusal = 2
)

// failureReasons is part of the journal's format, so it may only be appended to.
var failureReasons = []error{
	nil, client.ErrNotSent, errors.New("refused"),
	client.ErrMalformed, client.ErrOversized, client.ErrBadSignature, client.ErrNotEnrolled, client.ErrUnscheduled,
	client.ErrWrongEpoch, client.ErrTooLate, client.ErrIDConflict, client.ErrOverloaded, client.ErrLowOnSpace,
	client.ErrRateLimited, client.ErrRoundFull, client.ErrMarketRetiring, client.ErrRoundShareUsed, client.ErrOvertaken,
	client.ErrUnknownAuction, client.ErrAuctionHalted, client.ErrAuctionCancelled,
}

// newFailure takes a *client.RefusalError or client.ErrNotSent.
func newFailure(err error) *failure {
	reason, message := reasonNotSent, strings.TrimPrefix(err.Error(), client.ErrNotSent.Error()+": ")
	if refusal, isRefusal := errors.AsType[*client.RefusalError](err); isRefusal {
		reason = max(slices.IndexFunc(failureReasons, func(other error) bool { return errors.Is(refusal.Reason, other) }), reasonOtherRefusal)
		message = refusal.Message
	}
	return &failure{byte(reason), strings.ToValidUTF8(message[:min(len(message), maxMessageSize)], "")}
}

func (f *failure) toError() error {
	if f.reason == reasonNotSent {
		return fmt.Errorf("%w: %s", client.ErrNotSent, f.message)
	}
	return &client.RefusalError{Reason: failureReasons[f.reason], Message: f.message}
}
