package client_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// measureCPUTime returns the user time of the whole process during run, so its test must not be parallel.
func measureCPUTime(t *testing.T, run func()) time.Duration {
	var before, after syscall.Rusage
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	run()
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	return time.Duration(after.Utime.Nano() - before.Utime.Nano())
}

func TestWronglySealedBidsShareOnePairing(t *testing.T) {
	const bidCount, sampleCount = 4000, 100
	m := startMockNetwork(t, nil, 0)
	target := bid.NewTarget(m.Chain.ID, m.GetEntry(2).Epoch, 2)
	opener, err := bid.NewOpener(target, m.ComputeRelease(2).Key)
	require.NoError(t, err)
	target.EpochHash = network.Hash{}
	sealer, err := bid.NewSealer(target)
	require.NoError(t, err)
	encapsulation := sealer.Encapsulate(m.trader)
	m.bids = make([]mockBid, bidCount)
	for index := range m.bids {
		sealed, err := encapsulation.Seal(bid.NewID(), nil)
		require.NoError(t, err)
		opened := client.OpenedBid{Trader: sealed.Trader, ID: sealed.ID, Hash: sealed.ComputeHash(), Invalid: true}
		m.bids[index] = mockBid{sealed: sealed, opened: opened}
	}

	pairingTime := measureCPUTime(t, func() {
		for range sampleCount {
			_, err := opener.OpenOne(m.bids[0].sealed)
			require.NoError(t, err)
		}
	}) / sampleCount
	openTime := measureCPUTime(t, func() { require.NoError(t, checkOpen(devnettest.NewContext(t), m)) })
	require.Less(t, openTime, pairingTime*bidCount/4, "the round took a quarter of a pairing per bid, or more")
}
