// Package trigger holds the rules that decide when a round is due. It performs
// no I/O and reads no clock: callers pass in messages and clock readings.
//
// A Ticker runs in each registry node and decides what the node ticks and how it
// answers probes. A Tracker turns ticks into triggers, and a Prober turns probe
// answers into the knowledge that a round is not due. None of the three is safe
// for concurrent use.
//
// Invariants:
//   - A trigger for round r exists only after the raw clocks of a registry
//     majority have reached r's trigger time.
//   - A node's probe answer is never below a round that the node has ticked, in
//     this process or in an earlier one.
package trigger

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// TickSize is the length of an encoded tick: identity, round, signature.
const TickSize = ed25519.PublicKeySize + 8 + ed25519.SignatureSize

// Tick is one registry node's signed statement that Round and all earlier rounds are due.
type Tick struct {
	Node      network.Identity
	Round     network.Round
	Signature network.Signature
}

func computeTickDigest(networkID network.Hash, round network.Round) network.Hash {
	return digest.New("tuvalo/tick/v1").AddFixed(networkID[:]).AddUint64(uint64(round)).Sum()
}

// SignTick returns the tick of the registry node that owns key.
func SignTick(key ed25519.PrivateKey, networkID network.Hash, round network.Round) Tick {
	return Tick{Node: network.GetIdentity(key), Round: round, Signature: network.Sign(key, computeTickDigest(networkID, round))}
}

// EncodeTicks returns the concatenated ticks. A registry node's own tick and a
// relayed trigger have this one format.
func EncodeTicks(ticks ...Tick) []byte {
	encoded := make([]byte, 0, len(ticks)*TickSize)
	for _, tick := range ticks {
		encoded = append(encoded, tick.Node[:]...)
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(tick.Round))
		encoded = append(encoded, tick.Signature[:]...)
	}
	return encoded
}

// ParseTicks reverses EncodeTicks. It verifies no signature.
func ParseTicks(encoded []byte) ([]Tick, error) {
	count := len(encoded) / TickSize
	if len(encoded)%TickSize != 0 || count == 0 || count > network.MaxRegistries {
		return nil, fmt.Errorf("tick message has %d bytes, expected 1 to %d ticks of %d bytes", len(encoded), network.MaxRegistries, TickSize)
	}
	ticks := make([]Tick, count)
	for index := range ticks {
		fields := encoded[index*TickSize:]
		ticks[index] = Tick{
			Node:      network.Identity(fields),
			Round:     network.Round(binary.BigEndian.Uint64(fields[ed25519.PublicKeySize:])),
			Signature: network.Signature(fields[ed25519.PublicKeySize+8:]),
		}
	}
	return ticks, nil
}

// Trigger is verified ticks from a registry majority. Only a Tracker makes one,
// so a function that takes a Trigger cannot be called for a round that is not
// due. The zero value triggers no round. A Trigger is immutable.
type Trigger struct {
	round network.Round
	ticks []Tick
}

// GetRound returns the highest round that the trigger covers.
func (t Trigger) GetRound() network.Round { return t.round }

// Encode returns the trigger's ticks for relay. It is empty for the zero value.
func (t Trigger) Encode() []byte { return EncodeTicks(t.ticks...) }
