package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestABatchPassesOnlyValidReleasesOfOneAssignment(t *testing.T) {
	n := networktest.New(t, networktest.Options{EpochRounds: 5})
	var batcher releaseBatcher
	queueRelease := func(round network.Round) *queuedRelease {
		queued := &queuedRelease{entry: n.GetEntry(round), release: n.ComputeRelease(round)}
		batcher.queue = append(batcher.queue, queued)
		return queued
	}
	sameEpoch, nextEpoch := queueRelease(2), queueRelease(6)
	require.True(t, batcher.tryVerify(n.Chain, n.GetEntry(1), n.ComputeRelease(1), 0))
	require.True(t, sameEpoch.isValid)
	require.False(t, nextEpoch.isValid)

	forged := queueRelease(7)
	forged.release.Signature = nextEpoch.release.Signature
	require.False(t, batcher.tryVerify(n.Chain, n.GetEntry(8), n.ComputeRelease(8), 0))
	require.False(t, forged.isValid)
	require.Empty(t, batcher.queue)
}
