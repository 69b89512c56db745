//go:build goexperiment.simd && amd64 && !go1.28

package kernel

import (
	"crypto/subtle"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

// The columns are secret. They enter the lanes as masks
// of blend, and the generated functions have no branch and no address that depends on a value.

// runLadders implements Kernel.RunLadders.
func (m *multiplier[E]) runLadders(ladders []Ladder) []bls12381.G2Jac {
	// The state would otherwise keep the last columns, and products that are secret until their trigger.
	defer m.clearState()
	var points [maxLaneCount]bls12381.G2Affine
	for index := range m.table {
		for lane := range ladders {
			points[lane] = ladders[lane].Table[index]
		}
		m.loadAffine(&m.table[index], points[:len(ladders)])
	}
	lastPosition := len(ladders[0].Columns) - 1
	m.selectEntries(ladders, lastPosition)
	m.setFromAffine(&m.sum, &m.entry)
	for position := lastPosition - 1; position >= 0; position-- {
		m.selectEntries(ladders, position)
		m.doublePoint2(&m.sum, &m.temporary)
		m.addAffinePoint2(&m.sum, &m.entry)
	}
	return m.storePoints(&m.sum, len(ladders))
}

// selectEntries sets m.entry to each lane's signed table entry for position. It reads the whole table.
func (m *multiplier[E]) selectEntries(ladders []Ladder, position int) {
	for index := range m.table {
		for lane := range ladders {
			m.mask[lane] = -int64(subtle.ConstantTimeByteEq(ladders[lane].Columns[position].TableIndex, uint8(index)))
		}
		for i := range 4 {
			m.blend(&m.entry[i/2][i%2], &m.table[index][i/2][i%2], &m.mask)
		}
	}
	for lane := range ladders {
		m.mask[lane] = -int64(ladders[lane].Columns[position].IsNegative)
	}
	for i := range m.temporary {
		m.set(&m.temporary[i], &m.entry[1][i])
		m.negate(&m.temporary[i])
		m.blend(&m.entry[1][i], &m.temporary[i], &m.mask)
	}
}

func (m *multiplier[E]) clearState() {
	*m.multiplierState = multiplierState[E]{}
	m.clearScratch()
}
