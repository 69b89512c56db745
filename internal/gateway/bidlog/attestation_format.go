package bidlog

import (
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// An archive record of attestations is a sequence of them, and an item of commandAttest is a round (8) and one.
//
//	single:  keyper (2) | time (8) | signature (64)
//	batch:   keyper (2) with batchFlag | first time (8) | signature (64) | size (1) | network.BatchWitness without a path

// BatchFormat is the group's first format whose members can apply the attestation of a batch.
const BatchFormat = 5

// PrefixFormat is the group's first format whose members can read a keyper's attestations of several prefixes of one batch.
const PrefixFormat = 6

const (
	// attestationSize is that of a single attestation.
	attestationSize = 2 + 8 + len(network.Signature{})
	// batchFlag is in an attestation's first byte. No index below network.MaxKeypers has it.
	batchFlag = 0x80
)

func appendAttestation(buffer []byte, attestation *network.Attestation) []byte {
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(attestation.Keyper))
	buffer = append(statekv.AppendUint64(buffer, attestation.HeldAtMillis), attestation.Signature[:]...)
	if attestation.Batch != "" {
		buffer[start] |= batchFlag
		buffer = append(append(buffer, byte(len(attestation.Batch))), attestation.Batch...)
	}
	return buffer
}

// measureAttestation returns the size of the attestation at the start of encoded, or 0 if that is not whole.
func measureAttestation(encoded []byte) int {
	switch {
	case len(encoded) < attestationSize:
		return 0
	case encoded[0]&batchFlag == 0:
		return attestationSize
	case len(encoded) == attestationSize || encoded[attestationSize] == 0 || len(encoded) <= attestationSize+int(encoded[attestationSize]):
		return 0
	}
	return attestationSize + 1 + int(encoded[attestationSize])
}

// splitAttestations yields the encoding of each whole attestation.
func splitAttestations(encoded []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := encoded; ; {
			size := measureAttestation(rest)
			if size == 0 || !yield(rest[:size]) {
				return
			}
			rest = rest[size:]
		}
	}
}

// truncateAttestations returns the longest prefix of whole attestations that has at most maxSize bytes.
func truncateAttestations(encoded []byte, maxSize int) []byte {
	size := 0
	for attestation := range splitAttestations(encoded) {
		if size+len(attestation) > maxSize {
			break
		}
		size += len(attestation)
	}
	return encoded[:size]
}

func decodeKeyper(attestation []byte) network.KeyperIndex {
	return network.KeyperIndex(binary.BigEndian.Uint16(attestation) &^ (batchFlag << 8))
}

func decodeAttestation(encoded []byte) network.Attestation {
	return network.Attestation{
		Keyper: decodeKeyper(encoded), HeldAtMillis: binary.BigEndian.Uint64(encoded[2:]), Signature: network.Signature(encoded[10:]),
		Batch: network.BatchWitness(encoded[min(attestationSize+1, len(encoded)):]),
	}
}

func decodeAttestations(encoded []byte) []network.Attestation {
	attestations := make([]network.Attestation, 0, len(encoded)/attestationSize)
	for attestation := range splitAttestations(encoded) {
		attestations = append(attestations, decodeAttestation(attestation))
	}
	return attestations
}

// dropRepeatedKeypers returns, in order, each encoded attestation that covers more rounds than the earlier ones of its keyper.
func dropRepeatedKeypers(encoded []byte) []byte {
	kept, roundCounts := make([]byte, 0, len(encoded)), make(map[network.KeyperIndex]byte, len(encoded)/attestationSize)
	for attestation := range splitAttestations(encoded) {
		roundCount := byte(1)
		if witness := attestation[min(attestationSize+1, len(attestation)):]; len(witness) > 1 {
			roundCount = max(witness[1], 1)
		}
		if keyper := decodeKeyper(attestation); roundCount > roundCounts[keyper] {
			roundCounts[keyper] = roundCount
			kept = append(kept, attestation...)
		}
	}
	return kept
}

// FindSigners returns the indexes in stored of each keyper's first attestation that covers the round at roundIndex of their batch.
// stored is a result of ReadAttestations, so the first threshold of them make that round's proof.
func FindSigners(stored []network.Attestation, roundIndex int) (indexes []int) {
	isSigner := make(map[network.KeyperIndex]bool, len(stored))
	for index, attestation := range stored {
		if !isSigner[attestation.Keyper] && (roundIndex == 0 || attestation.Batch.GetRoundCount() > roundIndex) {
			isSigner[attestation.Keyper] = true
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// checkRecordOrder refuses items that would make a record which starts with a single attestation and has that of a batch.
// Such a record can have the size of an insertion.
func checkRecordOrder(items []RoundAttestation) error {
	for index := 1; index < len(items); index++ {
		if previous, item := items[index-1], items[index]; previous.Round == item.Round && previous.Attestation.Batch == "" && item.Attestation.Batch != "" {
			return fmt.Errorf("a single attestation of round %d precedes that of a batch, expected the reverse order", item.Round)
		}
	}
	return nil
}

func encodeAttestCommand(items []RoundAttestation) []byte {
	command := append(make([]byte, 0, 1+len(items)*(8+attestationSize)), commandAttest)
	for index := range items {
		command = appendAttestation(statekv.AppendUint64(command, items[index].Round), &items[index].Attestation)
	}
	return command
}

// decodeAttestCommand returns nil if body is not a whole number of items.
func decodeAttestCommand(body []byte) []RoundAttestation {
	items := make([]RoundAttestation, 0, len(body)/(8+attestationSize))
	for len(body) > 0 {
		size := measureAttestation(body[min(8, len(body)):])
		if size == 0 {
			return nil
		}
		items, body = append(items, RoundAttestation{statekv.DecodeRound(body), decodeAttestation(body[8:][:size])}), body[8+size:]
	}
	return items
}
