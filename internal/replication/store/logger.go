package store

import (
	"context"
	"fmt"
	"log/slog"
)

// pebbleLogger turns Pebble's fatal errors, such as a failed fsync of its
// manifest, into a failure of the database instead of an exit.
type pebbleLogger struct {
	log   *slog.Logger
	state *State
}

func (l pebbleLogger) Infof(format string, values ...any) { LogDebug(l.log, format, values) }

func (l pebbleLogger) Errorf(format string, values ...any) {
	l.log.Error("state database", "error", fmt.Sprintf(format, values...))
}

func (l pebbleLogger) Fatalf(format string, values ...any) {
	l.state.recordFailure(FormatError(format, values))
}

func LogDebug(log *slog.Logger, format string, values []any) {
	if log.Enabled(context.Background(), slog.LevelDebug) {
		log.Debug(fmt.Sprintf(format, values...))
	}
}

// FormatError formats values and wraps the errors among them.
func FormatError(format string, values []any) error {
	formatted := &formattedError{message: fmt.Sprintf(format, values...)}
	for _, value := range values {
		if cause, isError := value.(error); isError {
			formatted.causes = append(formatted.causes, cause)
		}
	}
	return formatted
}

type formattedError struct {
	message string
	causes  []error
}

func (e *formattedError) Error() string   { return e.message }
func (e *formattedError) Unwrap() []error { return e.causes }
