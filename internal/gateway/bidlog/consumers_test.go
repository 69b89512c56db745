package bidlog_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

type consumerCluster struct {
	*bidlogtest.Cluster
	t *testing.T
}

func newConsumerCluster(t *testing.T) consumerCluster {
	cluster := consumerCluster{bidlogtest.NewCluster(t), t}
	cluster.CloseRounds(100, 100)
	return cluster
}

// changeConsumer returns the state of name after the change, at a new replica. It is zero if there is no such consumer.
func (c consumerCluster) changeConsumer(name string, operation bidlog.ConsumerOperation, expected, holder uint64, next network.Round) bidlog.ConsumerState {
	require.NoError(c.t, c.Leader.ChangeConsumer(c.t.Context(), name, bidlog.ConsumerChange{Operation: operation, Expected: expected, Holder: holder, NextRound: next}))
	replica := c.AddReplica()
	replica.InstallSnapshot(c.Leader)
	consumers, err := replica.ReadConsumers()
	require.NoError(c.t, err)
	for _, consumer := range consumers.List {
		if consumer.Name == name {
			return consumer.ConsumerState
		}
	}
	return bidlog.ConsumerState{}
}

func (c consumerCluster) expireRounds(through network.Round) network.Round {
	require.NoError(c.t, c.Leader.ExpireRounds(c.t.Context(), through, network.Hash{}))
	return c.Leader.GetProgress().ExpiredThrough
}

func TestNoRoundExpiresBeforeEveryConsumerHasPassedIt(t *testing.T) {
	c := newConsumerCluster(t)
	c.CloseRounds(1000, 1000)
	c.changeConsumer("first", bidlog.ConsumerAdd, 0, 0, 10)
	c.changeConsumer("second", bidlog.ConsumerAdd, 0, 0, 20)
	steps, err := c.Leader.PlanExpiry(1, math.MaxUint64, 10)
	require.NoError(t, err)
	require.Equal(t, []bidlog.ExpiryStep{{Round: 9, CommandCount: 1}}, steps)
	require.Zero(t, c.expireRounds(10), "a command that was planned before the registration")
	require.EqualValues(t, 9, c.expireRounds(9))
	require.Zero(t, c.changeConsumer("late", bidlog.ConsumerAdd, 0, 0, 9))

	c.changeConsumer("first", bidlog.ConsumerAcquire, 0, 7, 30)
	require.EqualValues(t, 9, c.expireRounds(20))
	require.EqualValues(t, 19, c.expireRounds(19))
	c.changeConsumer("second", bidlog.ConsumerRemove, 0, 0, 0)
	require.EqualValues(t, 29, c.expireRounds(29))
}

func TestDelayedConsumerChangesUndoNothing(t *testing.T) {
	c := newConsumerCluster(t)
	c.changeConsumer("name", bidlog.ConsumerAdd, 0, 0, 10)
	require.Equal(t, bidlog.ConsumerState{FirstRound: 10, NextRound: 10, Holder: 1, Revision: 1}, c.changeConsumer("name", bidlog.ConsumerAcquire, 0, 1, 0))
	c.changeConsumer("name", bidlog.ConsumerRenew, 0, 1, 20)
	held := bidlog.ConsumerState{FirstRound: 10, NextRound: 20, Holder: 1, Revision: 3}
	require.Equal(t, held, c.changeConsumer("name", bidlog.ConsumerRenew, 0, 1, 15))
	require.Equal(t, held, c.changeConsumer("name", bidlog.ConsumerAdd, 0, 0, 50))
	require.Equal(t, held, c.changeConsumer("name", bidlog.ConsumerAcquire, 2, 2, 0), "the holder has renewed since the standby looked")

	held = c.changeConsumer("name", bidlog.ConsumerAcquire, 3, 2, 0)
	require.Equal(t, held, c.changeConsumer("name", bidlog.ConsumerRenew, 0, 1, 60))
	require.Equal(t, held, c.changeConsumer("name", bidlog.ConsumerRelease, 0, 1, 60))
	require.Equal(t, bidlog.ConsumerState{FirstRound: 10, NextRound: 101, Revision: 5}, c.changeConsumer("name", bidlog.ConsumerRelease, 0, 2, 500), "no open round is passed")

	require.Zero(t, c.changeConsumer("name", bidlog.ConsumerRemove, 0, 0, 0))
	require.Zero(t, c.changeConsumer("name", bidlog.ConsumerAdd, 0, 0, 10))
	added := c.changeConsumer("name", bidlog.ConsumerAdd, 1, 0, 10)
	require.Equal(t, added, c.changeConsumer("name", bidlog.ConsumerRemove, 0, 0, 0))
	require.Equal(t, added, c.changeConsumer("name", bidlog.ConsumerAcquire, 0, 1, 60))
	require.EqualValues(t, 10, added.NextRound)
}

func TestConsumersAreLimitedAndNeedTheirFormat(t *testing.T) {
	c := newConsumerCluster(t)
	for index := range network.MaxConsumerCount {
		require.NotZero(t, c.changeConsumer(fmt.Sprintf("%063d", index), bidlog.ConsumerAdd, 0, 0, 1))
	}
	require.Zero(t, c.changeConsumer("excess", bidlog.ConsumerAdd, 0, 0, 1))
	c.ActiveFormat--
	require.ErrorIs(t, c.Leader.ChangeConsumer(t.Context(), "name", bidlog.ConsumerChange{}), bidlog.ErrConsumersUnsupported)
}

func TestRecoveryConsumerRetainsAllRoundsAndLeavesRoomForTheLostOnes(t *testing.T) {
	c := newConsumerCluster(t)
	c.expireRounds(9)
	for index := range network.MaxConsumerCount - 1 {
		c.changeConsumer(fmt.Sprint(index), bidlog.ConsumerAdd, 0, 0, 50)
	}
	_, err := c.Leader.Propose(t.Context(), bidlog.EncodeRecoveryConsumer())
	require.NoError(t, err)
	require.EqualValues(t, 9, c.expireRounds(10))
	require.NotZero(t, c.changeConsumer("lost", bidlog.ConsumerAdd, 0, 0, 10))
	require.Zero(t, c.changeConsumer("excess", bidlog.ConsumerAdd, 0, 0, 10))
	require.EqualValues(t, 10, c.changeConsumer(network.RecoveryConsumerName, bidlog.ConsumerRemove, 0, 0, 0).NextRound, "the caller is not the root key")
}
