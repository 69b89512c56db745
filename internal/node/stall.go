package node

import (
	"fmt"
	"sync/atomic"
	"time"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
)

// maxReadyWriteDuration is the time within which a round is due to be released.
const maxReadyWriteDuration = 3 * time.Second

// StallTimer times the writes of one goroutine, so that others can tell a hung disk. The zero value is ready for use.
type StallTimer struct{ startedAt atomic.Pointer[time.Time] }

// RunWrite returns the result of write.
func (t *StallTimer) RunWrite(write func() error) error {
	t.startedAt.Store(new(time.Now()))
	defer t.startedAt.Store(nil)
	return write()
}

// GetDuration returns how long the current write has taken so far, or 0.
func (t *StallTimer) GetDuration() time.Duration {
	if startedAt := t.startedAt.Load(); startedAt != nil {
		return time.Since(*startedAt)
	}
	return 0
}

// AddProblem makes the node not ready while its write of subject hangs.
func (t *StallTimer) AddProblem(status *tuvalov1.NodeStatus, subject string) {
	if duration := t.GetDuration(); duration > maxReadyWriteDuration {
		status.Problems = append(status.Problems,
			fmt.Sprintf("a write of %s has not finished for %s; check the disk", subject, duration.Round(time.Second)))
	}
}
