package batchcheck

import (
	"slices"
	"sync"
	"sync/atomic"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing"
)

// The 64 bits of a point's weights are its signs in 64 sums. The two signs of a point U give sums that differ by 2·U, and
// the order of the curve is odd. So if U is outside G1, at most one sign puts a sum in G1, and all 64 are in it with
// probability at most 2⁻⁶⁴. Fewer sums with longer weights would not do: a component of order 3 vanishes for a third of them.

// pointCheck holds the verdict of VerifyPoints.
type pointCheck struct {
	addedCount atomic.Int64

	mutex         sync.Mutex
	verifiedCount int64
	hasFailed     bool
}

// VerifyPoints reports whether the points of all finished calls of AddPoints are in G1. If not, the values fail the check.
// It needs no key. It takes as long as the subgroup checks of 64 points, unless no point was added since the last call.
func (c *Check) VerifyPoints() bool {
	p := &c.points
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if addedCount := p.addedCount.Load(); addedCount > p.verifiedCount && !p.hasFailed {
		// The blinding keeps a sum of valid points from being the identity.
		sums := c.summer.ListBlindedSums()
		pairing.KeepSubgroupPoints(sums)
		p.verifiedCount, p.hasFailed = addedCount, slices.Contains(sums, bls12381.G1Affine{})
	}
	return !p.hasFailed
}
