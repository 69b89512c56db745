package curve

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"pgregory.net/rapid"
)

// The extreme digits and masks reach every carry and the longest recoding.
func TestBlindedMultiplicationMatchesTheReference(t *testing.T) {
	digit := rapid.OneOf(rapid.SampledFrom([]uint64{0, 1, 2, curveParameter - 2, curveParameter - 1}), rapid.Uint64Max(curveParameter-1))
	mask := rapid.OneOf(rapid.SampledFrom([]uint32{0, 1, math.MaxUint32}), rapid.Uint32())
	rapid.Check(t, func(t *rapid.T) {
		var digits SecretDigits
		var masks [4]uint32
		integer := new(big.Int)
		for index := len(digits) - 1; index >= 0; index-- {
			digits[index], masks[index] = digit.Draw(t, "digit"), mask.Draw(t, "mask")
			integer.Mul(integer, new(big.Int).SetUint64(curveParameter)).Add(integer, new(big.Int).SetUint64(digits[index]))
		}
		var point, expected bls12381.G2Affine
		point.ScalarMultiplicationBase(big.NewInt(rapid.Int64Min(1).Draw(t, "point")))
		secret := new(fr.Element).SetBigInt(integer)
		expected.ScalarMultiplication(&point, ToInteger(secret))
		if actual := multiplyDigits(&point, blindDigits(&digits, masks)); actual != expected {
			t.Fatalf("with the drawn masks: got %v, expected %v", &actual, &expected)
		}
		for _, vector := range listKernels() {
			lanes := [][4]wideDigit{blindDigits(&digits, drawMasks()), blindDigits(&digits, masks)}
			if actual := multiplyAllDigits(vector, []bls12381.G2Affine{point, point}, lanes); actual[0] != expected || actual[1] != expected {
				t.Fatalf("in lanes: got %v, expected %v", actual, &expected)
			}
		}
		if actual := MultiplySecretG2(&point, new(DecomposeSecret(secret))); actual != expected {
			t.Fatalf("with random masks: got %v, expected %v", &actual, &expected)
		}
	})
}

// A column whose distribution depends on the secret would leak it to an observer who averages many signatures.
func TestBlindedColumnsAreUniformForEverySecret(t *testing.T) {
	const sampleCount, valueCount = 8000, 16
	random := rand.New(rand.NewPCG(1, 2))
	secrets := []SecretDigits{{}, {curveParameter - 1, curveParameter - 1, curveParameter - 1, curveParameter - 1}}
	for range 8 {
		secrets = append(secrets, SecretDigits{random.Uint64N(curveParameter), random.Uint64N(curveParameter), random.Uint64N(curveParameter), random.Uint64N(curveParameter)})
	}
	for _, secret := range secrets {
		var counts [columnCount][valueCount]int
		for range sampleCount {
			for position, value := range recodeDigits(blindDigits(&secret, [4]uint32{random.Uint32(), random.Uint32(), random.Uint32(), random.Uint32()})) {
				counts[position][2*value.TableIndex+value.IsNegative]++
			}
		}
		// The highest columns are not uniform, but they follow the masks alone. The tolerance is about six standard deviations.
		for position, frequencies := range counts[:columnCount-8] {
			if low, high := slices.Min(frequencies[:]), slices.Max(frequencies[:]); low < sampleCount/valueCount*3/4 || high > sampleCount/valueCount*5/4 {
				t.Errorf("secret %x: the values of column %d occur %d to %d times, expected about %d", secret, position, low, high, sampleCount/valueCount)
			}
		}
	}
}
