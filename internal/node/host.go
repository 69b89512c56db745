package node

import (
	"context"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Host is the part of a Runtime that every component needs. It gives no access to the node's keys,
// disk, wall clock, configuration or listeners: a component that needs one names it in its own Config.
type Host struct {
	Services
	Role network.Role
	Self network.Identity
	// Chain is Runtime.Chain.
	Chain   *network.Chain
	Mesh    *transport.Mesh
	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// Services are the methods of Runtime that a Host offers.
type Services interface {
	Go(name string, run func(ctx context.Context) error)
	OnClose(closer func() error)
	OnStatus(fill func(*tuvalov1.NodeStatus))
	LogDamage(message string, findings ...datadir.Damage)
	Broadcast(peers []network.Identity, kind transport.Kind, message proto.Message)
}

// GetHost returns the Host for the node's components.
func (r *Runtime) GetHost() Host {
	return Host{Services: r, Role: r.Role, Self: r.Self, Chain: r.Chain, Mesh: r.Mesh, Log: r.Log, Metrics: r.Metrics}
}
