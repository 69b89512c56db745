package curve

import (
	"crypto/subtle"
	"math/big"
	"math/bits"
	"sync"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// A comb multiplies a fixed base by a scalar with one sequence of group
// operations and memory accesses for all scalars.
//
// Let z be the absolute value of the curve parameter. The group order is below
// z⁴, so every scalar is the sum of ±2^column·z^row over 64 columns and 4 rows.
// The table holds the 8 values ±1 ± z ± z² + z³ times the base; the other 8 are
// their inverses. Each column costs one doubling and one addition.
const (
	curveParameter = 0xd201000000010000
	combRows       = 4
	combColumns    = 64
	combTableSize  = 1 << (combRows - 1)
)

// combDigits holds one bit per term: 1 for a positive sign and 0 for a negative one.
type combDigits [combRows]uint64

// combOffset is the scalar whose terms are all positive.
var combOffset = func() (offset fr.Element) {
	var parameter, allOnes fr.Element
	parameter.SetUint64(curveParameter)
	allOnes.SetUint64(1<<combColumns - 1)
	for range combRows {
		offset.Mul(&offset, &parameter).Add(&offset, &allOnes)
	}
	return offset
}()

// recodeScalar returns the base-z digits of (scalar + combOffset) / 2, because a
// bit b stands for the sign 2b − 1.
func recodeScalar(scalar *fr.Element) combDigits {
	var shifted fr.Element
	shifted.Add(scalar, &combOffset).Halve()
	return combDigits(DecomposeSecret(&shifted))
}

// SecretDigits is a secret scalar in base z, least significant digit first.
type SecretDigits [combRows]uint64

// DecomposeSecret returns the digits of secret. The time of a division can depend
// on its operands, so the caller keeps the result for a long-lived secret.
func DecomposeSecret(secret *fr.Element) (digits SecretDigits) {
	limbs := secret.Bits()
	for row := range digits {
		for i := len(limbs) - 1; i >= 0; i-- {
			limbs[i], digits[row] = bits.Div64(digits[row], limbs[i], curveParameter)
		}
	}
	return digits
}

// getColumn returns a column's table index, and 1 if that entry must be inverted.
func (d *combDigits) getColumn(column int) (index uint8, invert int) {
	var signs uint8
	for row, digit := range d {
		signs |= uint8(digit>>column&1) << row
	}
	negative := signs>>(combRows-1) ^ 1
	return (signs ^ -negative) % combTableSize, int(negative)
}

var getGeneratorTable = sync.OnceValue(func() (table [combTableSize]bls12381.G1Affine) {
	parameter := new(big.Int).SetUint64(curveParameter)
	for index := range table {
		multiple := big.NewInt(1)
		for row := combRows - 2; row >= 0; row-- {
			multiple.Mul(multiple, parameter).Add(multiple, big.NewInt(int64(2*(index>>row&1)-1)))
		}
		table[index].ScalarMultiplicationBase(multiple)
	}
	return table
})

func multiplyGenerator(scalar *fr.Element) (product bls12381.G1Jac) {
	table, digits := getGeneratorTable(), recodeScalar(scalar)
	product.FromAffine(&bls12381.G1Affine{})
	for column := combColumns - 1; column >= 0; column-- {
		index, invert := digits.getColumn(column)
		var entry, inverse bls12381.G1Affine
		for i := range table {
			match := subtle.ConstantTimeByteEq(uint8(i), index)
			entry.X.Select(match, &entry.X, &table[i].X)
			entry.Y.Select(match, &entry.Y, &table[i].Y)
		}
		entry.Y.Select(invert, &entry.Y, &inverse.Neg(&entry).Y)
		product.DoubleAssign().AddMixed(&entry)
	}
	return product
}

// MultiplyGenerator returns scalar·G1. The scalar may be a single-use secret.
func MultiplyGenerator(scalar *fr.Element) (product bls12381.G1Affine) {
	jacobian := multiplyGenerator(scalar)
	product.FromJacobian(&jacobian)
	return product
}

// PowerTable raises one element of GT to exponents that may be single-use
// secrets. It is safe for concurrent use.
type PowerTable [combTableSize]bls12381.GT

// NewPowerTable prepares a pairing value. It costs 24 multiplications, because
// the Frobenius map raises an element of GT to the power −z.
func NewPowerTable(base *bls12381.GT) *PowerTable {
	rows := [combRows]bls12381.GT{*base}
	for row := 1; row < combRows; row++ {
		rows[row].Frobenius(&rows[row-1]).Conjugate(&rows[row])
	}
	var table PowerTable
	for index := range table {
		table[index] = rows[combRows-1]
		for row, factor := range rows[:combRows-1] {
			if index>>row&1 == 0 {
				factor.Conjugate(&factor)
			}
			table[index].Mul(&table[index], &factor)
		}
	}
	return &table
}

// Raise returns the base to the power exponent.
func (t *PowerTable) Raise(exponent *fr.Element) (power bls12381.GT) {
	digits := recodeScalar(exponent)
	power.SetOne()
	var entry, inverse bls12381.GT
	for column := combColumns - 1; column >= 0; column-- {
		index, invert := digits.getColumn(column)
		for i := range t {
			entry.Select(subtle.ConstantTimeByteEq(uint8(i), index), &entry, &t[i])
		}
		entry.Select(invert, &entry, inverse.Conjugate(&entry))
		power.CyclotomicSquare(&power).Mul(&power, &entry)
	}
	return power
}
