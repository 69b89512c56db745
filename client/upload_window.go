package client

import (
	"context"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

const (
	// targetUploadLatency is above the latency of a loaded gateway, and far below attemptTimeout.
	targetUploadLatency = 2 * time.Second
	// minUploadWindow bytes cross a link of 512 kbit/s in about targetUploadLatency.
	minUploadWindow = 128 << 10
	// fastUploadWindow applies from the first fast answer, so that a burst after a light load leaves at once.
	fastUploadWindow = 1 << 20
	// maxUploadGrowth bounds the extrapolation from one answer.
	maxUploadGrowth = 4
	// minUploadRate, in bytes per second, is assumed until answers show a faster link.
	minUploadRate = 64_000
	// maxUploadHedgeDelay leaves a fast link with a silent gateway the rest of the CLI's default timeout.
	maxUploadHedgeDelay = 7 * time.Second
)

// uploadWindow limits the bytes of unanswered batches and their hedges to what the link has carried within targetUploadLatency.
// Requests that share a link advance together, so without a limit all would time out together and start again.
// One goroutine calls waitForSpace and addBatch.
type uploadWindow struct {
	mutex                      sync.Mutex
	size, usedSize, hedgedSize int
	// answeredSize sums all answered batches. bytesPerSecond is its fastest growth during one batch since the last slow one.
	answeredSize   int64
	bytesPerSecond float64
	freed          chan struct{}
}

func newUploadWindow() *uploadWindow {
	return &uploadWindow{size: minUploadWindow, freed: make(chan struct{}, 1)}
}

// waitForSpace returns the number of free bytes, which is positive unless ctx has ended.
func (w *uploadWindow) waitForSpace(ctx context.Context) int {
	for {
		w.mutex.Lock()
		freeSize := w.size - w.usedSize - w.hedgedSize
		w.mutex.Unlock()
		if freeSize > 0 || !wakeup.Wait(ctx, w.freed, time.Hour) {
			return freeSize
		}
	}
}

// windowEntry is one unanswered batch with its hedges.
type windowEntry struct {
	window    *uploadWindow
	byteCount int
	// flightSize and answeredSize are the window's usedSize and answeredSize at startedAt.
	flightSize   int
	answeredSize int64
	startedAt    time.Time
	// hedgedSize is guarded by the window's mutex.
	hedgedSize int
}

// addBatch counts byteCount as unanswered until the caller calls removeBatch.
func (w *uploadWindow) addBatch(byteCount int) *windowEntry {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.usedSize += byteCount
	return &windowEntry{window: w, byteCount: byteCount, flightSize: w.usedSize, answeredSize: w.answeredSize, startedAt: time.Now()}
}

// tryAddHedge counts a further copy of byteCount bytes, if allowHedge agrees and the link is known to carry all copies within
// targetUploadLatency. Otherwise the silence may be the link's queue, and the copy waits until that must have been sent.
func (e *windowEntry) tryAddHedge(byteCount int, allowHedge func() bool) bool {
	w := e.window
	w.mutex.Lock()
	defer w.mutex.Unlock()
	uploadTime := time.Duration(float64(w.usedSize+w.hedgedSize+byteCount) / max(w.bytesPerSecond, minUploadRate) * float64(time.Second))
	if (uploadTime > targetUploadLatency && time.Since(e.startedAt) < min(uploadTime, maxUploadHedgeDelay)) || !allowHedge() {
		return false
	}
	w.hedgedSize += byteCount
	e.hedgedSize += byteCount
	return true
}

func (e *windowEntry) removeBatch(isAnswered bool) {
	w := e.window
	w.mutex.Lock()
	defer w.mutex.Unlock()
	latency := time.Since(e.startedAt)
	carriedSize := int(float64(e.flightSize) * min(targetUploadLatency.Seconds()/latency.Seconds(), maxUploadGrowth))
	switch {
	case latency > targetUploadLatency:
		w.size, w.bytesPerSecond = max(carriedSize, minUploadWindow), 0
	case isAnswered && latency < targetUploadLatency/maxUploadGrowth:
		w.size = max(w.size, carriedSize, fastUploadWindow)
	case isAnswered:
		w.size = max(w.size, carriedSize)
	}
	if isAnswered {
		w.answeredSize += int64(e.byteCount)
		w.bytesPerSecond = max(w.bytesPerSecond, float64(w.answeredSize-e.answeredSize)/latency.Seconds())
	}
	w.usedSize, w.hedgedSize = w.usedSize-e.byteCount, w.hedgedSize-e.hedgedSize
	wakeup.Signal(w.freed)
}
