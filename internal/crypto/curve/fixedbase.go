package curve

import (
	"crypto/subtle"
	"math/big"
	"slices"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing/kernel"
)

// Many multiples of one point share a table. A scalar is written in base 32 with odd
// digits from −31 to 31, so that each window costs exactly one addition and no doubling.
// The additions of one window are independent, so they share one field inversion.
const (
	windowBits  = 5
	windowCount = fr.Bits / windowBits
	windowSize  = 1 << (windowBits - 1)
)

// oddMultiples holds 2·index + 1 times one point. Its length is a power of two.
type oddMultiples []bls12381.G1Affine

// entryReader returns table[index].
type entryReader func(table oddMultiples, index uint8) bls12381.G1Affine

// windowOffset is the scalar whose digits are all 31.
var windowOffset = func() (offset fr.Element) {
	power := new(big.Int).Lsh(big.NewInt(1), windowBits*windowCount)
	offset.SetBigInt(power.Sub(power, big.NewInt(1)))
	return offset
}()

// MultiplyByPublicScalars returns scalar·base for each scalar. base must be in the subgroup and not the identity.
func MultiplyByPublicScalars(base *bls12381.G1Affine, scalars []fr.Element) []bls12381.G1Affine {
	return multiplyByScalars(base, scalars, func(table oddMultiples, index uint8) bls12381.G1Affine { return table[index] })
}

// MultiplyBySecretScalars is MultiplyByPublicScalars for single-use secrets: each lookup reads its whole table.
func MultiplyBySecretScalars(base *bls12381.G1Affine, scalars []fr.Element) []bls12381.G1Affine {
	return multiplyByScalars(base, scalars, selectEntry)
}

// selectEntry is the entryReader for a secret index.
func selectEntry(table oddMultiples, index uint8) (entry bls12381.G1Affine) {
	for i := range table {
		match := subtle.ConstantTimeByteEq(uint8(i), index)
		entry.X.Select(match, &entry.X, &table[i].X)
		entry.Y.Select(match, &entry.Y, &table[i].Y)
	}
	return entry
}

// readMultiple returns the point of table times 2·(value − len(table)) + 1, for a value below 2·len(table).
func readMultiple(table oddMultiples, value uint8, readEntry entryReader) bls12381.G1Affine {
	size := uint8(len(table))
	isNegative := subtle.ConstantTimeByteEq(value&size, 0)
	multiple := readEntry(table, (value^-uint8(isNegative))&(size-1))
	var negated fp.Element
	multiple.Y.Select(isNegative, &multiple.Y, negated.Neg(&multiple.Y))
	return multiple
}

func multiplyByScalars(base *bls12381.G1Affine, scalars []fr.Element, readEntry entryReader) []bls12381.G1Affine {
	// A window with the value v of (scalar + windowOffset) / 2 stands for the digit 2v − 31.
	shifted := make([][fr.Limbs + 1]uint64, len(scalars))
	for i := range scalars {
		var half fr.Element
		half.Add(&scalars[i], &windowOffset).Halve()
		limbs := half.Bits()
		copy(shifted[i][:], limbs[:])
	}
	tables := computeWindowTables(base)
	sums, terms := make([]bls12381.G1Affine, len(scalars)), make([]bls12381.G1Affine, len(scalars))
	for window := range tables {
		limb, shift := window*windowBits/64, window*windowBits%64
		for i := range terms {
			value := uint8(shifted[i][limb]>>shift|shifted[i][limb+1]<<(64-shift)) % (1 << windowBits)
			terms[i] = readMultiple(tables[window], value, readEntry)
		}
		if window == 0 {
			copy(sums, terms)
		} else {
			addPointwise(sums, terms)
		}
	}
	return sums
}

// computeWindowTables returns the odd multiples of 32^window·base for each window.
func computeWindowTables(base *bls12381.G1Affine) []oddMultiples {
	powers := make([]bls12381.G1Jac, windowCount)
	powers[0].FromAffine(base)
	for window := 1; window < windowCount; window++ {
		powers[window] = powers[window-1]
		for range windowBits {
			powers[window].DoubleAssign()
		}
	}
	return computeOddMultiples(normalizePoints(powers), windowSize)
}

// computeOddMultiples returns a table of tableSize entries for each point.
func computeOddMultiples(points []bls12381.G1Affine, tableSize int) []oddMultiples {
	multiples, doubles := slices.Clone(points), slices.Clone(points)
	addPointwise(doubles, multiples)
	tables := slices.Collect(slices.Chunk(make(oddMultiples, len(points)*tableSize), tableSize))
	for index := range tableSize {
		if index > 0 {
			addPointwise(multiples, doubles)
		}
		for i := range tables {
			tables[i][index] = multiples[i]
		}
	}
	return tables
}

// normalizePoints differs from gnark-crypto's BatchJacobianToAffineG1 in that it starts no
// goroutine, which would escape the caller's low priority.
func normalizePoints(points []bls12381.G1Jac) []bls12381.G1Affine {
	denominators, normalized := make([]fp.Element, len(points)), make([]bls12381.G1Affine, len(points))
	for i := range points {
		denominators[i] = points[i].Z
	}
	for i, inverse := range fp.BatchInvert(denominators) {
		var square fp.Element
		square.Square(&inverse)
		normalized[i].X.Mul(&points[i].X, &square)
		normalized[i].Y.Mul(&points[i].Y, &square).Mul(&normalized[i].Y, &inverse)
	}
	return normalized
}

// addPointwise adds terms[i] to sums[i] with one field inversion. No operand may be the identity, unless both are.
// In multiplyByScalars only the last sum can be: the earlier ones are odd multiples below the group order.
func addPointwise(sums, terms []bls12381.G1Affine) {
	// Up to 64 additions need no allocation.
	buffer := slices.Grow(make([]fp.Element, 0, 2*64), 2*len(sums))
	rises, runs := buffer[:len(sums)], buffer[len(sums):2*len(sums)]
	for i := range sums {
		if sums[i] == terms[i] {
			fp.MulBy3(rises[i].Square(&sums[i].X))
			runs[i].Double(&sums[i].Y)
		} else {
			rises[i].Sub(&terms[i].Y, &sums[i].Y)
			runs[i].Sub(&terms[i].X, &sums[i].X)
		}
	}
	kernel.InvertAll(runs)
	for i := range sums {
		sum := &sums[i]
		if runs[i].IsZero() {
			sum.SetInfinity()
			continue
		}
		var slope, x, y fp.Element
		slope.Mul(&rises[i], &runs[i])
		x.Square(&slope).Sub(&x, &sum.X).Sub(&x, &terms[i].X)
		y.Sub(&sum.X, &x).Mul(&y, &slope).Sub(&y, &sum.Y)
		sum.X, sum.Y = x, y
	}
}
