package gateway_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
)

// nearlyFullFS accepts every write, but reports less free space than the headroom.
type nearlyFullFS struct{ vfs.FS }

func (nearlyFullFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: datadir.MaxHeadroomBytes - 1}, nil
}

func TestGatewayWithANearlyFullDiskAcceptsAuctionBidsWhileAMajorityHasSpace(t *testing.T) {
	t.Parallel()
	n := startAuctionNetwork(t, time.Hour)
	member := n.gateways[2]
	member.Stop()
	member.Environment.FS = nearlyFullFS{vfs.Default}
	member.Start()
	closingRound := n.getRoundAfter(time.Hour)
	tender := n.submitCommand(n.newCreate("tender", closingRound, closingRound))
	require.Equal(t, accepted, n.submitBid(n.gateways[0], tender, n.sealBid(tender, "first")))

	submitToFullGateway := func(payload string) *tuvalov1.Verdict {
		request := &tuvalov1.SubmitBidsRequest{Bids: [][]byte{n.sealBid(tender, payload).Bytes()}}
		return requireValue(callUntilAvailable(n.fixture, newBidClient(member).SubmitBids, request))(t).GetVerdicts()[0]
	}
	// The restarted gateway learns the others' space from their statuses. Its first receipt shows that it has.
	wait.Until(t, wait.NewCheck("a receipt from the full gateway", func() bool {
		verdict := submitToFullGateway("probe")
		if verdict.GetReceipt() == nil {
			require.Contains(t, verdict.GetRefusal().GetMessage(), "too few free inodes or blocks")
		}
		return verdict.GetReceipt() != nil
	}))
	for _, payload := range []string{"second", "third", "fourth"} {
		verdict := submitToFullGateway(payload)
		require.NotNil(t, verdict.GetReceipt(), verdict.GetRefusal().GetMessage())
	}
}
