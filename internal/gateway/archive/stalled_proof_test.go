package archive

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestProofIsOverdueWithoutAThresholdOfAttestations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, 2, func(keyper int, round network.Round) bool { return round == 1 || keyper < 2 })
		_, err := f.archive.WaitProofs(t.Context(), 1, 1)
		require.NoError(t, err)
		deadline := f.Genesis.GetTriggerTime(2).Add(proofOverdueDelay)
		require.False(t, f.archive.IsProofOverdue(deadline.Add(-time.Millisecond)))
		require.True(t, f.archive.IsProofOverdue(deadline))
	})
}
