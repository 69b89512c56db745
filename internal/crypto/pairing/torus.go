package pairing

import (
	"slices"
	"sync"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing/kernel"
)

// Pairing values lie in the cyclotomic subgroup of Fp12, of order p⁴ − p² + 1, which is the torus T6 over Fp2.
// In the tower with w² = v and v³ = ξ = 1 + u, its elements other than 1 are exactly
//
//	z = (b + w³) / (b − w³),  where b = b0 + b1·v + b2·v² and 3ξ·b1·b2 = 3·b0² + ξ.
//
// −ξ/3 is no square, so b1 is never 0, and b0 and b1 determine b2. With c = b1² − b0·b2, d = b2² − b0·b1/ξ
// and m = 2 / (8·b0 + 3·b1·c + 3ξ·b2·d), the quotient expands to
//
//	z = 1 + 3m·(−2·b0 + b1·v + b2·v²) + (3m·c + 2m·v + 3m·d·v²)·w.

// ValueSize is the size of a compressed pairing value: b0 and b1, each as its real and its imaginary part, big-endian.
const ValueSize = 4 * fp.Bytes

var (
	xi        = bls12381.E2{A0: fp.One(), A1: fp.One()}
	xiInverse = *new(bls12381.E2).Inverse(&xi)

	valueBuffers = sync.Pool{New: func() any { return new([GroupSize]bls12381.GT) }}
)

// AppendValues appends the compressed pairing of each point to encoded. The identity gets zeros.
func (f *Fixed) AppendValues(encoded []byte, points []bls12381.G1Affine) []byte {
	values := valueBuffers.Get().(*[GroupSize]bls12381.GT)
	defer valueBuffers.Put(values)
	for group := range slices.Chunk(points, GroupSize) {
		f.Pair(group, values[:len(group)])
		encoded = CompressValues(encoded, values[:len(group)])
	}
	return encoded
}

// CompressValues appends the encodings of cyclotomic values to encoded. The value 1 has none, and gets zeros.
func CompressValues(encoded []byte, values []bls12381.GT) []byte {
	factors := make([]bls12381.E2, 0, GroupSize)
	for i := range values {
		factors = append(factors, triple(values[i].C1.B1))
	}
	kernel.InvertAll2(factors)
	for i := range values {
		var b0, b1 bls12381.E2
		b0.SetOne().Sub(&b0, &values[i].C0.B0).Mul(&b0, &factors[i])
		b1.Double(&values[i].C0.B1).Mul(&b1, &factors[i])
		for _, coordinate := range [...]*fp.Element{&b0.A0, &b0.A1, &b1.A0, &b1.A1} {
			bytes := coordinate.Bytes()
			encoded = append(encoded, bytes[:]...)
		}
	}
	return encoded
}

// DecompressValues decodes ValueSize bytes of encoded into each of values. Every result is cyclotomic, but need not
// be in GT. It is 1 exactly if the encoding is refused: a coordinate is not below p, or b1 is 0.
func DecompressValues(values []bls12381.GT, encoded []byte) {
	DecompressWithParameters(values, make([]bls12381.E6, len(values)), encoded)
}

// DecompressWithParameters is DecompressValues, and also sets parameters[i] to the b of values[i], unless that is 1.
func DecompressWithParameters(values []bls12381.GT, parameters []bls12381.E6, encoded []byte) {
	// Until the last step, C1 of a value holds c and d. A refused encoding has the denominators 0, and so m = 0.
	denominators := slices.Grow(make([]bls12381.E2, 0, 64), len(values))[:len(values)]
	for i := range values {
		parameters[i] = parseCoordinates((*[ValueSize]byte)(encoded[i*ValueSize:]))
		denominators[i] = triple(*denominators[i].MulByNonResidue(&parameters[i].B1))
	}
	kernel.InvertAll2(denominators)
	for i := range values {
		var term bls12381.E2
		b, c, d, denominator := &parameters[i], &values[i].C1.B0, &values[i].C1.B2, &denominators[i]
		b.B2 = triple(*term.Square(&b.B0))
		b.B2.Add(&b.B2, &xi).Mul(&b.B2, denominator)
		c.Square(&b.B1).Sub(c, term.Mul(&b.B0, &b.B2))
		d.Square(&b.B2).Sub(d, term.Mul(&b.B0, &b.B1).Mul(&term, &xiInverse))
		denominator.Mul(&b.B2, d).MulByNonResidue(denominator).Add(denominator, term.Mul(&b.B1, c))
		*denominator = triple(*denominator)
		denominator.Add(denominator, term.Double(&b.B0).Double(&term).Double(&term))
	}
	kernel.InvertAll2(denominators)
	for i := range values {
		var one bls12381.E2
		z, m := &values[i], denominators[i].Double(&denominators[i])
		factor := triple(*m)
		z.C0.MulByE2(&parameters[i], &factor)
		z.C0.B0.Double(&z.C0.B0).Sub(one.SetOne(), &z.C0.B0)
		z.C1.B0.Mul(&z.C1.B0, &factor)
		z.C1.B1.Double(m)
		z.C1.B2.Mul(&z.C1.B2, &factor)
	}
}

// parseCoordinates returns b0 and b1, or zeros if the encoding is refused.
func parseCoordinates(encoded *[ValueSize]byte) (b bls12381.E6) {
	for i, coordinate := range [...]*fp.Element{&b.B0.A0, &b.B0.A1, &b.B1.A0, &b.B1.A1} {
		if coordinate.SetBytesCanonical(encoded[i*fp.Bytes:][:fp.Bytes]) != nil {
			return bls12381.E6{}
		}
	}
	if b.B1.IsZero() {
		return bls12381.E6{}
	}
	return b
}

func triple(x bls12381.E2) (z bls12381.E2) {
	z.Double(&x).Add(&z, &x)
	return z
}
