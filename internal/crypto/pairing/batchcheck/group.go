package batchcheck

import (
	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing"
)

// Several checks, each with its own key, can give their values to one further Check, a group, which has no points of its own.
// Their weights are independent, so the group is the same check on the union of their claims, with the product
// of their pairings as the expected one. Its verdict uses up the weights of all of them.

// Member is what a Check contributes to a group, besides its values.
type Member struct {
	millerLoop bls12381.GT
	termCount  int64
	isValid    bool
}

// NewGroup returns a Check for about valueCount values of other checks. SetMembers takes the place of PairSum.
func NewGroup(valueCount int) *Check {
	group := &Check{}
	group.Start(valueCount)
	return group
}

// ComputeMember takes the place of PairSum for a Check whose values go to a group.
func (c *Check) ComputeMember(key *pairing.Fixed) Member {
	return Member{key.RunMillerLoop(new(c.computeSum())), c.points.addedCount.Load(), c.VerifyPoints()}
}

// SetMembers computes the expected product of a group. It may be called once.
func (c *Check) SetMembers(members []Member) {
	product := new(bls12381.GT).SetOne()
	for i := range members {
		product.Mul(product, &members[i].millerLoop)
		c.missingCount.Add(members[i].termCount)
		c.points.hasFailed = c.points.hasFailed || !members[i].isValid
	}
	c.expected = new(bls12381.FinalExponentiation(product))
}
