package batchcheck

import (
	"bytes"
	"encoding/binary"
	"math/big"
	"slices"
	"sync"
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
	values := make([]kernel.Value, BatchSize)
	for batch := range slices.Chunk(terms, BatchSize) {
		check.AddValues(batch, encoded, values[:len(batch)])
		encoded = encoded[len(batch)*pairing.ValueSize:]
	}
}

func (f *fixture) listFailedTests(check *Check) (failedTests []int) {
	check.PairSum(f.key)
	for shard := range check.Start(0) {
		check.RunTest(shard)
	}
	for test, result := range check.results {
		if result == nil {
			failedTests = append(failedTests, test)
		}
	}
	return failedTests
}

func (f *fixture) runCheck(check *Check, encoded []byte) (hasPassed bool) {
	f.addValues(check, check.AddPoints(f.points), encoded)
	f.listFailedTests(check)
	return check.HasPassed()
}

// valueCounts has a count for each result of chooseTestCount.
var valueCounts = []int{0, 1 << 14, LargeValueCount}

func newCheck(valueCount int) *Check {
	check := New()
	check.Start(valueCount)
	return check
}

// getValue returns the number that d stands for in weights.
func getValue(d digit, weights curve.Weights) *big.Int {
	value := new(big.Int).SetUint64(binary.LittleEndian.Uint64(weights[:]) >> d.offset & (1<<d.width - 1))
	return value.Lsh(value, 1).Sub(value, new(big.Int).SetUint64(1<<d.width-1))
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

// IsInSubGroup tests z^p = z^x, for the seed x.
func TestOnlyGTPassesTheMembershipTest(t *testing.T) {
	exponent := new(big.Int).Add(fp.Modulus(), new(big.Int).SetUint64(0xd201000000010000))
	require.Equal(t, fr.Modulus(), exponent.GCD(nil, nil, exponent, getCyclotomicOrder()))
}

// The tests see a digit modulo 4513, and the sign of a wide one. Any two values must differ in that.
func TestDigitsPartitionTheWeightAndDifferModuloTheSmallestOrder(t *testing.T) {
	for count := minTestCount; count <= maxTestCount; count++ {
		offset := 0
		for _, d := range splitWeight(count) {
			require.Equal(t, offset, d.offset)
			offset += d.width
			seen := map[[2]int]bool{}
			for bits := range uint64(1) << d.width {
				weights := curve.Weights(binary.LittleEndian.AppendUint64(nil, bits<<d.offset|^((1<<d.width-1)<<d.offset)))
				j, isNegative := d.getBucket(&weights)
				value := (2*j + 1) * (1 - 2*isNegative)
				require.Equal(t, getValue(d, weights).Int64(), int64(value))
				if d.width <= maxPlainWidth {
					isNegative = 0
				}
				seen[[2]int{(value + 2*smallestOrder) % smallestOrder, isNegative}] = true
			}
			require.Len(t, seen, 1<<d.width)
		}
		require.Equal(t, 64, offset)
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
	require.Len(t, used, weightSize*256) // This fails with a probability below 10⁻¹⁰.
}

func TestCorrectValuesPass(t *testing.T) {
	for _, count := range []int{0, 1, 9, 300} {
		f := newFixture(count)
		if count > 4 {
			f.points[1], f.points[2], f.points[3] = f.points[0], *new(bls12381.G1Affine).Neg(&f.points[0]), bls12381.G1Affine{}
			f.key.Pair(f.points[:3], f.values[:3]) // The value of the identity stays arbitrary.
		}
		forEachArithmetic(func(name string) {
			for _, valueCount := range valueCounts {
				require.True(t, f.runCheck(newCheck(valueCount), pairing.CompressValues(nil, f.values)), "%s with %d values", name, count)
			}
		})
	}
}

func TestConcurrentValuesPass(t *testing.T) {
	f := newFixture(BatchSize)
	encoded := pairing.CompressValues(nil, f.values)
	for _, valueCount := range valueCounts {
		check := newCheck(valueCount)
		var tasks sync.WaitGroup
		for range 4*maxShardCount + 1 {
			tasks.Go(func() { f.addValues(check, check.AddPoints(f.points), encoded) })
		}
		tasks.Wait()
		for shard := range check.Start(0) {
			tasks.Go(func() { check.RunTest(shard) })
		}
		check.PairSum(f.key)
		tasks.Wait()
		require.True(t, check.HasPassed(), "%d values", valueCount)
	}
}

func TestValuesWaitInAQueueWhileAShardIsLocked(t *testing.T) {
	f, check := newFixture(maxQueueLength+1), New()
	check.Start(0)
	products := newReferenceArithmetic().newProducts(check.digits).(*bucketProducts[bls12381.GT, bls12381.GT])
	check.products = products
	terms, encoded := check.AddPoints(f.points), pairing.CompressValues(nil, f.values)
	addValue := func(i int) { f.addValues(check, terms[i:i+1], encoded[i*pairing.ValueSize:]) }
	products.shards[1].mutex.Lock()
	for i := range maxQueueLength {
		addValue(i)
	}
	require.Len(t, products.shards[1].queue, maxQueueLength)
	var overflow sync.WaitGroup
	products.shards[2].mutex.Lock() // The last value stays in this queue until RunTest.
	overflow.Go(func() { addValue(maxQueueLength) })
	products.shards[1].mutex.Unlock()
	overflow.Wait()
	products.shards[2].mutex.Unlock()
	check.Allocate()
	require.Empty(t, f.listFailedTests(check))
	require.True(t, check.HasPassed())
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
		check, values := newCheck(0), make([]kernel.Value, BatchSize)
		terms := check.AddPoints(f.points)
		check.AddValues(terms, encoded, values)
		for test, d := range check.digits {
			expected := new(bls12381.GT).SetOne()
			for i, term := range terms {
				var value bls12381.GT
				require.NoError(t, value.SetBytes(values[i][:]))
				expected.Mul(expected, value.Exp(value, getValue(d, term.weights)))
			}
			product := new(check.products.foldShard(test)).computeWeightedProduct()
			require.Equal(t, expected, divideByConjugate(product), "%s: test %d", name, test)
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
			for _, valueCount := range valueCounts {
				require.False(t, f.runCheck(newCheck(valueCount), encoded), "%s with %d values: %s", arithmeticName, valueCount, name)
			}
		}
	})
}

// forge sends two wrong values whose errors, powers of base, cancel under the bits of d. A worker that knew the weights could.
func (f *fixture) forge(check *Check, base *bls12381.GT, d digit) (failedTests []int) {
	terms, values := check.AddPoints(f.points), slices.Clone(f.values)
	for i := 0; i < len(values); i += 2 {
		values[i].Mul(&values[i], new(bls12381.GT).Exp(*base, getValue(d, terms[i+1].weights)))
		values[i+1].Div(&values[i+1], new(bls12381.GT).Exp(*base, getValue(d, terms[i].weights)))
	}
	f.addValues(check, terms, pairing.CompressValues(nil, values))
	return f.listFailedTests(check)
}

// That the forgery passes its test and fails the check shows that each test has the weighted product, and bits of its own.
func TestAForgeryForOneTestFailsTheOthers(t *testing.T) {
	f, small := newFixture(2), newElementOfOrder(big.NewInt(smallestOrder))
	for _, valueCount := range valueCounts {
		for test, d := range newCheck(valueCount).digits {
			check := newCheck(valueCount)
			if failedTests := f.forge(check, small, d); d.width <= maxPlainWidth {
				require.NotContains(t, failedTests, test)
			}
			require.False(t, check.HasPassed())
		}
	}
}

func TestEachPartOfTheCheckStopsAForgeryThatPassesTheOther(t *testing.T) {
	f, small, weight := newFixture(2), newElementOfOrder(big.NewInt(smallestOrder)), digit{0, 64}
	forEachArithmetic(func(name string) {
		for _, valueCount := range valueCounts {
			check := newCheck(valueCount)
			require.Empty(t, f.forge(check, &f.values[0], weight), name)
			require.True(t, check.HasPassed(), "%s: the pairing must see exactly the 64-bit weights", name)

			check = newCheck(valueCount)
			require.NotEmpty(t, f.forge(check, small, weight), name)
			require.False(t, check.HasPassed(), name)

			check = newCheck(valueCount)
			require.Empty(t, f.forge(check, &f.values[0], digit{0, 48}), name)
			require.False(t, check.HasPassed(), name)
		}
	})
}

// The verdict fails if one test does, but its bound needs all. The two errors cancel
// in the tests of the signs, and every digit of their weights differs by 2.
func TestEveryDigitHasItsOwnMembershipTest(t *testing.T) {
	f, small := newFixture(2), newElementOfOrder(big.NewInt(smallestOrder))
	f.values[0].Mul(&f.values[0], small)
	f.values[1].Div(&f.values[1], small)
	forEachArithmetic(func(name string) {
		for _, valueCount := range valueCounts {
			check := newCheck(valueCount)
			terms, lowestBits := check.AddPoints(f.points), uint64(0)
			for _, d := range check.digits {
				lowestBits |= 1 << d.offset
			}
			binary.LittleEndian.PutUint64(terms[0].weights[:], ^uint64(0))
			binary.LittleEndian.PutUint64(terms[1].weights[:], ^lowestBits)
			f.addValues(check, terms, pairing.CompressValues(nil, f.values))
			require.Len(t, f.listFailedTests(check), len(check.digits), "%s with %d values", name, valueCount)
		}
	})
}

// An error of order 4513 vanishes under the digit 4513, which a digit of 13 bits can be.
func TestTheSignOfAWideDigitHasItsOwnTest(t *testing.T) {
	f := newFixture(1)
	f.values[0].Mul(&f.values[0], newElementOfOrder(big.NewInt(smallestOrder)))
	forEachArithmetic(func(name string) {
		check := newCheck(1 << 16)
		terms, bits := check.AddPoints(f.points), uint64(0)
		for _, d := range check.digits {
			bits |= (smallestOrder + 1<<13 - 1) / 2 & (1<<d.width - 1) << d.offset
		}
		binary.LittleEndian.PutUint64(terms[0].weights[:], bits)
		require.Equal(t, int64(smallestOrder), getValue(check.digits[1], terms[0].weights).Int64())
		f.addValues(check, terms, pairing.CompressValues(nil, f.values))
		require.Len(t, f.listFailedTests(check), minTestCount, name)
	})
}

func BenchmarkCheck(b *testing.B) {
	f := newFixture(BatchSize)
	encoded, values := pairing.CompressValues(nil, f.values), make([]kernel.Value, BatchSize)
	b.Run("AddPoints of 64", func(b *testing.B) {
		for check := New(); b.Loop(); {
			check.AddPoints(f.points)
		}
	})
	forEachArithmetic(func(name string) {
		check := newCheck(0)
		terms := check.AddPoints(slices.Repeat(f.points, 100))
		b.Run(name+"/AddValues of 64", func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				check.AddValues(terms[i%100*BatchSize:][:BatchSize], encoded, values)
			}
		})
		b.Run(name+"/RunTest", func(b *testing.B) {
			for b.Loop() {
				check.RunTest(0)
			}
		})
	})
}
