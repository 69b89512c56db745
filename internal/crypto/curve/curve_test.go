package curve

import (
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

func TestMultiplicationsMatchGnark(t *testing.T) {
	_, _, g1, g2 := bls12381.Generators()
	base, err := bls12381.Pair([]bls12381.G1Affine{g1}, []bls12381.G2Affine{g2})
	if err != nil {
		t.Fatal(err)
	}
	table := NewPowerTable(&base)
	scalars := []fr.Element{{}, fr.One(), fr.NewElement(2), fr.NewElement(curveParameter), *new(fr.Element).SetInt64(-1), combOffset, *new(fr.Element).Neg(&combOffset)}
	for range 50 {
		scalars = append(scalars, NewScalar())
	}
	for _, scalar := range scalars {
		integer := ToInteger(&scalar)
		expected := *new(bls12381.G1Affine).ScalarMultiplicationBase(integer)
		if MultiplyGenerator(&scalar) != expected || MultiplySecretGenerator(&scalar) != expected || MultiplySecretG1(&g1, &scalar) != expected {
			t.Errorf("G1 multiple %v differs", integer)
		}
		if MultiplySecretG2(&g2, new(DecomposeSecret(&scalar))) != *new(bls12381.G2Affine).ScalarMultiplicationBase(integer) {
			t.Errorf("G2 multiple %v differs", integer)
		}
		if table.Raise(&scalar) != *new(bls12381.GT).Exp(base, integer) {
			t.Errorf("GT power %v differs", integer)
		}
	}
}
