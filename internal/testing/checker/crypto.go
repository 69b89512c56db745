package checker

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	roundKeyTag  = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_NUL_"
	signatureTag = "TUVALO_RELEASE_V1_BLS12381G2_XMD:SHA-256_SSWU_RO_"
)

// hashFields follows docs/design/cryptography.md: the length-prefixed domain, then the fields.
func hashFields(domain string, fields ...any) []byte {
	hash := sha256.New()
	for _, field := range append([]any{uint64(len(domain)), []byte(domain)}, fields...) {
		if err := binary.Write(hash, binary.BigEndian, field); err != nil {
			panic(err) // Only a field of variable size fails.
		}
	}
	return hash.Sum(nil)
}

// computeMarketID returns what takes the network ID's place in every statement of a gateway.
func (h *History) computeMarketID() network.Hash {
	if h.Market == "" {
		return h.NetworkID
	}
	return network.Hash(hashFields("tuvalo/market/v1", h.NetworkID, uint64(len(h.Market)), []byte(h.Market), h.MarketVersion))
}

func verifyBLS(publicKey network.G1, message []byte, tag string, signature network.G2) error {
	var key bls12381.G1Affine
	var point bls12381.G2Affine
	_, keyErr := key.SetBytes(publicKey[:])
	_, pointErr := point.SetBytes(signature[:])
	hashed, hashErr := bls12381.HashToG2(message, []byte(tag))
	if err := errors.Join(keyErr, pointErr, hashErr); err != nil {
		return err
	}
	_, _, generator, _ := bls12381.Generators()
	valid, err := bls12381.PairingCheck([]bls12381.G1Affine{key, *generator.Neg(&generator)}, []bls12381.G2Affine{hashed, point})
	if err != nil || !valid || key.IsInfinity() {
		return errors.New("pairing check failed")
	}
	return nil
}

func (h *History) verifyRelease(assignment *Assignment, release network.Release) error {
	if release.Epoch != assignment.Epoch {
		return fmt.Errorf("epoch is %d, but the round is assigned to epoch %d", release.Epoch, assignment.Epoch)
	}
	identity := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(release.Round)))
	if err := verifyBLS(assignment.PublicKey, identity[:], roundKeyTag, release.Key); err != nil {
		return fmt.Errorf("key: %w", err)
	}
	triggerMillis := uint64(h.GetTriggerTime(release.Round)) / uint64(time.Millisecond)
	message := hashFields("tuvalo/release/v1", h.NetworkID, release.Epoch, release.Round, triggerMillis, release.Key)
	if err := verifyBLS(assignment.PublicKey, message, signatureTag, release.Signature); err != nil {
		return fmt.Errorf("signature: %w", err)
	}
	return nil
}

func (h *History) verifyAttestation(assignment *Assignment, release network.Release, attestation network.Attestation) bool {
	message := hashFields("tuvalo/attestation/v1", h.NetworkID, release.Epoch, release.Round, release.Key, release.Signature, attestation.HeldAtMillis)
	if attestation.Batch != "" {
		message = h.computeBatchMessage(release, attestation)
	}
	return int(attestation.Keyper) < len(assignment.Keypers) &&
		ed25519.Verify(assignment.Keypers[attestation.Keyper][:], message, attestation.Signature[:])
}

// computeBatchMessage returns nil for a witness that ends early.
func (h *History) computeBatchMessage(release network.Release, attestation network.Attestation) []byte {
	witness := bytes.NewBufferString(string(attestation.Batch))
	index, _ := witness.ReadByte() // The witness is not empty.
	count, countErr := witness.ReadByte()
	period, err := binary.ReadUvarint(witness)
	firstTime := attestation.HeldAtMillis
	for later := byte(1); later < count && err == nil; later++ {
		var deviation int64
		if deviation, err = binary.ReadVarint(witness); later <= index {
			firstTime -= period + uint64(deviation)
		}
	}
	if countErr != nil || err != nil || index >= count {
		return nil
	}
	times := []byte(attestation.Batch[1 : len(attestation.Batch)-witness.Len()])
	node := hashFields("tuvalo/attested-release/v1", release.Epoch, release.Round, release.Key, release.Signature)
	for sibling := range slices.Chunk(witness.Bytes(), sha256.Size) {
		pair := [][]byte{node, sibling}
		slices.SortFunc(pair, bytes.Compare)
		parent := sha256.Sum256(slices.Concat([]byte{1}, pair[0], pair[1]))
		node = parent[:]
	}
	return hashFields("tuvalo/attestation-batch/v1", h.NetworkID, release.Round-network.Round(index), node, firstTime, uint64(len(times)), times)
}
