package bidlog_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestListedKeysAreThoseOfAPartlyPurgedState(t *testing.T) {
	cluster := bidlogtest.NewLegacyCluster(t)
	trader := cluster.EnrollTrader("trader", 0)
	for round := network.Round(1); round <= 3; round++ {
		cluster.Submit(cluster.SealMany(cluster.NewSealer(round).Encapsulate(trader), 300)...)
	}
	cluster.CloseRounds(2, 2)
	require.NoError(t, cluster.Leader.ExpireRounds(t.Context(), 1, network.Hash{}))

	for _, listed := range new(bidlog.Machine).ListKeyRanges() {
		var actual []string
		require.NoError(t, cluster.Leader.View(func(state pebble.Reader) error {
			_, err := listed.ListKeys(state, func(key []byte) error {
				actual = append(actual, string(key))
				return nil
			})
			return err
		}))
		expected := slices.DeleteFunc(slices.Sorted(maps.Keys(dumpState(t, cluster.Leader))), func(key string) bool {
			return key < string(listed.Lower) || key >= string(listed.Upper)
		})
		if slices.Sort(actual); listed.IsWriteOnce {
			require.Len(t, actual, 3*300-256)
			require.Equal(t, expected, actual)
		} else {
			require.Len(t, actual, 2, "attestations of the closed rounds")
		}
	}
}

func TestChangesThatNeedSegmentsAreRetriedUntilTheActivation(t *testing.T) {
	cluster := bidlogtest.NewLegacyCluster(t)
	follower, id, setting := cluster.AddReplica(), credential.ID{1}, bidlog.CutoffSetting{Margin: time.Second, Revision: 1}
	require.ErrorIs(t, follower.RevokeCredentials(t.Context(), id), replication.ErrUnavailable)
	require.ErrorIs(t, follower.SetCutoff(t.Context(), setting), replication.ErrUnavailable)

	cluster.Activate() // The follower has not applied this yet.
	require.NoError(t, follower.RevokeCredentials(t.Context(), id))
	require.NoError(t, follower.SetCutoff(t.Context(), setting))
	require.True(t, cluster.Leader.IsCredentialRevoked(id))
	require.Equal(t, setting, cluster.Leader.GetProgress().Cutoff)
}
