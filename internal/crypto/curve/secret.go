package curve

import (
	"crypto/rand"
	"math/big"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// NewScalar returns a uniform scalar from the operating system's generator.
func NewScalar() fr.Element {
	var wide [64]byte
	_, _ = rand.Read(wide[:]) // Read never returns an error.
	return ReduceScalar(wide)
}

// ToInteger returns the canonical integer of scalar.
func ToInteger(scalar *fr.Element) *big.Int { return scalar.BigInt(new(big.Int)) }

// splitSecret returns two integers that sum to secret. Each alone is uniform, so
// the running time of a multiplication by either does not depend on secret.
func splitSecret(secret *fr.Element) (first, second *big.Int) {
	mask := NewScalar()
	return ToInteger(&mask), ToInteger(new(fr.Element).Sub(secret, &mask))
}

// MultiplySecretG1 returns secret·point for a point of the subgroup, with a fresh split of secret.
func MultiplySecretG1(point *bls12381.G1Affine, secret *fr.Element) (product bls12381.G1Affine) {
	first, second := splitSecret(secret)
	var base, left, right bls12381.G1Jac
	base.FromAffine(point)
	product.FromJacobian(left.ScalarMultiplication(&base, first).AddAssign(right.ScalarMultiplication(&base, second)))
	return product
}

// MultiplySecretGenerator returns secret·G1 with a fresh split of secret. It is
// for a secret that is used more than once.
func MultiplySecretGenerator(secret *fr.Element) (product bls12381.G1Affine) {
	mask := NewScalar()
	left, right := multiplyGenerator(&mask), multiplyGenerator(new(fr.Element).Sub(secret, &mask))
	product.FromJacobian(left.AddAssign(&right))
	return product
}
