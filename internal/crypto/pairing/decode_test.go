package pairing

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

func encodePoints(points []bls12381.G1Affine) [][48]byte {
	encoded := make([][48]byte, len(points))
	for i := range points {
		encoded[i] = points[i].Bytes()
	}
	return encoded
}

func encodeX(x *big.Int) (encoded [48]byte) {
	x.FillBytes(encoded[:])
	encoded[0] |= 0x80
	return encoded
}

// multiplyPoint is correct outside the subgroup, where gnark-crypto's endomorphism method is not.
func multiplyPoint(point *bls12381.G1Affine, scalar *big.Int) (result bls12381.G1Affine) {
	var total bls12381.G1Jac
	for i := scalar.BitLen() - 1; i >= 0; i-- {
		if total.DoubleAssign(); scalar.Bit(i) == 1 {
			total.AddMixed(point)
		}
	}
	return *result.FromJacobian(&total)
}

// listTorsionPoints returns a point of each prime order that divides the cofactor. The smallest reach
// the exceptional cases of the addition formulas.
func listTorsionPoints(random *rand.ChaCha8) (points []bls12381.G1Affine) {
	primes := []int64{3, 11, 10177, 859267, 52437899}
	exponent := fr.Modulus()
	for _, prime := range primes {
		exponent.Mul(exponent, big.NewInt(prime))
	}
	for len(points) < len(primes) {
		var point bls12381.G1Affine
		point.X.SetBigInt(drawScalar(random))
		ySquared := fp.NewElement(4)
		if point.Y.Sqrt(ySquared.Add(&ySquared, new(fp.Element).Exp(point.X, big.NewInt(3)))) == nil {
			continue
		}
		if point = multiplyPoint(&point, new(big.Int).Div(exponent, big.NewInt(primes[len(points)]))); !point.IsInfinity() {
			points = append(points, point)
		}
	}
	return points
}

// findOffCurveSubgroupX returns an x that is off the curve but passes the subgroup test. The square root
// exponentiation gives y² = -(x³ + 4) for it, and that (x, y) is the image (tX, t^1.5·Y) of a G1 point
// on an isomorphic curve.
func findOffCurveSubgroupX(random *rand.ChaCha8) [48]byte {
	for {
		point := drawPoints(random, 1)[0]
		var cube, t fp.Element
		cube.Exp(point.X, big.NewInt(3)).Add(&cube, t.Square(&point.Y)).Div(t.SetInt64(-4), &cube)
		if t.Cbrt(&cube) != nil && t.Legendre() == 1 {
			return encodeX(t.Mul(&t, &point.X).BigInt(new(big.Int)))
		}
	}
}

func listInvalidEncodings(random *rand.ChaCha8) [][48]byte {
	invalid := [][48]byte{{}, {0xc0}, {0xe0}, {0x40}, {0xc0, 47: 1}, findOffCurveSubgroupX(random)}
	for offset := range int64(8) {
		invalid = append(invalid, encodeX(big.NewInt(offset)), encodeX(new(big.Int).Add(fp.Modulus(), big.NewInt(offset-4))))
	}
	for _, torsion := range listTorsionPoints(random) {
		shifted := new(bls12381.G1Affine).Add(&torsion, &drawPoints(random, 1)[0])
		invalid = append(invalid, torsion.Bytes(), new(bls12381.G1Affine).Neg(&torsion).Bytes(), shifted.Bytes())
	}
	for _, point := range drawPoints(random, 16) {
		for _, flags := range []byte{0x00, 0x20, 0x40, 0x60, 0xc0, 0xe0} {
			encoded := point.Bytes()
			encoded[0] = encoded[0]&0x1f | flags
			invalid = append(invalid, encoded)
		}
		if x := point.X.BigInt(new(big.Int)); x.Add(x, fp.Modulus()).BitLen() <= fp.Bits {
			invalid = append(invalid, encodeX(x))
		}
		invalid = append(invalid, encodeX(drawScalar(random)))
	}
	return invalid
}

func TestDecodePointsAcceptsValidPointsAtEveryLength(t *testing.T) {
	forEachImplementation(t, func(t *testing.T) {
		random := rand.NewChaCha8([32]byte{5})
		for count := range 26 {
			expected := drawPoints(random, count)
			points, valid := make([]bls12381.G1Affine, count), make([]bool, count)
			DecodePoints(encodePoints(expected), points, valid)
			if !slices.Equal(points, expected) || slices.Contains(valid, false) {
				t.Errorf("%d points do not decode to themselves: valid is %v", count, valid)
			}
		}
	})
}

func TestDecodePointsRefusesOnlyTheInvalidPoint(t *testing.T) {
	forEachImplementation(t, func(t *testing.T) {
		random := rand.NewChaCha8([32]byte{6})
		neighbors := drawPoints(random, 9)
		for i, invalid := range listInvalidEncodings(random) {
			index := i % len(neighbors)
			encoded, expected := encodePoints(neighbors), slices.Clone(neighbors)
			encoded[index], expected[index] = invalid, bls12381.G1Affine{}
			points, valid := slices.Clone(neighbors), slices.Repeat([]bool{true}, len(neighbors))
			DecodePoints(encoded, points, valid)
			if !slices.Equal(points, expected) || slices.Index(valid, false) != index || slices.Contains(valid[index+1:], false) {
				t.Errorf("%x at index %d: valid is %v, or a point is wrong", invalid, index, valid)
			}
		}
	})
}

func FuzzDecodePoints(f *testing.F) {
	random := rand.NewChaCha8([32]byte{7})
	neighbors := encodePoints(drawPoints(random, 2))
	for _, encoded := range slices.Concat(neighbors, listInvalidEncodings(random)[:40]) {
		f.Add(encoded[:])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		forEachImplementation(t, func(t *testing.T) {
			encoded := slices.Clone(neighbors)
			for ; len(data) >= 48 && len(encoded) < 20; data = data[48:] {
				encoded = append(encoded, [48]byte(data))
			}
			points, valid := make([]bls12381.G1Affine, len(encoded)), make([]bool, len(encoded))
			DecodePoints(encoded, points, valid)
			for i := range encoded {
				if point, isValid := decodeReference(&encoded[i]); points[i] != point || valid[i] != isValid {
					t.Errorf("%x gives %v and %v, expected %v and %v", encoded[i], &points[i], valid[i], &point, isValid)
				}
			}
		})
	})
}

func BenchmarkDecodePoints(b *testing.B) {
	for _, count := range []int{1, 2, 8, 64} {
		points, valid := drawPoints(rand.NewChaCha8([32]byte{}), count), make([]bool, count)
		encoded := encodePoints(points)
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				DecodePoints(encoded, points, valid)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*count), "µs/point")
		})
	}
}
