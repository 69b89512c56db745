// Package loglimit bounds the rate of every statement that writes to a server's log.
//
// A client can repeat whatever makes a server log, so a limit that each statement must ask for
// would be forgotten somewhere. Each statement has its own budget, so a flood hides no other line.
package loglimit

import (
	"context"
	"log/slog"
	"sync"

	"golang.org/x/time/rate"
)

const (
	burstLineCount = 100
	linesPerSecond = 1
)

// statement is the budget of one call site.
type statement struct {
	limiter *rate.Limiter
	// suppressedCount counts the lines since the last one that was written.
	suppressedCount int
}

// budgets is shared by a logger and all that are derived from it.
type budgets struct {
	mutex sync.Mutex
	// statements is keyed by program counter, so the size of the program bounds it.
	statements map[uintptr]*statement
}

// admitRecord reports whether record may be written, and if so how many lines of its statement were suppressed before it.
func (b *budgets) admitRecord(record *slog.Record) (suppressedCount int, isAdmitted bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	source := b.statements[record.PC]
	if source == nil {
		source = &statement{limiter: rate.NewLimiter(linesPerSecond, burstLineCount)}
		b.statements[record.PC] = source
	}
	if !source.limiter.Allow() {
		source.suppressedCount++
		return 0, false
	}
	suppressedCount, source.suppressedCount = source.suppressedCount, 0
	return suppressedCount, true
}

type handler struct {
	slog.Handler
	budgets *budgets
}

// AddLimit returns log with the limit. Debug lines have none, because whoever enables them needs them all.
func AddLimit(log *slog.Logger) *slog.Logger {
	return slog.New(handler{log.Handler(), &budgets{statements: map[uintptr]*statement{}}})
}

// RemoveLimit returns log without the limit, for the record of an authenticated act.
func RemoveLimit(log *slog.Logger) *slog.Logger {
	if limited, isLimited := log.Handler().(handler); isLimited {
		return slog.New(limited.Handler)
	}
	return log
}

func (h handler) Handle(ctx context.Context, record slog.Record) error {
	if record.Level > slog.LevelDebug {
		suppressedCount, isAdmitted := h.budgets.admitRecord(&record)
		if !isAdmitted {
			return nil
		}
		if suppressedCount > 0 {
			record = record.Clone()
			record.AddAttrs(slog.Int("suppressed_count", suppressedCount))
		}
	}
	return h.Handler.Handle(ctx, record)
}

func (h handler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return handler{h.Handler.WithAttrs(attributes), h.budgets}
}

func (h handler) WithGroup(name string) slog.Handler {
	return handler{h.Handler.WithGroup(name), h.budgets}
}
