package curve

import (
	"math/big"
	"runtime"
	"sync"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

// minPartSize is the fewest points for a core of their own. Each part repeats all doublings, which cost as much as three points.
const minPartSize = 10

// sumInParts is SumMultiples on several cores, for the one combination on which a live round waits.
func sumInParts(points []bls12381.G2Affine, scalars []big.Int) bls12381.G2Jac {
	sums := make([]bls12381.G2Jac, max(min(runtime.GOMAXPROCS(0), len(points)/minPartSize), 1))
	sumPart := func(index int) {
		start, end := index*len(points)/len(sums), (index+1)*len(points)/len(sums)
		sums[index] = SumMultiples(points[start:end], scalars[start:end])
	}
	var parts sync.WaitGroup
	for index := 1; index < len(sums); index++ {
		parts.Go(func() { sumPart(index) })
	}
	sumPart(0)
	parts.Wait()
	for index := 1; index < len(sums); index++ {
		sums[0].AddAssign(&sums[index])
	}
	return sums[0]
}
