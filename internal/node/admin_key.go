package node

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"path/filepath"

	"connectrpc.com/connect"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keyfile"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keystore"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/dialer"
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
func NewAdminClient() *http.Client { return NewAdminClientWithDialer(dialer.New(nil).DialContext) }

// NewAdminClientWithDialer is NewAdminClient for the machine whose connections dial opens.
func NewAdminClientWithDialer(dial func(ctx context.Context, protocol, address string) (net.Conn, error)) *http.Client {
	// A listener that also serves remote metrics has the certificate of the node's public host, which is not valid for loopback.
	loopback := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true, DialContext: dial}
	remote := &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true, DialContext: dial, TLSHandshakeTimeout: connectTimeout}
	return &http.Client{Transport: adminTransport{loopback, remote}, CheckRedirect: func(*http.Request, []*http.Request) error {
		return errors.New("an admin listener must not redirect")
	}}
}

type adminTransport struct{ loopback, remote http.RoundTripper }

func (t adminTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !network.IsLoopbackHost(request.URL.Hostname()) {
		return t.remote.RoundTrip(request)
	}
	// Connect's GetBody rewinds one shared reader, which net/http may still be reading for the refused attempt.
	var body []byte
	if request.Body != nil {
		var err error
		body, err = io.ReadAll(request.Body)
		if err = errors.Join(err, request.Body.Close()); err != nil {
			return nil, err
		}
	}
	request = request.Clone(request.Context())
	response, err := t.sendCopy(request, body)
	// net/http answers plain HTTP at a TLS listener with this status, and is the only one to do so in HTTP/1.0.
	if err == nil && request.URL.Scheme == "http" && response.StatusCode == http.StatusBadRequest && response.Proto == "HTTP/1.0" {
		response.Body.Close()
		request.URL.Scheme = "https"
		response, err = t.sendCopy(request, body)
	}
	if err != nil || response.Header.Get(nonceHeader) == "" {
		return response, err
	}
	response.Body.Close()
	keyFile, _ := url.PathUnescape(response.Header.Get(keyFileHeader)) // An empty path fails below.
	key, err := keyfile.Load(keyFile)
	if err != nil {
		return nil, connect.NewError(connect.CodePermissionDenied, fmt.Errorf("this call needs read access to the node's keys: %w", err))
	}
	message := computeAdminDigest(response.Header.Get(nonceHeader), request.URL.Port(), request.URL.Path)
	request.Header.Set(signatureHeader, hex.EncodeToString(ed25519.Sign(key, message[:])))
	return t.sendCopy(request, body)
}

// sendCopy sends request with a new reader of body.
func (t adminTransport) sendCopy(request *http.Request, body []byte) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Body, request.ContentLength = http.NoBody, int64(len(body))
	if len(body) > 0 {
		request.Body = io.NopCloser(bytes.NewReader(body))
	}
	return t.loopback.RoundTrip(request)
}
