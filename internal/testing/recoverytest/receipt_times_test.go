package recoverytest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
)

func TestResentBidKeepsItsReceiptTimeAfterARecoveryHasLostIt(t *testing.T) {
	t.Parallel()
	r := newRun(t, devnettest.Start(t, devnet.Options{KeyperCount: 1, Threshold: 1, GatewayCount: 1, EpochDuration: time.Hour}), "", 1)
	progress, err := r.client.GetProgress(r.ctx)
	require.NoError(t, err)
	sealed, err := r.client.Seal(r.ctx, r.TraderKey, progress.LastScheduledRound, []byte(payload))
	require.NoError(t, err)
	r.backUpDisks()
	first, err := r.client.Submit(r.ctx, sealed)
	require.NoError(t, err)
	r.restoreAllGateways()

	second, err := r.client.Submit(r.ctx, sealed)
	require.NoError(t, err)
	knownbug.ExpectFailure(t, "a bid that a recovery has lost gets a second received_at when it is sent again", func(t require.TestingT) {
		require.Equal(t, first.ReceivedAt, second.ReceivedAt)
	})
}
