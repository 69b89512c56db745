package release

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Stage is one of the two threshold signatures of a round.
type Stage uint8

// The stages, in the order in which a round passes them.
const (
	StageKey Stage = iota
	StageSignature
	stageCount
)

const (
	// maxAdvertisedRanges bounds Message.Held.
	maxAdvertisedRanges = 32
	// maxMessageItems bounds the requests, shares and values of one message together,
	// which keeps its encoding under 256 KiB.
	maxMessageItems = 1024
)

// Message is the only message of the protocol. An empty one is a heartbeat.
//
// Its encoding is a sequence of items, each a tag byte, a round (8 bytes,
// big-endian) and a body:
//
//	tag 0     held range       the last round of the range
//	tag 1, 2  request          nothing
//	tag 3, 4  share            the share
//	tag 5, 6  combined value   the key; for tag 6 also the signature
//
// The first tag of each pair is StageKey and the second StageSignature.
type Message struct {
	// Held advertises the sender's finished rounds.
	Held     roundset.Set
	Requests []ShareRequest
	Shares   []RoundShare
	Values   []Value
}

// ShareRequest asks for the receiver's share as soon as that may be sent.
type ShareRequest struct {
	Round network.Round
	Stage Stage
}

// RoundShare is the sender's own share.
type RoundShare struct {
	Round network.Round
	Stage Stage
	Share *Share
}

// Value is a combined round key or, at StageSignature, a whole release.
type Value struct {
	Round     network.Round
	Stage     Stage
	Key       network.G2
	Signature network.G2
}

const (
	tagHeld    = 0
	tagRequest = 1
	tagShare   = 3
	tagValue   = 5

	itemHeaderSize = 9
	pointSize      = len(network.G2{})
)

var bodySizes = [...]int{8, 0, 0, len(Share{}), len(Share{}), pointSize, 2 * pointSize}

func (m *Message) countItems() int { return len(m.Requests) + len(m.Shares) + len(m.Values) }

// Encode returns the wire form of the message.
func (m *Message) Encode() []byte {
	data := make([]byte, 0, (len(m.Held)+len(m.Requests))*(itemHeaderSize+8)+(len(m.Shares)+len(m.Values))*(itemHeaderSize+2*pointSize))
	appendHeader := func(tag byte, round network.Round) {
		data = binary.BigEndian.AppendUint64(append(data, tag), uint64(round))
	}
	for _, held := range m.Held {
		appendHeader(tagHeld, held.First)
		data = binary.BigEndian.AppendUint64(data, uint64(held.Last))
	}
	for _, request := range m.Requests {
		appendHeader(tagRequest+byte(request.Stage), request.Round)
	}
	for _, share := range m.Shares {
		appendHeader(tagShare+byte(share.Stage), share.Round)
		data = append(data, share.Share[:]...)
	}
	for _, value := range m.Values {
		appendHeader(tagValue+byte(value.Stage), value.Round)
		data = append(data, value.Key[:]...)
		if value.Stage == StageSignature {
			data = append(data, value.Signature[:]...)
		}
	}
	return data
}

// ParseMessage checks the layout and the bounds of a message, but no point. The
// result does not refer to data.
func ParseMessage(data []byte) (*Message, error) {
	var message Message
	for len(data) > 0 {
		tag := data[0]
		if int(tag) >= len(bodySizes) {
			return nil, fmt.Errorf("unknown item tag %d", tag)
		}
		size := itemHeaderSize + bodySizes[tag]
		if len(data) < size {
			return nil, fmt.Errorf("item with tag %d has %d bytes, expected %d", tag, len(data), size)
		}
		round, body := network.Round(binary.BigEndian.Uint64(data[1:])), data[itemHeaderSize:size]
		data = data[size:]
		if round == 0 || round > roundset.MaxRound {
			return nil, fmt.Errorf("round %d is out of range", round)
		}
		switch {
		case tag == tagHeld:
			last := network.Round(binary.BigEndian.Uint64(body))
			if last < round || last > roundset.MaxRound || (len(message.Held) > 0 && round <= message.Held.GetHighest()+1) {
				return nil, fmt.Errorf("held range %d to %d is invalid or out of order", round, last)
			}
			message.Held = append(message.Held, roundset.Range{First: round, Last: last})
		case tag < tagShare:
			message.Requests = append(message.Requests, ShareRequest{round, Stage(tag - tagRequest)})
		case tag < tagValue:
			message.Shares = append(message.Shares, RoundShare{round, Stage(tag - tagShare), new(Share(body))})
		default:
			value := Value{Round: round, Stage: Stage(tag - tagValue), Key: network.G2(body)}
			copy(value.Signature[:], body[pointSize:])
			message.Values = append(message.Values, value)
		}
		if len(message.Held) > maxAdvertisedRanges || message.countItems() > maxMessageItems {
			return nil, errors.New("message has too many items")
		}
	}
	return &message, nil
}
