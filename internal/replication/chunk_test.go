package replication

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// testSender is a state database that applies a history which is a function of the seed.
type testSender struct {
	t       *testing.T
	state   *stateDatabase
	applied *peerpb.ReplicationAppliedState
	seed    uint64
	random  *rand.Rand
}

func newTestSender(t *testing.T, seed uint64, random *rand.Rand) *testSender {
	state, err := openState("state", 1, &pebble.Options{FS: vfs.NewMem()}, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = state.close() })
	return &testSender{t, state, &peerpb.ReplicationAppliedState{Term: 1, Membership: &peerpb.ReplicationMembership{GroupId: 1}}, seed, random}
}

// applyThrough writes each entry's keys in an order of its own.
func (s *testSender) applyThrough(index uint64) {
	for s.applied.GetIndex() < index {
		s.applied.Index++
		history, batch := rand.New(rand.NewPCG(s.seed, s.applied.GetIndex())), s.state.db.NewBatch()
		keys := history.Perm(60)[:history.IntN(7)]
		s.random.Shuffle(len(keys), func(a, b int) { keys[a], keys[b] = keys[b], keys[a] })
		var err error
		for _, number := range keys {
			key, write := fmt.Append(nil, number), rand.New(rand.NewPCG(s.seed+uint64(number)<<32, s.applied.GetIndex()))
			for range 1 + write.IntN(2) {
				if size := write.IntN(3); size == 0 {
					err = errors.Join(err, batch.Delete(key, nil))
				} else {
					err = errors.Join(err, batch.Set(key, fmt.Appendf(nil, "%0*d", (size-1)*100, write.Uint32()), nil))
				}
			}
		}
		err = errors.Join(err, s.state.writeChangeRecord(batch, new(pebble.Batch).Len(), &raftpb.Entry{Index: new(s.applied.GetIndex()), Term: new(s.applied.GetTerm())}))
		if err := errors.Join(err, writeAppliedState(batch, s.applied), batch.Commit(pebble.NoSync)); err != nil {
			s.t.Fatal(err)
		}
	}
}

// testReceiver holds its data in a map.
type testReceiver struct {
	values       map[string]string
	cursor       *snapshotCursor
	restartCount int
}

// receiveChunk reports whether the transfer is complete, and then compares the states.
func (r *testReceiver) receiveChunk(s *testSender, maxSize int) bool {
	chunk, err := buildChunk(s.state.db, r.cursor, maxSize, nil)
	if isBehind := s.applied.GetIndex() < r.cursor.GetSourceIndex() && s.applied.GetTerm() <= r.cursor.GetSourceTerm(); isBehind != (err != nil) {
		s.t.Fatalf("cursor %v at a sender with %v: error %v", r.cursor, s.applied, err)
	} else if isBehind {
		return false
	}
	mutations, err := parseMutations(chunk.GetMutations(), mutationDelete)
	if err != nil || len(chunk.GetMutations()) > maxSize+400 {
		s.t.Fatalf("chunk has %d bytes for a maxSize of %d; error %v", len(chunk.GetMutations()), maxSize, err)
	}
	if r.values, r.cursor = maps.Clone(r.values), getCursor(chunk.GetApplied()); chunk.GetIsRestart() {
		r.values = map[string]string{}
		r.restartCount++
	}
	for _, m := range mutations {
		if r.values[string(m.key)] = string(m.value); m.kind == mutationDelete {
			delete(r.values, string(m.key))
		}
	}
	if chunk.GetApplied().GetCursor() != nil {
		return false
	}
	expected, received := map[string]string{}, maps.Clone(r.values)
	maps.DeleteFunc(received, func(key, _ string) bool { return strings.HasPrefix(key, reservedPrefix) })
	err = scanState(s.state.db, func(key, value []byte) error {
		expected[string(key)] = string(value)
		return nil
	})
	if err != nil || !maps.Equal(received, expected) {
		s.t.Fatalf("received %v, expected %v; error %v", received, expected, err)
	}
	err = scanChangeLog(s.state.db, 0, func(index uint64, _ []byte) (bool, error) {
		if _, isFound := r.values[string(makeChangeKey(index))]; !isFound {
			return false, fmt.Errorf("the receiver lacks change record %d", index)
		}
		return true, nil
	})
	if err != nil {
		s.t.Fatal(err)
	}
	return true
}

func (r *testReceiver) receiveAll(s *testSender) {
	for !r.receiveChunk(s, 500) {
	}
}

// Each chunk comes from any of three senders at different indexes, and the receiver
// sometimes returns to an earlier cursor, as after a power loss.
func TestChunksFromAnySendersFormOneState(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 4))
		senders := []*testSender{newTestSender(t, seed, random), newTestSender(t, seed, random), newTestSender(t, seed, random)}
		receiver, commitIndex := testReceiver{cursor: &snapshotCursor{}}, uint64(30)
		senders[0].applyThrough(commitIndex)
		receiver.receiveChunk(senders[0], 1)
		durable := receiver
		for completedCount := 0; completedCount < 10; {
			sender := senders[random.IntN(len(senders))]
			commitIndex += random.Uint64N(6) / 4
			sender.applyThrough(commitIndex - random.Uint64N(3))
			if receiver.receiveChunk(sender, 1+random.IntN(600)) {
				completedCount++
				commitIndex += random.Uint64N(20)
			}
			if choice := random.IntN(20); choice == 0 {
				receiver = durable
			} else if choice < 8 {
				durable = receiver
			}
		}
		if receiver.restartCount != 1 {
			t.Fatalf("seed %d: the transfer started %d times, expected 1", seed, receiver.restartCount)
		}
	}
}

func TestUnusableCursorStartsOver(t *testing.T) {
	for name, prepare := range map[string]func(*testSender) error{
		"another group": func(s *testSender) error {
			s.seed, s.applied.Membership.GroupId = 2, 2
			s.applyThrough(40)
			return nil
		},
		"another, longer history": func(s *testSender) error {
			s.seed, s.applied.Term = 2, 2
			s.applyThrough(40)
			return nil
		},
		"another, shorter history": func(s *testSender) error {
			s.seed, s.applied.Term = 2, 2
			s.applyThrough(25)
			return nil
		},
		"gap in the change log": func(s *testSender) error {
			s.applyThrough(40)
			return s.state.db.Delete(makeChangeKey(35), pebble.NoSync)
		},
		"change log ends early": func(s *testSender) error {
			s.applyThrough(40)
			return s.state.db.Delete(makeChangeKey(40), pebble.NoSync)
		},
		"no change log": func(s *testSender) error {
			s.applyThrough(40)
			return s.state.db.DeleteRange(makeChangeKey(0), makeChangeKey(41), pebble.NoSync)
		},
	} {
		t.Run(name, func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, 1))
			first, second, receiver := newTestSender(t, 1, random), newTestSender(t, 1, random), testReceiver{cursor: &snapshotCursor{}}
			first.applyThrough(30)
			receiver.receiveAll(first)
			second.applyThrough(20)
			if err := prepare(second); err != nil {
				t.Fatal(err)
			}
			if receiver.receiveAll(second); receiver.restartCount != 2 {
				t.Fatalf("the transfer started %d times, expected 2", receiver.restartCount)
			}
		})
	}
}

func TestChangeLogIsTrimmedToItsLimit(t *testing.T) {
	const limitBytes = 200 << 10
	sender := newTestSender(t, 1, rand.New(rand.NewPCG(1, 1)))
	for pass := range uint64(12) {
		sender.applyThrough((pass + 1) * 2000)
		if err := errors.Join(sender.state.flush(), sender.state.trimChangeLog(limitBytes)); err != nil {
			t.Fatal(err)
		}
	}
	var indexes []uint64
	size := 0
	err := scanChangeLog(sender.state.db, 0, func(index uint64, record []byte) (bool, error) {
		indexes, size = append(indexes, index), size+len(record)
		return true, nil
	})
	if err != nil || size < limitBytes/2 || size > limitBytes+limitBytes/8 || slices.Min(indexes) != sender.applied.GetIndex()+1-uint64(len(indexes)) {
		t.Fatalf("%d records have %d bytes, expected the newest with about %d; error %v", len(indexes), size, limitBytes, err)
	}
}

func TestChangeRecordRefusesRangeDeletion(t *testing.T) {
	var batch pebble.Batch
	offset := batch.Len()
	err := errors.Join(batch.DeleteRange([]byte("a"), []byte("b"), nil), new(stateDatabase).writeChangeRecord(&batch, offset, &raftpb.Entry{}))
	if err == nil || bytes.Contains(batch.Repr(), []byte(changePrefix)) {
		t.Fatalf("error is %v, expected a refusal and no record", err)
	}
}
