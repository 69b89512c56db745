package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway"
	"github.com/tuvalo-exchange/tuvalo/internal/keyper"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/registry"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// NodeSetups maps each role to the function that adds its server to a runtime.
var NodeSetups = map[network.Role]func(*node.Runtime) error{
	network.RoleRegistry: registry.Setup, network.RoleKeyper: keyper.Setup, network.RoleGateway: gateway.Setup,
}

// simulatedRunDuration covers the first pass of a node's periodic tasks.
const simulatedRunDuration = time.Second

// simulateStart runs the real node on overlay and without a network, so that the two can never check
// different things. It returns the damage that the setup logs, or the error that ends the node.
func simulateStart(
	ctx context.Context,
	role network.Role,
	config node.Config,
	overlay vfs.FS,
) (damages []datadir.Damage, err error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	// The configured addresses may belong to another machine. No other node knows these.
	const anyPort = "127.0.0.1:0"
	config.PeerListen, config.PublicListen, config.AdminListen, config.LogLevel = anyPort, anyPort, anyPort, slog.LevelError
	environment := node.NewEnvironment()
	environment.FS = overlay
	environment.Dial = func(context.Context, string) (net.Conn, error) { return nil, errors.New("the start is simulated") }
	errStarted := errors.New("the node has started")
	var log bytes.Buffer
	var setupLogSize int
	err = node.Run(ctx, role, config, environment, func(runtime *node.Runtime) error {
		runtime.Log = slog.New(slog.NewJSONHandler(&log, &slog.HandlerOptions{Level: slog.LevelWarn}))
		runtime.Go("simulated start", func(ctx context.Context) error {
			for wakeup.Sleep(ctx, simulatedRunDuration) {
				if !slices.ContainsFunc(runtime.GetStatus().GetProblems(), replication.IsReplayProblem) {
					return errStarted
				}
			}
			return nil
		})
		// What the tasks log is about the missing network.
		defer func() { setupLogSize = log.Len() }()
		return NodeSetups[role](runtime)
	})
	if errors.Is(err, errStarted) {
		err = datadir.CheckWritable(config.DataDirectory, config.KeyDirectory) // The overlay allows any write.
	}
	if err != nil {
		return nil, fmt.Errorf("the node would not start: %w", err)
	}
	for line := range bytes.Lines(log.Bytes()[:setupLogSize]) {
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
