package gateway

import (
	"testing"
	"time"
)

func TestLeaderIsPreferredOnlyUnderLightLoad(t *testing.T) {
	for name, test := range map[string]struct {
		requestCount, bidCount uint64
		coreCount              int
		expected               bool
	}{
		"peak in batches":         {1100, 5000, 8, true},
		"peak in single requests": {5000, 5000, 8, false},
		"peak on 2 cores":         {1100, 5000, 2, false},
		"ten times peak":          {1100, 50_000, 8, false},
	} {
		if actual := isLightLoad(test.requestCount, test.bidCount, time.Second, test.coreCount); actual != test.expected {
			t.Errorf("%s: isLightLoad is %t, expected %t", name, actual, test.expected)
		}
	}
}
