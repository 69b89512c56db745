package node

import (
	"context"
	"io"
	"net"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tuvalo-exchange/tuvalo/internal/compute/cpu"
	"github.com/tuvalo-exchange/tuvalo/internal/node/fairshare"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/congestion"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/dialer"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/rawtcp"
)

// Environment is everything outside the process that a node depends on. The
// production binary always uses NewEnvironment; tests substitute faulty parts.
type Environment struct {
	FS vfs.FS
	// Now reads the wall clock. Durations are measured with package time.
	Now func() time.Time
	// Dial and Listen open peer connections.
	Dial   func(ctx context.Context, address string) (net.Conn, error)
	Listen func(address string) (net.Listener, error)
	// ListenHTTP binds the public and the admin listener.
	ListenHTTP func(address string) (net.Listener, error)
	CPU        cpu.Meter
	LogOutput  io.Writer
}

// NewEnvironment returns the real file system, clock, network, cores and standard error.
func NewEnvironment() Environment {
	tcp := dialer.New(congestion.SelectForLatency)
	tcp.WrapSockets(rawtcp.Wrap)
	return Environment{
		FS:  vfs.Default,
		Now: time.Now,
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return tcp.DialContext(ctx, "tcp", address)
		},
		Listen:     listenTCP,
		ListenHTTP: listenPaced,
		CPU:        cpu.System{},
		LogOutput:  os.Stderr,
	}
}

func bindTCP(address string) (net.Listener, error) {
	return (&net.ListenConfig{Control: congestion.SelectForLatency}).Listen(context.Background(), "tcp", address)
}

func listenPaced(address string) (net.Listener, error) {
	listener, err := bindTCP(address)
	if err != nil {
		return nil, err
	}
	return rawtcp.NewPacedListener(listener, fairshare.ParseClient)
}

func listenTCP(address string) (net.Listener, error) {
	listener, err := bindTCP(address)
	if err != nil {
		return nil, err
	}
	return rawtcp.Listener{Listener: listener}, nil
}
