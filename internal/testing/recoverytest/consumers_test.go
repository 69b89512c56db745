package recoverytest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
)

func TestRestoreKeepsAConsumerThatWasAddedAfterTheBackup(t *testing.T) {
	t.Parallel()
	r := newRun(t, devnettest.Start(t, devnet.Options{KeyperCount: 1, RegistryCount: 1, GatewayCount: 1, EpochDuration: time.Hour}), "", 1)
	_, exchange := devnettest.Connect(t, r.Cluster)
	receipt, err := devnettest.SubmitBid(r.ctx, r.client, r.TraderKey, []byte(payload))
	require.NoError(t, err)
	backup := r.copyRunningGateways()
	_, err = exchange.AddConsumer(r.ctx, "settlement", receipt.Round)
	require.NoError(t, err)
	r.restartNodes(r.gateways, func(node *devnet.Node) { r.restoreDisk(node, backup) })
	r.waitUntilCurrent(r.gateways)
	consumers, err := exchange.ListConsumers(r.ctx)
	require.NoError(t, err)
	knownbug.ExpectFailure(t, "only the gateways' log holds the consumers", func(t require.TestingT) { require.Len(t, consumers, 1) })
}
