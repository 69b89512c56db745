package eddsa

import (
	"crypto/rand"
	"slices"

	"filippo.io/edwards25519"
)

// coefficientSize random bytes let a false claim pass a batch with probability 2^-128.
const coefficientSize = 16

// VerifyBatch returns the result of Verify for each claim. If all are true, it takes about half of the time.
func VerifyBatch(claims []Claim) []bool {
	if len(claims) > 1 && verifyCombination(claims) {
		return slices.Repeat([]bool{true}, len(claims))
	}
	isValid := make([]bool, len(claims))
	for i := range claims {
		isValid[i] = claims[i].Verify()
	}
	return isValid
}

// verifyCombination checks [8](Σ[z]R + Σ[z·k]A − [Σz·S]B) = 0 with a random z for each claim.
// All terms share their doublings, and the claims of one key share its term.
func verifyCombination(claims []Claim) bool {
	capacity := 1 + 2*len(claims)
	points, scalars := make([]*edwards25519.Point, 1, capacity), make([]*edwards25519.Scalar, 1, capacity)
	points[0], scalars[0] = edwards25519.NewGeneratorPoint(), edwards25519.NewScalar()
	terms := make([]struct {
		point  edwards25519.Point
		scalar edwards25519.Scalar
	}, capacity)
	// addTerm returns the zero scalar of a new term, or nil if encoding is not a point.
	addTerm := func(encoding []byte) *edwards25519.Scalar {
		term := &terms[len(points)]
		if _, err := term.point.SetBytes(encoding); err != nil {
			return nil
		}
		points, scalars = append(points, &term.point), append(scalars, &term.scalar)
		return &term.scalar
	}
	randomness := make([]byte, coefficientSize*len(claims))
	_, _ = rand.Read(randomness) // Read never returns an error.
	keyScalars := make(map[[32]byte]*edwards25519.Scalar, len(claims))
	for i := range claims {
		claim := &claims[i]
		keyScalar, coefficient := keyScalars[claim.PublicKey], addTerm(claim.Signature[:32])
		if keyScalar == nil && !HasSmallOrder(claim.PublicKey) {
			keyScalar = addTerm(claim.PublicKey[:])
			keyScalars[claim.PublicKey] = keyScalar
		}
		var response edwards25519.Scalar
		if _, err := response.SetCanonicalBytes(claim.Signature[32:]); err != nil || keyScalar == nil || coefficient == nil {
			return false
		}
		var encoded [32]byte
		copy(encoded[:coefficientSize], randomness[i*coefficientSize:])
		_, _ = coefficient.SetCanonicalBytes(encoded[:]) // 128 bits are below the group order.
		challenge := claim.computeChallenge()
		keyScalar.MultiplyAdd(coefficient, &challenge, keyScalar)
		scalars[0].MultiplyAdd(coefficient, &response, scalars[0])
	}
	scalars[0].Negate(scalars[0])
	return isSmallOrderPoint(new(edwards25519.Point).VarTimeMultiScalarMult(scalars, points))
}
