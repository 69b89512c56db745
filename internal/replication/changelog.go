package replication

import (
	"encoding/binary"
	"fmt"
	"math"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
)

// The change log is part of the state database. It has one record for each applied
// entry, written in the same batch, which lists the keys that the entry changed:
//
//	changePrefix | index (8)  ->  term (uvarint) | mutation...
//
// Each replica trims its own, and a version without a change log leaves a gap. A
// reader therefore checks that the indexes are consecutive.

const (
	changePrefix = reservedPrefix + "c1"
	// A record holds values up to this size. Small values are typically index
	// entries under random keys, and each would cost the sender a disk seek.
	maxInlineValueSize = 64
	// The change log may take the database's size divided by this.
	changeLogDivisor = 8
)

func makeChangeKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, len(changePrefix)+8), changePrefix...), index)
}

// scanChangeLog visits the records from firstIndex on, until visit returns false.
func scanChangeLog(state pebble.Reader, firstIndex uint64, visit func(index uint64, record []byte) (bool, error)) error {
	return scanRange(state, makeChangeKey(firstIndex), makeChangeKey(math.MaxUint64), func(key, record []byte) (bool, error) {
		return visit(binary.BigEndian.Uint64(key[len(key)-8:]), record)
	})
}

// writeChangeRecord records what batch holds from batchOffset on as the changes of entry.
func (s *stateDatabase) writeChangeRecord(batch *pebble.Batch, batchOffset int, entry *raftpb.Entry) error {
	record := binary.AppendUvarint(s.recordBuffer[:0], entry.GetTerm())
	for reader := batchrepr.Reader(batch.Repr()[batchOffset:]); len(reader) > 0; {
		kind, key, value, _, err := reader.Next()
		switch {
		case err != nil:
			return err
		case kind == pebble.InternalKeyKindDelete:
			record = appendMutation(record, mutation{kind: mutationDelete, key: key})
		case kind != pebble.InternalKeyKindSet:
			return fmt.Errorf("state machine wrote a %s record, expected Set or Delete", kind)
		case len(value) <= maxInlineValueSize:
			record = appendMutation(record, mutation{mutationSet, key, value})
		default:
			record = appendMutation(record, mutation{kind: mutationReference, key: key})
		}
	}
	s.recordBuffer = record
	return batch.Set(makeChangeKey(entry.GetIndex()), record, nil)
}

func parseChangeRecord(index uint64, record []byte) (term uint64, mutations []mutation, err error) {
	term, termSize := binary.Uvarint(record)
	if termSize > 0 {
		mutations, err = parseMutations(record[termSize:], mutationReference)
	}
	if termSize <= 0 || err != nil {
		return 0, nil, fmt.Errorf("change record %d is malformed: %w", index, datadir.ErrCorrupt)
	}
	return term, mutations, nil
}

// readChangeTerm returns the term of the entry at index, or 0 if it has no record.
func readChangeTerm(state pebble.Reader, index uint64) (term uint64, err error) {
	err = scanChangeLog(state, index, func(foundIndex uint64, record []byte) (_ bool, err error) {
		if foundIndex == index {
			term, _, err = parseChangeRecord(index, record)
		}
		return false, err
	})
	return term, err
}

// trimChangeLog deletes the oldest records once the flushed ones exceed their
// limit, which is at least minBytes, by an eighth.
func (s *stateDatabase) trimChangeLog(minBytes uint64) error {
	applied, err := readAppliedState(s.db)
	if err != nil {
		return err
	}
	firstIndex := applied.GetIndex()
	err = scanChangeLog(s.db, 0, func(index uint64, _ []byte) (bool, error) {
		firstIndex = index
		return false, nil
	})
	// The estimate starts at a live record, because deleted ones take space until they are compacted.
	isWithinLimit := func(index, limitBytes uint64) bool {
		var size uint64
		if err == nil {
			size, err = s.db.EstimateDiskUsage(makeChangeKey(index), makeChangeKey(math.MaxUint64))
		}
		return size <= limitBytes
	}
	limitBytes := max(minBytes, uint64(s.db.Metrics().Total().TablesSize)/changeLogDivisor)
	if isWithinLimit(firstIndex, limitBytes+limitBytes/8) {
		return err
	}
	count := sort.Search(int(applied.GetIndex()-firstIndex), func(offset int) bool { return isWithinLimit(firstIndex+uint64(offset), limitBytes) })
	if err != nil || count == 0 {
		return err
	}
	return s.db.DeleteRange(makeChangeKey(firstIndex), makeChangeKey(firstIndex+uint64(count)), pebble.NoSync)
}
