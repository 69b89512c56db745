package credential

import (
	"bytes"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/network"
)

var (
	rootKey, formerRootKey = ed25519.NewKeyFromSeed(make([]byte, 32)), ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, 32))
	testNetworkID          = network.Hash{7}
)

func issueBearer(t testing.TB, holder Credential, lifetime time.Duration) string {
	token, err := IssueToken(holder.Key, testNetworkID, lifetime)
	require.NoError(t, err)
	return holder.AttachGrant(token)
}

func issueReader(t testing.TB, root ed25519.PrivateKey, networkID network.Hash) Credential {
	reader, err := Issue(root, networkID, networkID, "settlement", time.Hour, ScopeReadBids)
	require.NoError(t, err)
	return reader
}

func authenticateAfter(bearer string, delay time.Duration) (Bearer, error) {
	return Authenticate(bearer, network.GetIdentity(rootKey), testNetworkID, network.Identity{9}, time.Now().Add(delay))
}

func TestDelegatedTokenHasOnlyItsScopesUntilItsGrantExpires(t *testing.T) {
	bearer := issueBearer(t, issueReader(t, rootKey, testNetworkID), MaxGrantLifetime)
	grant, err := authenticateAfter(bearer, 59*time.Minute)
	require.NoError(t, err)
	require.True(t, grant.Allows(ScopeReadBids))
	require.False(t, grant.Allows(ScopeManageTraders) || grant.Allows("") || grant.IsRoot())
	_, err = authenticateAfter(bearer, 61*time.Minute)
	require.ErrorContains(t, err, "expired")
}

func TestRefusalThatAWrongClockCanCauseNamesTheClock(t *testing.T) {
	root, reader := Credential{Key: rootKey}, issueReader(t, rootKey, testNetworkID)
	for bearer, clientSlowness := range map[string]time.Duration{
		issueBearer(t, root, time.Minute):          time.Hour,
		issueBearer(t, root, MaxRootTokenLifetime): -time.Hour,
		issueBearer(t, reader, time.Minute):        30 * time.Minute,
		issueBearer(t, reader, time.Hour):          61 * time.Minute,
		issueBearer(t, reader, 3*time.Hour):        2 * time.Hour,
	} {
		_, err := authenticateAfter(bearer, clientSlowness)
		require.ErrorContains(t, err, "check the clocks of the client", clientSlowness)
	}
}

func TestAuthenticateRefuses(t *testing.T) {
	reader := issueReader(t, rootKey, testNetworkID)
	for name, bearer := range map[string]string{
		"grant alone":               reader.SignedGrant,
		"grant as its own token":    reader.AttachGrant(reader.SignedGrant),
		"token as a grant":          issueBearer(t, Credential{rootKey, issueBearer(t, Credential{Key: rootKey}, time.Hour)}, time.Hour),
		"token without its grant":   issueBearer(t, Credential{Key: reader.Key}, time.Hour),
		"another holder's grant":    issueBearer(t, Credential{formerRootKey, reader.SignedGrant}, time.Hour),
		"grant of a former root":    issueBearer(t, issueReader(t, formerRootKey, testNetworkID), time.Hour),
		"grant of a delegate":       issueBearer(t, issueReader(t, reader.Key, testNetworkID), time.Hour),
		"grant for another network": issueBearer(t, issueReader(t, rootKey, network.Hash{8}), time.Hour),
		"ten-year root token":       issueBearer(t, Credential{Key: rootKey}, 10*MaxGrantLifetime),
	} {
		_, err := authenticateAfter(bearer, 0)
		require.Error(t, err, name)
	}
}

func FuzzParseAndAuthenticate(f *testing.F) {
	reader := issueReader(f, rootKey, testNetworkID)
	f.Add(reader.Encode())
	f.Add([]byte(issueBearer(f, reader, time.Hour)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := Parse(data); err == nil {
			require.Equal(t, data, parsed.Encode())
		}
		require.LessOrEqual(t, len(ReadClaimedGrant(string(data)).Name), 63)
		if grant, err := authenticateAfter(string(data), 0); err == nil {
			require.False(t, grant.Allows(ScopeManageTraders))
		}
	})
}

func FuzzParseID(f *testing.F) {
	f.Add([]byte(ID{1}.String()))
	f.Fuzz(func(t *testing.T, text []byte) {
		var id ID
		if id.UnmarshalText(text) == nil {
			require.Equal(t, string(bytes.ToLower(bytes.TrimSpace(text))), id.String())
		}
	})
}

func TestReaderScopesAreInAClaimThatEarlierVersionsIgnore(t *testing.T) {
	issued, err := Issue(rootKey, testNetworkID, testNetworkID, "archiver", time.Hour, ScopeWriteArchive, ScopeReadBids)
	require.NoError(t, err)
	claims := jwt.MapClaims{}
	_, _, err = jwt.NewParser().ParseUnverified(issued.SignedGrant, claims)
	require.NoError(t, err)
	require.Equal(t, []any{"read-bids"}, claims["scopes"])
	require.NoError(t, issued.CheckScope(ScopeAddConsumers))

	require.Error(t, issueReader(t, rootKey, testNetworkID).CheckScope(ScopeAddConsumers))
	require.ErrorContains(t, ValidateTerms("archiver", time.Hour, []Scope{ScopeWriteArchive}), `also needs "read-bids"`)
}
