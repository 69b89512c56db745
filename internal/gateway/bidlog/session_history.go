package bidlog

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A session's highest stored number outlasts the close of its round, so that a trader can notice that its journal is behind.
// The keys are grouped by buckets of rounds, so that one deletion expires a bucket and a lookup seeks once in each:
//
//	'U' bucket trader session ID  the highest stored number in the bucket's rounds
//
// A session has such a key for its own ID, and for each of its Position.PathIDs. An auction can take bids long after one of its
// closing rounds has expired, so it has a bucket of its own above those of the rounds, which expires with it.
const (
	// commandAppendRecorded is a count (4) of pathItem, those items, and the body of a commandAppendOrdered. It also writes those keys.
	// It has an auction's bids in the bucket of their closing round. commandAppendToAuction differs only in that.
	commandAppendRecorded  byte = 81
	commandAppendToAuction byte = 82
	// commandRecordSession has SessionKey items, each of which gets a number of at least 1.
	commandRecordSession byte = 83
	prefixSessionHistory byte = 'U'

	sessionBucketBits = 16
	// minRecordedSessionID excludes the sessions without a journal.
	minRecordedSessionID = 1 << 48
	lowBits              = 1<<32 - 1
)

// SessionHistoryFormat is the first format of the group that has commandAppendRecorded.
const SessionHistoryFormat = 6

func makeSessionHistoryKey(bucket network.Round, trader network.Identity, sessionID uint64) []byte {
	return statekv.AppendUint64(slices.Concat(statekv.MakeRoundKey(prefixSessionHistory, bucket), trader[:]), sessionID)
}

// bucketFunc returns the bucket of a set key.
type bucketFunc func(key network.Round) network.Round

func getRoundBucket(key network.Round) network.Round {
	return setkey.GetRound(key) >> sessionBucketBits
}

func getAuctionBucket(number auction.Number) network.Round {
	return setkey.MaxRound + network.Round(number)
}

func getSetBucket(key network.Round) network.Round {
	if setkey.IsAuction(key) {
		return getAuctionBucket(setkey.GetNumber(key))
	}
	return getRoundBucket(key)
}

func handleRecordedAppend(getBucket bucketFunc) commandHandler {
	return func(m *Machine, batch *pebble.Batch, body []byte) ([]byte, error) {
		paths, body := cutCountedItems[pathItem](body)
		return m.appendOrderedBids(batch, body, getBucket, paths)
	}
}

// selectRecordedCommand returns the kind of the command that appends submissions and records their sessions.
func selectRecordedCommand(submissions []*Submission) byte {
	if slices.ContainsFunc(submissions, func(s *Submission) bool { return s.Sealed.IsAuction() && s.Position.SessionID >= minRecordedSessionID }) {
		return commandAppendToAuction
	}
	return commandAppendRecorded
}

func (m *Machine) applyRecordSession(batch *pebble.Batch, session SessionKey) error {
	if !m.mayRetainSet(session.Round, m.progress.ExpiredThrough) {
		return nil
	}
	return recordSessionNumber(batch, getSetBucket(session.Round), session, 1)
}

// mayRetainSet is false if no later expiry would delete a key of the set's bucket. Only an auction with bids expires.
func (m *Machine) mayRetainSet(key, expiredThrough network.Round) bool {
	if setkey.IsAuction(key) {
		return !m.isAuctionExpired(setkey.GetNumber(key)) && m.store.GetExtent(segment.GetBidsID(key)).Count > 0
	}
	return key > expiredThrough
}

type pathItem struct {
	BidIndex uint32
	PathIDs  [2]uint32
}

func listPathItems(submissions []*Submission) (items []pathItem) {
	for i, submission := range submissions {
		if pathIDs := submission.Position.PathIDs; pathIDs != [2]uint32{} {
			items = append(items, pathItem{uint32(i), pathIDs})
		}
	}
	return items
}

func recordSessionNumbers(batch *pebble.Batch, bucket network.Round, last *lastNumber) error {
	err := recordSessionNumber(batch, bucket, last.session, last.number)
	for _, pathID := range last.pathIDs {
		alias := last.session
		alias.SessionID = uint64(pathID)<<32 | alias.SessionID&lowBits // With a pathID of 0 it is below minRecordedSessionID.
		err = errors.Join(err, recordSessionNumber(batch, bucket, alias, last.number))
	}
	return err
}

func recordSessionNumber(batch *pebble.Batch, bucket network.Round, session SessionKey, number uint64) error {
	if session.SessionID < minRecordedSessionID {
		return nil
	}
	key := makeSessionHistoryKey(bucket, session.Trader, session.SessionID)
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

func expireAuctionSessions(batch *pebble.Batch, number auction.Number) error {
	bucket := getAuctionBucket(number)
	return batch.DeleteRange(statekv.MakeRoundKey(prefixSessionHistory, bucket), statekv.MakeRoundKey(prefixSessionHistory, bucket+1), nil)
}

// SessionLookupStep is how many buckets LookupSession reads at a time.
const SessionLookupStep = 64

// LookupSession returns the session's highest stored number, and whether another one with the same high 32 bits has any. It is linearizable.
// Every retained auction may have a bucket, so it calls admitStep before each step but the first.
func (l *Log) LookupSession(
	ctx context.Context, trader network.Identity, sessionID uint64, admitStep func() error,
) (lastNumber uint64, hasRelated bool, _ error) {
	if err := l.WaitCurrent(ctx); err != nil {
		return 0, false, err
	}
	lookup, loadCount := sessionLookup{trader: trader, sessionID: sessionID}, l.GetLoadCount()
	err := l.group.View(lookup.readStep)
	for err == nil && !lookup.isComplete {
		if err = admitStep(); err == nil {
			err = l.group.View(lookup.readStep)
		}
		if err == nil && l.GetLoadCount() != loadCount {
			err = fmt.Errorf("look up a session: %w", ErrStateReplaced)
		}
	}
	return lookup.lastNumber, lookup.hasRelated, err
}

// sessionLookup may read each step from a later state, because a key's number only grows until its bucket expires.
type sessionLookup struct {
	trader     network.Identity
	sessionID  uint64
	nextBucket network.Round

	lastNumber             uint64
	hasRelated, isComplete bool
}

func (s *sessionLookup) readStep(state pebble.Reader) (err error) {
	iterator, err := state.NewIter(&pebble.IterOptions{LowerBound: []byte{prefixSessionHistory}, UpperBound: []byte{prefixSessionHistory + 1}})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for range SessionLookupStep {
		if s.isComplete = !iterator.SeekGE(statekv.MakeRoundKey(prefixSessionHistory, s.nextBucket)); s.isComplete {
			return iterator.Error()
		}
		bucket := statekv.DecodeRound(iterator.Key()[1:])
		if err := s.readBucket(iterator, bucket); err != nil {
			return err
		}
		s.nextBucket = bucket + 1
	}
	return nil
}

func (s *sessionLookup) readBucket(iterator *pebble.Iterator, bucket network.Round) error {
	key := makeSessionHistoryKey(bucket, s.trader, s.sessionID)
	relatedPrefix := key[:len(key)-4]
	isRelated := func() bool { return iterator.Valid() && bytes.HasPrefix(iterator.Key(), relatedPrefix) }
	if iterator.SeekGE(relatedPrefix); !isRelated() {
		return iterator.Error()
	}
	if !bytes.Equal(iterator.Key(), key) {
		if s.hasRelated = true; !iterator.SeekGE(key) || !bytes.Equal(iterator.Key(), key) {
			return iterator.Error()
		}
	}
	value, err := iterator.ValueAndErr()
	if err != nil {
		return err
	} else if len(value) < 8 {
		return fmt.Errorf("read key %x: value has %d bytes, expected at least 8", key, len(value))
	}
	s.lastNumber = max(s.lastNumber, binary.BigEndian.Uint64(value))
	iterator.Next()
	s.hasRelated = s.hasRelated || isRelated()
	return iterator.Error()
}

// RecordSession makes LookupSession find session until its round or auction expires. It follows that call, which makes the replica current.
// It calls admitWrite before it proposes anything, which it does only for an enrolled trader's session without such a key.
func (l *Log) RecordSession(ctx context.Context, session SessionKey, admitWrite func() error) error {
	if !l.machine.mayRetainSet(session.Round, l.GetProgress().ExpiredThrough) || session.SessionID < minRecordedSessionID ||
		l.group.GetActiveFormat() < SessionHistoryFormat || !l.IsEnrolled(session.Trader) {
		return nil
	}
	var number uint64
	err := l.group.View(func(state pebble.Reader) (err error) {
		number, err = statekv.ReadUint64(state, makeSessionHistoryKey(getSetBucket(session.Round), session.Trader, session.SessionID))
		return err
	})
	if err != nil || number > 0 {
		return err
	} else if err := admitWrite(); err != nil {
		return err
	}
	return proposeItems(ctx, l, commandRecordSession, session)
}
