package releaseseries

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction/auctiontest"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// mockNode is the auction log, the triggers and the services of a node.
type mockNode struct {
	node.Services
	t     *testing.T
	tasks sync.WaitGroup

	changes wakeup.Subscribers
	mutex   sync.Mutex
	log     *auctiontest.Log
	tracker *trigger.Tracker
}

func (n *mockNode) Go(_ string, run func(context.Context) error) {
	n.tasks.Go(func() { require.NoError(n.t, run(n.t.Context())) })
}

func (n *mockNode) View(read func(*auction.State)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	read(&n.log.State)
}

func (n *mockNode) GetTrigger() (trigger.Trigger, time.Time) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.tracker.GetTrigger(), time.Now()
}

func (n *mockNode) Subscribe() <-chan struct{} { return n.changes.Subscribe() }
func (*mockNode) FetchFrom(network.Identity)   {}

// applyChange returns once every task has seen change.
func (n *mockNode) applyChange(change func()) {
	n.View(func(*auction.State) { change() })
	n.changes.Notify()
	synctest.Wait()
}

func (n *mockNode) triggerRound(round network.Round) {
	n.applyChange(func() {
		for _, registry := range n.log.Registries {
			_, err := n.tracker.Add(trigger.SignTick(registry.Key, n.log.Chain.ID, round))
			require.NoError(n.t, err)
		}
	})
}

func TestLockIsDueOnlyOnceItIsFinalAndItsOpeningRoundIsTriggered(t *testing.T) {
	fixture := networktest.New(t, networktest.Options{})
	log, secondKey := auctiontest.New(t, fixture), fixture.GetEpoch(auction.FirstEpoch+1)
	log.CommitCommands(2, log.NewCreate("a", 30, 30), log.NewCreate("b", 30, 30), log.NewCreate("d", 60, 60))
	log.CommitSharing(3, secondKey)
	log.CommitCommands(4, log.NewCreate("c", 31, 31))
	synctest.Test(t, func(t *testing.T) {
		n := &mockNode{t: t, log: log, tracker: trigger.NewTracker(fixture.Chain)}
		t.Cleanup(n.tasks.Wait)
		host := node.Host{Services: n, Chain: fixture.Chain, Log: slog.New(slog.DiscardHandler)}
		locks, hasStarted := StartLocks(host, n, n), false
		locks.WrapHost(host).Go("task", func(context.Context) error { hasStarted = true; return nil })
		requireDue := func(expected network.Round) {
			due, _ := locks.GetDue()
			require.Equal(t, expected, due)
		}

		n.triggerRound(29)
		require.False(t, hasStarted, "a node without locks runs no task for them")
		n.applyChange(func() { log.CommitLocks(29) })
		require.True(t, hasStarted)
		requireDue(0)
		n.triggerRound(30)
		requireDue(2)
		n.triggerRound(70)
		requireDue(3)
		n.applyChange(func() { log.CommitLocks(70) })
		requireDue(4)

		for number, expected := range map[network.Round]network.Assignment{
			2: {FirstRound: 1, LastRound: 2, Epoch: auction.FirstEpoch, EpochHash: log.Key.Verified.Hash},
			3: {FirstRound: 3, LastRound: 3, Epoch: auction.FirstEpoch + 1, EpochHash: secondKey.Verified.Hash},
			4: {FirstRound: 4, LastRound: 4, Epoch: auction.FirstEpoch, EpochHash: log.Key.Verified.Hash},
		} {
			entry, err := locks.GetEntry(number)
			require.NoError(t, err)
			require.Equal(t, expected, entry.Assignment.Assignment)
		}
		_, err := locks.GetEntry(5)
		require.ErrorContains(t, err, "auction lock 5 is unknown")
	})
}
