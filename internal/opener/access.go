package opener

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/pinnedtls"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// accessPolicy admits the exchange's root key, and a key whose certificate carries the root's grant to
// read the bids of any market of the network. An opener can miss a revocation, so it
// answers each client only from what that client has sent.
type accessPolicy struct {
	authority *authority
	networkID network.Hash
	// exemptConnection keeps strangers from evicting the connection of the request that has ctx.
	exemptConnection func(ctx context.Context, owner any)
}

// findGrant returns the grant, in force now, of the key that the client has proved in the handshake.
func (p accessPolicy) findGrant(state *tls.ConnectionState) (credential.Grant, error) {
	_, root := p.authority.getState()
	identity, err := pinnedtls.GetRemoteIdentity(state)
	if err != nil || identity == root {
		return credential.Grant{ID: credential.ID(identity), Issuer: root}, err
	}
	err = fmt.Errorf("identity %s is not the exchange's root key %s (see --exchange), or a credential of it that reads bids",
		identity, root)
	// A client attaches one grant. Verifying any number would let a stranger spend the opener's time.
	attachments := state.PeerCertificates[0].Subject.OrganizationalUnit
	if len(attachments) != 1 || attachments[0] == "" {
		return credential.Grant{}, err
	}
	grant, grantError := credential.VerifyGrantOfAnyMarket(attachments[0], root, p.networkID, time.Now())
	if grantError != nil || grant.ID != credential.ID(identity) || !grant.Allows(credential.ScopeReadBids) {
		return credential.Grant{}, errors.Join(err, grantError)
	}
	return grant, nil
}

func (p accessPolicy) newTLSConfig(certificate tls.Certificate) *tls.Config {
	config := pinnedtls.CreateConfig(certificate, "", nil)
	config.VerifyConnection = func(state tls.ConnectionState) error {
		_, err := p.findGrant(&state)
		return err
	}
	return config
}

type callerKey struct{}

// authorizeRequests repeats the handshake's check for each request, because a connection can outlive its
// credential. The request's context holds the caller, and ends when the credential does.
func (p accessPolicy) authorizeRequests(next http.Handler) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var ended context.Context
		grant, err := p.findGrant(request.TLS)
		if err == nil {
			var endRequest func()
			ended, endRequest = p.authority.beginRequest(grant, strings.Join(request.TLS.PeerCertificates[0].Subject.OrganizationalUnit, ""))
			defer endRequest()
			err = context.Cause(ended)
		}
		if err != nil {
			_ = errorWriter.Write(writer, request, connect.NewError(connect.CodeUnauthenticated, err)) // The caller may be gone.
			return
		}
		p.exemptConnection(request.Context(), grant.ID)
		ctx, end := context.WithCancelCause(context.WithValue(request.Context(), callerKey{}, network.Identity(grant.ID)))
		defer end(nil)
		defer context.AfterFunc(ended, func() { end(context.Cause(ended)) })()
		if !grant.IsRoot() {
			var cancel context.CancelFunc
			ctx, cancel = context.WithDeadlineCause(ctx, grant.ExpiresAt, fmt.Errorf("credential %q has expired", grant.Name))
			defer cancel()
		}
		next.ServeHTTP(writer, request.WithContext(ctx))
	})
}

func getCaller(ctx context.Context) network.Identity {
	caller, _ := ctx.Value(callerKey{}).(network.Identity)
	return caller
}
