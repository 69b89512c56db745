package kernel

import (
	"slices"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// InvertAll is fp.BatchInvert in place, and does not allocate for up to 64 values. Zeros stay zero.
func InvertAll(values []fp.Element) {
	prefixes, product := make([]fp.Element, 0, 64), fp.One()
	for i := range values {
		if prefixes = append(prefixes, product); !values[i].IsZero() {
			product.Mul(&product, &values[i])
		}
	}
	product.Inverse(&product)
	for i, value := range slices.Backward(values) {
		if !value.IsZero() {
			values[i].Mul(&prefixes[i], &product)
			product.Mul(&product, &value)
		}
	}
}

// InvertAll2 is InvertAll for Fp2, with one inversion in Fp. Zeros stay zero.
func InvertAll2(values []bls12381.E2) {
	norms := make([]fp.Element, 0, 64)
	for i := range values {
		var norm, square fp.Element
		norms = append(norms, *norm.Square(&values[i].A0).Add(&norm, square.Square(&values[i].A1)))
	}
	InvertAll(norms)
	for i := range values {
		values[i].Conjugate(&values[i]).MulByElement(&values[i], &norms[i])
	}
}
