package eddsa

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"os"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"
)

type vector struct {
	name    string
	claim   Claim
	isValid bool
}

func deriveScalar(label string) *edwards25519.Scalar {
	hash := sha512.Sum512([]byte(label))
	scalar, _ := new(edwards25519.Scalar).SetUniformBytes(hash[:])
	return scalar
}

func listSmallOrderEncodings() (encodings [][32]byte) {
	for _, key := range slices.SortedFunc(maps.Keys(smallOrderKeys), func(a, b [32]byte) int { return bytes.Compare(a[:], b[:]) }) {
		negated := key
		negated[31] |= 0x80
		encodings = append(encodings, key, negated)
	}
	return encodings
}

// encodePoint returns [scalar]B plus the point that torsion encodes.
func encodePoint(t testing.TB, scalar *edwards25519.Scalar, torsion [32]byte) [32]byte {
	point, err := new(edwards25519.Point).SetBytes(torsion[:])
	require.NoError(t, err)
	return [32]byte(point.Add(point, new(edwards25519.Point).ScalarBaseMult(scalar)).Bytes())
}

// signClaim sets S = nonce + k·secret for the given encodings.
func signClaim(publicKey, commitment [32]byte, secret, nonce *edwards25519.Scalar) Claim {
	claim := Claim{PublicKey: publicKey, Digest: [32]byte{1, 2, 3}}
	copy(claim.Signature[:], commitment[:])
	challenge := claim.computeChallenge()
	copy(claim.Signature[32:], challenge.MultiplyAdd(&challenge, secret, nonce).Bytes())
	return claim
}

// listVectors takes each expected verdict from the way in which the case is constructed, not from Verify.
func listVectors(t testing.TB) []vector {
	secret, nonce, zero, neutral := deriveScalar("secret"), deriveScalar("nonce"), edwards25519.NewScalar(), [32]byte{1}
	publicKey, commitment, offCurve := encodePoint(t, secret, neutral), encodePoint(t, nonce, neutral), [32]byte{2}
	ordinary := signClaim(publicKey, commitment, secret, nonce)
	otherDigest, unreduced := ordinary, ordinary
	otherDigest.Digest[0]++
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	response := unreduced.Signature[32:]
	slices.Reverse(response)
	order.Add(order, new(big.Int).SetBytes(response)).FillBytes(response)
	slices.Reverse(response)
	vectors := []vector{
		{"ordinary", ordinary, true},
		{"other digest", otherDigest, false},
		{"S above the group order", unreduced, false},
		{"R off the curve", signClaim(publicKey, offCurve, secret, zero), false},
		{"A off the curve", signClaim(offCurve, commitment, zero, nonce), false},
	}
	for index, torsion := range listSmallOrderEncodings() {
		for _, added := range []vector{
			{"R of small order", signClaim(publicKey, torsion, secret, zero), true},
			{"R of small order with a wrong S", signClaim(publicKey, torsion, secret, nonce), false},
			{"R of mixed order", signClaim(publicKey, encodePoint(t, nonce, torsion), secret, nonce), true},
			{"A of mixed order", signClaim(encodePoint(t, secret, torsion), commitment, secret, nonce), true},
			{"A of small order", signClaim(torsion, commitment, zero, nonce), false},
		} {
			added.name = fmt.Sprintf("%s, torsion encoding %d", added.name, index)
			vectors = append(vectors, added)
		}
	}
	return vectors
}

func TestVectors(t *testing.T) {
	var records []map[string]any
	for _, v := range listVectors(t) {
		require.Equal(t, v.isValid, v.claim.Verify(), v.name)
		records = append(records, map[string]any{
			"name": v.name, "identity": hex.EncodeToString(v.claim.PublicKey[:]), "valid": v.isValid,
			"digest": hex.EncodeToString(v.claim.Digest[:]), "signature": hex.EncodeToString(v.claim.Signature[:]),
		})
	}
	const path = "../../../testdata/vectors/ed25519.json"
	actual, err := json.MarshalIndent(records, "", "  ")
	require.NoError(t, err)
	if os.Getenv("UPDATE_VECTORS") == "1" {
		require.NoError(t, os.WriteFile(path, append(actual, '\n'), 0o644))
	}
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	require.JSONEq(t, string(expected), string(actual))
}

// TestSmallOrderKeysSignNothing forges a signature for each listed encoding,
// which shows that the encoding has small order and that the standard library accepts it.
func TestSmallOrderKeysSignNothing(t *testing.T) {
	for _, publicKey := range listSmallOrderEncodings() {
		forged := Claim{PublicKey: publicKey, Signature: [64]byte{1}} // R is the neutral element and S is 0.
		for !ed25519.Verify(publicKey[:], forged.Digest[:], forged.Signature[:]) {
			forged.Digest[0]++
			require.NotZero(t, forged.Digest[0], "key %x does not have small order", publicKey)
		}
		require.False(t, forged.Verify())
	}
}
