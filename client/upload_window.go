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
	// minUploadWindow bytes and their hedges cross a link of 1 Mbit/s within attemptTimeout.
	minUploadWindow = 128 << 10
	// fastUploadWindow applies from the first fast answer, so that a burst after a light load leaves at once.
	fastUploadWindow = 1 << 20
	// maxUploadGrowth bounds the extrapolation from one answer.
	maxUploadGrowth = 4
)

// uploadWindow limits the bytes of unanswered batches to what the link has carried within targetUploadLatency.
// Requests that share a link advance together, so without a limit all would time out together and start again.
// One goroutine calls waitForSpace and addBatch.
type uploadWindow struct {
	mutex          sync.Mutex
	size, usedSize int
	freed          chan struct{}
}

func newUploadWindow() *uploadWindow {
	return &uploadWindow{size: minUploadWindow, freed: make(chan struct{}, 1)}
}

// waitForSpace returns the number of free bytes, which is positive unless ctx has ended.
func (w *uploadWindow) waitForSpace(ctx context.Context) int {
	for {
		w.mutex.Lock()
		freeSize := w.size - w.usedSize
		w.mutex.Unlock()
		if freeSize > 0 || !wakeup.Wait(ctx, w.freed, time.Hour) {
			return freeSize
		}
	}
}

// addBatch counts byteCount as unanswered until the caller calls removeBatch.
func (w *uploadWindow) addBatch(byteCount int) (removeBatch func(isAnswered bool)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.usedSize += byteCount
	flightSize, startedAt := w.usedSize, time.Now()
	return func(isAnswered bool) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		latency := time.Since(startedAt)
		carriedSize := int(float64(flightSize) * min(targetUploadLatency.Seconds()/latency.Seconds(), maxUploadGrowth))
		switch {
		case latency > targetUploadLatency:
			w.size = max(carriedSize, minUploadWindow)
		case isAnswered && latency < targetUploadLatency/maxUploadGrowth:
			w.size = max(w.size, carriedSize, fastUploadWindow)
		case isAnswered:
			w.size = max(w.size, carriedSize)
		}
		w.usedSize -= byteCount
		wakeup.Signal(w.freed)
	}
}
