package bidlog

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// maxOpeningInterval allows for a short period on slow links, where each close opens several rounds without any outage.
const maxOpeningInterval = time.Second

// RetentionClock counts the rounds during which the market was opening rounds. The closed round cannot do that:
// it jumps after an outage, and would end the retention of rounds that nobody could read meanwhile.
//
// The rounds of an outage open together, under one key of prefixOpened, and count as one round.
// A RetentionClock is not safe for concurrent use.
type RetentionClock struct {
	log    *Log
	period time.Duration

	// uncounted caches the keys up to scannedThrough in the state of loadCount. With a long margin every round has a key.
	uncounted      roundset.Set
	scannedThrough network.Round
	loadCount      uint64
}

// NewRetentionClock returns the clock of log, whose rounds last period.
func NewRetentionClock(log *Log, period time.Duration) *RetentionClock {
	return &RetentionClock{log: log, period: period}
}

// FindLastDueRound returns the last round since whose opening the clock has counted retentionRounds, or 0.
func (c *RetentionClock) FindLastDueRound(retentionRounds uint64) (network.Round, error) {
	if loadCount := c.log.GetLoadCount(); loadCount != c.loadCount {
		c.uncounted, c.scannedThrough, c.loadCount = nil, 0, loadCount
	}
	if err := c.log.viewWithProgress(c.scanOpenings); err != nil {
		return 0, err
	}
	if c.log.GetLoadCount() != c.loadCount {
		return 0, ErrStateReplaced
	}
	remainingCount := retentionRounds + timelyOpeningRounds
	for _, span := range slices.Backward(roundset.New(1, c.scannedThrough).Subtract(c.uncounted)) {
		if span.Count() >= remainingCount {
			return span.Last - network.Round(remainingCount), nil
		}
		remainingCount -= span.Count()
	}
	return 0, nil
}

func (c *RetentionClock) scanOpenings(state pebble.Reader, progress *Progress) error {
	maxRoundCount := max(timelyOpeningRounds, uint64(maxOpeningInterval/c.period))
	c.uncounted = c.uncounted.Subtract(roundset.New(1, progress.ExpiredThrough))
	c.scannedThrough = max(c.scannedThrough, progress.ExpiredThrough)
	err := statekv.ScanRange(state, statekv.MakeRoundKey(prefixOpened, c.scannedThrough+1), []byte{prefixOpened + 1}, func(key, value []byte) (bool, error) {
		// LegacyFormat stores no first round, because every opening has a key.
		opened := roundset.Range{First: c.scannedThrough + 1, Last: statekv.DecodeRound(key[1:])}
		if len(value) >= 16 {
			opened.First = statekv.DecodeRound(value[8:])
		}
		if opened.Count() > maxRoundCount {
			c.uncounted = append(c.uncounted, roundset.Range{First: opened.First, Last: opened.Last - 1})
		}
		c.scannedThrough = opened.Last
		return true, nil
	})
	if err == nil {
		c.scannedThrough = max(c.scannedThrough, progress.OpenedThrough)
	}
	return err
}
