package formattest

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/sharelog"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

var nodeNames = append([]string{registryName, gatewayName}, keyperNames...)

func TestStoresAreIntact(t *testing.T) {
	forEachFixture(t, func(t *testing.T, f *fixture) {
		for _, name := range nodeNames {
			runCommand(t, "", "store", "verify", "--config", f.join("nodes", name, "config.toml"))
		}
		// An unreadable share log looks like a torn write, which is not damage.
		for name, expected := range f.ShareLogs {
			if actual := f.readShareLog(t, name); !slices.Equal(actual, expected) {
				t.Errorf("the share log of %s has %d entries that differ from the %d recorded ones", name, len(actual), len(expected))
			}
		}
	})
}

func (f *fixture) readShareLog(t *testing.T, name string) (entries []string) {
	role, config := f.loadNode(t, name)
	members := f.chain.Genesis.Roster.GetMembers(role)
	self := members[slices.IndexFunc(members, func(member network.Member) bool { return member.Name == name })]
	directory, err := datadir.Open(vfs.Default, config.DataDirectory, f.chain.ID, role, self.Identity)
	require.NoError(t, err)
	defer directory.Close()
	log, recovered, err := sharelog.Open(directory)
	require.NoError(t, err)
	defer log.Close()
	for _, entry := range recovered {
		entries = append(entries, fmt.Sprintf("%d %d %d %d %x", entry.Round, entry.Epoch, entry.Keyper, entry.Kind, entry.Share))
	}
	return entries
}

func TestProofFileAndReceiptVerifyOffline(t *testing.T) {
	forEachFixture(t, func(t *testing.T, f *fixture) {
		output := runCommand(t, "", "proof", "verify", f.join(proofFileName), "--network", f.join(devnet.NetworkFileName), "--json")
		for _, opened := range f.Opened {
			if !bytes.Contains(output, []byte(opened.Release.Key.String())) {
				t.Errorf("the verified proofs lack the key of round %d", opened.Release.Round)
			}
		}
		var receipt proof.Receipt
		readJSON(t, f.join(receiptFileName), &receipt)
		require.NoError(t, receipt.Verify(f.chain))
	})
}

// Each node has an environment of its own, so it can answer only from its disk.
func TestEachNodeAloneRepeatsItsAnswers(t *testing.T) {
	forEachFixture(t, func(t *testing.T, f *fixture) {
		for _, name := range nodeNames {
			t.Run(name, func(t *testing.T) {
				if name == registryName {
					// The other nodes test this cache. Here it would hide the entries of the state database.
					require.NoError(t, os.RemoveAll(f.join("nodes", name, "data", registrysync.Subdirectory)))
				}
				s := f.startAlone(t, f.StoppedAt, name)
				// The fixture's Raft log is complete, so a replay would hide an unread state. A long log is truncated.
				if expected := f.AppliedIndexes[name]; s.initialAppliedIndex != expected {
					t.Fatalf("the state database is at index %v, expected %v", s.initialAppliedIndex, expected)
				}
				s.checkCalls(t, f.Calls)
				if name == gatewayName {
					for _, opened := range f.Opened {
						s.checkPlaintexts(t, opened)
					}
				}
			})
		}
	})
}

// The registry node only ticks here, so there is no DKG board to derive a secret share from.
func TestKeypersReleaseFromTheirStoredShares(t *testing.T) {
	forEachFixture(t, func(t *testing.T, f *fixture) {
		env := newEnvironment(f.StoppedAt)
		var dueRound atomic.Uint64
		role, config := f.loadNode(t, registryName)
		f.startNode(t, env, registryName, role, config, func(runtime *node.Runtime) error {
			runtime.Go("ticks", func(ctx context.Context) error { return sendTicks(ctx, runtime, &dueRound) })
			return nil
		})
		var keypers []*server
		for _, name := range keyperNames {
			keypers = append(keypers, f.startServer(t, env, name))
		}
		for _, expected := range []network.Release{f.NearRelease, f.Pending.Release} {
			dueRound.Store(uint64(expected.Round))
			for _, keyper := range keypers {
				keyper.checkRelease(t, expected)
				computedCount := devnettest.RequireRuntimeMetric(t, keyper.runtime, "tuvalo_key_shares_computed_total")
				if isStored := expected == f.NearRelease; isStored != (computedCount == 0) {
					t.Fatalf("%s computed %v key shares up to round %d; they were stored: %t", keyper.name, computedCount, expected.Round, isStored)
				}
			}
		}
	})
}

func sendTicks(ctx context.Context, runtime *node.Runtime, dueRound *atomic.Uint64) error {
	for wakeup.Sleep(ctx, 50*time.Millisecond) {
		if round := network.Round(dueRound.Load()); round != 0 {
			tick := trigger.EncodeTicks(trigger.SignTick(runtime.Keys.Identity, runtime.Chain.ID, round))
			for _, keyper := range runtime.Chain.Genesis.Roster.Keypers {
				runtime.Mesh.Send(keyper.Identity, transport.KindTicks, tick)
			}
		}
	}
	return nil
}

// The wiped keyper is needed for the threshold, and can get its secret shares only from the stored DKG boards.
func TestNetworkOpensThePendingBidWithAWipedKeyper(t *testing.T) {
	forEachFixture(t, func(t *testing.T, f *fixture) {
		env := newEnvironment(f.chain.Genesis.GetTriggerTime(f.Pending.Release.Round))
		servers := map[string]*server{}
		for _, name := range nodeNames {
			role, config := f.loadNode(t, name)
			if name == keyperNames[0] {
				require.NoError(t, os.RemoveAll(config.DataDirectory))
				config.RosterFile = f.join(rosterFileName)
			}
			servers[name] = f.startNode(t, env, name, role, config, cli.NodeSetups[role])
		}
		servers[gatewayName].checkRelease(t, f.Pending.Release)
		servers[gatewayName].checkPlaintexts(t, f.Pending)
	})
}
