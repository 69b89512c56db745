package kernel

import (
	"slices"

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
