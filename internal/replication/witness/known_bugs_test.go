package witness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Revision 1 enrols a trader, revision 2 is committed but not copied, and revision 3 revokes another trader.
// The span of a later full report shows that no revocation of the first trader is in force.
func TestRecoveryRepeatsAnEnrolmentThatPrecedesAnUncopiedChange(t *testing.T) {
	revoked := network.Identity{3}
	fullReport := []*revocation{{Subject: revoked[:], Generation: 1, Revision: 3}, {PreviousRevision: 0, Revision: 3}}
	copies := mergeRevocations(encodeEnrolment(1, 1), encodeChange(1, 3, nil), fullReport)
	expected := Enrolment{Identity: network.Identity{1}, Revision: 1}
	grant := Grant{Claim: Claim{survivorNumber: 1}, known: &record{TraderRevision: 3}}
	grant.setRevocations(mergeRevocations(copies, encodeEnrolment(2, 2)))
	require.Contains(t, grant.ListLostEnrolments(nil), expected, "revision 2 was copied")

	grant = Grant{Claim: grant.Claim, known: grant.known}
	grant.setRevocations(copies)
	require.Zero(t, grant.FindRequiredRevision(nil), "no revocation is lost")
	enrolments := grant.ListLostEnrolments(nil)
	knownbug.ExpectFailure(t, "a recovery drops every enrolment before a change that was not copied", func(t require.TestingT) {
		require.Contains(t, enrolments, expected)
	})
}
