package replication

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/transfer"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/parity"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// recordMachine has keys that change and cannot be listed, like traders. The command "key=value" sets one, and "key="
// deletes it. Each command also sets the keys "a" and "z", so that one block of a small table spans all records.
type recordMachine struct {
	roundMachine
	readsAtLoad bool
}

func (m recordMachine) Load(state pebble.Reader) error {
	if !m.readsAtLoad {
		return nil
	}
	return scanState(state, func(_, _ []byte) error { return nil })
}

func (recordMachine) Apply(batch *pebble.Batch, index uint64, command []byte) ([]byte, error) {
	err := errors.Join(batch.Set([]byte("a"), fmt.Append(nil, index), nil), batch.Set([]byte("z"), fmt.Append(nil, index), nil))
	key, value, _ := bytes.Cut(command, []byte("="))
	if len(value) == 0 {
		return nil, errors.Join(err, batch.Delete(key, nil))
	}
	return nil, errors.Join(err, batch.Set(key, value, nil))
}

func (recordMachine) ListKeyRanges() []KeyRange { return nil }

func (recordMachine) ListWrites(command []byte) []KeySpan {
	key, _, _ := bytes.Cut(command, []byte("="))
	return []KeySpan{NewKeySpan([]byte("a")), NewKeySpan(key), NewKeySpan([]byte("z"))}
}

// startRecordCluster gives three replicas one compacted table, with a block for each few of the records r10 to r29.
func (c *cluster) startRecordCluster(readsAtLoad bool) {
	c.newMachine = func() StateMachine { return recordMachine{readsAtLoad: readsAtLoad} }
	c.start(0, 1, 2)
	c.waitHealthy()
	for number := 10; number < 30; number++ {
		c.commitRecords(fmt.Sprintf("r%d=<old %d>%s", number, number, strings.Repeat(" ", 4<<10)))
	}
	c.compactLogs()
	for index := range 3 {
		state := c.getGroup(index).store.GetState()
		require.NoError(c.t, state.CompactTables(c.t.Context()))
		state.PauseCompactions()
	}
}

// compactLogs removes the commands so far from the Raft logs.
func (c *cluster) compactLogs() {
	for range 2 * testLimits.retainedEntries {
		c.commitRecords("filler=" + strings.Repeat(" ", 200))
	}
}

// commitRecords returns the state hash once the running replicas have applied commands.
func (c *cluster) commitRecords(commands ...string) network.Hash {
	leader := c.getGroup(c.waitLeader(0, 1, 2))
	for _, command := range commands {
		_, err := leader.Propose(c.t.Context(), []byte(command))
		require.NoError(c.t, err)
	}
	<-time.After(2 * tickInterval)
	_, hash, err := leader.ComputeStateHash()
	require.NoError(c.t, err)
	return hash
}

func (c *cluster) flushStates(indexes ...int) {
	for _, index := range indexes {
		require.NoError(c.t, c.getGroup(index).store.GetState().Flush())
	}
}

// damageTables removes the parity of a stopped node's tables, and applies mask by XOR wherever one holds text.
func (c *cluster) damageTables(index int, text string, mask ...byte) {
	damagedCount := 0
	for _, path := range c.listFilesWithSuffix(index, ".sst") {
		_ = c.nodes[index].disk.Remove(path + parity.Suffix) // The power loss may have taken it.
		require.NoError(c.t, faultfs.RewriteFile(c.nodes[index].disk, path, func(data []byte) []byte {
			if offset := bytes.Index(data, []byte(text)); offset >= 0 {
				for position, bits := range mask {
					data[offset+position] ^= bits
				}
				damagedCount++
			}
			return data
		}))
	}
	require.NotZero(c.t, damagedCount, "tables of node %d that hold %q", index, text)
}

// requireRepair fails as soon as a current replica can read a whole state that is not the expected one.
func (c *cluster) requireRepair(expectedHash network.Hash, indexes ...int) {
	for _, index := range indexes {
		c.WaitUntil(fmt.Sprint("the repair of node ", index), func() bool {
			<-time.After(time.Second) // Pebble spends 0.1 s on each read of a damaged block.
			if c.getGroup(index).WaitReadIndex(c.t.Context()) != nil {
				return false
			}
			_, hash, err := c.getGroup(index).ComputeStateHash()
			require.True(c.t, err != nil || hash == expectedHash, "node %d has a wrong state", index)
			return err == nil
		})
	}
	require.Zero(c.t, c.countRejoins(indexes...))
}

func forEachDiscovery(t *testing.T, test func(c *cluster)) {
	for name, readsAtLoad := range map[string]bool{"while running": false, "at the start": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runStoppedCluster(t, 3, 1, func(c *cluster) {
				c.startRecordCluster(readsAtLoad)
				test(c)
			})
		})
	}
}

// hideOldRecord stops the group and damages its tables. The newest has a deletion that must not be undone.
func (c *cluster) hideOldRecord(texts [3]string) (expectedHash network.Hash) {
	expectedHash = c.commitRecords("r21=", "r22=<new 22>", "r30=<new 30>")
	c.flushStates(0, 1, 2)
	c.kill(0, 1, 2)
	for index, text := range texts {
		c.damageTables(index, text, 0xff, 0xff)
	}
	return expectedHash
}

func TestDamagedRecentTablesAreReplayedFromTheLog(t *testing.T) {
	for name, texts := range map[string][3]string{
		"two replicas hide the record that the third has lost": {"<new 30>", "<new 30>", "<old 20>"},
		"the same block at every replica":                      {"<new 30>", "<new 30>", "<new 30>"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			forEachDiscovery(t, func(c *cluster) {
				expectedHash := c.hideOldRecord(texts)
				c.start(0, 1, 2)
				c.requireRepair(expectedHash, 0, 1, 2)
			})
		})
	}
}

func TestPowerLossAtEveryWriteOfAReplay(t *testing.T) {
	t.Parallel()
	runStoppedCluster(t, 3, 1, func(c *cluster) {
		c.startRecordCluster(true)
		expectedHash := c.hideOldRecord([3]string{"<new 30>", "<new 30>", "<new 30>"})
		replayAlone := func() (hash network.Hash) {
			c.start(0)
			c.WaitUntil("the replay", func() bool {
				<-time.After(maintenanceInterval)
				var err error
				_, hash, err = c.getGroup(0).ComputeStateHash()
				return err == nil
			})
			return hash
		}
		finish := c.recordCrashes(0)
		replayedHash := replayAlone()
		for _, image := range finish() {
			c.restore(0, image.disk)
			require.Equal(c.t, replayedHash, replayAlone())
		}
		c.start(1, 2)
		c.requireRepair(expectedHash, 0, 1, 2)
	})
}

// damageAtDifferentIndexes starts three replicas whose states are commands apart, and have each lost another record.
func (c *cluster) damageAtDifferentIndexes(commands [2][]string) network.Hash {
	c.startRecordCluster(true)
	c.commitRecords(commands[0]...)
	c.flushStates(1)
	expectedHash := c.commitRecords(commands[1]...)
	c.flushStates(2)
	c.kill(0, 1, 2)
	appliedIndexes := map[uint64]bool{}
	c.beforeRun = func(_ int, group *Group) { appliedIndexes[group.store.ReadApplied().GetIndex()] = true }
	for index, text := range []string{"<old 11>", "<old 19>", "<old 28>"} {
		c.damageTables(index, text, 0xff, 0xff)
	}
	c.start(0, 1, 2)
	require.Len(c.t, appliedIndexes, 3)
	return expectedHash
}

// The replicas cannot reach a common index, because none can load its state.
func TestReplicasThatStopAtDifferentIndexesCompleteEachOther(t *testing.T) {
	for name, commands := range map[string][2][]string{
		"other keys have changed":         {{"r40=1"}, {"r41=1"}},
		"keys in every damaged block too": {{"r11=", "r19=1", "r27="}, {"r12=2", "r20=", "r285=2"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runStoppedCluster(t, 3, 1, func(c *cluster) {
				expectedHash := c.damageAtDifferentIndexes(commands)
				c.requireRepair(expectedHash, 0, 1, 2)
			})
		})
	}
}

// coarseMachine lists its writes as the gateways' does: a command for a key below "r4" may write any, and the others no old record.
type coarseMachine struct{ recordMachine }

func (coarseMachine) ListLaterWrites(command []byte) []KeySpan {
	if string(command) < "r4" {
		return []KeySpan{{Lower: nil, Upper: []byte{0xff}}}
	}
	return []KeySpan{{Lower: nil, Upper: []byte("r")}, {Lower: []byte("r4"), Upper: []byte{0xff}}}
}

func runCoarseCluster(t *testing.T, test func(c *cluster)) {
	t.Parallel()
	runStoppedCluster(t, 3, 1, func(c *cluster) {
		c.configure = func(_ int, config *Config) {
			config.MaxFormat, config.Machine = CurrentFormat, coarseMachine{recordMachine{readsAtLoad: true}}
		}
		test(c)
	})
}

func TestReplicasOfTheCurrentFormatCompleteEachOtherInUnwrittenKeys(t *testing.T) {
	runCoarseCluster(t, func(c *cluster) {
		c.requireRepair(c.damageAtDifferentIndexes([2][]string{{"r40=1"}, {"r41=1"}}), 0, 1, 2)
	})
}

func TestReplicasOfTheCurrentFormatCopyNoKeyThatMayDiffer(t *testing.T) {
	runCoarseCluster(t, func(c *cluster) {
		c.damageAtDifferentIndexes([2][]string{{"r11=", "r19=1", "r27="}, {"r12=2", "r20=", "r28=2"}})
		<-time.After(transfer.LossTimeout / 2)
		for index := range 3 {
			_, _, err := c.getGroup(index).ComputeStateHash()
			require.Error(c.t, err, "node %d has combined states that differ", index)
		}
	})
}

// The mask is the polynomial of CRC-32C without its first bit, so it changes the checksum as that one bit would.
func TestDamageWithoutACopyIsNeverTakenForOneFlippedBit(t *testing.T) {
	t.Parallel()
	runStoppedCluster(t, 3, 1, func(c *cluster) {
		c.startRecordCluster(true)
		c.commitRecords("r30=<new 30>")
		c.flushStates(0, 1, 2)
		c.compactLogs()
		c.kill(0, 1, 2)
		for index := range 3 {
			c.damageTables(index, "<new 30>", 0xf0, 0x76, 0xec, 0x05, 0x01)
		}
		c.start(0, 1, 2)
		<-time.After(time.Minute)
		for index := range 3 {
			_, _, err := c.getGroup(index).ComputeStateHash()
			require.Error(c.t, err, "node %d serves a record that has no intact copy", index)
		}
		require.Zero(c.t, c.countRejoins(0, 1, 2))
	})
}
