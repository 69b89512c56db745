package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway"
	"github.com/tuvalo-exchange/tuvalo/internal/keyper"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/registry"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// NodeSetups maps each role to the function that adds its server to a runtime.
var NodeSetups = map[network.Role]func(*node.Runtime) error{
	network.RoleRegistry: registry.Setup, network.RoleKeyper: keyper.Setup, network.RoleGateway: gateway.Setup,
}

// simulateStart runs a node's real setup on overlay and stops before its first task, so that the two
// can never check different things. It returns the damage that the setup logs, or the error that ends it.
func simulateStart(
	ctx context.Context,
	role network.Role,
	config node.Config,
	overlay vfs.FS,
) (damages []datadir.Damage, err error) {
	// The configured addresses may belong to another machine. Nothing accepts a connection on these.
	const anyPort = "127.0.0.1:0"
	config.PeerListen, config.PublicListen, config.AdminListen, config.LogLevel = anyPort, anyPort, anyPort, slog.LevelError
	environment, errSetUp := node.NewEnvironment(), errors.New("the setup has succeeded")
	environment.FS = overlay
	var log bytes.Buffer
	err = node.Run(ctx, role, config, environment, func(runtime *node.Runtime) error {
		runtime.Log = slog.New(slog.NewJSONHandler(&log, &slog.HandlerOptions{Level: slog.LevelWarn}))
		return cmp.Or(NodeSetups[role](runtime), errSetUp)
	})
	if !errors.Is(err, errSetUp) {
		return nil, fmt.Errorf("the node would not start: %w", err)
	}
	for line := range bytes.Lines(log.Bytes()) {
		var record struct{ Msg, File, Error string }
		if err := json.Unmarshal(line, &record); err != nil {
			return nil, err
		}
		if record.Error != "" {
			damages = append(damages, datadir.Damage{File: cmp.Or(record.File, "."), Detail: record.Msg + ": " + record.Error})
		}
	}
	return damages, nil
}
