package quorum

import "time"

const (
	// A disk is slow while each of its last slowSyncCount fsyncs has taken at least slowSyncDuration.
	// One fast fsync ends that, so the outliers of a busy disk delay no write.
	slowSyncDuration = 40 * time.Millisecond
	slowSyncCount    = 8
	// releaseTimeout is the default period plus the jitter of releases. It leaves 750 ms of CallTimeout for the fsync.
	releaseTimeout = 1250 * time.Millisecond
	// slowDiskSpacing keeps a writer's calls during one releaseTimeout within its 16 concurrent ones.
	slowDiskSpacing = 80 * time.Millisecond
)

// syncPolicy decides when a value with durability SyncedWithRelease gets an fsync of its own. That is at once, unless the disk
// is slow: a busy market would then keep it busy all the time. It is not safe for concurrent use. See journal/keyper-witness.md.
type syncPolicy struct {
	consecutiveSlowCount int
	// releaseSyncedAt is the start of the last fsync of a release that covered the registers.
	releaseSyncedAt time.Time
}

func (p *syncPolicy) recordDuration(duration time.Duration) {
	if p.consecutiveSlowCount++; duration < slowSyncDuration {
		p.consecutiveSlowCount = 0
	}
}

// getSyncDelay returns how long to wait for the fsync of the next release. It is 0 if the releases have stopped.
func (p *syncPolicy) getSyncDelay() time.Duration {
	if p.consecutiveSlowCount < slowSyncCount {
		return 0
	}
	return max(time.Until(p.releaseSyncedAt.Add(releaseTimeout)), 0)
}

func (p *syncPolicy) getMinSpacing() time.Duration {
	if p.getSyncDelay() > 0 {
		return slowDiskSpacing
	}
	return 0
}
