package replication

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
)

func TestPowerLossAtEveryWriteOfTransfer(t *testing.T) {
	for name, expectedFullCount := range map[string]float64{"incremental": 0, "full": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runTransferTest(t, 3, 1, 8, func(c *transferTest) {
				<-time.After(flushInterval)
				if c.kill(c.receiver); expectedFullCount > 0 {
					c.wipe(c.receiver)
				}
				c.proposeCommands(addRoundCommand, 5)
				c.proposeCommands(noEffectCommand, 2*testLimits.retainedEntries)
				finish := c.recordCrashes(c.receiver)
				c.start(c.receiver)
				c.checkEqualStates()
				images, metrics := finish(), c.getGroup(c.receiver).metrics
				if count, fullCount := getCount(metrics.snapshots), getCount(metrics.fullSnapshots); float64(count) != 1 || float64(fullCount) != expectedFullCount {
					c.t.Fatalf("%v snapshots, %v of them full; expected 1 and %v", count, fullCount, expectedFullCount)
				}
				for number, image := range images {
					c.restore(c.receiver, image.disk)
					c.proposeCommand(addRoundCommand)
					c.start(c.receiver)
					c.checkEqualStates()
					if count := getCount(c.getGroup(c.receiver).metrics.rejoins.WithLabelValues("damaged")); count != 0 {
						c.t.Fatalf("power loss %d was taken for damage", number)
					}
				}
				c.t.Logf("%d power losses", len(images))
			})
		})
	}
}

// interruptTransfer stops a wiped receiver that holds half of the state.
func (c *transferTest) interruptTransfer() {
	c.wipe(c.receiver)
	c.network.setFilter(func(_, _ int, kind transport.Kind, payload []byte) verdict {
		if kind == transport.KindSnapshotChunk && c.receivedBytes.Add(int64(len(payload))) > c.stateBytes/2 {
			return dropMessage
		}
		return deliverMessage
	})
	c.start(c.receiver)
	c.waitUntil("half of the transfer", func() bool { return c.receivedBytes.Load() > c.stateBytes/2 })
	c.requireNever("a vote or an answer from a partial state", func() bool {
		status := c.getStatus(c.receiver)
		return status.Voting || status.CaughtUp || status.AppliedIndex > 0
	})
	if err := c.shutDown(c.receiver); err != nil {
		c.t.Fatal(err)
	}
	c.network.heal()
}

func TestDamagedStagingDatabaseIsNotTrusted(t *testing.T) {
	runTransferTest(t, 3, 1, 20, func(c *transferTest) {
		c.interruptTransfer()
		intact := c.backUp(c.receiver)
		paths := listFiles(c.t, intact, "/data/replication/current/"+getStateName(2))
		if !slices.ContainsFunc(paths, func(path string) bool { return strings.HasSuffix(path, ".sst") }) {
			c.t.Fatalf("staging files are %v, expected a table", paths)
		}
		for _, path := range paths {
			for _, damage := range []func(vfs.FS, string) error{
				vfs.FS.Remove,
				func(disk vfs.FS, path string) error { return faultfs.FlipBit(disk, path, 100) },
				func(disk vfs.FS, path string) error {
					return faultfs.RewriteFile(disk, path, func(data []byte) []byte { return data[:len(data)/2] })
				},
			} {
				disk := intact.LosePowerKeeping(100)
				if err := damage(disk, path); err != nil {
					c.t.Fatal(err)
				}
				c.restore(c.receiver, disk)
				c.start(c.receiver)
				c.checkEqualStates()
			}
		}
	})
}

func TestReceiverBehindTheChangeLogStartsOver(t *testing.T) {
	runTransferTest(t, 3, 1, 20, func(c *transferTest) {
		c.interruptTransfer()
		for range 4 {
			c.proposeCommands(addRoundCommand, 300)
		}
		c.start(c.receiver)
		c.checkEqualStates()
		if count := getCount(c.getGroup(c.receiver).metrics.fullSnapshots); count != 1 {
			c.t.Fatalf("%v transfers started empty, expected 1", count)
		}
	})
}

func TestStagingDatabaseIsDeletedOnceOvertaken(t *testing.T) {
	runTransferTest(t, 3, 1, 20, func(c *transferTest) {
		<-time.After(flushInterval)
		if err := c.getGroup(c.receiver).useState(func(state *stateDatabase) error {
			return state.db.Checkpoint("/data/replication/current/" + getStateName(2))
		}); err != nil {
			c.t.Fatal(err)
		}
		c.restore(c.receiver, c.backUp(c.receiver))
		c.start(c.receiver)
		c.proposeCommands(addRoundCommand, 1)
		c.checkEqualStates()
		if names, err := c.nodes[c.receiver].disk.List("/data/replication/current"); err != nil || len(names) != 2 {
			c.t.Fatalf("directory has %v with error %v, expected the log and one database", names, err)
		}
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
		<-time.After(peerTimeout)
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
			if strings.Contains(operation.Path, getStateName(2)) && strings.HasSuffix(operation.Path, ".sst") {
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
