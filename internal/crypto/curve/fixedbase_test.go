package curve

import (
	"math/big"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/stretchr/testify/require"
)

func TestFixedBaseMultiplesEqualThoseOfTheLibrary(t *testing.T) {
	var scalars []fr.Element
	for value := int64(-64); value <= 64; value++ {
		// 0 makes the last addition cancel, and 58·2^250 makes it a doubling.
		top := new(big.Int).Lsh(big.NewInt(value), windowBits*(windowCount-1))
		scalars = append(scalars, *new(fr.Element).SetInt64(value), *new(fr.Element).SetBigInt(top), NewScalar())
	}
	base := MultiplyGenerator(new(NewScalar()))
	expected := make([]bls12381.G1Affine, len(scalars))
	for i := range scalars {
		expected[i].ScalarMultiplication(&base, ToInteger(&scalars[i]))
	}
	require.Equal(t, expected, MultiplyByPublicScalars(&base, scalars))
	require.Equal(t, expected, MultiplyBySecretScalars(&base, scalars))
}
