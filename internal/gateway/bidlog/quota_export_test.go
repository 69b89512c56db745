package bidlog

import "testing"

// SetRoundQuota replaces the quota of the segment format until the test ends.
func SetRoundQuota(t *testing.T, openBids, maxBids, openBytes, maxBytes uint64) {
	original := segmentQuota
	t.Cleanup(func() { segmentQuota = original })
	segmentQuota = roundQuota{openBids, maxBids, openBytes, maxBytes}
}
