//go:build goexperiment.simd && amd64 && !go1.28

package kernel

import (
	"math/big"
	"slices"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// quarterOrder is (p−3)/4.
var quarterOrder = new(big.Int).Rsh(fp.Modulus(), 2)

// raiseToQuarterOrder implements Kernel.RaiseToQuarterOrder.
func (d *decoder[E]) raiseToQuarterOrder(values []fp.Element) (powers []fp.Element) {
	for batch := range slices.Chunk(values, d.laneCount) {
		for lane := range batch {
			d.setLane(&d.oddPowers[0], lane, &batch[lane])
		}
		d.raiseToPower(&d.temporary, quarterOrder)
		lanes := d.getLanes(&d.temporary)
		powers = append(powers, lanes[:len(batch)]...)
	}
	return powers
}

func listCoordinates(point *bls12381.G2Jac) [6]*fp.Element {
	return [6]*fp.Element{&point.X.A0, &point.X.A1, &point.Y.A0, &point.Y.A1, &point.Z.A0, &point.Z.A1}
}

// multiplyG2BySeed implements Kernel.MultiplyG2BySeed.
func (d *decoder[E]) multiplyG2BySeed(points []bls12381.G2Jac) []bls12381.G2Jac {
	products := slices.Clone(points)
	for batch := range slices.Chunk(products, d.laneCount) {
		for i := range 6 {
			for lane := range batch {
				d.setLane(&d.base2[i/2][i%2], lane, listCoordinates(&batch[lane])[i])
			}
			d.set(&d.point2[i/2][i%2], &d.base2[i/2][i%2])
		}
		for step := stepCount - 1; step >= 0; step-- {
			d.doublePoint2(&d.point2, &d.temporary2)
			if seedBits[step] == 1 {
				d.addPoint2(&d.point2, &d.base2)
			}
		}
		for i := range 6 {
			lanes := d.getLanes(&d.point2[i/2][i%2])
			for lane := range batch {
				*listCoordinates(&batch[lane])[i] = lanes[lane]
			}
		}
	}
	return products
}
