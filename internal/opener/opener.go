// Package opener is the stateless server that adds cores to the opening of rounds.
//
// The exchange's client sends it the points of some bids before the trigger, then the round
// key, and gets a pairing value per bid, which it verifies. An opener sees no ciphertext and
// holds no credential of the network. It serves only a client that proves, in the TLS
// handshake, that it holds the exchange's key.
package opener

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/loglimit"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/pinnedtls"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/proxyerror"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// silenceTimeout ends a handshake or a connection whose peer has vanished, and with it the waiting requests.
	silenceTimeout = 10 * time.Second
	// maxStreamCount is above the requests that a client keeps waiting for all rounds of its lookahead.
	maxStreamCount = 8192
	// receiveWindow is the largest that net/http accepts.
	receiveWindow = 4<<20 - 1
)

// Config describes one opener.
type Config struct {
	Genesis *network.Genesis
	// Exchange is the exchange's root key, until a roster replaces it. Zero selects that of the genesis.
	Exchange network.Identity
	// Dial, if set, lets the opener ask the nodes for new root keys and revocations.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// Key is the identity that the exchange's list of openers names.
	Key      ed25519.PrivateKey
	Listener net.Listener
	// AdminListener, if set, serves metrics and health checks.
	AdminListener net.Listener
	ThreadCount   int
	Logger        *slog.Logger
}

// Run serves until ctx ends.
func Run(ctx context.Context, config Config) error {
	config.Exchange = cmp.Or(config.Exchange, config.Genesis.Exchange)
	if network.GetIdentity(config.Key) == config.Exchange {
		return errors.New("the key is the exchange's, which reads every bid; give the opener a key of its own")
	}
	certificate, err := pinnedtls.CreateCertificate(config.Key)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	pool, registry, mux := keypool.New(config.ThreadCount), prometheus.NewRegistry(), http.NewServeMux()
	mux.Handle(tuvalov1connect.NewOpenerServiceHandler(newService(config.Genesis, pool, registry), node.BulkHandlerOptions))
	access := accessPolicy{authority: newAuthority(config.Genesis, config.Exchange), networkID: config.Genesis.ComputeID()}
	server := &http.Server{
		TLSConfig:         access.newTLSConfig(certificate),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ReadHeaderTimeout: silenceTimeout,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxStreamCount, SendPingTimeout: silenceTimeout, WriteByteTimeout: silenceTimeout,
			MaxReceiveBufferPerConnection: receiveWindow,
		},
		ErrorLog: loglimit.NewHTTPErrorLog(config.Logger),
	}
	if access.exemptConnection, err = node.LimitOpenerConnections(server, &config.Genesis.Roster, registry, config.Logger); err != nil {
		return err
	}
	server.Handler = proxyerror.MarkResponses(access.authorizeRequests(mux))
	if config.Dial != nil {
		group.Go(func() error {
			access.authority.run(ctx, node.NewPublicClient(access.networkID, config.Dial))
			return nil
		})
	}
	group.Go(func() error {
		if err := server.ServeTLS(node.RetryingListener{Listener: config.Listener}, "", ""); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	group.Go(func() error {
		pool.Run(ctx)
		return server.Close()
	})
	if config.AdminListener != nil {
		group.Go(func() error { return node.ServeAdmin(ctx, config.AdminListener, registry, config.Logger) })
	}
	return group.Wait()
}
