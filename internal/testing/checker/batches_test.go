package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestBatchedAttestationIsValidOnlyWithItsOwnTimeAndRelease(t *testing.T) {
	fixture := networktest.New(t, networktest.Options{})
	keyper, history := fixture.Keypers[0], &History{NetworkID: fixture.Chain.ID}
	assignment := &Assignment{Keypers: []network.Identity{keyper.Member.Identity}}
	batch := network.NewReleaseBatch([]network.Release{{Round: 5}, {Round: 6}, {Round: 7}})
	stored := batch.Attest(keyper.Key, 0, fixture.Chain.ID, time.Second, []uint64{5000, 9000, 9001})
	for index, release := range batch.Releases {
		attestation, _ := batch.Expand(stored, index)
		require.True(t, history.verifyAttestation(assignment, release, attestation))
		require.False(t, history.verifyAttestation(assignment, batch.Releases[(index+1)%3], attestation))
		attestation.HeldAtMillis--
		require.False(t, history.verifyAttestation(assignment, release, attestation))
	}
}
