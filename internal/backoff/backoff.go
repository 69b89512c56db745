// Package backoff computes the delays between attempts. It reads no clock and keeps
// no state, so the state machines without I/O can use it with their seeded random source.
package backoff

import "time"

// Policy is a delay that starts at Min and doubles with each failure, up to Max.
type Policy struct{ Min, Max time.Duration }

// GetDelay returns the delay after a failure that failureCount others have preceded.
func (p Policy) GetDelay(failureCount int) time.Duration {
	// Shifting Max down cannot overflow, unlike shifting Min up.
	if p.Min > p.Max>>failureCount {
		return p.Max
	}
	return p.Min << failureCount
}

// DrawDelay returns a time in the upper half of GetDelay, so that callers which failed together
// do not try again together. drawBelow is Int64N of math/rand/v2 or of a seeded source.
func (p Policy) DrawDelay(failureCount int, drawBelow func(int64) int64) time.Duration {
	half := p.GetDelay(failureCount) / 2
	return half + time.Duration(drawBelow(int64(half)))
}
