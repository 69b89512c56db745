package replication

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/peertable"
)

// roundMachine has the write pattern of the bid log. A command either has no
// effect or adds a round and deletes the oldest: large values under ascending
// keys, a small one under a random key, and an overwritten value of an old round.
type roundMachine struct{ retainedRounds uint64 }

const (
	roundBodySize                    = 1000
	addRoundCommand, noEffectCommand = "r", "n"
)

func (roundMachine) Load(pebble.Reader) error { return nil }
func (roundMachine) Committed(uint64)         {}

func (m roundMachine) Apply(batch *pebble.Batch, index uint64, command []byte) ([]byte, error) {
	if string(command) != addRoundCommand {
		return nil, nil
	}
	var round uint64
	if value, closer, err := batch.Get([]byte("m")); err == nil {
		round = binary.BigEndian.Uint64(value) + 1
		defer closer.Close()
	} else if !errors.Is(err, pebble.ErrNotFound) {
		return nil, err
	}
	makeKey := func(prefix string, round uint64) []byte { return binary.BigEndian.AppendUint64([]byte(prefix), round) }
	makeRandomKey := func(round uint64) []byte {
		hash := sha256.Sum256(makeKey("", round))
		return append([]byte("i"), hash[:8]...)
	}
	body := slices.Repeat(makeKey("", index), roundBodySize/8)
	err := errors.Join(
		batch.Set([]byte("m"), makeKey("", round), nil), batch.Set(makeKey("b", round), body, nil),
		batch.Set(makeRandomKey(round), body[:8], nil), batch.Set(makeKey("a", round*7%23), body[:round%5*30], nil))
	if round >= m.retainedRounds {
		err = errors.Join(err, batch.Delete(makeKey("b", round-m.retainedRounds), nil), batch.Delete(makeRandomKey(round-m.retainedRounds), nil))
	}
	return nil, err
}

// transferTest is a healthy group whose retention is deleting rounds, and one receiver.
type transferTest struct {
	*cluster
	receiver   int
	stateBytes int64
	// receivedBytes counts the chunks that reach the receiver.
	receivedBytes atomic.Int64
}

func runTransferTest(t *testing.T, voterCount int, seed uint64, retainedRounds int, test func(*transferTest)) {
	runStoppedCluster(t, voterCount, seed, func(c *cluster) {
		c.newMachine = func() StateMachine { return roundMachine{uint64(retainedRounds)} }
		c.start(c.listDesired()...)
		transfer := &transferTest{cluster: c, receiver: c.listOthers(c.waitHealthy())[0], stateBytes: int64(retainedRounds) * roundBodySize}
		c.network.setFilter(func(_, to int, kind transport.Kind, payload []byte) verdict {
			if kind == transport.KindSnapshotChunk && to == transfer.receiver {
				transfer.receivedBytes.Add(int64(len(payload)))
			}
			return deliverMessage
		})
		transfer.proposeCommands(addRoundCommand, retainedRounds+10)
		test(transfer)
	})
}

func (c *transferTest) proposeCommand(command string) {
	if _, err := c.getGroup(c.listOthers(c.receiver)[0]).Propose(c.t.Context(), []byte(command)); err != nil {
		c.t.Error(err)
	}
}

// proposeCommands returns after the log has been compacted.
func (c *transferTest) proposeCommands(command string, count int) {
	var proposals sync.WaitGroup
	for range count {
		proposals.Go(func() { c.proposeCommand(command) })
	}
	proposals.Wait()
	<-time.After(peertable.Timeout + 2*maintenanceInterval)
}

// startLoad proposes 20 rounds a second, and limits the transfer to a chunk in 10 ms.
func (c *transferTest) startLoad() (stop func()) {
	c.network.update(func() { c.network.delay = 5 * time.Millisecond })
	ctx, cancel := context.WithCancel(context.Background())
	var proposals sync.WaitGroup
	proposals.Go(func() {
		for ; ctx.Err() == nil; <-time.After(50 * time.Millisecond) {
			leader := c.findLeader(c.listDesired()...)
			if group := c.getGroup(max(0, leader)); group != nil {
				proposals.Go(func() { _, _ = group.Propose(ctx, []byte(addRoundCommand)) }) // A fault may fail it.
			}
		}
	})
	return func() {
		cancel()
		proposals.Wait()
	}
}

func (c *transferTest) isReceiverVoting() bool {
	status := c.getStatus(c.receiver)
	return status.CaughtUp && status.Voting
}

// checkEqualStates requires a healthy group whose members have one state hash.
func (c *transferTest) checkEqualStates() {
	c.t.Helper()
	c.waitHealthy()
	c.WaitUntil("equal applied indexes", func() bool {
		indexes, hashes := map[uint64]bool{}, map[string]bool{}
		for _, node := range c.listDesired() {
			index, hash, err := c.getGroup(node).ComputeStateHash()
			if err != nil {
				return false
			}
			indexes[index], hashes[hash.String()] = true, true
		}
		if len(indexes) == 1 && len(hashes) > 1 {
			c.t.Fatalf("state hashes differ at one index%s", c.describe())
		}
		return len(indexes) == 1
	})
}

// A fault follows every 10% to 25% of the state, so a transfer that starts over never ends.
func TestTransferSurvivesFaults(t *testing.T) {
	faults := map[string]func(c *transferTest){
		"leader change": func(c *transferTest) {
			leader := c.waitLeader(c.listDesired()...)
			c.kill(leader)
			c.waitLeader(c.listOthers(leader)...)
			c.start(leader)
			c.WaitUntil("the former leader to vote", func() bool { return c.getStatus(leader).Voting })
		},
		"receiver power loss": func(c *transferTest) {
			c.kill(c.receiver)
			c.start(c.receiver)
		},
	}
	for name, injectFault := range faults {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				t.Parallel()
				runTransferTest(t, 5, seed, 400, func(c *transferTest) {
					c.wipe(c.receiver)
					c.start(c.receiver)
					stopLoad := c.startLoad()
					defer stopLoad()
					random, faultCount := rand.New(rand.NewPCG(seed, 3)), 0
					for ; ; faultCount++ {
						faultBytes := c.receivedBytes.Load() + c.stateBytes*(10+random.Int64N(15))/100
						c.WaitUntil("progress", func() bool { return c.receivedBytes.Load() >= faultBytes || c.isReceiverVoting() })
						require.LessOrEqual(c.t, c.receivedBytes.Load(), 5*c.stateBytes/2)
						if c.isReceiverVoting() {
							break
						}
						injectFault(c)
					}
					stopLoad()
					c.checkEqualStates()
					c.t.Logf("%d faults, %d bytes received for a state of %d", faultCount, c.receivedBytes.Load(), c.stateBytes)
					require.GreaterOrEqual(c.t, faultCount, 3)
				})
			})
		}
	}
}
