package recovery

import "time"

const (
	// clockTermStride terms correspond to one microsecond. No group holds that many elections in one.
	clockTermStride = 1 << 10
	// maxClockMicroseconds, in the year 2112, keeps a wrong clock from using more than a quarter of the terms.
	maxClockMicroseconds = 1 << 52
	// clockSpreadMicroseconds bounds the skip of a fence whose clock is behind the terms.
	clockSpreadMicroseconds = 1 << 16
)

// countSkippedTerms returns how far above horizon a group without a required witness puts a fence at the time now.
// With correct clocks, the fence exceeds every term of a forgotten history. With others, it very likely differs from them.
func countSkippedTerms(horizon uint64, now time.Time) uint64 {
	clock, horizonClock := uint64(min(max(now.UnixMicro(), 0), maxClockMicroseconds)), horizon/clockTermStride
	spread := 1 + uint64(now.UnixMicro())%clockSpreadMicroseconds
	return max(clock-min(clock, horizonClock), spread) * clockTermStride
}

// IsFenceBetween reports whether two terms are so far apart that a fence of either kind may lie between them.
func IsFenceBetween(lowerTerm, higherTerm uint64) bool {
	return higherTerm > lowerTerm+clockTermStride/2
}

// CountUsedClockTerms returns higherTerm - lowerTerm without the terms that such fences have skipped.
// The result must be below 1,024.
func CountUsedClockTerms(lowerTerm, higherTerm uint64) uint64 {
	return (higherTerm - lowerTerm) % clockTermStride
}
