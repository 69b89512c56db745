// Package faultnode runs a real server inside an environment whose clock, disk
// and network fail on request. Only tuvalo-bench links it.
//
// The requested faults are a file beside the node's configuration. The node
// reads it at start and on ReloadSignal, so faults persist across restarts.
package faultnode

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/google/renameio/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// ReloadSignal is ignored by default, so it cannot kill a node that is still starting.
const ReloadSignal = syscall.SIGWINCH

const replayInterval = 10 * time.Millisecond

// Faults is the complete set of faults of one node.
type Faults struct {
	// WrapDisk enables the disk faults and power loss. It is read only at start.
	WrapDisk    bool
	SyncDelay   time.Duration
	DiskFull    bool
	WriteLimit  faultfs.WriteLimit
	ClockOffset time.Duration
	// Unreachable lists peer addresses to which nothing gets through.
	Unreachable []string
	Link        Link
	Replay      Replay
	// CheatsAbsentKeypers makes a keyper deal bad shares to those that it is not connected to.
	CheatsAbsentKeypers bool
}

// Replay makes the node send old triggers to its peers.
type Replay struct {
	Triggers [][]byte
	Targets  []network.Identity
	// PerSecond is the rate at each target.
	PerSecond int
}

func getFaultsPath(config node.Config) string {
	return filepath.Join(filepath.Dir(config.KeyDirectory), "faults.json")
}

// WriteFaults replaces the faults of the node that has config.
func WriteFaults(config node.Config, faults Faults) error {
	data, err := json.Marshal(faults)
	if err != nil {
		return err
	}
	return renameio.WriteFile(getFaultsPath(config), data, 0o600)
}

type generation struct {
	Faults
	replaced chan struct{}
}

// Injector applies the faults within a node's process.
type Injector struct {
	path    string
	real    node.Environment
	disk    *faultfs.FS
	current atomic.Pointer[generation]
}

// Run is node.Run with faults.
func Run(ctx context.Context, role network.Role, config node.Config, setup func(*node.Runtime) error) (err error) {
	reload := make(chan os.Signal, 1)
	signal.Notify(reload, ReloadSignal)
	injector := &Injector{path: getFaultsPath(config), real: node.NewEnvironment()}
	if err := injector.load(); err != nil {
		return err
	}
	env := injector.real
	env.Dial, env.Listen = injector.dial, injector.listen
	env.Now = func() time.Time { return time.Now().Round(0).Add(injector.current.Load().ClockOffset) }
	if injector.current.Load().WrapDisk {
		if injector.disk, err = faultfs.NewFS(config.DataDirectory); err != nil {
			return err
		}
		env.FS = injector.disk
		injector.applyDiskFaults()
	}
	return node.Run(ctx, role, config, env, func(runtime *node.Runtime) error {
		runtime.Go("fault injector", func(ctx context.Context) error { return injector.run(ctx, runtime.Mesh, reload) })
		err := setup(runtime)
		if err == nil && role == network.RoleKeyper {
			AddBadDealer(runtime, func() bool { return injector.current.Load().CheatsAbsentKeypers })
		}
		return err
	})
}

func (i *Injector) load() error {
	next := &generation{replaced: make(chan struct{})}
	data, err := os.ReadFile(i.path)
	if err == nil {
		err = json.Unmarshal(data, &next.Faults)
	}
	if err != nil {
		return fmt.Errorf("read faults: %w", err)
	}
	if previous := i.current.Swap(next); previous != nil {
		close(previous.replaced)
	}
	i.applyDiskFaults()
	return nil
}

func (i *Injector) applyDiskFaults() {
	if faults := i.current.Load(); i.disk != nil {
		i.disk.SetSyncDelay(faults.SyncDelay)
		i.disk.SetDiskFull(faults.DiskFull)
		i.disk.SetWriteLimit(faults.WriteLimit)
	}
}

func (i *Injector) run(ctx context.Context, mesh *transport.Mesh, reload <-chan os.Signal) error {
	for start, sentCount := time.Now(), 0; ; {
		var nextBatch <-chan time.Time
		if replay := i.current.Load().Replay; replay.PerSecond > 0 {
			nextBatch = time.After(replayInterval)
			for ; float64(sentCount) < time.Since(start).Seconds()*float64(replay.PerSecond); sentCount++ {
				for _, target := range replay.Targets {
					mesh.Send(target, transport.KindTicks, replay.Triggers[sentCount%len(replay.Triggers)])
				}
			}
		}
		select {
		case <-ctx.Done():
			return nil
		case <-nextBatch:
		case <-reload:
			start, sentCount = time.Now(), 0
			if err := i.load(); err != nil {
				return err
			}
		}
	}
}
