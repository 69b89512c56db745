package replication

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestOrderedProposalsEnterTheLogInOrderWithoutWaitingForCommits(t *testing.T) {
	const delay, jitter = 5 * time.Millisecond, 10 * time.Millisecond
	runCluster(t, 3, func(c *cluster) {
		leader := c.waitHealthy()
		c.network.update(func() { c.network.delay, c.network.jitter = delay, jitter })
		for _, proposer := range []int{leader, c.listOthers(leader)[0]} {
			var proposals sync.WaitGroup
			positions, start := make([]uint64, 30), time.Now()
			for index := range positions {
				ordered := make(chan struct{})
				proposals.Go(func() {
					// Every second command is relayed.
					command := bytes.Repeat([]byte{'0'}, 150+index%2*100)
					result, err := c.getGroup(proposer).Propose(WithOrder(c.t.Context(), sync.OnceFunc(func() { close(ordered) })), command)
					if assert.NoError(t, err) {
						positions[index] = binary.BigEndian.Uint64(result)
					}
				})
				<-ordered
			}
			require.Less(t, time.Since(start), delay)
			proposals.Wait()
			require.True(t, slices.IsSorted(positions), "positions at node %d are %v", proposer, positions)
		}
	})
}

func TestOrderedProposalWaitsOnlyForAPendingPredecessorAndNotForever(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader, sender, receiver := network.Identity{1}, &orderSender{}, &orderReceiver{}
		measureWait := func(header orderHeader) time.Duration {
			parsed, _, err := parseOrderHeader(header.prependTo(nil))
			require.NoError(t, err)
			start := time.Now()
			receiver.waitForPredecessor(t.Context(), network.Identity{2}, parsed)
			receiver.recordQueued(network.Identity{2}, parsed.number)
			return time.Since(start)
		}
		startProposal := func() orderHeader {
			header, _ := sender.startProposal(leader)
			return header
		}
		require.Zero(t, measureWait(startProposal()))
		require.Zero(t, measureWait(startProposal()))
		_, finish := sender.startProposal(leader)
		finish()
		require.Zero(t, measureWait(startProposal()), "the predecessor's call has failed")
		startProposal()
		require.Equal(t, predecessorTimeout, measureWait(startProposal()), "the predecessor is lost")
		sender.startProposal(network.Identity{3})
		require.Zero(t, measureWait(startProposal()), "the predecessor went to another leader")
		sender = &orderSender{}
		startProposal()
		require.Equal(t, predecessorTimeout, measureWait(startProposal()), "the sender has restarted")
		require.Zero(t, measureWait(startProposal()))
	})
}

func FuzzParseOrderHeader(f *testing.F) {
	f.Add(orderHeader{number: 7, isRelayed: true}.prependTo([]byte("command")))
	f.Fuzz(func(t *testing.T, payload []byte) {
		header, command, err := parseOrderHeader(payload)
		if err != nil {
			require.Less(t, len(payload), orderHeaderSize)
			return
		}
		reparsed, rest, err := parseOrderHeader(header.prependTo(command))
		require.NoError(t, err)
		require.Equal(t, header, reparsed)
		require.Equal(t, payload[orderHeaderSize:], rest)
	})
}
