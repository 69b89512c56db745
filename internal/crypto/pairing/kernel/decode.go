//go:build goexperiment.simd && amd64 && !go1.28

package kernel

import (
	"math/big"
	"slices"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

const windowBits = 5

var (
	// squareRootExponent is (p+1)/4.
	squareRootExponent = new(big.Int).Rsh(new(big.Int).Add(fp.Modulus(), big.NewInt(1)), 2)

	// cubeRootOfUnity is the β with [-x²](X, Y) = (βX, Y). That equation holds exactly on G1 (Scott,
	// "A note on group membership tests for G1, G2 and GT on BLS pairing-friendly curves").
	cubeRootOfUnity = func() (root fp.Element) {
		var seed big.Int
		for i, bit := range seedBits {
			seed.SetBit(&seed, i, uint(bit))
		}
		_, _, generator, _ := bls12381.Generators()
		var image bls12381.G1Affine
		image.ScalarMultiplication(&generator, seed.Mul(&seed, &seed))
		return *root.Div(&image.X, &generator.X)
	}()
)

// decoderState holds one decompression in each lane. Like pairerState, it is aligned to a cache line.
type decoderState[E any] struct {
	oddPowers   [1 << (windowBits - 1)]E
	point, base [3]E // Jacobian coordinates
	temporary   E
}

type decoder[E any] struct {
	field[E]
	*decoderState[E]
}

// decompressPoints implements Kernel.DecompressPoints.
func (d *decoder[E]) decompressPoints(encoded [][fp.Bytes]byte, points []bls12381.G1Affine) {
	for start := 0; start < len(encoded); start += d.laneCount {
		batch := encoded[start:min(start+d.laneCount, len(encoded))]
		var ySquares scalars
		var isParsed [maxLaneCount]bool
		for lane := range batch {
			ySquares[lane], isParsed[lane] = parseX(&batch[lane], &points[start+lane])
			d.setLane(&d.oddPowers[0], lane, &ySquares[lane])
		}
		d.raiseToPower(&d.temporary, squareRootExponent)
		ys := d.getLanes(&d.temporary)
		for lane := range batch {
			setY(&batch[lane], &points[start+lane], &ys[lane], isParsed[lane] && *new(fp.Element).Square(&ys[lane]) == ySquares[lane])
		}
	}
}

// keepSubgroupPoints implements Kernel.KeepSubgroupPoints.
func (d *decoder[E]) keepSubgroupPoints(points []bls12381.G1Affine) {
	for batch := range slices.Chunk(points, d.laneCount) {
		for lane := range batch {
			d.setLane(&d.point[0], lane, &batch[lane].X)
			d.setLane(&d.point[1], lane, &batch[lane].Y)
		}
		d.broadcast(&d.point[2], &d.oneLimbs)
		d.multiplyBySeed()
		d.multiplyBySeed()
		xs, ys, zs := d.getLanes(&d.point[0]), d.getLanes(&d.point[1]), d.getLanes(&d.point[2])
		for lane := range batch {
			image := bls12381.G1Jac{X: xs[lane], Y: ys[lane], Z: zs[lane]}
			var expected bls12381.G1Jac
			expected.FromAffine(&batch[lane]).Neg(&expected).X.Mul(&expected.X, &cubeRootOfUnity)
			// An exceptional addition, which only a point of small order can reach, leaves Z zero for
			// good, and the identity is not the expected point.
			if !image.Equal(&expected) {
				batch[lane] = bls12381.G1Affine{}
			}
		}
	}
}

// raiseToPower sets z to d.oddPowers[0] raised to exponent, with a sliding window.
func (d *decoder[E]) raiseToPower(z *E, exponent *big.Int) {
	d.square(z, &d.oddPowers[0])
	for i := 1; i < len(d.oddPowers); i++ {
		d.multiply(&d.oddPowers[i], &d.oddPowers[i-1], z)
	}
	d.broadcast(z, &d.oneLimbs)
	for high := exponent.BitLen() - 1; high >= 0; {
		if exponent.Bit(high) == 0 {
			d.square(z, z)
			high--
			continue
		}
		low := max(high-windowBits+1, 0)
		for exponent.Bit(low) == 0 {
			low++
		}
		var window uint
		for ; high >= low; high-- {
			d.square(z, z)
			window = window<<1 | exponent.Bit(high)
		}
		d.multiply(z, z, &d.oddPowers[window/2])
	}
}

// multiplyBySeed multiplies d.point by -x.
func (d *decoder[E]) multiplyBySeed() {
	for i := range d.base {
		d.set(&d.base[i], &d.point[i])
	}
	for step := stepCount - 1; step >= 0; step-- {
		d.doublePoint(&d.point, &d.temporary)
		if seedBits[step] == 1 {
			d.addPoint(&d.point, &d.base)
		}
	}
}
