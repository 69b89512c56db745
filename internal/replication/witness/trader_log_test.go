package witness

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/network"
)

func encodeEnrolment(revision uint64, traders ...byte) []*revocation {
	enrolled := map[network.Identity]uint32{}
	for _, trader := range traders {
		enrolled[network.Identity{trader}] = 0
	}
	return encodeChange(1, revision, enrolled)
}

func TestLoggedChangesCoverNoRevocationAndAreEvictedByRevision(t *testing.T) {
	entries := slices.Concat(encodeEnrolment(1, 1, 2), encodeEnrolment(2, 3, 4), encodeChange(1, 3, nil))
	require.Len(t, mergeRevocations(entries, entries), 5)
	require.EqualValues(t, 3, findLastGap(entries, 3))
	require.Len(t, mergeChanges(entries, 4), 3)
}

func TestRecoveryRepeatsNoEnrolmentThatAnUnknownChangeMayHaveUndone(t *testing.T) {
	grant := Grant{Claim: Claim{survivorNumber: 1}, known: &record{TraderRevision: 3}}
	grant.setRevocations(mergeRevocations(encodeEnrolment(1, 1), encodeEnrolment(3, 2)))
	require.Equal(t, []Enrolment{{Identity: network.Identity{2}, Revision: 3}}, grant.ListLostEnrolments(nil))
	require.Equal(t, uint64(math.MaxUint64), grant.FindUnloggedRevision(1))
	require.Zero(t, grant.FindUnloggedRevision(2))

	grant.survivorNumber = 2
	require.Empty(t, grant.ListLostEnrolments(nil), "the recovery that started generation 2 has omitted it")
}
