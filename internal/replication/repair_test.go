package replication

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/transfer"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/parity"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

func (c *cluster) countRejoins(indexes ...int) (count int) {
	for _, index := range indexes {
		count += getCount(c.getGroup(index).metrics.rejoins.WithLabelValues("damaged"))
	}
	return count
}

func (c *cluster) countRepairs(kind string, index int) int {
	return getCount(c.getGroup(index).metrics.repairs.WithLabelValues(kind))
}

func (c *cluster) listFilesWithSuffix(index int, suffix string) []string {
	return slices.DeleteFunc(listFiles(c.t, c.nodes[index].disk, "/data/replication/current"), func(path string) bool {
		return !strings.HasSuffix(path, suffix)
	})
}

// getMarkedCommand returns a command that fills a block of the state database.
func getMarkedCommand(number int) []byte {
	return append(fmt.Appendf(nil, "<marked %d>", number), make([]byte, 16<<10)...)
}

// overwriteText damages, in place, every file with the given suffix that holds text.
func (c *cluster) overwriteText(index int, suffix, text string) {
	count := 0
	for _, path := range c.listFilesWithSuffix(index, suffix) {
		file, err := c.nodes[index].disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(c.t, err)
		data, err := io.ReadAll(file)
		require.NoError(c.t, err)
		if offset := bytes.Index(data, []byte(text)); offset >= 0 {
			_, err = file.WriteAt([]byte{data[offset] ^ 1}, int64(offset))
			require.NoError(c.t, err)
			require.NoError(c.t, file.Sync())
			count++
		}
		require.NoError(c.t, file.Close())
	}
	require.NotZero(c.t, count, "files of node %d that hold %q", index, text)
}

// damageEveryState damages a different block of each member's state. The log no longer has those commands.
func (c *cluster) damageEveryState(keepsParity bool) {
	leader := c.waitHealthy()
	for number := range 3 * len(c.desired) {
		_, err := c.getGroup(leader).Propose(c.t.Context(), getMarkedCommand(number))
		require.NoError(c.t, err)
	}
	c.proposeThroughCompaction(leader)
	<-time.After(2 * flushInterval)
	for _, index := range c.listDesired() {
		for _, path := range c.listFilesWithSuffix(index, ".sst"+parity.Suffix) {
			if !keepsParity {
				require.NoError(c.t, c.nodes[index].disk.Remove(path))
			}
		}
		require.NoError(c.t, c.nodes[index].directory.SyncDirectory("replication/current/"+store.GetStateName(1)))
		c.overwriteText(index, ".sst", fmt.Sprintf("<marked %d>", 3*index+1))
	}
}

func TestDamageInTheStateOfEveryReplicaIsRepaired(t *testing.T) {
	discoveries := map[string]func(c *cluster){
		"a read": func(*cluster) {},
		"a read under load": func(c *cluster) {
			for _, index := range c.listDesired() {
				_, _, err := c.getGroup(index).ComputeStateHash()
				require.Error(c.t, err)
			}
			c.network.update(func() { c.network.delay = 5 * time.Millisecond })
			c.WaitUntil("the repairs", func() bool {
				_, _, _ = c.tryPropose(0) // A replica restarts when it switches to the fetched state.
				return !slices.ContainsFunc(c.listDesired(), func(index int) bool { return c.getGroup(index).store.IsStateDamaged() })
			})
		},
		"the scrub": func(c *cluster) {
			<-time.After(transfer.FirstScrubDelay)
			for _, index := range c.listDesired() {
				require.NotZero(c.t, c.countRepairs(store.RepairFromParity, index)+c.countRepairs(store.RepairStateFromPeers, index))
			}
		},
		"a restart": func(c *cluster) {
			c.kill(c.listDesired()...)
			c.start(c.listDesired()...)
		},
		"a snapshot": func(c *cluster) {
			c.wipe(0)
			c.start(0)
			c.waitHealthy()
		},
	}
	for name, discover := range discoveries {
		for _, kind := range []string{store.RepairFromParity, store.RepairStateFromPeers} {
			t.Run(name+" "+kind, func(t *testing.T) {
				t.Parallel()
				runCluster(t, 3, func(c *cluster) {
					c.damageEveryState(kind == store.RepairFromParity)
					discover(c)
					require.Contains(c.t, c.checkConverged(), string(getMarkedCommand(4)))
					require.Zero(c.t, c.countRejoins(0, 1, 2))
					require.NotZero(c.t, c.countRepairs(kind, 1))
				})
			})
		}
	}
}

func TestScrubRepairsARemovedTable(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.propose(c.waitHealthy(), 20)
		<-time.After(2 * flushInterval)
		require.NoError(c.t, c.nodes[0].disk.Remove(c.listFilesWithSuffix(0, ".sst")[0]))
		<-time.After(transfer.FirstScrubDelay)
		require.NotZero(c.t, c.countRepairs(store.RepairFromParity, 0)+c.countRepairs(store.RepairStateFromPeers, 0))
		require.Zero(c.t, c.countRepairs(store.RepairFromParity, 1)+c.countRepairs(store.RepairStateFromPeers, 1))
		c.checkConverged()
		c.kill(0)
		require.Empty(c.t, verifyDisk(c.t, c.nodes[0].disk))
	})
}

// damageEveryLog stops all members and damages, in each log, the entry of another unflushed command.
func (c *cluster) damageEveryLog() {
	c.propose(c.waitHealthy(), 24)
	c.kill(c.listDesired()...)
	for _, index := range c.listDesired() {
		c.overwriteText(index, ".segment", c.acknowledged[uint64(4*index+2)])
	}
}

func TestDamageInTheLogOfEveryReplicaIsRepaired(t *testing.T) {
	for _, voterCount := range []int{2, 3, 5} {
		runCluster(t, voterCount, func(c *cluster) {
			c.damageEveryLog()
			c.start(0)
			c.requireNever("a change without a peer", func() bool {
				return c.getStatus(0).AppliedIndex > 0 || c.hasDamagedFiles(0)
			})
			c.start(c.listOthers(0)...)
			c.checkConverged()
			require.Zero(c.t, c.countRejoins(c.listDesired()...))
			require.Equal(c.t, 1, c.countRepairs(store.RepairLogFromPeers, 0))
		})
	}
}

func TestPowerLossAtEveryWriteOfARepair(t *testing.T) {
	for name, damage := range map[string]func(c *cluster){
		"log":   (*cluster).damageEveryLog,
		"state": func(c *cluster) { c.damageEveryState(false); c.kill(0, 1, 2) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runCluster(t, 3, func(c *cluster) {
				damage(c)
				finish := c.recordCrashes(0)
				c.start(0, 1, 2)
				c.waitHealthy()
				for _, image := range finish() {
					c.restore(0, image.disk)
					c.start(0)
					c.checkConverged()
				}
			})
		})
	}
}

// No request for a pin arrives, so the repair fails.
func TestFilesAreQuarantinedOnlyWhileAMajorityRuns(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.propose(0, 5)
		c.network.setFilter(func(_, _ int, kind transport.Kind, _ []byte) verdict {
			if kind == transport.KindPinState {
				return dropMessage
			}
			return deliverMessage
		})
		c.kill(0, 1)
		require.NoError(c.t, c.nodes[0].disk.RemoveAll("/data/replication/current/"+store.GetStateName(1)))
		c.start(0)
		<-time.After(time.Minute)
		require.False(c.t, c.hasDamagedFiles(0))
		c.start(1)
		c.checkConverged()
		require.Equal(c.t, 1, c.countRejoins(0))
		c.WaitUntil("the removal of damaged files", func() bool { return !c.hasDamagedFiles(0) })
	})
}

func TestLostLogsCauseNoBootstrapAndKeepTheState(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.propose(0, 5)
		<-time.After(2 * flushInterval)
		appliedIndex := c.getStatus(0).AppliedIndex
		c.kill(0, 1, 2)
		for index := range 3 {
			require.NoError(c.t, c.nodes[index].disk.RemoveAll("/data/replication/current/log"))
		}
		c.start(0, 1, 2)
		c.requireNever("a leader", func() bool { return c.findLeader(0, 1, 2) >= 0 })
		c.kill(2)
		require.Len(c.t, verifyDisk(c.t, c.nodes[2].disk), 1)
		c.start(2)
		c.requireNever("a leader or a deletion", func() bool { return c.findLeader(0, 1, 2) >= 0 || !c.hasDamagedFiles(2) })
		require.Equal(c.t, appliedIndex, c.getStatus(0).AppliedIndex)
		require.NoError(c.t, c.getGroup(0).Rebuild(c.t.Context(), NewGeneration(0), [][]byte{[]byte("rebuilt")}, func(ReplicaSetStatus) error { return nil }))
		c.checkConverged()
	})
}

// The group has lost a command, so it must stop. An operator's rebuild then keeps all earlier ones.
func TestOnlyCopyOfAnEntryIsDamaged(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.kill(0)
		c.propose(c.waitLeader(1, 2), 10)
		c.kill(1)
		c.wipe(2)
		c.overwriteText(1, ".segment", c.acknowledged[6])
		c.start(0, 1, 2)
		c.WaitUntil("a new Raft ID", func() bool { return c.countRejoins(1) == 1 })
		c.requireNever("a leader", func() bool { return c.findLeader(0, 1, 2) >= 0 })
		maps.DeleteFunc(c.acknowledged, func(position uint64, _ string) bool { return position >= 6 })
		require.NoError(c.t, c.getGroup(1).Rebuild(c.t.Context(), NewGeneration(0), [][]byte{[]byte("rebuilt")}, func(ReplicaSetStatus) error { return nil }))
		c.checkConverged()
	})
}

func TestActivationWaitsUntilEveryStateIsIntact(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.damageEveryState(false)
		c.kill(0, 1, 2)
		// This machine reads nothing when it loads.
		c.configure = func(_ int, config *Config) { config.Machine, config.MaxFormat = roundMachine{}, 2 }
		c.start(0, 1, 2)
		c.WaitUntil("the activation", func() bool { return c.getStatus(0).ActiveFormat == 2 })
		for index := range 3 {
			require.Equal(c.t, 1, c.countRepairs(store.RepairStateFromPeers, index))
		}
	})
}

func FuzzRepairRequests(f *testing.F) {
	f.Add([]byte{})
	f.Add(peerpb.MustMarshal(&peerpb.RepairEntriesRequest{FirstIndex: 1, Index: 3, Term: 2}))
	f.Add(peerpb.MustMarshal(&peerpb.RepairRangeRequest{Index: 3, FirstKey: []byte(store.ReservedPrefix + "z")}))
	f.Add(peerpb.MustMarshal(&peerpb.RepairValuesRequest{Index: 3, Keys: [][]byte{{'k'}}, IsWriteOnce: true, RaftIds: []uint64{1}}))
	f.Fuzz(func(t *testing.T, request []byte) {
		runCluster(t, 1, func(c *cluster) {
			c.propose(0, 1)
			for _, handler := range c.getGroup(0).repairer.ListHandlers() {
				_, _ = handler(c.t.Context(), request) // Most requests are invalid.
			}
			c.propose(0, 1)
		})
	})
}

// overwriteTable changes an open file, as bit rot does.
func overwriteTable(disk vfs.FS, path string) error {
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte("rot"), 50)
	return errors.Join(err, file.Close())
}
