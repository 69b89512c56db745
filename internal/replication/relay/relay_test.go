package relay

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	testTerm      = 3
	testRoundTrip = 80 * time.Millisecond
	requestDelay  = minRequestDelay + requestDelayRoundTrips*testRoundTrip
)

var leader, proposer = network.Identity{1}, network.Identity{2}

// script connects a Compactor to an Assembler, with a manual clock.
type script struct {
	t         *testing.T
	now       time.Time
	compactor Compactor
	assembler Assembler
	// delivered and requested list entry indexes.
	delivered, requested []uint64
}

func getCommand(index uint64) []byte { return fmt.Appendf(nil, "command %d", index) }

func newAppend(term uint64, indexes ...uint64) *raftpb.Message {
	message := &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(1)), To: new(uint64(2)), Term: &term,
		LogTerm: new(term - 1), Index: new(indexes[0] - 1), Commit: new(uint64(7)),
	}
	for _, index := range indexes {
		message.Entries = append(message.Entries, &raftpb.Entry{Term: &term, Index: &index, Data: getCommand(index)})
	}
	return message
}

// newScript relays the entries from 1 to 16, and requires every delivered append to equal the leader's.
func newScript(t *testing.T) *script {
	s := &script{t: t, now: time.Unix(1000, 0)}
	for index := uint64(1); index <= 16; index++ {
		s.compactor.Add(s.now, testTerm, index, NewReference(proposer, getCommand(index)))
	}
	s.assembler.Request = func(_ network.Identity, index uint64) { s.requested = append(s.requested, index) }
	s.assembler.Deliver = func(_ network.Identity, message *raftpb.Message) {
		var indexes []uint64
		for _, entry := range message.GetEntries() {
			indexes = append(indexes, entry.GetIndex())
		}
		require.True(t, proto.Equal(newAppend(testTerm, indexes...), message), "delivered %v", message)
		s.delivered = append(s.delivered, indexes...)
	}
	return s
}

func (s *script) sendAppend(indexes ...uint64) {
	message := newAppend(testTerm, indexes...)
	if compact := s.compactor.Compact(s.now, message); compact != nil {
		require.True(s.t, proto.Equal(newAppend(testTerm, indexes...), message), "Compact changed Raft's message")
		message = compact
	}
	s.assembler.AddAppend(s.now, leader, proto.CloneOf(message))
}

func (s *script) sendCommand(from network.Identity, command []byte) {
	s.assembler.AddCommand(s.now, NewReference(from, command), command)
}

func (s *script) advanceTime(duration time.Duration) {
	s.now = s.now.Add(duration)
	s.assembler.Tick(s.now, testRoundTrip)
}

func TestAppendsWaitInOrderForALateCommand(t *testing.T) {
	s := newScript(t)
	s.sendCommand(proposer, getCommand(16))
	s.sendAppend(15)
	s.sendAppend(16, 17)
	s.sendAppend(18)
	s.sendCommand(proposer, []byte("another command"))
	require.Empty(t, s.delivered)
	s.sendCommand(proposer, getCommand(15))
	require.Equal(t, []uint64{15, 16, 17, 18}, s.delivered)
	require.Empty(t, s.requested)
}

func TestMissesAreRequestedFromTheLeaderOnce(t *testing.T) {
	s := newScript(t)
	s.sendAppend(1)
	s.advanceTime(2 * testRoundTrip)
	require.Empty(t, s.requested, "TCP is still retransmitting the command")
	s.advanceTime(requestDelay)
	s.sendAppend(2)
	require.Equal(t, []uint64{1, 2}, s.requested, "an overdue proposer is not waited for")
	s.sendCommand(leader, getCommand(1))
	s.advanceTime(requestDelay)
	s.advanceTime(requestDelay)
	require.Equal(t, []uint64{1, 2}, s.requested)

	s.sendCommand(proposer, getCommand(3))
	s.advanceTime(appendTimeout)
	s.sendAppend(3)
	require.Equal(t, []uint64{1, 3}, s.delivered, "an unanswered miss must not block the queue for good")
}

func TestSlowProposerThatKeepsSendingCausesNoRequest(t *testing.T) {
	s := newScript(t)
	for index := uint64(1); index <= 16; index++ {
		s.sendAppend(index)
	}
	for index := uint64(1); index <= 16; index++ {
		s.advanceTime(requestDelay * 3 / 4)
		s.sendCommand(proposer, getCommand(index))
	}
	require.Len(t, s.delivered, 16)
	require.Empty(t, s.requested)
}

func TestRepeatedRequestGetsOneCopy(t *testing.T) {
	s := newScript(t)
	require.True(t, s.compactor.RecordRequest(network.Identity{3}, 1))
	require.False(t, s.compactor.RecordRequest(network.Identity{3}, 1))
	require.True(t, s.compactor.RecordRequest(network.Identity{4}, 1))
}

func TestOnlyARecentFirstTransmissionIsCompact(t *testing.T) {
	s := newScript(t)
	require.NotNil(t, s.compactor.Compact(s.now, newAppend(testTerm, 1)))
	require.Nil(t, s.compactor.Compact(s.now, newAppend(testTerm, 1)), "retransmission")
	require.Nil(t, s.compactor.Compact(s.now, newAppend(testTerm+1, 2)), "another entry at a relayed index")
	require.Nil(t, s.compactor.Compact(s.now.Add(commandLifetime), newAppend(testTerm, 2)), "expired")
}

func TestEachSenderIsBounded(t *testing.T) {
	s, flooder := newScript(t), network.Identity{3}
	s.sendCommand(proposer, getCommand(1))
	large := make([]byte, 1<<20)
	for range 2 * maxSenderBytes / len(large) {
		s.assembler.AddCommand(s.now, Reference{Proposer: flooder}, large)
	}
	require.Equal(t, maxSenderBytes, s.assembler.senders[flooder].commandBytes)
	s.sendAppend(1)
	require.Equal(t, []uint64{1}, s.delivered, "another sender's commands must not be evicted")

	for range 2 * maxSenderItems {
		s.sendAppend(2)
		require.LessOrEqual(t, len(s.assembler.senders[leader].appends), maxSenderItems)
	}
	s.advanceTime(2 * commandLifetime)
	require.Empty(t, s.assembler.senders[flooder].commands)
}

// FuzzAssembler checks, through newScript, that no order of events delivers a changed append.
func FuzzAssembler(f *testing.F) {
	f.Add([]byte{0x10, 0x21, 0x20, 0x11, 0x30, 0xf2, 0x43, 0x31}, []byte("short reference"))
	f.Add([]byte{0x13, 0x11, 0xf2, 0x20, 0x21}, make([]byte, referenceSize))
	f.Fuzz(func(t *testing.T, events, reference []byte) {
		s := newScript(t)
		for _, event := range events {
			switch index := uint64(event>>4) + 1; event % 4 {
			case 0:
				s.sendAppend(index, index+1)
			case 1:
				s.sendCommand(proposer, getCommand(index))
			case 2:
				s.advanceTime(time.Duration(index) * 100 * time.Millisecond)
			default:
				message := newAppend(testTerm, index)
				message.Entries[0].Type, message.Entries[0].Data = entryReference.Enum(), reference
				s.assembler.AddAppend(s.now, leader, message)
			}
		}
	})
}

// newFetchScript sends a lagging follower an append of count large commands, which a second replica has too.
func newFetchScript(t *testing.T, count uint64) (s *script, message *raftpb.Message, requests map[network.Identity][]uint64) {
	s, message, requests = newScript(t), newAppend(testTerm, 1), map[network.Identity][]uint64{}
	message.Entries = nil
	for index := uint64(1); index <= count; index++ {
		message.Entries = append(message.Entries, &raftpb.Entry{Term: message.Term, Index: &index, Data: getLargeCommand(index)})
	}
	s.assembler.Request = func(source network.Identity, index uint64) { requests[source] = append(requests[source], index) }
	s.assembler.Deliver = func(_ network.Identity, delivered *raftpb.Message) {
		require.True(t, proto.Equal(message, delivered))
		s.delivered = append(s.delivered, count)
	}
	s.assembler.SetSources(map[network.Identity]uint64{proposer: count})
	s.sendCommand(proposer, getLargeCommand(1))
	s.assembler.AddAppend(s.now, leader, proto.CloneOf(s.compactor.CompactForFetching(s.now, message, count)))
	return s, message, requests
}

func getLargeCommand(index uint64) []byte { return bytes.Repeat(getCommand(index), referenceSize) }

func TestFetchesOfASilentSourceGoToTheLeader(t *testing.T) {
	const count = 1 + 2*initialFetchWindow
	s, message, requests := newFetchScript(t, count)
	require.Len(t, requests[leader], initialFetchWindow)
	require.Len(t, requests[proposer], initialFetchWindow, "the cached command is not fetched")
	answerAsLeader := func() {
		for _, index := range requests[leader] {
			s.sendCommand(leader, getLargeCommand(index))
		}
		requests[leader] = nil
	}
	answerAsLeader()
	s.sendCommand(proposer, []byte("the command of a conflicting entry"))
	require.Empty(t, s.delivered)
	s.advanceTime(fetchTimeout)
	require.Equal(t, requests[proposer], requests[leader])
	answerAsLeader()
	require.Len(t, s.delivered, 1)
	require.Nil(t, s.compactor.CompactForFetching(s.now, message, count), "a retransmission has the commands")
}

func TestDroppedAppendsAreNotFetched(t *testing.T) {
	s, _, requests := newFetchScript(t, 100)
	clear(requests)
	s.advanceTime(2 * appendTimeout)
	require.Empty(t, requests)
	require.Empty(t, s.assembler.fetcher.waiting)
	require.Empty(t, s.assembler.fetcher.sources[leader].outstanding)
}

func TestLeaderServesTheFetchOfACommandThatWasRequestedForARejectedAppend(t *testing.T) {
	s, follower := newScript(t), network.Identity{3}
	require.True(t, s.compactor.RecordRequest(follower, 9))
	message := newAppend(testTerm, 9)
	message.Entries[0].Data = getLargeCommand(9)
	require.NotNil(t, s.compactor.CompactForFetching(s.now, message, 9))
	require.True(t, s.compactor.RecordRequest(follower, 9))
	require.False(t, s.compactor.RecordRequest(follower, 9))
}

func TestEntriesBeforeARejectedAppendAreFetchedToo(t *testing.T) {
	s := newScript(t)
	isFetched := func(index uint64) bool {
		message := newAppend(testTerm, index)
		message.Entries[0].Data = getLargeCommand(index)
		return s.compactor.CompactForFetching(s.now, message, index) != nil
	}
	require.True(t, isFetched(9))
	require.True(t, isFetched(2))
	require.True(t, isFetched(3))
	require.False(t, isFetched(2), "retransmission")
	require.True(t, isFetched(4))
}
