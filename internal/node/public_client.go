package node

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
)

// NewPublicClient returns a client for other nodes' public listeners. Its requests must be public and their
// responses verified against the genesis: checking a certificate would only add a dependency on this host's authorities.
func NewPublicClient(dial func(ctx context.Context, address string) (net.Conn, error)) *http.Client {
	return &http.Client{
		CheckRedirect: func(*http.Request, []*http.Request) error { return errors.New("a node must not redirect") },
		Transport: &http.Transport{
			DialContext:     func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) },
			TLSClientConfig: &tls.Config{InsecureSkipVerify: true},
			IdleConnTimeout: requestTimeout,
		},
	}
}
