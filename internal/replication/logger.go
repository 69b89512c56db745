package replication

import (
	"fmt"
	"log/slog"
	"runtime"

	"go.etcd.io/raft/v3"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
)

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

// raftLogger logs Raft's messages at debug level; the replica logs the events
// that matter. The embedded logger supplies the unformatted methods.
type raftLogger struct {
	raft.Logger
	log *slog.Logger
}

func (l raftLogger) Debugf(string, ...any)                 {}
func (l raftLogger) Infof(format string, values ...any)    { store.LogDebug(l.log, format, values) }
func (l raftLogger) Warningf(format string, values ...any) { store.LogDebug(l.log, format, values) }
func (l raftLogger) Errorf(format string, values ...any)   { store.LogDebug(l.log, format, values) }
func (l raftLogger) Panicf(format string, values ...any)   { panic(store.FormatError(format, values)) }
