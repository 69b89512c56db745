package recoverytest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func (r *run) fetchAttestations(gateway *devnet.Node, first, last network.Round) map[network.Round][]network.Attestation {
	connection := r.connectTo(gateway)
	defer connection.Close()
	attestations := map[network.Round][]network.Attestation{}
	for round := first; round <= last; round++ {
		verified, err := connection.GetProof(r.ctx, round)
		require.NoError(r, err)
		attestations[round] = verified.Proof.Attestations
	}
	return attestations
}

// Promise 6 lets a recovery change only a proof that no survivor holds.
func TestRecoveryKeepsEveryProofThatASurvivorHolds(t *testing.T) {
	t.Parallel()
	r := newRun(t, devnettest.Start(t, devnet.Options{KeyperCount: 4, Threshold: 3, GatewayCount: 3, EpochDuration: time.Hour}), "", 1)
	keypers := r.GetNodes(network.RoleKeyper)
	keypers[3].Stop()
	progress, err := r.client.GetProgress(r.ctx)
	require.NoError(t, err)
	first := max(progress.FirstScheduledRound, r.Genesis.GetDueRound(time.Now())+1)
	r.waitForReport()
	last := first + 10
	expected := r.fetchAttestations(r.gateways[0], first, last)

	// A proof that is collected again now has another signer.
	keypers[0].Stop()
	require.NoError(t, keypers[3].Start())
	r.restartNodes(r.gateways[1:], r.wipeDisk)
	r.recoverGroup(r.gateways, false)
	for _, gateway := range r.gateways {
		require.Equal(t, expected, r.fetchAttestations(gateway, first, last), "%s violates held_proof_survives", gateway.Name)
	}
}
