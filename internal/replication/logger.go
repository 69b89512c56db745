package replication

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"

	"go.etcd.io/raft/v3"
)

func logDebug(log *slog.Logger, format string, values []any) {
	if log.Enabled(context.Background(), slog.LevelDebug) {
		log.Debug(fmt.Sprintf(format, values...))
	}
}

// pebbleLogger turns Pebble's fatal errors, such as a failed fsync of its
// manifest, into a failure of the database instead of an exit.
type pebbleLogger struct {
	log   *slog.Logger
	state *stateDatabase
}

func (l pebbleLogger) Infof(format string, values ...any) { logDebug(l.log, format, values) }

func (l pebbleLogger) Errorf(format string, values ...any) {
	l.log.Error("state database", "error", fmt.Sprintf(format, values...))
}

func (l pebbleLogger) Fatalf(format string, values ...any) {
	l.state.recordFailure(formatError(format, values))
}

// recoverRaftError, when deferred, stores in *err the panic by which Raft reports
// a failed read of the log or a broken invariant.
func recoverRaftError(err *error) {
	value := recover()
	_, isRuntimeError := value.(runtime.Error)
	if cause, isError := value.(error); isError && !isRuntimeError {
		*err = fmt.Errorf("raft: %w", cause)
	} else if value != nil {
		panic(value)
	}
}

// formatError formats values and wraps the errors among them.
func formatError(format string, values []any) error {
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

// raftLogger logs Raft's messages at debug level; the replica logs the events
// that matter. The embedded logger supplies the unformatted methods.
type raftLogger struct {
	raft.Logger
	log *slog.Logger
}

func (l raftLogger) Debugf(string, ...any)                 {}
func (l raftLogger) Infof(format string, values ...any)    { logDebug(l.log, format, values) }
func (l raftLogger) Warningf(format string, values ...any) { logDebug(l.log, format, values) }
func (l raftLogger) Errorf(format string, values ...any)   { logDebug(l.log, format, values) }
func (l raftLogger) Panicf(format string, values ...any)   { panic(formatError(format, values)) }
