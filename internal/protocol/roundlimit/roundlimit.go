// Package roundlimit scales the limits that count rounds but stand for a time.
//
// A limit that bounds memory, files or connections stays a plain count. So does one of a
// replicated state machine, which all versions must agree on. See journal/round-limits.md.
package roundlimit

import "time"

// maxFactor bounds the memory behind a limit. Below a period of 100 ms, its time therefore shrinks.
const maxFactor = 10

// Scale returns the number of rounds that last at least as long as count rounds of one second.
func Scale[Count ~int | ~uint64](count Count, period time.Duration) Count {
	return count * Count(min((time.Second+period-1)/period, maxFactor))
}
