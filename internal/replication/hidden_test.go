package replication

import (
	"encoding/binary"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

// bodyMachine writes each command once, under "b" and its number. The keys "a" and "c" have the number of
// commands, so that one block of a small table spans all older commands.
type bodyMachine struct{ roundMachine }

func makeBodyKey(number uint64) []byte { return binary.BigEndian.AppendUint64([]byte("b"), number) }

func readBodyCount(state pebble.Reader) (uint64, error) {
	value, closer, err := state.Get([]byte("c"))
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer closer.Close()
	return binary.BigEndian.Uint64(value), nil
}

func (bodyMachine) Apply(batch *pebble.Batch, _ uint64, command []byte) ([]byte, error) {
	count, err := readBodyCount(batch)
	encoded := binary.BigEndian.AppendUint64(nil, count+1)
	return nil, errors.Join(err, batch.Set(makeBodyKey(count), command, nil),
		batch.Set([]byte("a"), encoded, nil), batch.Set([]byte("c"), encoded, nil))
}

func (bodyMachine) ListKeyRanges() []KeyRange {
	listKeys := func(state pebble.Reader, visit func([]byte) error) ([]byte, error) {
		count, err := readBodyCount(state)
		for number := uint64(0); number < count && err == nil; number++ {
			err = visit(makeBodyKey(number))
		}
		return nil, err
	}
	return []KeyRange{{Lower: []byte("b"), Upper: []byte("c"), IsWriteOnce: true, ListKeys: listKeys}}
}

func (bodyMachine) ListWrites([]byte) []KeySpan {
	return []KeySpan{{Lower: []byte("a"), Upper: []byte("d")}}
}

// Every replica has a large table and a later one of one block, both without parity, as format 1 left them.
func TestDamageThatNoReplicaCanReadPastIsRepaired(t *testing.T) {
	const smallCommand = "<small>"
	for name, damage := range map[string]struct {
		texts [3]string
		mask  byte
	}{
		"two replicas hide the block that the third has lost": {[3]string{smallCommand, smallCommand, "<marked 4>"}, 0xff},
		"one bit of the same block at every replica":          {[3]string{smallCommand, smallCommand, smallCommand}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runStoppedCluster(t, 3, 1, func(c *cluster) {
				c.newMachine = func() StateMachine { return bodyMachine{} }
				c.start(0, 1, 2)
				leader := c.getGroup(c.waitHealthy())
				for number := range 10 {
					_, err := leader.Propose(c.t.Context(), getMarkedCommand(number))
					require.NoError(c.t, err)
				}
				<-time.After(2 * flushInterval)
				_, err := leader.Propose(c.t.Context(), []byte(smallCommand))
				require.NoError(c.t, err)
				for index := range 3 {
					c.getGroup(index).store.GetState().PauseCompactions()
				}
				<-time.After(2 * flushInterval)
				_, expectedHash, err := leader.ComputeStateHash()
				require.NoError(c.t, err)

				c.kill(0, 1, 2)
				for index, text := range damage.texts {
					c.damageTables(index, text, damage.mask)
				}
				c.start(0, 1, 2)
				for index := range 3 {
					c.WaitUntil(fmt.Sprint("the repair of node ", index), func() bool {
						_, hash, err := c.getGroup(index).ComputeStateHash()
						return err == nil && hash == expectedHash
					})
				}
				c.waitHealthy()
				require.Zero(c.t, c.countRejoins(0, 1, 2))
			})
		})
	}
}
