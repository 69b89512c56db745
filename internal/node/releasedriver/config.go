package releasedriver

import (
	"context"
	"crypto/ed25519"
	"net"
	"net/http"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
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
	// Secrets supplies a keyper's shares, and AttestationKey is its identity key. An observer has neither.
	Secrets        release.Secrets
	AttestationKey ed25519.PrivateKey
	// GetAttachment supplies data that the fsync of each release covers too. It may be nil.
	GetAttachment roundlog.AttachmentSource
	// GetCommitDelay returns how long that fsync waits. Only attestations wait for it. It may be nil.
	GetCommitDelay func() time.Duration
	// Dial and Now serve only a removed keyper that the mesh refuses.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	Now  func() time.Time
}

// NewObserverConfig returns the Config of a node that signs nothing.
func NewObserverConfig(runtime *node.Runtime, follower *registrysync.Follower) Config {
	return Config{
		Host: runtime.GetHost(), Data: runtime.Data, Public: runtime.Public, Follower: follower, Dial: runtime.Env.Dial, Now: runtime.Env.Now,
	}
}
