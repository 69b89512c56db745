// Package logqueue keeps a slow or stuck log collector from stopping a server.
//
// A write to a full pipe blocks, and with it every goroutine that logs, also one that
// holds a lock. A Writer queues each line instead, and drops lines while its queue is full.
package logqueue

import (
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"
)

const (
	maxQueuedLines = 4096
	// flushTimeout is what a stuck collector can add to a shutdown.
	flushTimeout = time.Second
)

// Writer is an io.Writer of lines that never blocks or fails. It is safe for concurrent use.
type Writer struct {
	lines           chan []byte
	closing, closed chan struct{}
	droppedCount    atomic.Uint64
}

// NewWriter returns a Writer that copies its lines to output until Close.
func NewWriter(output io.Writer) *Writer {
	w := &Writer{lines: make(chan []byte, maxQueuedLines), closing: make(chan struct{}), closed: make(chan struct{})}
	go w.copyLines(output)
	return w
}

// Write queues line, or drops it if the queue is full.
func (w *Writer) Write(line []byte) (int, error) {
	select {
	case w.lines <- slices.Clone(line):
	default:
		w.droppedCount.Add(1)
	}
	return len(line), nil
}

// GetDroppedCount returns the number of lines that found the queue full or that the output refused.
func (w *Writer) GetDroppedCount() uint64 { return w.droppedCount.Load() }

// Close waits until the queued lines are written, for at most flushTimeout. A blocked write cannot
// be interrupted, so its goroutine then ends with the process.
func (w *Writer) Close() error {
	close(w.closing)
	select {
	case <-w.closed:
	case <-time.After(flushTimeout):
	}
	return nil
}

func (w *Writer) copyLines(output io.Writer) {
	defer close(w.closed)
	var reportedCount uint64
	for {
		select {
		case line := <-w.lines:
			if _, err := output.Write(line); err != nil {
				w.droppedCount.Add(1)
			} else if count := w.GetDroppedCount(); count > reportedCount && len(w.lines) == 0 {
				fmt.Fprintf(output, `{"time":%q,"level":"WARN","msg":"log lines were dropped","line_count":%d}`+"\n",
					time.Now().Format(time.RFC3339Nano), count-reportedCount)
				reportedCount = count
			}
		case <-w.closing:
			if len(w.lines) == 0 {
				return
			}
		}
	}
}
