//go:build !linux

package priority

import "time"

func lowerThreadPriority() error { return nil }

// SetTimerSlack does nothing.
func SetTimerSlack(time.Duration) error { return nil }

// MoveToCore does nothing.
func MoveToCore(_, _ int) {}

// MeasureSlowdown runs work and returns 1.
func MeasureSlowdown(work func()) float64 {
	work()
	return 1
}
