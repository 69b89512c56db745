package peertable

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const oneWayDelay = 40 * time.Millisecond

var first, second, third = network.Identity{1}, network.Identity{2}, network.Identity{3}

func newTable(incarnation uint64) *Table {
	return New(incarnation, time.Time{}, func(network.Identity) bool { return true })
}

func advanceTime(duration time.Duration, tables ...*Table) {
	for _, table := range tables {
		table.SetTime(table.now.Add(duration))
	}
}

// transmitStatus returns the status of sender when it arrives.
func transmitStatus(sender, receiver *Table, to network.Identity) *peerpb.ReplicationStatus {
	status := &peerpb.ReplicationStatus{RaftId: sender.incarnation}
	sender.FillStatus(to, status)
	advanceTime(oneWayDelay, sender, receiver)
	return status
}

func TestOnlyARecentEchoOfThisIncarnationIsLive(t *testing.T) {
	local, remote := newTable(1), newTable(2)
	early := transmitStatus(remote, local, first)
	local.RecordStatus(second, early, false)
	require.Empty(t, local.ListLive())

	remote.RecordStatus(first, transmitStatus(local, remote, second), false)
	advanceTime(Timeout/2, local, remote)
	echo := transmitStatus(remote, local, first)
	p, _ := local.RecordStatus(second, echo, false)
	local.RecordStatus(second, early, false)
	require.True(t, local.IsLive(p), "an overtaken status must not count")
	require.Equal(t, 2*oneWayDelay, p.GetRoundTrip())

	restarted := newTable(3)
	restarted.RecordStatus(second, echo, false)
	require.Empty(t, restarted.ListLive())
	advanceTime(Timeout, local)
	require.False(t, local.IsLive(p))
}

func TestForeignPeerRunsButHasNoSay(t *testing.T) {
	local, remote := newTable(1), newTable(2)
	remote.DeclareLost(third)
	remote.RecordStatus(first, transmitStatus(local, remote, second), false)
	for _, isForeign := range []bool{false, true} {
		local.RecordStatus(second, transmitStatus(remote, local, first), isForeign)
		require.True(t, local.IsRunning(second))
		require.Equal(t, isForeign, local.FindByRaftID(2) == nil)
		require.Equal(t, isForeign, local.FindByIdentity(second) == nil)
		require.Equal(t, !isForeign, local.IsLost(third))
	}
}
