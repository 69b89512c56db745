package bidlog_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestLocksAndRoundsOfOneNumberHaveTheirOwnAttestationsAndCursors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rounds, keyper := bidlogtest.NewCluster(t).Leader.Log, network.Identity{1}
		locks := rounds.GetLockAttestations()
		ofRound, ofLock := network.Attestation{Keyper: 1, HeldAtMillis: 10}, network.Attestation{Keyper: 1, HeldAtMillis: 20}
		require.NoError(t, rounds.AddAttestations(t.Context(), []bidlog.RoundAttestation{{Round: 1, Attestation: ofRound}}))
		require.NoError(t, locks.AddAttestations(t.Context(), []bidlog.RoundAttestation{{Round: 1, Attestation: ofLock}}))
		require.NoError(t, locks.AdvanceCursors(t.Context(), locks.GetHistoryVersion(), []bidlog.KeyperCursor{{Keyper: keyper, Through: 1}}))

		archived, err := rounds.ReadAttestations(1, 1)
		require.NoError(t, err)
		require.Equal(t, [][]network.Attestation{{ofRound}}, archived)
		archived, err = locks.ReadAttestations(1, 2)
		require.NoError(t, err)
		require.Equal(t, [][]network.Attestation{{ofLock}, nil}, archived)

		cursor, err := rounds.ReadCursor(keyper)
		require.NoError(t, err)
		require.Zero(t, cursor)
		cursor, err = locks.ReadCursor(keyper)
		require.NoError(t, err)
		require.EqualValues(t, 1, cursor)
	})
}
