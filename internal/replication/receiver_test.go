package replication

import (
	"bytes"
	"errors"
	"io/fs"
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/peertable"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

func TestPowerLossAtEveryWriteOfTransfer(t *testing.T) {
	for name, isWiped := range map[string]bool{"lagging": false, "wiped": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runTransferTest(t, 3, 1, 8, func(c *transferTest) {
				<-time.After(flushInterval)
				if c.kill(c.receiver); isWiped {
					c.wipe(c.receiver)
				}
				c.proposeCommands(addRoundCommand, 5)
				c.proposeCommands(noEffectCommand, 2*testLimits.retainedEntries)
				finish := c.recordCrashes(c.receiver)
				c.start(c.receiver)
				c.checkEqualStates()
				images, metrics := finish(), c.getGroup(c.receiver).metrics
				if count := getCount(metrics.snapshots); count != 1 {
					c.t.Fatalf("%v snapshots, expected 1", count)
				}
				for number, image := range images {
					c.restore(c.receiver, image.disk)
					c.proposeCommand(addRoundCommand)
					c.start(c.receiver)
					c.checkEqualStates()
					if c.countRejoins(c.receiver)+c.countRepairs(store.RepairStateFromPeers, c.receiver)+c.countRepairs(store.RepairLogFromPeers, c.receiver) != 0 {
						c.t.Fatalf("power loss %d was taken for damage", number)
					}
				}
				c.t.Logf("%d power losses", len(images))
			})
		})
	}
}

func TestPartialSnapshotIsNeverUsed(t *testing.T) {
	runTransferTest(t, 3, 1, 20, func(c *transferTest) {
		c.wipe(c.receiver)
		c.network.setFilter(func(_, _ int, kind transport.Kind, payload []byte) verdict {
			if kind == transport.KindSnapshotChunk && c.receivedBytes.Add(int64(len(payload))) > c.stateBytes/2 {
				return dropMessage
			}
			return deliverMessage
		})
		c.start(c.receiver)
		c.WaitUntil("half of the transfer", func() bool { return c.receivedBytes.Load() > c.stateBytes/2 })
		c.requireNever("a vote or an answer from a partial state", func() bool {
			status := c.getStatus(c.receiver)
			return status.Voting || status.CaughtUp || status.AppliedIndex > 0
		})
		if err := c.shutDown(c.receiver); err != nil {
			c.t.Fatal(err)
		}
		c.network.heal()
		c.start(c.receiver)
		c.checkEqualStates()
	})
}

// A chunk of a cancelled transfer may arrive after its successors.
func TestStaleChunkIsIgnored(t *testing.T) {
	runTransferTest(t, 3, 1, 20, func(c *transferTest) {
		var requests [][]byte
		c.wipe(c.receiver)
		c.network.setFilter(func(_, to int, kind transport.Kind, payload []byte) verdict {
			if kind != transport.KindSnapshotChunk || to != c.receiver {
				return deliverMessage
			}
			if len(requests) == 6 {
				return holdMessage
			}
			requests = append(requests, payload)
			return deliverMessage
		})
		c.start(c.receiver)
		<-time.After(peertable.Timeout)
		var delivered, cursors [][]byte
		c.network.update(func() { delivered = requests })
		for _, request := range delivered {
			cursor, err := c.getGroup(c.receiver).handleSnapshotChunk(c.t.Context(), getTestIdentity(c.listOthers(c.receiver)[0]), request)
			if err != nil {
				c.t.Fatal(err)
			}
			cursors = append(cursors, cursor)
		}
		if distinctCount := len(slices.CompactFunc(cursors, bytes.Equal)); len(delivered) != 6 || distinctCount != 1 {
			c.t.Fatalf("%d repeated chunks gave %d cursors, expected 6 and 1", len(delivered), distinctCount)
		}
		c.network.heal()
		c.checkEqualStates()
	})
}

// Pebble retries a failed flush without a delay, so the replica must stop without a timer.
func TestFailedStagingFlushStopsNode(t *testing.T) {
	runTransferTest(t, 3, 1, 20, func(c *transferTest) {
		c.wipe(c.receiver)
		node := c.nodes[c.receiver]
		node.disk.SetHook(func(operation errorfs.Op) error {
			if strings.Contains(operation.Path, "state-2") && strings.HasSuffix(operation.Path, ".sst") {
				return syscall.ENOSPC
			}
			return nil
		})
		c.start(c.receiver)
		<-node.stopped
		if err := c.shutDown(c.receiver); !errors.Is(err, syscall.ENOSPC) {
			c.t.Fatalf("got %v, expected the injected error", err)
		}
		c.restore(c.receiver, node.disk.LosePower())
		c.start(c.receiver)
		c.checkEqualStates()
	})
}

// The receiver deletes its staging database while the sender is in the middle of the state.
func TestTransferStartsOverFromAnUnexpectedCursor(t *testing.T) {
	runTransferTest(t, 3, 1, 100, func(c *transferTest) {
		c.wipe(c.receiver)
		c.network.update(func() { c.network.delay = 20 * time.Millisecond })
		c.start(c.receiver)
		c.WaitUntil("progress", func() bool { return c.receivedBytes.Load() > c.stateBytes/4 })
		receiver := c.getGroup(c.receiver).getReplica().receiver
		c.WaitUntil("the deletion", func() bool {
			require.NoError(c.t, receiver.MaintainStaging(math.MaxUint64, true))
			_, err := c.nodes[c.receiver].disk.Stat("/data/replication/current/state-2")
			return errors.Is(err, fs.ErrNotExist)
		})
		c.checkEqualStates()
		require.Less(c.t, c.receivedBytes.Load(), 7*c.stateBytes/4)
	})
}

func TestStagingDatabaseIsDeletedOnceOvertaken(t *testing.T) {
	runTransferTest(t, 3, 1, 20, func(c *transferTest) {
		hasStaging := func() bool {
			names, err := c.nodes[c.receiver].disk.List("/data/replication/current")
			require.NoError(c.t, err)
			return slices.Contains(names, "state-2")
		}
		cursor := &peerpb.ReplicationSnapshotCursor{SourceIndex: c.getStatus(c.receiver).AppliedIndex + 1}
		chunk := &peerpb.ReplicationSnapshotChunk{
			LeaderTerm: 1, Base: &peerpb.ReplicationSnapshotCursor{}, Applied: &peerpb.ReplicationAppliedState{Cursor: cursor},
		}
		sender := getTestIdentity(c.listOthers(c.receiver)[0])
		_, err := c.getGroup(c.receiver).handleSnapshotChunk(c.t.Context(), sender, peerpb.MustMarshal(chunk))
		require.NoError(c.t, err)
		require.True(c.t, hasStaging())
		c.proposeCommands(addRoundCommand, 1)
		require.False(c.t, hasStaging())
	})
}
