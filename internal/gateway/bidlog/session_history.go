package bidlog

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A session's highest stored number outlasts the close of its round, so that a trader can notice that its journal is behind.
// The keys are grouped by buckets of rounds, so that one deletion expires a bucket and a lookup seeks once in each:
//
//	'U' bucket trader session ID  the highest stored number in the bucket's rounds
const (
	// commandAppendRecorded is a commandAppendOrdered that also writes those keys.
	commandAppendRecorded byte = 81
	prefixSessionHistory  byte = 'U'

	sessionBucketBits = 16
	// minRecordedSessionID excludes the sessions without a journal.
	minRecordedSessionID = 1 << 48
)

// SessionHistoryFormat is the first format of the group that has commandAppendRecorded.
const SessionHistoryFormat = 6

func makeSessionHistoryKey(bucket network.Round, trader network.Identity, sessionID uint64) []byte {
	return statekv.AppendUint64(slices.Concat(statekv.MakeRoundKey(prefixSessionHistory, bucket), trader[:]), sessionID)
}

func (m *Machine) applyRecordedAppend(batch *pebble.Batch, body []byte) ([]byte, error) {
	return m.appendOrderedBids(batch, body, true)
}

func recordSessionNumber(batch *pebble.Batch, session SessionKey, number uint64) error {
	if session.SessionID < minRecordedSessionID {
		return nil
	}
	key := makeSessionHistoryKey(setkey.GetRound(session.Round)>>sessionBucketBits, session.Trader, session.SessionID)
	highest, err := statekv.ReadUint64(batch, key)
	if err != nil || highest >= number {
		return err
	}
	return batch.Set(key, statekv.AppendUint64(nil, number), nil)
}

// expireSessionHistory deletes the buckets that end with one of the rounds first to last.
func expireSessionHistory(batch *pebble.Batch, first, last network.Round) error {
	retained := (last + 1) >> sessionBucketBits
	if retained == first>>sessionBucketBits {
		return nil
	}
	return batch.DeleteRange([]byte{prefixSessionHistory}, statekv.MakeRoundKey(prefixSessionHistory, retained), nil)
}

// LookupSession returns the session's highest stored number, and whether another one with the same high 32 bits has any. It is linearizable.
func (l *Log) LookupSession(ctx context.Context, trader network.Identity, sessionID uint64) (lastNumber uint64, hasRelated bool, _ error) {
	if err := l.WaitCurrent(ctx); err != nil {
		return 0, false, err
	}
	const lowBits = 1<<32 - 1
	err := l.group.View(func(state pebble.Reader) error {
		for bucket := network.Round(0); ; bucket++ {
			var isFound bool
			err := statekv.ScanRange(state, statekv.MakeRoundKey(prefixSessionHistory, bucket), []byte{prefixSessionHistory + 1}, func(key, _ []byte) (bool, error) {
				bucket, isFound = statekv.DecodeRound(key[1:]), true
				return false, nil
			})
			if err != nil || !isFound {
				return err
			}
			number, err := statekv.ReadUint64(state, makeSessionHistoryKey(bucket, trader, sessionID))
			lower, upper := makeSessionHistoryKey(bucket, trader, sessionID&^lowBits), append(makeSessionHistoryKey(bucket, trader, sessionID|lowBits), 0)
			if err := errors.Join(err, statekv.ScanRange(state, lower, upper, func(key, _ []byte) (bool, error) {
				hasRelated = hasRelated || binary.BigEndian.Uint64(key[len(key)-8:]) != sessionID
				return !hasRelated, nil
			})); err != nil {
				return err
			}
			lastNumber = max(lastNumber, number)
		}
	})
	return lastNumber, hasRelated, err
}
