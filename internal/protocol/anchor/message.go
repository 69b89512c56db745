package anchor

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// MaxRequestRoundCount bounds the rounds, or the ranges of rounds, in one request to a registry node.
const MaxRequestRoundCount = 256

// Countersignature is one registry node's part of an anchor.
type Countersignature struct {
	// Offer shows which gateway is answerable for the bid set.
	Offer     proof.SignedBidSet
	Signature network.Signature
}

// Copy is a countersignature that another node than Signer may hold.
type Copy struct {
	Signer network.Identity
	Countersignature
}

// Denial is one registry node's part of proof.Denials.
type Denial struct {
	Round     network.Round
	Signature network.Signature
}

// SignDenial returns the denial of the node with key. Package anchor says when a node may deny a round.
func SignDenial(key ed25519.PrivateKey, signingID network.Hash, round network.Round) Denial {
	return Denial{round, network.Sign(key, proof.ComputeDenialDigest(signingID, setkey.GetRound(round)))}
}

// Message is a gateway's offer or what a registry node sends. Each has a fixed size.
type Message interface {
	proof.SignedBidSet | Countersignature | Copy | Denial | proof.BidSet
}

// EncodeMessage returns the fields of message in order, big-endian.
func EncodeMessage[T Message](message T) []byte {
	encoded, err := binary.Append(nil, binary.BigEndian, message)
	if err != nil {
		panic(err) // Only a type of variable size fails.
	}
	return encoded
}

// ParseMessage reverses EncodeMessage. It verifies no signature.
func ParseMessage[T Message](encoded []byte) (message T, err error) {
	if size := binary.Size(message); len(encoded) != size {
		return message, fmt.Errorf("%T has %d bytes, expected %d", message, len(encoded), size)
	}
	_, err = binary.Decode(encoded, binary.BigEndian, &message)
	return message, err
}

// EncodeRounds returns the bounds of each range of a superset of rounds, big-endian. The superset has at most MaxRequestRoundCount ranges.
func EncodeRounds(rounds roundset.Set) (encoded []byte) {
	if excessCount := len(rounds) - MaxRequestRoundCount; excessCount > 0 {
		rounds = rounds.Union(roundset.New(rounds[0].First, rounds[excessCount].Last))
	}
	for _, span := range rounds {
		encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded, uint64(span.First)), uint64(span.Last))
	}
	return encoded
}

// ParseRounds reverses EncodeRounds.
func ParseRounds(encoded []byte) (rounds roundset.Set, err error) {
	spans := make([]roundset.Range, min(len(encoded)/binary.Size(roundset.Range{}), MaxRequestRoundCount))
	if size, err := binary.Decode(encoded, binary.BigEndian, spans); err != nil || size != len(encoded) {
		return nil, fmt.Errorf("rounds have %d bytes, expected at most %d whole ranges", len(encoded), MaxRequestRoundCount)
	}
	for _, span := range spans {
		rounds = rounds.Union(roundset.New(span.First, min(span.Last, roundset.MaxRound)))
	}
	return rounds, nil
}
