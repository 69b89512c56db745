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

// The record shows that revision 2 was an acknowledged revocation, of which no copy is left.
func TestRecoveryRepeatsNoEnrolmentThatALostRevocationMayHaveUndone(t *testing.T) {
	grant := Grant{Claim: Claim{survivorNumber: 1}, known: &record{TraderRevision: 3, RevocationRevision: 2}}
	grant.setRevocations(mergeRevocations(encodeEnrolment(1, 1), encodeEnrolment(3, 2)))
	require.Equal(t, []Enrolment{{Identity: network.Identity{2}, Revision: 3}}, grant.ListLostEnrolments(nil))
	require.Equal(t, uint64(math.MaxUint64), grant.FindUnloggedRevision(1))
	require.Zero(t, grant.FindUnloggedRevision(2))

	grant.survivorNumber = 2
	require.Empty(t, grant.ListLostEnrolments(nil), "the recovery that started generation 2 has omitted it")
}

// Revision 1 enrols two traders, and revision 2 is committed but not copied.
func TestRecoveryRepeatsAnEnrolmentThatPrecedesAnUncopiedChange(t *testing.T) {
	first, second := Enrolment{Identity: network.Identity{1}, Revision: 1}, Enrolment{Identity: network.Identity{2}, Revision: 1}
	revokeSecond := func(revision uint64) []*revocation {
		return []*revocation{{Subject: second.Identity[:], Generation: 1, Revision: revision}, {Revision: revision}}
	}
	for name, test := range map[string]struct {
		known    *record
		later    []*revocation
		expected []Enrolment
	}{
		"last change":      {&record{TraderRevision: 2}, nil, []Enrolment{first, second}},
		"later enrolment":  {&record{TraderRevision: 3}, encodeEnrolment(3, 3), []Enrolment{first, second, {Identity: network.Identity{3}, Revision: 3}}},
		"later revocation": {&record{TraderRevision: 3, RevocationRevision: 3}, append(revokeSecond(3), encodeChange(1, 3, nil)...), []Enrolment{first}},
		"full report":      {&record{TraderRevision: 2, RevocationRevision: 2}, revokeSecond(2), []Enrolment{first}},
	} {
		t.Run(name, func(t *testing.T) {
			grant := Grant{Claim: Claim{survivorNumber: 1}, known: test.known}
			grant.setRevocations(mergeRevocations(encodeEnrolment(1, 1, 2), test.later))
			require.Zero(t, grant.FindRequiredRevision(nil), "no revocation is lost")
			require.Equal(t, test.expected, grant.ListLostEnrolments(nil))
			require.NotZero(t, grant.FindUnloggedRevision(0), "revision 2 may be an enrolment whose copy has failed")
		})
	}
}
