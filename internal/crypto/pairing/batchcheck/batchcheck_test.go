package batchcheck

import (
	"bytes"
	"math/big"
	"slices"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing/kernel"
)

const smallestOrder = 4513

type fixture struct {
	key    *pairing.Fixed
	points []bls12381.G1Affine
	values []bls12381.GT
}

func newFixture(count int) *fixture {
	_, _, generator, key := bls12381.Generators()
	scalars := make(fr.Vector, count)
	scalars.MustSetRandom()
	f := &fixture{pairing.NewFixed(&key), curve.MultiplyByPublicScalars(&generator, scalars), make([]bls12381.GT, count)}
	f.key.Pair(f.points, f.values)
	return f
}

func (f *fixture) addValues(check *Check, terms []Term, encoded []byte) {
	values := make([]bls12381.GT, BatchSize)
	for batch := range slices.Chunk(terms, BatchSize) {
		check.AddValues(batch, encoded, values[:len(batch)])
		encoded = encoded[len(batch)*pairing.ValueSize:]
	}
}

func (f *fixture) listPassedTests(check *Check) (passedTests []int) {
	for test := range TestCount {
		if check.PairSum(test, f.key); check.RunTest(test) {
			passedTests = append(passedTests, test)
		}
	}
	return passedTests
}

func (f *fixture) runCheck(encoded []byte) (passedCount int) {
	check := New()
	f.addValues(check, check.AddPoints(f.points), encoded)
	return len(f.listPassedTests(check))
}

// forEachArithmetic calls run with every kernel that this CPU supports, and with gnark-crypto.
func forEachArithmetic(run func(name string)) {
	original := newProducts
	defer func() { newProducts = original }()
	for _, k := range kernel.Supported {
		newProducts = newKernelArithmetic(k).newProducts
		run(k.Name)
	}
	newProducts = newReferenceArithmetic().newProducts
	run(pairing.Reference)
}

func getCyclotomicOrder() *big.Int {
	square := new(big.Int).Mul(fp.Modulus(), fp.Modulus())
	order := new(big.Int).Mul(square, square)
	return order.Sub(order, square).Add(order, big.NewInt(1))
}

// newElementOfOrder returns a cyclotomic element other than 1 whose order divides order.
func newElementOfOrder(order *big.Int) *bls12381.GT {
	elements, encoded := make([]bls12381.GT, 1), make([]byte, pairing.ValueSize)
	for elements[0].SetOne(); elements[0].IsOne(); {
		encoded[len(encoded)-1]++
		pairing.DecompressValues(elements, encoded)
		elements[0].Exp(elements[0], new(big.Int).Div(getCyclotomicOrder(), order))
	}
	return &elements[0]
}

func TestWeightsDifferModuloEveryOrder(t *testing.T) {
	for divisor := int64(2); divisor <= smallestOrder; divisor++ {
		remainder := new(big.Int).Mod(getCyclotomicOrder(), big.NewInt(divisor))
		require.Equal(t, divisor == smallestOrder, remainder.Sign() == 0, "divisor %d", divisor)
	}
}

func TestWeightsAreFreshAndUseEveryValue(t *testing.T) {
	points := make([]bls12381.G1Affine, 4096)
	distinct, used := map[curve.Weights]bool{}, map[[2]int]bool{}
	for _, term := range append(New().AddPoints(points), New().AddPoints(points)...) {
		distinct[term.weights] = true
		for test, weight := range term.weights {
			used[[2]int{test, int(weight)}] = true
		}
	}
	require.Len(t, distinct, 2*len(points))
	require.Len(t, used, TestCount*256) // This fails with a probability below 10⁻¹⁰.
}

func TestCorrectValuesPass(t *testing.T) {
	for _, count := range []int{0, 1, 9, 300} {
		f := newFixture(count)
		if count > 4 {
			f.points[1], f.points[2], f.points[3] = f.points[0], *new(bls12381.G1Affine).Neg(&f.points[0]), bls12381.G1Affine{}
			f.key.Pair(f.points[:3], f.values[:3]) // The value of the identity stays arbitrary.
		}
		forEachArithmetic(func(name string) {
			require.Equal(t, TestCount, f.runCheck(pairing.CompressValues(nil, f.values)), "%s with %d values", name, count)
		})
	}
}

// The buckets multiply parameters, while the keys derive from the decompressed values, so the two must agree also outside GT.
func TestProductsEqualThoseOfTheDecompressedValues(t *testing.T) {
	f := newFixture(BatchSize)
	for i, cofactor := 0, newElementOfOrder(getCyclotomicOrder()); i < BatchSize; i += 2 {
		f.values[i].Mul(&f.values[i], cofactor)
	}
	encoded := pairing.CompressValues(nil, f.values)
	f.points[3] = bls12381.G1Affine{}
	clear(encoded[5*pairing.ValueSize:][:pairing.ValueSize])
	forEachArithmetic(func(name string) {
		check, values := New(), make([]bls12381.GT, BatchSize)
		terms := check.AddPoints(f.points)
		check.AddValues(terms, encoded, values)
		for test := range TestCount {
			expected := new(bls12381.GT).SetOne()
			for i, term := range terms {
				expected.Mul(expected, new(bls12381.GT).Exp(values[i], big.NewInt(2*int64(term.weights[test])-255)))
			}
			require.Equal(t, *expected, check.products.computeProduct(test), "%s: test %d", name, test)
		}
	})
}

func TestWrongValuesFail(t *testing.T) {
	f := newFixture(BatchSize + 6)
	f.points[7], f.values[7] = f.points[6], f.values[6]
	small, cofactor := newElementOfOrder(big.NewInt(smallestOrder)), newElementOfOrder(new(big.Int).Div(getCyclotomicOrder(), fr.Modulus()))
	lies := map[string][]byte{}
	for name, edit := range map[string]func(z []bls12381.GT){
		"other element of GT":               func(z []bls12381.GT) { z[0].Square(&z[0]) },
		"inverse of the last value":         func(z []bls12381.GT) { z[len(z)-1].Conjugate(&z[len(z)-1]) },
		"component of order 4513":           func(z []bls12381.GT) { z[5].Mul(&z[5], small) },
		"component of large cofactor order": func(z []bls12381.GT) { z[5].Mul(&z[5], cofactor) },
		"errors that cancel":                func(z []bls12381.GT) { z[1].Mul(&z[1], &z[0]); z[BatchSize+1].Div(&z[BatchSize+1], &z[0]) },
		"errors that cancel at one point":   func(z []bls12381.GT) { z[6].Mul(&z[6], small); z[7].Div(&z[7], small) },
		"swapped values":                    func(z []bls12381.GT) { z[2], z[3] = z[3], z[2] },
		"the value 1":                       func(z []bls12381.GT) { z[4].SetOne() },
	} {
		values := slices.Clone(f.values)
		edit(values)
		lies[name] = pairing.CompressValues(nil, values)
	}
	correct := pairing.CompressValues(nil, f.values)
	lies["b1 = 0"], lies["correct value with b0 + p"] = bytes.Clone(correct), bytes.Clone(correct)
	clear(lies["b1 = 0"][pairing.ValueSize/2 : pairing.ValueSize])
	new(big.Int).Add(new(big.Int).SetBytes(correct[:fp.Bytes]), fp.Modulus()).FillBytes(lies["correct value with b0 + p"][:fp.Bytes])
	forEachArithmetic(func(arithmeticName string) {
		for name, encoded := range lies {
			require.Less(t, f.runCheck(encoded), TestCount-2, "%s: %s", arithmeticName, name)
		}
	})
}

// A worker that knew the weights could cancel its errors. That the forgery passes this test and fails the check shows
// that each test compares the weighted product, and has its own weights.
func TestAForgeryForOneTestFailsTheOthers(t *testing.T) {
	f, small := newFixture(2), newElementOfOrder(big.NewInt(smallestOrder))
	for test := range TestCount {
		check, values := New(), slices.Clone(f.values)
		terms := check.AddPoints(f.points)
		getError := func(other Term) *bls12381.GT {
			return new(bls12381.GT).Exp(*small, big.NewInt(2*int64(other.weights[test])-255))
		}
		values[0].Mul(&values[0], getError(terms[1]))
		values[1].Div(&values[1], getError(terms[0]))
		f.addValues(check, terms, pairing.CompressValues(nil, values))
		passedTests := f.listPassedTests(check)
		require.Contains(t, passedTests, test)
		require.Less(t, len(passedTests), TestCount-2)
	}
}

func BenchmarkCheck(b *testing.B) {
	f := newFixture(BatchSize)
	encoded := pairing.CompressValues(nil, f.values)
	b.Run("AddPoints of 64", func(b *testing.B) {
		for check := New(); b.Loop(); {
			check.AddPoints(f.points)
		}
	})
	forEachArithmetic(func(name string) {
		check := New()
		terms := check.AddPoints(slices.Repeat(f.points, 100))
		b.Run(name+"/AddValues of 64", func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				check.AddValues(terms[i%100*BatchSize:][:BatchSize], encoded, f.values)
			}
		})
		b.Run(name+"/product of one test", func(b *testing.B) {
			for b.Loop() {
				check.products.computeProduct(0)
			}
		})
	})
}
