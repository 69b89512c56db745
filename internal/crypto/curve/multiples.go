package curve

import (
	"math/big"

	"github.com/consensys/gnark-crypto/ecc"
	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

// SumMultiples returns the sum of scalars[i]·points[i]. The scalars are public
// and may be negative. The points must be on the curve, but need not be in the subgroup.
//
// It is Straus's method on windowed non-adjacent forms. All points of one bit
// position are summed first, in affine coordinates, where independent additions
// share one inversion and cost about half as much as Jacobian ones.
func SumMultiples(points []bls12381.G2Affine, scalars []big.Int) (sum bls12381.G2Jac) {
	length, window := getDigitCount(scalars), uint(4)
	if length > 130 {
		window = 5
	}
	digits, termCount := make([]int8, length*len(points)), 0
	for i := range scalars {
		ecc.WnafDecomposition(new(big.Int).Abs(&scalars[i]), window, digits[i*length:][:length])
		termCount += scalars[i].BitLen()/int(window) + 2
	}

	var batch additionBatch
	multiples := batch.computeOddMultiples(points, 1<<(window-2))
	terms, columns := make([]bls12381.G2Affine, 0, termCount), make([][]bls12381.G2Affine, length)
	for column := range columns {
		start := len(terms)
		for i := range points {
			if digit := int(digits[i*length+column]); digit != 0 {
				terms = append(terms, multiples[max(digit, -digit)/2][i])
				if last := &terms[len(terms)-1]; digit*scalars[i].Sign() < 0 {
					last.Neg(last)
				}
			}
		}
		columns[column] = terms[start:]
	}
	batch.reduceColumns(columns)

	sum.FromAffine(&bls12381.G2Affine{})
	for column := length - 1; column >= 0; column-- {
		sum.DoubleAssign()
		if len(columns[column]) > 0 {
			sum.AddMixed(&columns[column][0])
		}
	}
	return sum
}

// getDigitCount bounds the length of the scalars' non-adjacent forms.
func getDigitCount(scalars []big.Int) (count int) {
	for i := range scalars {
		count = max(count, scalars[i].BitLen()+1)
	}
	return count
}

// addition is a pending sum += addend whose slope is rise / run.
type addition struct {
	sum, addend *bls12381.G2Affine
	rise, run   bls12381.E2
}

// additionBatch performs independent affine additions with one field inversion.
type additionBatch struct {
	pending []addition
	// product is that of all pending runs. Each pending rise has been multiplied
	// by the runs before it.
	product bls12381.E2
}

// computeOddMultiples returns multiples such that multiples[j][i] = (2j + 1)·points[i].
func (b *additionBatch) computeOddMultiples(points []bls12381.G2Affine, count int) [][]bls12381.G2Affine {
	addPoints := func(left, right []bls12381.G2Affine) []bls12381.G2Affine {
		sums := append([]bls12381.G2Affine(nil), left...)
		for i := range sums {
			b.queueAddition(&sums[i], &right[i])
		}
		b.flush()
		return sums
	}
	doubles, multiples := addPoints(points, points), [][]bls12381.G2Affine{points}
	for len(multiples) < count {
		multiples = append(multiples, addPoints(multiples[len(multiples)-1], doubles))
	}
	return multiples
}

// reduceColumns replaces each non-empty column with its sum, by halving all of them together.
func (b *additionBatch) reduceColumns(columns [][]bls12381.G2Affine) {
	for unfinished := true; unfinished; b.flush() {
		unfinished = false
		for index, column := range columns {
			keptCount := (len(column) + 1) / 2
			for i := range len(column) - keptCount {
				b.queueAddition(&column[i], &column[keptCount+i])
			}
			columns[index], unfinished = column[:keptCount], unfinished || keptCount > 1
		}
	}
}

// queueAddition schedules sum += addend. Neither may be used again before flush.
func (b *additionBatch) queueAddition(sum, addend *bls12381.G2Affine) {
	next := addition{sum: sum, addend: addend}
	switch {
	case addend.IsInfinity():
		return
	case sum.IsInfinity():
		*sum = *addend
		return
	case sum.X != addend.X:
		next.rise.Sub(&addend.Y, &sum.Y)
		next.run.Sub(&addend.X, &sum.X)
	case sum.Y == addend.Y:
		// The tangent. The curve's order is odd, so Y is not zero.
		next.rise.Square(&sum.X)
		next.rise.Add(&next.rise, next.run.Double(&next.rise))
		next.run.Double(&sum.Y)
	default:
		sum.SetInfinity()
		return
	}
	if len(b.pending) == 0 {
		b.product.SetOne()
	}
	next.rise.Mul(&next.rise, &b.product)
	b.product.Mul(&b.product, &next.run)
	b.pending = append(b.pending, next)
}

func (b *additionBatch) flush() {
	var inverse, slope, x, difference bls12381.E2
	inverse.Inverse(&b.product)
	for i := len(b.pending) - 1; i >= 0; i-- {
		next := &b.pending[i]
		slope.Mul(&next.rise, &inverse)
		inverse.Mul(&inverse, &next.run)
		x.Square(&slope).Sub(&x, &next.sum.X).Sub(&x, &next.addend.X)
		difference.Sub(&next.sum.X, &x).Mul(&difference, &slope)
		next.sum.X = x
		next.sum.Y.Sub(&difference, &next.sum.Y)
	}
	b.pending = b.pending[:0]
}
