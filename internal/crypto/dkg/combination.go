package dkg

import (
	"math/big"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// combination defines the epoch's polynomial as scale times the weighted sum of the polynomials of dealers.
type combination struct {
	dealers []network.KeyperIndex
	weights []big.Int
	scale   fr.Element
}

// newCombination takes the qualified dealers in ascending order. A DKG adds up all their polynomials.
// A resharing interpolates the first threshold, so that the constant terms give the previous secret.
func (s *Session) newCombination(qualified []network.KeyperIndex) *combination {
	if s.IsResharing() {
		dealers := qualified[:min(len(qualified), s.previous.Roster.Threshold)]
		weights, scale := threshold.ComputeLagrangeWeights(dealers)
		return &combination{dealers, weights, *new(fr.Element).SetBigInt(scale)}
	}
	weights := make([]big.Int, len(qualified))
	for i := range weights {
		weights[i].SetInt64(1)
	}
	return &combination{qualified, weights, fr.One()}
}

// combineShares returns a member's secret share, given its share from each dealer.
func (c *combination) combineShares(getShare func(dealer network.KeyperIndex) fr.Element) (*threshold.SecretShare, error) {
	var sum, term fr.Element
	for i, dealer := range c.dealers {
		sum.Add(&sum, term.SetBigInt(&c.weights[i]).Mul(&term, new(getShare(dealer))))
	}
	return threshold.ParseSecretShare(sum.Mul(&sum, &c.scale).Marshal())
}

// combineCommitments returns the commitments, in the subgroup, to the epoch's polynomial. polynomials[i] is that of c.dealers[i].
func (c *combination) combineCommitments(polynomials []commitments, yield func()) commitments {
	sums := make(commitments, len(polynomials[0]))
	for degree := range sums {
		yield()
		sum := c.sumCoefficient(polynomials, degree)
		if !c.scale.IsOne() || !sum.IsInSubGroup() {
			scaleSubgroupComponent(&sum, &c.scale)
		}
		sums[degree].FromJacobian(&sum)
	}
	return sums
}

// sumCoefficient shares its doublings among the dealers. Unlike the library's multiplication, it is also right outside the subgroup.
func (c *combination) sumCoefficient(polynomials []commitments, degree int) (sum bls12381.G1Jac) {
	points, magnitudes, bitCount := make([]bls12381.G1Affine, len(c.weights)), make([]big.Int, len(c.weights)), 0
	for i := range c.weights {
		if points[i] = polynomials[i][degree]; c.weights[i].Sign() < 0 {
			points[i].Neg(&points[i])
		}
		bitCount = max(bitCount, magnitudes[i].Abs(&c.weights[i]).BitLen())
	}
	for bit := bitCount - 1; bit >= 0; bit-- {
		sum.DoubleAssign()
		for i := range points {
			if magnitudes[i].Bit(bit) == 1 {
				sum.AddMixed(&points[i])
			}
		}
	}
	return sum
}
