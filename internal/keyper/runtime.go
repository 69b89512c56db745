package keyper

import (
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/priority"
)

// timerSlack slows the Go runtime's monitor thread, which otherwise polls every 20 µs
// after each message. No timer of a keyper is on the live path. See journal/release-combiners.md.
const timerSlack = time.Millisecond

// tuneRuntime adjusts the process once.
var tuneRuntime = sync.OnceValue(func() error { return priority.SetTimerSlack(timerSlack) })
