package devnettest

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Server is a node inside the test's process, so that the test can replace its disk, clock, dialer or setup.
type Server struct {
	// Runtime is nil if the node failed before its setup was complete. It is that of the first setup,
	// which a gateway outside the genesis repeats once it knows its market.
	Runtime *node.Runtime
	// Cancel begins the shutdown without waiting for it.
	Cancel context.CancelFunc

	exited chan struct{}
	err    error
}

// StartServer runs a node until ctx ends. It returns once setup has succeeded or the node has failed.
// The caller must call Stop. cli.NodeSetups has the production setup of each role.
func StartServer(
	ctx context.Context, role network.Role, config node.Config, env node.Environment, setup func(*node.Runtime) error,
) *Server {
	ctx, cancel := context.WithCancel(ctx)
	server, started := &Server{Cancel: cancel, exited: make(chan struct{})}, make(chan struct{})
	go func() {
		defer close(server.exited)
		server.err = node.Run(ctx, role, config, env, func(runtime *node.Runtime) error {
			if err := setup(runtime); err != nil {
				return err
			}
			if server.Runtime == nil {
				server.Runtime = runtime
				close(started)
			}
			return nil
		})
	}()
	select {
	case <-started:
	case <-server.exited:
	}
	return server
}

// RequireServer is StartServer for a node that must not fail. The node stops with the test at the latest.
func RequireServer(
	t testing.TB, role network.Role, config node.Config, env node.Environment, setup func(*node.Runtime) error,
) *Server {
	t.Helper()
	server := StartServer(t.Context(), role, config, env, setup)
	if server.Runtime == nil {
		t.Fatalf("start the %s in %s: %v", role, config.DataDirectory, server.Stop())
	}
	t.Cleanup(func() { require.NoError(t, server.Stop(), "the %s in %s", role, config.DataDirectory) })
	return server
}

// Wait returns the node's error once it has exited.
func (s *Server) Wait() error {
	<-s.exited
	return s.err
}

// Stop shuts the node down and returns its error. It may be repeated.
func (s *Server) Stop() error {
	s.Cancel()
	return s.Wait()
}

// HasExited reports whether Wait would return at once.
func (s *Server) HasExited() bool {
	select {
	case <-s.exited:
		return true
	default:
		return false
	}
}
