package node

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/networkmark"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// net/http continues a dial after its request has ended. Without these limits, each
// request to an unreachable node would hold a descriptor until the kernel gives up.
const (
	connectTimeout        = 5 * time.Second
	maxConnectionsPerHost = 16
)

// NewPublicClient returns a client for the public listeners of networkID. Its requests must be public and their
// responses verified against the genesis: checking a certificate would only add a dependency on this host's authorities.
func NewPublicClient(networkID network.Hash, dial func(ctx context.Context, address string) (net.Conn, error)) *http.Client {
	return &http.Client{
		CheckRedirect: func(*http.Request, []*http.Request) error { return errors.New("a node must not redirect") },
		Transport: networkmark.Transport{NetworkID: networkID.String(), Transport: &http.Transport{
			DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
				ctx, cancel := context.WithTimeout(ctx, connectTimeout)
				defer cancel()
				return dial(ctx, address)
			},
			TLSHandshakeTimeout: connectTimeout,
			MaxConnsPerHost:     maxConnectionsPerHost,
			TLSClientConfig:     &tls.Config{InsecureSkipVerify: true},
			IdleConnTimeout:     requestTimeout,
		}},
	}
}
