// Package threshold implements threshold BLS signatures with public keys in G1
// and signatures in G2. A round key is the signature on its round number.
//
// Any threshold of valid shares combines to the same bytes. Shares travel
// uncompressed and are only checked to be on the curve; the subgroup check and
// the pairing run once, on the combined value. The package performs no I/O.
package threshold

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The RFC 9380 domain separation tags. The first is that of drand's scheme pedersen-bls-unchained.
const (
	roundTag   = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_NUL_"
	releaseTag = "TUVALO_RELEASE_V1_BLS12381G2_XMD:SHA-256_SSWU_RO_"
	auctionTag = "TUVALO_AUCTION_V1_BLS12381G2_XMD:SHA-256_SSWU_RO_"
)

// Sizes of the encodings, in bytes.
const (
	ShareSize       = curve.UncompressedG2Size
	SecretShareSize = curve.ScalarSize
)

// Message is a value hashed to G2. It is safe for concurrent use.
type Message struct {
	// mapped is the hash before its cofactor is cleared, which is all that VerifyBatch needs.
	mapped bls12381.G2Affine
	point  atomic.Pointer[bls12381.G2Affine]
	// millerLoop is nil until Prepare has run.
	millerLoop atomic.Pointer[millerLoop]
}

// millerLoop is the pairing of key with a message, before its final exponentiation.
type millerLoop struct {
	key   bls12381.G1Affine
	value bls12381.GT
}

// Prepare does the part of a verification under key that needs no signature, which is about a third of it.
func (m *Message) Prepare(key *bls12381.G1Affine) {
	m.millerLoop.Store(&millerLoop{*key, runMillerLoop(key, new(m.GetPoint()))})
}

func runMillerLoop(left *bls12381.G1Affine, right *bls12381.G2Affine) bls12381.GT {
	// MillerLoop fails only for lists that are empty or differ in length.
	value, _ := bls12381.MillerLoop([]bls12381.G1Affine{*left}, []bls12381.G2Affine{*right})
	return value
}

// Preimage is a message before it is hashed.
type Preimage = curve.HashInput

// NewRoundPreimage returns the message whose signature is the key of round.
func NewRoundPreimage(round network.Round) Preimage {
	hash := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(round)))
	return Preimage{Message: hash[:], Tag: roundTag}
}

// NewReleasePreimage returns the message for a digest of network.Chain.ComputeReleaseDigest.
func NewReleasePreimage(digest network.Hash) Preimage {
	return Preimage{Message: digest[:], Tag: releaseTag}
}

// NewAuctionPreimage returns the message whose signature is the key of the auction that has identity.
func NewAuctionPreimage(identity network.Hash) Preimage {
	return Preimage{Message: identity[:], Tag: auctionTag}
}

// HashRound hashes NewRoundPreimage(round).
func HashRound(round network.Round) *Message { return HashAll(NewRoundPreimage(round))[0] }

// HashRounds is HashRound for count rounds from first, in one batch.
func HashRounds(first network.Round, count int) []*Message {
	preimages := make([]Preimage, count)
	for i := range preimages {
		preimages[i] = NewRoundPreimage(first + network.Round(i))
	}
	return HashAll(preimages...)
}

// HashRelease hashes NewReleasePreimage(digest).
func HashRelease(digest network.Hash) *Message { return HashAll(NewReleasePreimage(digest))[0] }

// HashAll hashes each preimage. A batch is faster than single calls.
func HashAll(preimages ...Preimage) []*Message {
	messages := HashAllLazily(preimages...)
	getPoints(messages)
	return messages
}

// HashAllLazily is HashAll, but leaves the half of the work that VerifyBatch does not need to a message's first other use.
func HashAllLazily(preimages ...Preimage) []*Message {
	if len(preimages) == 0 {
		return nil
	}
	points, err := curve.MapAllToCurve(preimages)
	if err != nil {
		panic(err) // Hashing fails only for a tag of more than 255 bytes.
	}
	messages := make([]*Message, len(points))
	for i := range points {
		messages[i] = &Message{mapped: points[i]}
	}
	return messages
}

// GetPoint returns the hashed point.
func (m *Message) GetPoint() bls12381.G2Affine { return getPoints([]*Message{m})[0] }

// getPoints finishes the hashes of messages in one batch.
func getPoints(messages []*Message) []bls12381.G2Affine {
	var unfinished []*Message
	points := make([]bls12381.G2Affine, 0, len(messages))
	for _, message := range messages {
		if message.point.Load() == nil {
			unfinished, points = append(unfinished, message), append(points, message.mapped)
		}
	}
	if len(unfinished) > 0 {
		for i, point := range curve.ClearCofactors(points) {
			unfinished[i].point.Store(&point)
		}
	}
	points = points[:0]
	for _, message := range messages {
		points = append(points, *message.point.Load())
	}
	return points
}

// Share is one keyper's partial signature, a key share or a signature share, as
// an uncompressed G2 point that has not necessarily been validated.
type Share [ShareSize]byte

// SecretShare is a keyper's share of an epoch's secret. It is immutable, and no
// format verb prints its value.
type SecretShare struct {
	scalar *fr.Element
	digits *curve.SecretDigits
}

// ParseSecretShare parses the output of SecretShare.Bytes.
func ParseSecretShare(data []byte) (*SecretShare, error) {
	scalar := new(fr.Element)
	if len(data) != SecretShareSize {
		return nil, fmt.Errorf("secret share has %d bytes, expected %d", len(data), SecretShareSize)
	}
	if scalar.SetBytesCanonical(data) != nil || scalar.IsZero() {
		return nil, errors.New("secret share is zero or not below the group order")
	}
	return newSecretShare(scalar), nil
}

func newSecretShare(scalar *fr.Element) *SecretShare {
	return &SecretShare{scalar: scalar, digits: new(curve.DecomposeSecret(scalar))}
}

// Bytes returns the secret as a big-endian integer.
func (s *SecretShare) Bytes() []byte { return s.scalar.Marshal() }

// Format implements fmt.Formatter.
func (SecretShare) Format(state fmt.State, _ rune) {
	_, _ = io.WriteString(state, "SecretShare(redacted)")
}

// ComputeVerificationKey returns the value that the epoch record holds for this secret share.
func (s *SecretShare) ComputeVerificationKey() network.G1 {
	point := curve.MultiplySecretGenerator(s.scalar)
	return point.Bytes()
}

// Sign returns the keyper's share of the signature on message. The result is
// deterministic, although the computation is blinded.
func (s *SecretShare) Sign(message *Message) Share {
	point := curve.MultiplySecretG2(new(message.GetPoint()), s.digits)
	return point.RawBytes()
}

// SignAll is Sign for each message. A batch is faster than single calls.
func (s *SecretShare) SignAll(messages []*Message) []Share {
	shares := make([]Share, len(messages))
	for i, point := range curve.MultiplyAllSecretG2(getPoints(messages), s.digits) {
		shares[i] = point.RawBytes()
	}
	return shares
}

// Signature is a point of the G2 subgroup: a round key or a release's signature.
// Only Committee.Verify shows that it is valid.
type Signature struct{ point bls12381.G2Affine }

// ParseSignature refuses the identity and every encoding that is not that of a subgroup point.
func ParseSignature(encoded network.G2) (Signature, error) {
	point, err := curve.ParseG2(encoded)
	if err != nil {
		return Signature{}, fmt.Errorf("parse G2 point: %w", err)
	}
	return Signature{point: point}, nil
}

// ParseSignatures is ParseSignature for each encoding. A batch is faster than single calls.
func ParseSignatures(encodings []network.G2) (signatures []Signature, err error) {
	arrays := make([][96]byte, len(encodings))
	for i := range encodings {
		arrays[i] = encodings[i]
	}
	points, err := curve.ParseAllG2(arrays)
	if err != nil {
		return nil, fmt.Errorf("parse G2 point: %w", err)
	}
	for _, point := range points {
		signatures = append(signatures, Signature{point: point})
	}
	return signatures, nil
}

// Bytes returns the compressed encoding.
func (s Signature) Bytes() network.G2 { return s.point.Bytes() }
