package recoverytest

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func (r *run) enrollTraders(count int) (traders []client.Trader) {
	for index := range count {
		_, key, err := ed25519.GenerateKey(nil)
		require.NoError(r, err)
		traders = append(traders, client.Trader{Identity: getIdentity(key), BidsPerSecond: uint32(index + 1)})
	}
	require.NoError(r, r.exchange.EnrollTraders(r.ctx, traders...))
	return traders
}

func TestRestoreKeepsAcknowledgedEnrolments(t *testing.T) {
	t.Parallel()
	for name, roles := range map[string][]network.Role{"gateways": {network.RoleGateway}, "both groups": {network.RoleGateway, network.RoleRegistry}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startWithLongRounds(t)
			restored, earlier := r.GetNodes(roles...), r.enrollTraders(2)
			backup := r.copyRunningNodes(restored)
			later := r.enrollTraders(2)
			require.NoError(t, r.exchange.RevokeTraders(r.ctx, earlier[0].Identity, later[0].Identity))
			earlier[1].BidsPerSecond = 7
			require.NoError(t, r.exchange.EnrollTraders(r.ctx, earlier...))
			expected, err := r.exchange.ListTraders(r.ctx)
			require.NoError(t, err)
			require.Subset(t, expected, append(earlier, later[1]))
			require.Equal(t, expected, r.listTradersAfterRestore(restored, backup))
			require.NotContains(t, devnettest.FetchWarnings(t, r.gateways[0]), "the recovery at")
		})
	}
}

func TestRestoreReportsEnrolmentsWithoutACopy(t *testing.T) {
	t.Parallel()
	r := startWithLongRounds(t)
	restored := r.GetNodes(network.RoleGateway, network.RoleRegistry)
	backup := r.copyRunningNodes(restored)
	evicted, kept := r.enrollTraders(witness.MaxKeyperRevocationCount+1), r.enrollTraders(1)
	traders := r.listTradersAfterRestore(restored, backup)
	require.Subset(t, traders, kept)
	require.Contains(t, devnettest.FetchWarnings(t, r.gateways[0]), "may have lost acknowledged enrolments")
	knownbug.ExpectFailure(t, "a restore of both groups keeps only the last 128 enrolments", func(t require.TestingT) {
		require.Contains(t, traders, evicted[0])
	})
}

func TestRestoreReportsThatItRevokesEveryTrader(t *testing.T) {
	t.Parallel()
	r := startWithLongRounds(t)
	restored := r.GetNodes(network.RoleGateway, network.RoleRegistry)
	unrelated := r.enrollTraders(1)[0]
	backup := r.copyRunningNodes(restored)
	// The keypers keep this enrolment, but not the revocation that follows it.
	revoked := r.enrollTraders(1)[0]
	r.revokeBeyondKeyperLimit(revoked.Identity)
	traders := r.listTradersAfterRestore(restored, backup)
	require.NotContains(t, traders, revoked)
	require.Contains(t, devnettest.FetchWarnings(t, r.gateways[0]), "revoked every trader")
	knownbug.ExpectFailure(t, "a restore of both groups from before more than 128 revocations revokes every trader", func(t require.TestingT) {
		require.Contains(t, traders, unrelated)
	})
}

func TestRestoreOfANewerBackupRevivesNoTraderThatAnOlderOneDidNotKnow(t *testing.T) {
	t.Parallel()
	r := startWithLongRounds(t)
	bothGroups := r.GetNodes(network.RoleGateway, network.RoleRegistry)
	olderBackup := r.copyRunningNodes(bothGroups)
	revoked := r.enrollTraders(1)[0]
	r.enrollTraders(witness.MaxKeyperRevocationCount + 1) // The keypers evict the first enrolment.
	newerBackup := r.copyRunningNodes(r.gateways)
	r.revokeBeyondKeyperLimit(revoked.Identity)
	require.NotContains(t, r.listTradersAfterRestore(bothGroups, olderBackup), revoked)
	time.Sleep(5 * time.Second) // The new leader's full report closes the gap in the registry's list.
	require.NoError(t, r.exchange.RevokeTraders(r.ctx, r.enrollTraders(1)[0].Identity))
	require.NotContains(t, r.listTradersAfterRestore(r.gateways, newerBackup), revoked)

	kept := r.enrollTraders(1)
	laterBackup := r.copyRunningNodes(r.gateways)
	kept = append(kept, r.enrollTraders(1)...)
	require.ElementsMatch(t, kept, r.listTradersAfterRestore(r.gateways, laterBackup))
}
