package archive

import (
	"bytes"
	"crypto/sha256"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
)

// editGrant signs the claims of a credential that reads bids again, after edit.
func (f *fixture) editGrant(name string, edit func(jwt.MapClaims)) client.Credential {
	issued, claims := requireValue(client.IssueCredential(f.Genesis, f.ExchangeKey, name, time.Hour, client.ScopeReadBids)), jwt.MapClaims{}
	_, _, err := jwt.NewParser().ParseUnverified(issued.SignedGrant, claims)
	require.NoError(f.t, err)
	edit(claims)
	issued.SignedGrant = requireValue(jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(f.ExchangeKey))
	return issued
}

// signArchiveAgain returns a store whose only file and whose head have the signature of signer.
func (f *fixture) signArchiveAgain(signer client.Credential) *memoryStore {
	store, name := f.store.cloneStore(), formatFileName(0)
	var file manifest
	var stated head
	lineSize := bytes.IndexByte(store.objects[name], '\n') + 1
	requireValue(parseLine(manifestDomain, store.objects[name][:lineSize], &file))
	requireValue(parseLine(headDomain, store.objects[headName], &stated))
	line := requireValue(signLine(manifestDomain, file, signer))
	stated.LastFile = sha256.Sum256(line)
	store.objects[name], store.objects[headName] = append(line, store.objects[name][lineSize:]...), requireValue(signLine(headDomain, stated, signer))
	return store
}

func TestSignerNeedsItsScopeAndRoundsBeforeItsExpiry(t *testing.T) {
	f := newFixture(t, false)
	f.writeArchive(f.store, f.listEntries(2)...)
	openSignedBy := func(signer client.Credential, pinned ...string) error {
		_, err := Open(t.Context(), f.signArchiveAgain(signer), f.Chain, Options{Signers: pinned})
		return err
	}
	reader := f.editGrant("reports", func(jwt.MapClaims) {})
	require.ErrorIs(t, openSignedBy(reader), ErrUnauthorizedSigner)
	require.NoError(t, openSignedBy(reader, "reports"), "an archiver of an earlier version may have been given it")

	earlier := f.editGrant("archiver", func(claims jwt.MapClaims) { delete(claims, "reader_scopes") })
	require.NoError(t, openSignedBy(earlier))
	require.ErrorIs(t, openSignedBy(earlier, "other"), ErrUnauthorizedSigner)
	require.True(t, requireValue(f.openArchive(f.signArchiveAgain(earlier))).ListSigners()[0].HasImpliedScopes)

	expired := f.editGrant("archiver", func(claims jwt.MapClaims) {
		delete(claims, "reader_scopes")
		claims["iat_ms"], claims["exp"] = f.Genesis.Time.Add(-2*time.Hour).UnixMilli(), f.Genesis.Time.Add(-time.Hour).Unix()
	})
	require.ErrorContains(t, openSignedBy(expired), "had expired")
	require.ErrorContains(t, openSignedBy(expired, "archiver"), "had expired")
	require.NoError(t, openSignedBy(expired, requireValue(expired.ReadGrant()).ID.String()))
}

func TestWriterFailsOnceItsRenewedCredentialLacksTheScope(t *testing.T) {
	f := newFixture(t, false)
	signer := f.options.GetCredential()
	f.options.GetCredential, f.options.OnRetry = func() client.Credential { return signer }, func(err error) { t.Fatal("retrying: ", err) }
	writer := requireValue(Create(t.Context(), f.store, startRound, f.options))
	require.NoError(t, writer.addRound(t.Context(), roundEntries{round: f.exportEntry(startRound)}))
	signer = f.editGrant("archiver", func(jwt.MapClaims) {})
	require.ErrorIs(t, writer.Flush(t.Context()), ErrUnauthorizedSigner)
}
