package keyper_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release/rangesync"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestSyncReturnsNothingOfAFutureRound(t *testing.T) {
	t.Parallel()
	c := startFixture(t, time.Hour)
	target, peer := c.keypers[0], c.keypers[1]
	// Without the registry no further round falls due, but the target keeps its saved key shares.
	c.WaitUntil("key shares", func() bool { return c.readMetric(target, "tuvalo_key_shares_computed_total", "ahead") >= 48 })
	due := c.getTrigger() + 1
	c.WaitUntil("an attestation, which needs the registry's clock", func() (found bool) {
		_, found = c.getAttestation(target, due)
		return found
	})
	c.registry.Stop()

	request, err := proto.Marshal(&peerpb.RoundRangeRequest{FirstRound: uint64(due), Count: rangesync.MaxRequestRounds})
	require.NoError(c.t, err)
	encoded, err := peer.Server.Runtime.Mesh.Call(c.ctx, target.Identity, transport.KindFetchReleases, request)
	require.NoError(c.t, err)
	var response peerpb.ReleaseBatch
	require.NoError(c.t, proto.Unmarshal(encoded, &response))
	attestations, err := c.observer.FetchAttestations(c.ctx, target.Identity, due, rangesync.MaxRequestRounds)
	require.NoError(c.t, err)
	triggered := network.Round(c.readMetric(target, "tuvalo_triggered_round"))
	require.NotEmpty(t, response.GetReleases())
	for _, release := range response.GetReleases() {
		require.LessOrEqual(t, network.Round(release.GetRound()), triggered)
	}
	require.NotEmpty(t, attestations)
	for round := range attestations {
		require.LessOrEqual(t, round, triggered)
	}
}
