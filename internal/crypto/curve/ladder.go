package curve

import (
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"
	"math/big"
	"math/bits"
	"slices"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing/kernel"
)

// columnCount exceeds the bit length of a blinded digit, which is below 2³²·z + 2⁶⁶ < 2⁹⁶.
const columnCount = 97

// MultiplySecretG2 returns secret·point for a public point of the subgroup.
//
// The secret is blinded with 128 fresh random bits. Whatever its value, the same doublings
// and additions run, and each table lookup reads the whole table.
func MultiplySecretG2(point *bls12381.G2Affine, secret *SecretDigits) bls12381.G2Affine {
	return multiplyDigits(point, blindDigits(secret, drawMasks()))
}

// MultiplyAllSecretG2 is MultiplySecretG2 for each point, with a blinding of its own. No point may be the identity.
func MultiplyAllSecretG2(points []bls12381.G2Affine, secret *SecretDigits) []bls12381.G2Affine {
	digits := make([][4]wideDigit, len(points))
	defer clear(digits)
	for i := range digits {
		digits[i] = blindDigits(secret, drawMasks())
	}
	return multiplyAllDigits(selectKernel(len(points)), points, digits)
}

func drawMasks() (masks [4]uint32) {
	var random [16]byte
	_, _ = rand.Read(random[:]) // Read never returns an error.
	for index := range masks {
		masks[index] = binary.LittleEndian.Uint32(random[4*index:])
	}
	return masks
}

// wideDigit is an unsigned 128-bit integer.
type wideDigit struct{ high, low uint64 }

func (d *wideDigit) add(value int64) {
	var carry uint64
	d.low, carry = bits.Add64(d.low, uint64(value), 0)
	d.high, _ = bits.Add64(d.high, uint64(value>>63), carry)
}

func (d *wideDigit) halve() { d.high, d.low = d.high>>1, d.low>>1|d.high<<63 }

// blindDigits returns other digits of the same scalar.
// Each digit gains mask·z, and the next one loses that mask. The last mask moves to
// digits 0 and 2, because z⁴ = z² − 1 modulo the group order.
func blindDigits(secret *SecretDigits, random [4]uint32) (blinded [4]wideDigit) {
	// The offset keeps every digit positive. No bit of a mask may be fixed: the secret would bias columns 46 to 48.
	var masks [4]int64
	for index := range masks {
		masks[index] = int64(random[index]) + 1
	}
	for index, correction := range [4]int64{masks[3], -masks[0], -masks[1] - masks[3], -masks[2]} {
		high, low := bits.Mul64(uint64(masks[index]), curveParameter)
		low, carry := bits.Add64(low, secret[index], 0)
		blinded[index] = wideDigit{high + carry, low}
		blinded[index].add(correction)
	}
	return blinded
}

// recodeDigits returns the sign-aligned columns of Faz-Hernández, Longa and Sánchez, least
// significant first. Digit 0 has ±1 in every column, and the others have that sign or 0.
// It counts as odd, whatever its lowest bit.
func recodeDigits(digits [4]wideDigit) (columns [columnCount]kernel.Column) {
	for position := range columns {
		current := &columns[position]
		if digits[0].halve(); position < columnCount-1 {
			current.IsNegative = uint8(^digits[0].low & 1)
		}
		for index := 1; index < len(digits); index++ {
			bit := uint8(digits[index].low & 1)
			current.TableIndex |= bit << (index - 1)
			digits[index].halve()
			digits[index].add(int64(bit & current.IsNegative))
		}
	}
	return columns
}

// multiplyDigits returns Σ digits[i]·zⁱ·point.
func multiplyDigits(point *bls12381.G2Affine, digits [4]wideDigit) (product bls12381.G2Affine) {
	table, columns := &computeTables([]bls12381.G2Affine{*point})[0].Table, recodeDigits(digits)
	var sum bls12381.G2Jac
	sum.FromAffine(&product)
	for position := columnCount - 1; position >= 0; position-- {
		var entry bls12381.G2Affine
		for index := range table {
			isSelected := subtle.ConstantTimeByteEq(uint8(index), columns[position].TableIndex)
			entry.X.Select(isSelected, &entry.X, &table[index].X)
			entry.Y.Select(isSelected, &entry.Y, &table[index].Y)
		}
		var negated bls12381.E2
		entry.Y.Select(int(columns[position].IsNegative), &entry.Y, negated.Neg(&entry.Y))
		sum.DoubleAssign().AddMixed(&entry)
	}
	correctParity(&sum, point, &digits)
	product.FromJacobian(&sum)
	return product
}

// correctParity subtracts point, which the columns have added once too often, if digits[0] is even.
func correctParity(sum *bls12381.G2Jac, point *bls12381.G2Affine, digits *[4]wideDigit) {
	corrected, isOdd := *sum, int(digits[0].low&1)
	corrected.AddMixed(new(bls12381.G2Affine).Neg(point))
	sum.X.Select(isOdd, &corrected.X, &sum.X)
	sum.Y.Select(isOdd, &corrected.Y, &sum.Y)
	sum.Z.Select(isOdd, &corrected.Z, &sum.Z)
}

// multiplyAllDigits is multiplyDigits for each point, on the lanes of vector unless that is nil.
func multiplyAllDigits(vector *kernel.Kernel, points []bls12381.G2Affine, digits [][4]wideDigit) []bls12381.G2Affine {
	sums := make([]bls12381.G2Jac, len(points))
	if vector != nil {
		ladders, columns := computeTables(points), make([][columnCount]kernel.Column, len(points))
		defer clear(columns)
		for i := range ladders {
			columns[i] = recodeDigits(digits[i])
			ladders[i].Columns = columns[i][:]
		}
		for start := 0; start < len(points); start += vector.LaneCount {
			copy(sums[start:], vector.RunLadders(ladders[start:min(start+vector.LaneCount, len(points))]))
		}
	}
	for i := range sums {
		// With a kernel this needs an exceptional addition, for which the random masks would have to meet a relation of z.
		if sums[i].Z.IsZero() {
			sums[i].FromAffine(new(multiplyDigits(&points[i], digits[i])))
		} else {
			correctParity(&sums[i], &points[i], &digits[i])
		}
	}
	return convertAllToAffine(sums)
}

// computeTables returns a ladder for each point whose table has (1 + b₀·z + b₁·z² + b₂·z³)·point at the index with bits b₂b₁b₀.
func computeTables(points []bls12381.G2Affine) []kernel.Ladder {
	ladders, powers := make([]kernel.Ladder, len(points)), slices.Clone(points)
	batch := additionBatch{pending: make([]addition, 0, len(points)*kernel.LadderTableSize/2)}
	for size := 1; size < kernel.LadderTableSize; size *= 2 {
		for i := range points {
			table, power := &ladders[i].Table, &powers[i]
			table[0] = points[i]
			power.X.Conjugate(&power.X).Mul(&power.X, &parameterFactors.X)
			power.Y.Conjugate(&power.Y).Mul(&power.Y, &parameterFactors.Y)
			for index := range size {
				table[size+index] = table[index]
				batch.queueAddition(&table[size+index], power)
			}
		}
		batch.flush()
	}
	return ladders
}

// parameterFactors multiply the conjugated coordinates of a subgroup point to give z·point.
// That map is the negated Frobenius endomorphism, so one point determines them.
var parameterFactors = func() (factors struct{ X, Y bls12381.E2 }) {
	_, _, _, generator := bls12381.Generators()
	var multiple bls12381.G2Affine
	multiple.ScalarMultiplication(&generator, new(big.Int).SetUint64(curveParameter))
	factors.X.Div(&multiple.X, generator.X.Conjugate(&generator.X))
	factors.Y.Div(&multiple.Y, generator.Y.Conjugate(&generator.Y))
	return factors
}()
