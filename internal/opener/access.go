package opener

import (
	"context"
	"crypto/tls"
	"net/http"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/pinnedtls"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// newTLSConfig accepts the exchange's root key, and a key whose certificate carries the root's grant to
// read bids. An opener knows no revocations, so it answers each client only from what that client has sent.
func newTLSConfig(certificate tls.Certificate, root network.Identity, networkID network.Hash) *tls.Config {
	isRoot := func(identity network.Identity) bool { return identity == root }
	peerName := "the exchange's root key " + root.String() + " (see --exchange), or a credential of it that reads bids"
	config := pinnedtls.CreateConfig(certificate, peerName, isRoot)
	verifyRoot := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		identity, err := pinnedtls.GetRemoteIdentity(&state)
		if err != nil {
			return err
		}
		for _, signed := range state.PeerCertificates[0].Subject.OrganizationalUnit {
			grant, err := credential.VerifyGrant(signed, root, networkID, time.Now())
			if err == nil && grant.ID == credential.ID(identity) && grant.Allows(credential.ScopeReadBids) {
				return nil
			}
		}
		return verifyRoot(state)
	}
	return config
}

type callerKey struct{}

// identifyCallers puts the key that the client has proved in the handshake into each request's context.
func identifyCallers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		caller, _ := pinnedtls.GetRemoteIdentity(request.TLS) // The handshake has made the same call.
		next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), callerKey{}, caller)))
	})
}

func getCaller(ctx context.Context) network.Identity {
	caller, _ := ctx.Value(callerKey{}).(network.Identity)
	return caller
}
