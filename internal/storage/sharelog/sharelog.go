// Package sharelog is the write-ahead log of the shares of unfinished rounds.
//
// Each Sync writes one frame of package framelog, whose payload is a sequence of
//
//	round (8) | epoch (8) | keyper (2) | kind (1) | share size (2) | share
//
// Invariants:
//   - A synced entry is recovered by every Open until Truncate has passed its round.
//   - Append and Truncate do not wait for an fsync in progress.
//
// The log is not encrypted. It holds only shares of triggered rounds, or shares
// that a peer has already sent.
package sharelog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/framelog"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Limits of the log.
const (
	// MaxShareSize bounds Entry.Share.
	MaxShareSize = 1024
	// MaxPendingSize bounds the encoded entries that wait for Sync.
	MaxPendingSize = 32 << 20
	// MaxLogSize bounds the synced entries of unfinished rounds, and with them the
	// memory and the time of Open.
	MaxLogSize = 128 << 20
)

const (
	subdirectory     = "shares"
	lockSubdirectory = "auction-shares"
	entryHeaderSize  = 21
)

var (
	// ErrFull is Append's refusal past MaxPendingSize or MaxLogSize. It is not
	// sticky. Peers send shares again on request, so the caller may carry on.
	ErrFull = errors.New("share log is full")
	// ErrClosed marks a call after Close.
	ErrClosed = errors.New("share log is closed")
)

// Kind says what a share is a share of. The log does not interpret it.
type Kind uint8

// Entry is one share of an unfinished round.
type Entry struct {
	Round  network.Round
	Epoch  network.Epoch
	Keyper network.KeyperIndex
	Kind   Kind
	Share  []byte
}

func (e Entry) getEncodedSize() int { return entryHeaderSize + len(e.Share) }

// Log is an open share log. It is safe for concurrent use.
type Log struct {
	directory *datadir.Directory
	frames    *framelog.Log

	// syncMutex serialises Sync.
	syncMutex sync.Mutex

	// mutex is never held during I/O.
	mutex       sync.Mutex
	pending     []Entry
	pendingSize int
	closed      bool
}

// Open recovers the share log of directory. It returns the intact entries in
// the order of their appends. They may include rounds that Truncate has passed.
func Open(directory *datadir.Directory) (log *Log, recovered []Entry, err error) {
	return openLog(directory, subdirectory)
}

// OpenLocks is Open for the shares of auction locks, whose numbers are the rounds.
func OpenLocks(directory *datadir.Directory) (log *Log, recovered []Entry, err error) {
	return openLog(directory, lockSubdirectory)
}

func openLog(directory *datadir.Directory, subdirectory string) (log *Log, recovered []Entry, err error) {
	frames, err := framelog.Open(directory, subdirectory, func(_ framelog.Stream, payload []byte) error {
		entries, err := parseEntries(payload)
		recovered = append(recovered, entries...)
		return err
	})
	if err != nil {
		return nil, nil, fmt.Errorf("open share log: %w", err)
	}
	return &Log{directory: directory, frames: frames}, recovered, nil
}

// checkUsable requires mutex.
func (l *Log) checkUsable() error {
	if l.closed {
		return ErrClosed
	}
	return l.directory.GetFailure()
}

// Append queues copies of entries for the next Sync: all of them, or none if it
// returns an error. It does no I/O.
func (l *Log) Append(entries ...Entry) error {
	size := 0
	for _, entry := range entries {
		if len(entry.Share) > MaxShareSize {
			return fmt.Errorf("append share of round %d: %d bytes exceed the limit of %d", entry.Round, len(entry.Share), MaxShareSize)
		}
		size += entry.getEncodedSize()
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.checkUsable(); err != nil {
		return err
	}
	if logSize := l.frames.GetSize(); l.pendingSize+size > min(MaxPendingSize, MaxLogSize-logSize) {
		return fmt.Errorf("append %d bytes to %d pending and %d synced: %w", size, l.pendingSize, logSize, ErrFull)
	}
	for _, entry := range entries {
		entry.Share = slices.Clone(entry.Share)
		l.pending = append(l.pending, entry)
	}
	l.pendingSize += size
	return nil
}

// Sync makes all earlier appends durable. Concurrent calls share one fsync, and
// a call with nothing to write issues none.
func (l *Log) Sync() error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	l.mutex.Lock()
	batch, batchSize, err := l.pending, l.pendingSize, l.checkUsable()
	l.pending, l.pendingSize = nil, 0
	l.mutex.Unlock()
	if err != nil || len(batch) == 0 {
		return err
	}
	payload := make([]byte, 0, batchSize)
	var lastRound network.Round
	for _, entry := range batch {
		payload, lastRound = appendEntry(payload, entry), max(lastRound, entry.Round)
	}
	return l.frames.Commit(0, lastRound, payload)
}

// Truncate discards the queued entries and the files that hold only rounds up
// to finishedThrough. Those rounds must be synced in the round log. It issues no
// fsync, so a round that finishes before the next Sync costs no write.
func (l *Log) Truncate(finishedThrough network.Round) error {
	l.mutex.Lock()
	err := l.checkUsable()
	l.pending = slices.DeleteFunc(l.pending, func(entry Entry) bool {
		if entry.Round > finishedThrough {
			return false
		}
		l.pendingSize -= entry.getEncodedSize()
		return true
	})
	l.mutex.Unlock()
	if err != nil {
		return err
	}
	return l.frames.Prune(finishedThrough)
}

// GetDamage returns the damage to synced data that Open skipped.
func (l *Log) GetDamage() []datadir.Damage { return l.frames.GetDamage() }

// Close syncs the queued entries. Later calls fail with ErrClosed.
func (l *Log) Close() error {
	err := l.Sync()
	if errors.Is(err, ErrClosed) {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.closed = true
	return err
}

// Verify returns the damage in a stopped node's share log.
func Verify(directory *datadir.Directory) ([]datadir.Damage, error) {
	checkPayload := func(_ framelog.Stream, payload []byte) error {
		_, err := parseEntries(payload)
		return err
	}
	damage, err := framelog.Verify(directory, subdirectory, checkPayload)
	lockDamage, lockErr := framelog.Verify(directory, lockSubdirectory, checkPayload)
	return append(damage, lockDamage...), errors.Join(err, lockErr)
}

func appendEntry(payload []byte, entry Entry) []byte {
	payload = binary.BigEndian.AppendUint64(payload, uint64(entry.Round))
	payload = binary.BigEndian.AppendUint64(payload, uint64(entry.Epoch))
	payload = append(binary.BigEndian.AppendUint16(payload, uint16(entry.Keyper)), byte(entry.Kind))
	return append(binary.BigEndian.AppendUint16(payload, uint16(len(entry.Share))), entry.Share...)
}

func parseEntries(payload []byte) (entries []Entry, err error) {
	for len(payload) >= entryHeaderSize {
		end := entryHeaderSize + int(binary.BigEndian.Uint16(payload[19:]))
		if end > len(payload) {
			break
		}
		entries = append(entries, Entry{
			Round:  network.Round(binary.BigEndian.Uint64(payload)),
			Epoch:  network.Epoch(binary.BigEndian.Uint64(payload[8:])),
			Keyper: network.KeyperIndex(binary.BigEndian.Uint16(payload[16:])),
			Kind:   Kind(payload[18]),
			Share:  payload[entryHeaderSize:end:end],
		})
		payload = payload[end:]
	}
	if len(payload) > 0 {
		return nil, fmt.Errorf("%w: entry %d is incomplete", datadir.ErrCorrupt, len(entries))
	}
	return entries, nil
}
