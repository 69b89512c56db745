package pairing

import (
	"bytes"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing/kernel"
)

func TestValuesSurviveCompression(t *testing.T) {
	forEachImplementation(t, func(t *testing.T) {
		random := rand.NewChaCha8([32]byte{12})
		fixed, points := NewFixed(drawKey(random)), drawPoints(random, 70)
		points[3] = bls12381.G1Affine{}
		expected, values := make([]bls12381.GT, len(points)), make([]bls12381.GT, len(points))
		fixed.Pair(points, expected)
		encoded := fixed.AppendValues(nil, points)
		require.Equal(t, make([]byte, ValueSize), encoded[3*ValueSize:4*ValueSize])
		DecompressValues(values, encoded)
		require.Equal(t, expected, values)
	})
}

// decompressByDefinition evaluates (b + w³) / (b − w³), or returns 1 for an encoding that must be refused.
func decompressByDefinition(encoded []byte) (z bls12381.GT) {
	var numerator, denominator bls12381.GT
	b := &numerator.C0
	z.SetOne()
	for i, coordinate := range []*fp.Element{&b.B0.A0, &b.B0.A1, &b.B1.A0, &b.B1.A1} {
		integer := new(big.Int).SetBytes(encoded[i*fp.Bytes:][:fp.Bytes])
		if coordinate.SetBigInt(integer); integer.Cmp(fp.Modulus()) >= 0 {
			return z
		}
	}
	if b.B1.IsZero() {
		return z
	}
	three := bls12381.E2{A0: fp.NewElement(3)}
	b.B2.Square(&b.B0).Mul(&b.B2, &three).Add(&b.B2, &xi).Div(&b.B2, &three).Div(&b.B2, &xi).Div(&b.B2, &b.B1)
	numerator.C1.B1.SetOne()
	return *z.Div(&numerator, denominator.Conjugate(&numerator))
}

func requireKernelValues(t *testing.T, k *kernel.Kernel, encoded []byte, expected []bls12381.GT) {
	values := make([]kernel.Value, len(expected))
	k.DecompressValues(values, make([][2]kernel.Packed6, len(values)), encoded)
	for i := range values {
		require.Equal(t, expected[i].Bytes(), values[i], "%s: value %d of %d", k.Name, i, len(values))
	}
}

// The coordinates include the extremes, and runs of ones that end at every bit, and so at each limb's boundary.
func TestKernelsDecompressLikeTheReference(t *testing.T) {
	random := rand.New(rand.NewPCG(15, 0))
	for count := range kernel.MaxValueCount + 1 {
		var encoded []byte
		for range 4 * count {
			var element fp.Element
			ones := new(big.Int).Lsh(big.NewInt(1), random.UintN(fp.Bits))
			ones.Sub(ones, big.NewInt(1))
			choices := []*big.Int{new(big.Int), ones, new(big.Int).Sub(fp.Modulus(), ones), element.SetInt64(random.Int64()).Inverse(&element).BigInt(new(big.Int))}
			encoded = append(encoded, choices[random.IntN(len(choices))].FillBytes(make([]byte, fp.Bytes))...)
		}
		expected := make([]bls12381.GT, count)
		DecompressValues(expected, encoded)
		for _, k := range kernel.Supported {
			requireKernelValues(t, k, encoded, expected)
		}
	}
}

func FuzzDecompressValues(f *testing.F) {
	random := rand.NewChaCha8([32]byte{13})
	valid := NewFixed(drawKey(random)).AppendValues(nil, drawPoints(random, 3))
	f.Add(valid)
	f.Add(make([]byte, ValueSize))
	f.Add(bytes.Repeat([]byte{0xff}, ValueSize))
	f.Add(slices.Concat(valid[:ValueSize/2], make([]byte, ValueSize/2), valid))
	f.Add(append(make([]byte, ValueSize-1), 1))
	for i := range 4 {
		for _, residue := range [][]byte{nil, valid[i*fp.Bytes:][:fp.Bytes]} {
			noncanonical, integer := bytes.Clone(valid), new(big.Int).SetBytes(residue)
			integer.Add(integer, fp.Modulus()).FillBytes(noncanonical[i*fp.Bytes:][:fp.Bytes])
			f.Add(noncanonical)
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		values := make([]bls12381.GT, len(encoded)/ValueSize)
		DecompressValues(values, encoded)
		for _, k := range kernel.Supported {
			requireKernelValues(t, k, encoded, values[:min(len(values), kernel.MaxValueCount)])
		}
		for i, z := range values {
			own := encoded[i*ValueSize:][:ValueSize]
			require.Equal(t, decompressByDefinition(own), z)
			var image, product bls12381.GT
			product.FrobeniusSquare(image.FrobeniusSquare(&z)).Mul(&product, &z)
			require.Equal(t, image, product, "z^(p⁴+1) must equal z^(p²)")
			if !z.IsOne() {
				require.Equal(t, own, CompressValues(nil, values[i:i+1]))
			}
		}
	})
}

func BenchmarkTorus(b *testing.B) {
	random := rand.NewChaCha8([32]byte{14})
	values := make([]bls12381.GT, 64)
	encoded := NewFixed(drawKey(random)).AppendValues(nil, drawPoints(random, len(values)))
	DecompressValues(values, encoded)
	b.Run("decompress 64", func(b *testing.B) {
		for b.Loop() {
			DecompressValues(values, encoded)
		}
	})
	for _, k := range kernel.Supported {
		results, factors := make([]kernel.Value, len(values)), make([][2]kernel.Packed6, len(values))
		b.Run("decompress 64 with "+k.Name, func(b *testing.B) {
			for b.Loop() {
				k.DecompressValues(results, factors, encoded)
			}
		})
	}
	b.Run("compress 16", func(b *testing.B) {
		for b.Loop() {
			CompressValues(encoded[:0], values[:GroupSize])
		}
	})
}
