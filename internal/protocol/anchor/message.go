package anchor

import (
	"encoding/binary"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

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

// Message is a gateway's offer or what a registry node sends. Each has a fixed size.
type Message interface {
	proof.SignedBidSet | Countersignature | Copy | proof.BidSet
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
