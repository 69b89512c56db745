package store

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/recovery"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
)

// The files in a data directory:
//
//	replication/current/log/      the Raft log
//	replication/current/state-N/  the state database that the log names
//	replication/current/state-M/  with M = N+1, a snapshot that is being received
//	replication/current/state-fetched/  the replacement of a damaged state database
//	replication/damaged-N/        a former current/ or log/
//	replication/superseded-N/     the current/ of an older generation; see superseded.go
//
// current/ appears by a rename, complete, so anything missing in it is damage.
const (
	RootName         = "replication"
	currentName      = "current"
	temporaryName    = "next"
	logName          = "log"
	statePrefix      = "state-"
	DamagedPrefix    = "damaged-"
	fetchedStateName = statePrefix + "fetched"
)

// Files up to this size are checked against their parity before every start. That covers
// Pebble's manifest, in which damage can pass for a torn tail and make it delete tables.
const maxCheckedFileSize = 1 << 20

// Store owns the files of a Group. Apart from the methods in shared.go and the repairs of
// single files, only the goroutine of Run and the workers of its replica use it.
type Store struct {
	directory        *datadir.Directory
	machine          StateMachine
	history          History
	cache            *pebble.Cache
	segmentSize      int64
	logger           *slog.Logger
	repairs, rejoins *prometheus.CounterVec

	storeFiles
	shared sharedFiles
	// isOpen is true after an attempt to open the files, even if damage has left none open.
	isOpen bool
	// hasQuarantine is true while damaged files are kept.
	hasQuarantine bool
	// hasPendingSuperseded is true while pendingSupersededName exists. supersededBy is nil unless this process has created it.
	hasPendingSuperseded bool
	supersededBy         *recovery.SupersedingLeader
	// hasReadError is true if the disk failed a read in the last attempt to open the files. The error may be transient.
	hasReadError bool
	// isTrusted tells the next replica that its Raft ID has forgotten nothing.
	isTrusted bool
	// markedFormat is the format that the data directory is known to require.
	markedFormat    uint32
	filesRepairedAt atomic.Pointer[time.Time]
	// replayedIndexes is where replays have started. One that has met damage would only stop the replica again.
	replayedIndexes []uint64
}

// Config describes a Store.
type Config struct {
	Directory   *datadir.Directory
	Machine     StateMachine
	History     History
	SegmentSize int64
	Log         *slog.Logger
	// Repairs has the label "kind", and Rejoins the label "reason".
	Repairs, Rejoins *prometheus.CounterVec
}

// New returns a Store whose files are not open yet.
func New(config Config) *Store {
	return &Store{
		directory: config.Directory, machine: config.Machine, history: config.History, segmentSize: config.SegmentSize,
		cache: pebble.NewCache(blockCacheSize), logger: config.Log, repairs: config.Repairs, rejoins: config.Rejoins,
	}
}

// GetLog returns nil while the log is damaged or closed.
func (s *Store) GetLog() *raftlog.Log { return s.log }

// GetState returns nil while the database is not open. A snapshot replaces it, so beside a running applier call UseState.
func (s *Store) GetState() *State { return s.state }

// IsTrusted reports whether the Raft ID is known to have forgotten nothing: it is new, or was verified in this process.
func (s *Store) IsTrusted() bool { return s.isTrusted }

// SetTrusted sets IsTrusted for the next replica.
func (s *Store) SetTrusted(isTrusted bool) { s.isTrusted = isTrusted }

func (s *Store) getPath(names ...string) string {
	return s.directory.Join(append([]string{RootName}, names...)...)
}

// GetStateName returns the name of a state database's directory.
func GetStateName(number uint64) string { return fmt.Sprintf("%s%d", statePrefix, number) }

func (s *Store) getStatePath(number uint64) string {
	return s.getPath(currentName, GetStateName(number))
}

// removeDirectories removes the entries of parentPath that start with prefix,
// except keptNames.
func (s *Store) removeDirectories(parentPath, prefix string, keptNames ...string) error {
	fileSystem := s.directory.FS
	names, err := fileSystem.List(parentPath)
	for _, name := range names {
		if strings.HasPrefix(name, prefix) && !slices.Contains(keptNames, name) {
			err = errors.Join(err, fileSystem.RemoveAll(fileSystem.PathJoin(parentPath, name)))
		}
	}
	return err
}

// MarkDirectory makes earlier versions refuse the data directory. Only one goroutine calls it at a time.
func (s *Store) MarkDirectory(format uint32) error {
	if format <= max(membership.FirstFormat, s.markedFormat) {
		return nil
	}
	s.markedFormat = format
	return s.directory.RequireFormat(format)
}

// ScanEntries visits the entries of log from firstIndex to lastIndex, in batches of a bounded size.
func ScanEntries(log *raftlog.Log, firstIndex, lastIndex uint64, visit func([]*raftpb.Entry)) error {
	for firstIndex <= lastIndex {
		entries, err := log.Entries(firstIndex, lastIndex+1, maxScanBytes)
		if err != nil {
			return err
		}
		visit(entries)
		firstIndex += uint64(len(entries))
	}
	return nil
}
