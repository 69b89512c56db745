package gateway

import (
	"cmp"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/replication"
)

func TestOneTraderAtTheDefaultRateFillsNoDisk(t *testing.T) {
	const gatewayCount, fullRate = 5, DefaultTraderBidsPerSecond << 10
	for _, size := range []uint64{1 << 30, 40 << 30, 500 << 30, 4 << 40} {
		usage := vfs.DiskUsage{TotalBytes: size, AvailBytes: size}
		for range DefaultBidRetention / time.Minute {
			bytesPerSecond := min(cmp.Or(computeTraderByteRate(usage, DefaultBidRetention, gatewayCount), fullRate), fullRate)
			usage.AvailBytes -= min(usage.AvailBytes, uint64(60*gatewayCount*bytesPerSecond))
		}
		require.False(t, replication.IsNearlyFull(usage), "%d of %d bytes are free", usage.AvailBytes, size)
	}
}
