package eddsa

import (
	"crypto/ed25519"
	"fmt"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"
)

func signClaims(count int) []Claim {
	claims := make([]Claim, count)
	for i := range claims {
		key, digest := ed25519.NewKeyFromSeed(deriveScalar(fmt.Sprint(i)).Bytes()), [32]byte{byte(i)}
		claims[i] = Claim{[32]byte(key[32:]), digest, [64]byte(ed25519.Sign(key, digest[:]))}
	}
	return claims
}

func TestBatchGivesEachVectorItsOwnVerdict(t *testing.T) {
	others := signClaims(2)
	for _, v := range listVectors(t) {
		claims := []Claim{others[0], v.claim, others[1], v.claim}
		require.Equal(t, v.isValid, verifyCombination(claims), v.name)
		require.Equal(t, []bool{true, v.isValid, true, v.isValid}, VerifyBatch(claims), v.name)
	}
}

func TestErrorsOfTwoSignaturesDoNotCancel(t *testing.T) {
	claims, offset := signClaims(2), deriveScalar("offset")
	for i := range claims {
		response, err := new(edwards25519.Scalar).SetCanonicalBytes(claims[i].Signature[32:])
		require.NoError(t, err)
		copy(claims[i].Signature[32:], response.Add(response, offset.Negate(offset)).Bytes())
	}
	require.Equal(t, []bool{false, false}, VerifyBatch(claims))
}

func FuzzVerifiersAgree(f *testing.F) {
	for _, v := range listVectors(f)[:10] {
		f.Add(v.claim.PublicKey[:], v.claim.Signature[:])
	}
	other := signClaims(1)[0]
	f.Fuzz(func(t *testing.T, publicKey, signature []byte) {
		claim := Claim{Digest: [32]byte{1, 2, 3}}
		copy(claim.PublicKey[:], publicKey)
		copy(claim.Signature[:], signature)
		require.Equal(t, claim.Verify(), verifyCombination([]Claim{claim, other}))
		if !HasSmallOrder(claim.PublicKey) && ed25519.Verify(claim.PublicKey[:], claim.Digest[:], claim.Signature[:]) {
			require.True(t, claim.Verify())
		}
	})
}

func BenchmarkVerifyBatch(b *testing.B) {
	for _, count := range []int{1, 2, 4, 8, 32, 128} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			claims := signClaims(count)
			for b.Loop() {
				VerifyBatch(claims)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*count), "µs/signature")
		})
	}
}
