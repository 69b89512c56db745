package registrysync

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Config holds a Follower's dependencies. It has no key.
type Config struct {
	node.Host
	Data   *datadir.Directory
	Public *http.ServeMux
	// RosterFile is the path of a file with roster changes, or empty.
	RosterFile string
	// SetRosters makes the members of rosters the node's peers.
	SetRosters func(rosters ...*network.Roster)
	// Dial connects to another node's public listener.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// Now reads the wall clock, which only feeds a metric and the reported age of a late trigger.
	Now func() time.Time
}

// NewConfig returns the Config of a node, which is the same in every role.
func NewConfig(runtime *node.Runtime) Config {
	return Config{
		Host: runtime.GetHost(), Data: runtime.Data, Public: runtime.Public, RosterFile: runtime.Config.RosterFile,
		SetRosters: runtime.SetRosters, Dial: runtime.Env.Dial, Now: runtime.Env.Now,
	}
}
