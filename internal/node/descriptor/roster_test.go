package descriptor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestProofVersion2IsRefusedAtAPeriodWithoutBatches(t *testing.T) {
	deriveAtPeriod := func(period time.Duration) error {
		_, err := DeriveProofVersion(networktest.New(t, networktest.Options{Period: period}).Chain, network.BatchedProofVersion)
		return err
	}
	require.NoError(t, deriveAtPeriod(1600*time.Millisecond))
	require.ErrorContains(t, deriveAtPeriod(1601*time.Millisecond), "at a period of 1.601s")
}
