package releasedriver

import (
	"context"
	"crypto/ed25519"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/releaseseries"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/roundlog"
)

// Config holds a Releaser's dependencies.
type Config struct {
	node.Host
	Data     *datadir.Directory
	Public   *http.ServeMux
	Follower *registrysync.Follower
	Series   *releaseseries.Series
	// Secrets supplies a keyper's shares, and AttestationKey is its identity key. An observer has neither.
	Secrets        release.Secrets
	AttestationKey ed25519.PrivateKey
	// GetAttachment supplies data that the fsync of each release covers too. It may be nil.
	GetAttachment roundlog.AttachmentSource
	// Dial and Now serve only a removed keyper that the mesh refuses.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	Now  func() time.Time

	// lockMetrics is the node's registerer if that of Host discards its metrics.
	lockMetrics prometheus.Registerer
}

// NewObserverConfig returns the Config for rounds of a node that signs nothing.
func NewObserverConfig(runtime *node.Runtime, follower *registrysync.Follower) Config {
	return Config{
		Host: runtime.GetHost(), Data: runtime.Data, Public: runtime.Public, Follower: follower, Dial: runtime.Env.Dial, Now: runtime.Env.Now,
		Series: releaseseries.NewRounds(follower),
	}
}

// NewLockConfig is NewObserverConfig for auction locks.
func NewLockConfig(runtime *node.Runtime, follower *registrysync.Follower, locks *releaseseries.Locks) Config {
	return Config{
		Host: locks.WrapHost(runtime.GetHost()), Data: runtime.Data, Public: runtime.Public, Follower: follower, Series: locks.GetSeries(), lockMetrics: runtime.Metrics,
	}
}
