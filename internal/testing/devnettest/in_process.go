package devnettest

import (
	"context"
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tuvalo-exchange/tuvalo/internal/cli"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// InProcessCluster is a devnet whose nodes run inside the test's process, on their real listeners.
type InProcessCluster struct {
	*devnet.Cluster
	nodes []*InProcessNode
}

// InProcessNode replaces a devnet node's process with a Server.
// A change to Config, Environment or Setup applies from the next Start.
type InProcessNode struct {
	*devnet.Node
	Environment node.Environment
	Setup       func(*node.Runtime) error
	// Server is nil while the node is stopped.
	Server *Server

	t   testing.TB
	ctx context.Context
}

// OpenInProcess is Open for nodes with the production setup and environment, which log only errors.
// Once started, a node runs until ctx or the test ends.
func OpenInProcess(ctx context.Context, t testing.TB, options devnet.Options) *InProcessCluster {
	t.Helper()
	cluster := &InProcessCluster{Cluster: Open(t, options)}
	for _, member := range cluster.Cluster.GetNodes() {
		member.Config.LogLevel, member.Config.Bootstrap = slog.LevelError, member.Role != network.RoleKeyper
		added := &InProcessNode{
			Node: member, Environment: node.NewEnvironment(), Setup: cli.NodeSetups[member.Role], t: t, ctx: ctx,
		}
		t.Cleanup(added.Stop)
		cluster.nodes = append(cluster.nodes, added)
	}
	return cluster
}

// GetNodes returns the nodes that have one of roles, or all nodes.
func (c *InProcessCluster) GetNodes(roles ...network.Role) []*InProcessNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(member *InProcessNode) bool {
		return len(roles) > 0 && !slices.Contains(roles, member.Role)
	})
}

// StartNodes starts every node, and does not wait for readiness.
func (c *InProcessCluster) StartNodes() {
	for _, member := range c.nodes {
		member.Start()
	}
}

// Start returns once Setup has succeeded. Only the first call bootstraps a replica.
func (n *InProcessNode) Start() {
	n.t.Helper()
	n.Server = StartServer(n.ctx, n.Role, n.Config, n.Environment, n.Setup)
	n.Config.Bootstrap = false
	if n.Server.Runtime == nil {
		n.t.Fatalf("start %s: %v", n.Name, n.Shutdown())
	}
}

// Stop is Shutdown for a node that must exit without an error.
func (n *InProcessNode) Stop() {
	n.t.Helper()
	assert.NoError(n.t, n.Shutdown(), n.Name)
}

// Shutdown stops the node and returns its error. It returns nil for a stopped node.
func (n *InProcessNode) Shutdown() error {
	if n.Server == nil {
		return nil
	}
	err := n.Server.Stop()
	n.Server = nil
	return err
}
