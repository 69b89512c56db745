package bidlog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestProofIsUnchangedOnlyIfItsLaterAttestationsCoverTheChanges(t *testing.T) {
	log := &Log{machine: &Machine{}}
	changes := &log.machine.attestationChanges
	changes.add(5, 1)
	changes.add(5, 2)
	require.True(t, log.MayHaveChangedProof(5, 2))
	require.False(t, log.MayHaveChangedProof(5, 3))
	require.False(t, log.MayHaveChangedProof(6, 0))
	log.ForgetAttestationChanges(1)
	require.True(t, log.MayHaveChangedProof(5, 1))
	require.False(t, log.MayHaveChangedProof(5, 2))

	changes.markAllChanged()
	changes.add(5, 1)
	require.True(t, log.MayHaveChangedProof(6, 10))
	log.ForgetAttestationChanges(changes.Version)
	require.False(t, log.MayHaveChangedProof(5, 0))

	for offset := range network.Round(maxAdditionCount + 1) {
		changes.add(10+offset, 1)
	}
	require.Len(t, changes.addedCounts, maxAdditionCount)
	require.True(t, log.MayHaveChangedProof(10, 10))
}
