package keyper_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release/rangesync"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestSyncReturnsNothingOfAFutureRound(t *testing.T) {
	t.Parallel()
	c := startCluster(t, time.Hour)
	target, peer := c.keypers[0], c.keypers[1]
	// Without the registry no further round falls due, but the target keeps its saved key shares.
	c.waitUntil("key shares", func() bool { return c.readMetric(target, "tuvalo_key_shares_computed_total", "ahead") >= 48 })
	c.stop(c.registry)
	var due network.Round
	c.waitUntil("attestation of the last round", func() (found bool) {
		due = c.getTrigger()
		_, found = c.getAttestation(target, due)
		return found
	})

	request, err := proto.Marshal(&peerpb.RoundRangeRequest{FirstRound: uint64(due), Count: rangesync.MaxRequestRounds})
	c.require(err)
	encoded, err := peer.runtime.Mesh.Call(c.ctx, target.Identity, transport.KindFetchReleases, request)
	c.require(err)
	var response peerpb.ReleaseBatch
	c.require(proto.Unmarshal(encoded, &response))
	attestations, err := c.observer.FetchAttestations(c.ctx, target.Identity, due, rangesync.MaxRequestRounds)
	c.require(err)
	// The target may have had one more trigger than the observer, from a tick that was in flight.
	dueCount := int(c.readMetric(target, "tuvalo_triggered_round", "")) - int(due) + 1
	if releaseCount := len(response.GetReleases()); releaseCount == 0 || len(attestations) == 0 || max(releaseCount, len(attestations)) > dueCount {
		t.Fatalf("%d releases and %d attestations from round %d on, expected 1 to %d of each", releaseCount, len(attestations), due, dueCount)
	}
}
