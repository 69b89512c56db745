package formattest

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keystore"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// TestGenerateVoters writes votersArchiveName. It takes over a minute, because of the puller's checkpoint.
func TestGenerateVoters(t *testing.T) {
	g := newGenerator(t, votersArchiveName, devnet.Options{KeyperCount: 1, RegistryCount: 3, GatewayCount: 3, NonVotingGatewayCount: 1, Period: 500 * time.Millisecond})
	g.replaceRegistryNode()
	g.openBids("three voters")
	recorded := votersRecord{OpenedRound: g.Opened[0].Release.Round}
	wakeup.Sleep(g.ctx, time.Minute)

	g.getNode(receiverName).Stop()
	g.editBidLogs(func(state *pebble.DB) (err error) {
		// Unused keys with values of zeros, which compress, give a snapshot two chunks.
		for index := range uint64(320) {
			key := binary.BigEndian.AppendUint64([]byte("zeros"), index)
			err = errors.Join(err, state.Set(key, make([]byte, bid.MaxPayloadSize), pebble.NoSync))
		}
		return err
	})
	progress, err := g.client.GetProgress(g.ctx)
	require.NoError(t, err)
	g.submitBids(progress.LastScheduledRound, "pending")

	g.interruptSnapshot()
	g.openBids("behind the cursor")
	recorded.BehindCursor = &g.Opened[len(g.Opened)-1]

	// A clean stop flushes the state databases. What follows is only in the Raft logs.
	for _, name := range votingRegistryNames {
		g.restartNode(name)
	}
	g.editBidLogs(func(state *pebble.DB) error {
		g.requirePrefixes(state, "m", "t", "s", "e", "w", "k")
		value, closer, err := state.Get(append([]byte{'k'}, g.cluster.Genesis.Roster.Keypers[0].Identity[:]...))
		if err != nil {
			return err
		}
		recorded.Cursor = max(recorded.Cursor, network.Round(binary.BigEndian.Uint64(value)))
		return closer.Close()
	})
	g.recordTraders()
	g.openBids("after the flush")
	for _, node := range g.cluster.GetNodes() {
		node.Kill()
	}
	recorded.StoppedAt, recorded.Calls = time.Now().UTC(), g.Calls
	g.files[recordFileName], err = json.MarshalIndent(recorded, "", " ")
	require.NoError(t, err)
	for _, name := range []string{registryName, keyperNames[0]} {
		require.NoError(t, os.RemoveAll(g.cluster.Join("nodes", name)))
	}
	g.writeArchive(g.packDirectory(g.cluster.Directory))
}

func (g *generator) requirePrefixes(state *pebble.DB, prefixes ...string) {
	iterator, err := state.NewIter(nil)
	require.NoError(g.t, err)
	defer iterator.Close()
	for _, prefix := range prefixes {
		if !iterator.SeekGE([]byte(prefix)) || !strings.HasPrefix(string(iterator.Key()), prefix) {
			g.t.Fatalf("the state database has no key with prefix %q", prefix)
		}
	}
}

// oneChunkMesh refuses snapshot chunks once a full one is stored.
type oneChunkMesh struct {
	replication.Mesh
	isStored *atomic.Bool
}

func (m oneChunkMesh) HandleCall(kind transport.Kind, handler func(context.Context, network.Identity, []byte) ([]byte, error)) {
	m.Mesh.HandleCall(kind, func(ctx context.Context, from network.Identity, request []byte) ([]byte, error) {
		if kind == transport.KindSnapshotChunk && m.isStored.Load() {
			return nil, errors.New("the generator refuses further chunks")
		}
		response, err := handler(ctx, from, request)
		if kind == transport.KindSnapshotChunk && err == nil && len(request) > 1<<20 {
			m.isStored.Store(true)
		}
		return response, err
	})
}

// interruptSnapshot wipes the stopped receiver's replica, and runs it until it has the first chunk.
func (g *generator) interruptSnapshot() {
	require.NoError(g.t, os.RemoveAll(filepath.Join(g.getNode(receiverName).Config.DataDirectory, "replication")))
	isReceived := g.t.Run("receiver", func(t *testing.T) {
		var isStored atomic.Bool
		f := &fixture{directory: g.cluster.Directory, chain: g.client.GetChain()}
		f.startBidLog(t, node.NewEnvironment(), receiverName, func(mesh replication.Mesh) replication.Mesh { return oneChunkMesh{mesh, &isStored} })
		wait.Until(t, func() error {
			if !isStored.Load() {
				return errors.New("no chunk is stored")
			}
			return nil
		})
	})
	if !isReceived {
		g.t.FailNow()
	}
}

func (g *generator) replaceRegistryNode() {
	added, err := g.cluster.AddNode(network.RoleRegistry, addedRegistryName, false)
	require.NoError(g.t, err)
	require.NoError(g.t, added.Start())
	keys, err := keystore.Load(g.getNode(keyperNames[0]).Config.KeyDirectory)
	require.NoError(g.t, err)
	next := g.newRoster()
	next.Registries = append(slices.Clone(next.Registries[1:]), added.Member)
	g.approveRoster(keys.Identity, next)
	wait.Until(g.t, func() error {
		_, err := os.Stat(filepath.Join(added.Config.DataDirectory, "registry-joined"))
		return err
	})
}

// editBidLogs stops all voting gateways, passes each state database to edit, and starts them again.
func (g *generator) editBidLogs(edit func(state *pebble.DB) error) {
	gateways := convert.Map(votingGatewayNames, g.getNode)
	for _, gateway := range gateways {
		gateway.Stop()
	}
	for _, gateway := range gateways {
		paths, err := filepath.Glob(filepath.Join(gateway.Config.DataDirectory, "replication", "current", "state-*"))
		if err != nil || len(paths) != 1 {
			g.t.Fatalf("%s has the state databases %v, %v, expected one", gateway.Name, paths, err)
		}
		state, err := pebble.Open(paths[0], &pebble.Options{ErrorIfNotExists: true})
		require.NoError(g.t, err)
		require.NoError(g.t, errors.Join(edit(state), state.Flush(), state.Close()))
		require.NoError(g.t, gateway.Start())
	}
}
