package witness

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestSpansOfSeveralRegistryNodesShowTheLastGap(t *testing.T) {
	first := mergeRevocations([]*revocation{{PreviousRevision: 0, Revision: 3}, {PreviousRevision: 7, Revision: 9}})
	second := mergeRevocations([]*revocation{{PreviousRevision: 5, Revision: 7}, {PreviousRevision: 3, Revision: 3}})
	merged := mergeRevocations(first, second)
	for lastRevision, expected := range map[uint64]uint64{0: 0, 3: 0, 4: 4, 7: 5, 9: 5, 10: 10} {
		require.Equal(t, expected, findLastGap(merged, lastRevision), "through revision %d", lastRevision)
	}
	require.Zero(t, findLastGap(mergeRevocations(merged, []*revocation{{PreviousRevision: 2, Revision: 5}}), 9))
}

func TestUnappliedEntriesOfADeposedLeaderFillNoGap(t *testing.T) {
	revisions := map[network.Identity]uint64{{1}: 4}
	require.Zero(t, Grant{lastGapRevision: 4}.FindRequiredRevision(revisions))
	require.EqualValues(t, 5, Grant{Claim: Claim{hasUsableTail: true}, lastGapRevision: 5}.FindRequiredRevision(revisions))
	require.EqualValues(t, uint64(math.MaxUint64), Grant{lastGapRevision: 5}.FindRequiredRevision(revisions))
}
