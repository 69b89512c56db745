package peertable

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const oneWayDelay = 40 * time.Millisecond

var first, second, third = network.Identity{1}, network.Identity{2}, network.Identity{3}

func newTable(incarnation uint64) *Table {
	return New(incarnation, func(network.Identity) bool { return true })
}

// transmitStatus returns the status of sender when it arrives.
func transmitStatus(sender *Table, to network.Identity) *peerpb.ReplicationStatus {
	status := &peerpb.ReplicationStatus{RaftId: sender.incarnation}
	sender.FillStatus(to, status)
	time.Sleep(oneWayDelay)
	return status
}

func TestOnlyARecentEchoOfThisIncarnationIsLive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local, remote := newTable(1), newTable(2)
		early := transmitStatus(remote, first)
		local.RecordStatus(second, early, false)
		require.Empty(t, local.ListLive())

		remote.RecordStatus(first, transmitStatus(local, second), false)
		time.Sleep(Timeout / 2)
		echo := transmitStatus(remote, first)
		p, _ := local.RecordStatus(second, echo, false)
		local.RecordStatus(second, early, false)
		require.True(t, local.IsLive(p), "an overtaken status must not count")
		require.Equal(t, 2*oneWayDelay, p.GetRoundTrip())

		restarted := newTable(3)
		restarted.RecordStatus(second, echo, false)
		require.Empty(t, restarted.ListLive())
		time.Sleep(Timeout)
		require.False(t, local.IsLive(p))
	})
}

func TestForeignPeerRunsButHasNoSay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local, remote := newTable(1), newTable(2)
		remote.DeclareLost(third)
		remote.RecordStatus(first, transmitStatus(local, second), false)
		for _, isForeign := range []bool{false, true} {
			local.RecordStatus(second, transmitStatus(remote, first), isForeign)
			require.True(t, local.IsRunning(second))
			require.Equal(t, isForeign, local.FindByRaftID(2) == nil)
			require.Equal(t, isForeign, local.FindByIdentity(second) == nil)
			require.Equal(t, !isForeign, local.IsLost(third))
		}
	})
}
