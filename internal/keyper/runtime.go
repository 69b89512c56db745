package keyper

import (
	"runtime"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/compute/priority"
)

// timerSlack slows the Go runtime's monitor thread, which otherwise polls every 20 µs
// after each message. No timer of a keyper is on the live path. See journal/release-combiners.md.
const timerSlack = time.Millisecond

// heapBallast is never touched, so it occupies no memory, but it lets the heap grow by its size
// between two collections. Unlike GOGC, it does not multiply the heap of a busy node.
var heapBallast []byte

// tuneRuntime adjusts the process once.
var tuneRuntime = sync.OnceValue(func() error {
	heapBallast = make([]byte, 24<<20)
	runtime.KeepAlive(heapBallast)
	return priority.SetTimerSlack(timerSlack)
})
