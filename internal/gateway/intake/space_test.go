package intake

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/admission"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/retention"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
)

func TestOneTraderAtTheDefaultRateFillsNoDisk(t *testing.T) {
	const gatewayCount, fullRate = 5, admission.DefaultTraderBidsPerSecond << 10
	for _, size := range []uint64{1 << 30, 40 << 30, 500 << 30, 4 << 40} {
		usage := datadir.Usage{TotalBytes: size, AvailableBytes: size}
		for range retention.DefaultDuration / time.Minute {
			bytesPerSecond := min(cmp.Or(computeTraderByteRate(usage, retention.DefaultDuration, gatewayCount), fullRate), fullRate)
			usage.AvailableBytes -= min(usage.AvailableBytes, uint64(60*gatewayCount*bytesPerSecond))
		}
		require.False(t, usage.IsNearlyFull(), "%d of %d bytes are free", usage.AvailableBytes, size)
	}
}

func TestBidsForFutureRoundsLeaveInodesForNearOnes(t *testing.T) {
	const closedThrough = 1000
	usage := datadir.Usage{TotalBytes: 1 << 40, AvailableBytes: 1 << 40, TotalInodes: 800, AvailableInodes: 700}
	usage.AvailableInodes -= uint64(computeLastRound(usage.CountFreeFiles(), closedThrough) - closedThrough)
	require.False(t, usage.IsNearlyFull())
	require.Greater(t, int(computeLastRound(usage.CountFreeFiles(), closedThrough)), closedThrough+100)
}
