package bidlog

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Group is the part of replication.Group that a Log uses.
type Group interface {
	Propose(ctx context.Context, command []byte) ([]byte, error)
	WaitReadIndex(ctx context.Context) error
	// View passes a snapshot that is no older than any earlier snapshot or GetProgress, or fails.
	View(func(state pebble.Reader) error) error
}

// Log proposes commands to a Machine and reads this replica's state. That state
// is a prefix of the committed log: what it holds is true, but a conclusion from
// what it lacks needs WaitCurrent or a closed round first.
type Log struct {
	machine *Machine
	group   Group
}

// NewLog returns the log of machine, which group replicates.
func NewLog(machine *Machine, group Group) *Log { return &Log{machine, group} }

// GetProgress returns the watermarks. Later reads see a state that is at least as new.
func (l *Log) GetProgress() Progress { return *l.machine.visibleProgress.Load() }

// WatchProgress returns a channel that is closed when the watermarks next change.
func (l *Log) WatchProgress() <-chan struct{} { return l.machine.progressChanged.GetChannel() }

// WaitCurrent returns once this replica holds everything that was committed before the call.
func (l *Log) WaitCurrent(ctx context.Context) error {
	if err := l.group.WaitReadIndex(ctx); err != nil {
		return fmt.Errorf("catch up with the bid log's leader: %w", err)
	}
	return nil
}

// viewWithProgress passes read a snapshot and the watermarks of that snapshot.
func (l *Log) viewWithProgress(read func(pebble.Reader, *Progress) error) error {
	return l.group.View(func(state pebble.Reader) error {
		progress, err := readProgress(state)
		if err != nil {
			return err
		}
		return read(state, &progress)
	})
}

// viewRetained runs read, unless the bids of round have expired.
func (l *Log) viewRetained(round network.Round, read func(pebble.Reader) error) error {
	return l.viewWithProgress(func(state pebble.Reader, progress *Progress) error {
		if err := progress.CheckRetained(round); err != nil {
			return err
		}
		return read(state)
	})
}

// Lookup is the outcome of LookupBid.
type Lookup struct {
	Record Record
	Found  bool
	// An absent bid is in no round above ExpiredThrough, and can join none up to ClosedThrough.
	ClosedThrough, ExpiredThrough network.Round
}

// LookupBid reads the record of a (trader, bid ID). It is linearizable.
func (l *Log) LookupBid(ctx context.Context, trader network.Identity, id bid.ID) (lookup Lookup, err error) {
	if err := l.WaitCurrent(ctx); err != nil {
		return lookup, err
	}
	err = l.viewWithProgress(func(state pebble.Reader, progress *Progress) (err error) {
		lookup.ClosedThrough, lookup.ExpiredThrough = progress.ClosedThrough, progress.ExpiredThrough
		lookup.Record, lookup.Found, err = readRecord(state, trader, id)
		return err
	})
	return lookup, err
}

// ScanHeaders visits the headers of round from firstIndex on, until visit returns
// false. The header is valid only during the call.
func (l *Log) ScanHeaders(round network.Round, firstIndex uint64, visit func(*Header) bool) error {
	return l.viewRetained(round, func(state pebble.Reader) error {
		var header Header
		return scanRange(state, makeBidKey(prefixHeader, round, firstIndex), makeRoundKey(prefixHeader, round+1), func(key, value []byte) (bool, error) {
			if err := decodeHeader(key, value, &header); err != nil {
				return false, err
			}
			return visit(&header), nil
		})
	})
}

// hashChunkSize headers are read by one goroutine, in a few milliseconds.
const hashChunkSize = 8192

// ReadBidCount returns the number of bids that this replica holds of round.
func (l *Log) ReadBidCount(round network.Round) (count uint64, err error) {
	err = l.viewRetained(round, func(state pebble.Reader) (err error) {
		count, err = readUint64(state, makeRoundKey(prefixRound, round))
		return err
	})
	return count, err
}

// ReadBidHashes returns the hashes of the bids of round from firstIndex on, in log order. It reads many on all cores.
func (l *Log) ReadBidHashes(round network.Round, firstIndex uint64) (hashes []network.Hash, err error) {
	err = l.viewRetained(round, func(state pebble.Reader) error {
		count, err := readUint64(state, makeRoundKey(prefixRound, round))
		if err != nil || count <= firstIndex {
			return err
		}
		chunks := make([][]network.Hash, (count-firstIndex+hashChunkSize-1)/hashChunkSize)
		var readers errgroup.Group
		readers.SetLimit(runtime.GOMAXPROCS(0))
		for chunk := range uint64(len(chunks)) {
			readers.Go(func() error {
				var header Header
				first, end := firstIndex+chunk*hashChunkSize, min(firstIndex+(chunk+1)*hashChunkSize, count)
				chunks[chunk] = make([]network.Hash, 0, end-first)
				return scanRange(state, makeBidKey(prefixHeader, round, first), makeBidKey(prefixHeader, round, end), func(key, value []byte) (bool, error) {
					err := decodeHeader(key, value, &header)
					chunks[chunk] = append(chunks[chunk], header.Hash)
					return true, err
				})
			})
		}
		err = readers.Wait()
		hashes = slices.Concat(chunks...)
		return err
	})
	return hashes, err
}

// ReadBodies returns the sealed bids of round at indexes, which must ascend.
func (l *Log) ReadBodies(round network.Round, indexes []uint64) ([][]byte, error) {
	bodies := make([][]byte, 0, len(indexes))
	err := l.seekBids(prefixBody, round, indexes, func(_, value []byte) error {
		bodies = append(bodies, slices.Clone(value))
		return nil
	})
	return bodies, err
}

// ReadHeaders visits the headers of round at indexes, which must ascend. The header is valid only during the call.
func (l *Log) ReadHeaders(round network.Round, indexes []uint64, visit func(*Header)) error {
	var header Header
	return l.seekBids(prefixHeader, round, indexes, func(key, value []byte) error {
		err := decodeHeader(key, value, &header)
		if err == nil {
			visit(&header)
		}
		return err
	})
}

// seekBids visits the records with prefix of the bids of round at indexes.
func (l *Log) seekBids(prefix byte, round network.Round, indexes []uint64, visit func(key, value []byte) error) error {
	return l.viewRetained(round, func(state pebble.Reader) error {
		iterator, err := state.NewIter(&pebble.IterOptions{LowerBound: makeRoundKey(prefix, round), UpperBound: makeRoundKey(prefix, round+1)})
		if err != nil {
			return err
		}
		for _, index := range indexes {
			if !iterator.SeekGE(makeBidKey(prefix, round, index)) || binary.BigEndian.Uint64(iterator.Key()[9:]) != index {
				return errors.Join(fmt.Errorf("read round %d: no bid at index %d", round, index), iterator.Close())
			}
			value, err := iterator.ValueAndErr()
			if err == nil {
				err = visit(iterator.Key(), value)
			}
			if err != nil {
				return errors.Join(fmt.Errorf("read round %d: bid %d: %w", round, index, err), iterator.Close())
			}
		}
		return iterator.Close()
	})
}

// ReadExpiredRoot returns the bid count and the kept root of an expired round. A round without bids has no kept root.
func (l *Log) ReadExpiredRoot(round network.Round) (bidCount uint64, root network.Hash, err error) {
	err = l.group.View(func(state pebble.Reader) error {
		return readValue(state, makeRoundKey(prefixRound, round), 8+hashSize, func(value []byte) {
			bidCount, root = binary.BigEndian.Uint64(value), network.Hash(value[8:])
		})
	})
	return bidCount, root, err
}
