package devnettest

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultnet"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// InProcessCluster is a devnet whose nodes run inside the test's process, on their real listeners.
type InProcessCluster struct {
	*devnet.Cluster
	// Links has the peer connections of all nodes.
	Links faultnet.Links

	t     testing.TB
	ctx   context.Context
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
	cluster := &InProcessCluster{Cluster: Open(t, options), t: t, ctx: ctx}
	for _, member := range cluster.Cluster.GetNodes() {
		cluster.wrapNode(member).Config.Bootstrap = member.Role != network.RoleKeyper
	}
	t.Cleanup(func() { StopNodes(cluster.nodes...) })
	return cluster
}

// AddNode returns a further node, which is stopped and in no roster.
func (c *InProcessCluster) AddNode(role network.Role) *InProcessNode {
	c.t.Helper()
	member, err := c.Cluster.AddNode(role, fmt.Sprintf("added-%s-%d", role, len(c.nodes)), false)
	require.NoError(c.t, err)
	return c.wrapNode(member)
}

func (c *InProcessCluster) wrapNode(member *devnet.Node) *InProcessNode {
	member.Config.LogLevel = slog.LevelError
	wrapped := &InProcessNode{
		Node: member, Environment: node.NewEnvironment(), Setup: cli.NodeSetups[member.Role], t: c.t, ctx: c.ctx,
	}
	wrapped.Environment.Dial = c.Links.WrapDial(member.PeerAddress, wrapped.Environment.Dial)
	c.nodes = append(c.nodes, wrapped)
	return wrapped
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

// StopNodes is Stop for several nodes at the same time.
func StopNodes(nodes ...*InProcessNode) {
	for _, member := range nodes {
		if member.Server != nil {
			member.Server.Cancel()
		}
	}
	for _, member := range nodes {
		member.Stop()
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
