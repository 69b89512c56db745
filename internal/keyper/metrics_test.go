package keyper_test

import (
	"fmt"
	"testing"
	"time"
)

func TestSpareKeyperMetricFallsBelowZero(t *testing.T) {
	t.Parallel()
	c := startFixture(t, time.Hour)
	for index, expected := range []float64{1, 0, -1} {
		c.WaitUntil(fmt.Sprint(expected, " spare keypers"), func() bool { return c.readMetric(c.keypers[3], "tuvalo_spare_keypers") == expected })
		c.keypers[index].Stop()
	}
}
