package node

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"path/filepath"

	"connectrpc.com/connect"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keyfile"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keystore"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Every local user can reach the admin listener, so a call that can discard data must be signed with the node's
// identity key. The node refuses an unsigned call with a nonce and the path of that key, and the client repeats it.
const (
	nonceHeader     = "Tuvalo-Admin-Nonce"
	keyFileHeader   = "Tuvalo-Admin-Key-File"
	signatureHeader = "Tuvalo-Admin-Signature"
)

// computeAdminDigest covers the port, so that whoever listens on another one cannot pass on a node's nonce to get it signed.
func computeAdminDigest(nonce, port, procedure string) network.Hash {
	return digest.New("tuvalo/admin-call/v1").AddVariable([]byte(nonce)).AddVariable([]byte(port)).AddVariable([]byte(procedure)).Sum()
}

// RequireNodeKey makes the unary calls of an admin service refuse a caller that cannot read the node's identity key.
func (r *Runtime) RequireNodeKey() connect.HandlerOption {
	nonce := rand.Text()
	checkSignature := func(ctx context.Context, request connect.AnyRequest) error {
		var port string
		if address, found := ctx.Value(http.LocalAddrContextKey).(net.Addr); found {
			_, port, _ = net.SplitHostPort(address.String()) // No signature covers an empty port.
		}
		message := computeAdminDigest(nonce, port, request.Spec().Procedure)
		signature, _ := hex.DecodeString(request.Header().Get(signatureHeader)) // A malformed one does not verify.
		if ed25519.Verify(r.Self[:], message[:], signature) {
			return nil
		}
		keyFile, err := filepath.Abs(filepath.Join(r.Config.KeyDirectory, keystore.IdentityFileName))
		refusal := connect.NewError(connect.CodeUnauthenticated, errors.Join(err, fmt.Errorf(
			`this call can discard data; run "tuvalo admin" of this version on the node's machine, as a user who can read %s`, keyFile)))
		refusal.Meta().Set(nonceHeader, nonce)
		refusal.Meta().Set(keyFileHeader, url.PathEscape(keyFile))
		return refusal
	}
	return connect.WithInterceptors(connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			if err := checkSignature(ctx, request); err != nil {
				return nil, err
			}
			return next(ctx, request)
		}
	}))
}

// NewAdminClient returns a client for the admin listener of a node on this machine. It signs the calls that RequireNodeKey guards.
func NewAdminClient() *http.Client {
	// A listener that also serves remote metrics has the certificate of the node's public host, which is not valid for loopback.
	loopback := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}
	return &http.Client{Transport: adminTransport{loopback}, CheckRedirect: func(*http.Request, []*http.Request) error {
		return errors.New("an admin listener must not redirect")
	}}
}

type adminTransport struct{ loopback http.RoundTripper }

func (t adminTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !network.IsLoopbackHost(request.URL.Hostname()) {
		return http.DefaultTransport.RoundTrip(request)
	}
	response, err := t.loopback.RoundTrip(request)
	// net/http answers plain HTTP at a TLS listener with this status, and is the only one to do so in HTTP/1.0.
	if err == nil && request.URL.Scheme == "http" && response.StatusCode == http.StatusBadRequest && response.Proto == "HTTP/1.0" {
		request = request.Clone(request.Context())
		request.URL.Scheme = "https"
		response, err = t.repeatRequest(request, response)
	}
	if err != nil || response.Header.Get(nonceHeader) == "" {
		return response, err
	}
	keyFile, _ := url.PathUnescape(response.Header.Get(keyFileHeader)) // An empty path fails below.
	key, err := keyfile.Load(keyFile)
	if err != nil {
		response.Body.Close()
		return nil, connect.NewError(connect.CodePermissionDenied, fmt.Errorf("this call needs read access to the node's keys: %w", err))
	}
	message := computeAdminDigest(response.Header.Get(nonceHeader), request.URL.Port(), request.URL.Path)
	request = request.Clone(request.Context())
	request.Header.Set(signatureHeader, hex.EncodeToString(ed25519.Sign(key, message[:])))
	return t.repeatRequest(request, response)
}

// repeatRequest sends a copy of the request that got refusal.
func (t adminTransport) repeatRequest(request *http.Request, refusal *http.Response) (_ *http.Response, err error) {
	refusal.Body.Close()
	if request.GetBody != nil {
		if request.Body, err = request.GetBody(); err != nil {
			return nil, err
		}
	}
	return t.loopback.RoundTrip(request)
}
