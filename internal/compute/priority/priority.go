// Package priority tells the operating system's scheduler which work may wait, and where to run it.
// Its functions have an effect only on Linux.
package priority

import (
	"log/slog"
	"runtime"
	"sync"
)

// RunLow runs work on a new thread of low priority and waits for it. Goroutines
// that work starts have the normal priority.
//
// The thread gives way to woken threads, but keeps a full share of its core. It holds one of the runtime's processors and
// at times its locks, and each garbage collection waits for it, so the whole process would pause while it starved.
func RunLow(logger *slog.Logger, work func()) {
	var thread sync.WaitGroup
	thread.Go(func() {
		// The thread is never unlocked, so it ends with work and no other goroutine inherits its priority.
		runtime.LockOSThread()
		if err := lowerThreadPriority(); err != nil {
			warnOnce.Do(func() { logger.Warn("background work runs at normal priority and may delay live rounds", "error", err) })
		}
		work()
	})
	thread.Wait()
}

var warnOnce sync.Once
