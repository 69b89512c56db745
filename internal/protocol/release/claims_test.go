package release

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// countingVerifier accepts every value but zero.
type countingVerifier struct {
	Backend
	callCount int
}

func (v *countingVerifier) Verify(_ []Statement, values []network.G2) bool {
	v.callCount++
	return !slices.Contains(values, network.G2{})
}

func TestInvalidValueCostsOneCheckForEachSender(t *testing.T) {
	const invalidIndex = 9
	senders, items := make([]peer, 4), make([]*verification, minBatchLimit)
	for index := range items {
		items[index] = &verification{sender: &senders[index%len(senders)], values: []network.G2{{1}}}
	}
	items[invalidIndex].values[0] = network.G2{}
	var verifier countingVerifier
	verifyAll(&verifier, items)
	for index, item := range items {
		require.Equal(t, item.sender != items[invalidIndex].sender || index < invalidIndex, item.isValid, "item %d", index)
	}
	require.Equal(t, 1+len(senders)+3, verifier.callCount, "the batch, each sender, and the liar's first three items")
}
