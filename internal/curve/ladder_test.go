package curve

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"pgregory.net/rapid"
)

// The extreme digits and masks reach every carry and the longest recoding.
func TestBlindedMultiplicationMatchesTheReference(t *testing.T) {
	digit := rapid.OneOf(rapid.SampledFrom([]uint64{0, 1, 2, seed - 2, seed - 1}), rapid.Uint64Max(seed-1))
	mask := rapid.OneOf(rapid.SampledFrom([]uint32{0, 1, math.MaxUint32}), rapid.Uint32())
	rapid.Check(t, func(t *rapid.T) {
		var digits SecretDigits
		var masks [4]uint32
		integer := new(big.Int)
		for index := len(digits) - 1; index >= 0; index-- {
			digits[index], masks[index] = digit.Draw(t, "digit"), mask.Draw(t, "mask")
			integer.Mul(integer, new(big.Int).SetUint64(seed)).Add(integer, new(big.Int).SetUint64(digits[index]))
		}
		var point, expected bls12381.G2Affine
		point.ScalarMultiplicationBase(big.NewInt(rapid.Int64Min(1).Draw(t, "point")))
		secret := new(fr.Element).SetBigInt(integer)
		expected.ScalarMultiplication(&point, ToInteger(secret))
		if actual := multiplyDigits(&point, blindDigits(&digits, masks)); actual != expected {
			t.Fatalf("with the drawn masks: got %v, expected %v", &actual, &expected)
		}
		if actual := MultiplySecretG2(&point, new(DecomposeSecret(secret))); actual != expected {
			t.Fatalf("with random masks: got %v, expected %v", &actual, &expected)
		}
	})
}

func TestBlindingVariesEveryColumn(t *testing.T) {
	secret, random := DecomposeSecret(new(NewScalar())), rand.New(rand.NewPCG(1, 2))
	var seen [columnCount]map[column]bool
	for range 2000 {
		for position, value := range recodeDigits(blindDigits(&secret, [4]uint32{random.Uint32(), random.Uint32(), random.Uint32(), random.Uint32()})) {
			if seen[position] == nil {
				seen[position] = map[column]bool{}
			}
			seen[position][value] = true
		}
	}
	// The last two columns have a fixed sign, and the first depends on the parity of the digits.
	for position := 1; position < columnCount-2; position++ {
		if len(seen[position]) != 16 {
			t.Errorf("column %d took %d of its 16 values", position, len(seen[position]))
		}
	}
}
