//go:build !linux

package priority

import "time"

func lowerThreadPriority() error { return nil }

// SetTimerSlack does nothing.
func SetTimerSlack(time.Duration) error { return nil }

// MoveToCore does nothing.
func MoveToCore(_, _ int) {}

// DetectStarvation runs work and returns false.
func DetectStarvation(work func()) bool {
	work()
	return false
}
