package core

import (
	"cmp"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// scriptedNode is a Core whose writes end only when the script says so.
type scriptedNode struct {
	*Core
	log   *countingLog
	input Input
	// heldAppend waits while isDiskHung is set.
	heldAppend *AppendBatch
	isDiskHung bool
	status     Status
	restart    *Restart
	answers    []Answer
}

// countingLog counts the command bytes that Entries returns.
type countingLog struct {
	*raftlog.Log
	readByteCount int
}

func (l *countingLog) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	entries, err := l.Log.Entries(low, high, maxSize)
	for _, entry := range entries {
		l.readByteCount += len(entry.GetData())
	}
	return entries, err
}

// script runs three voters on one goroutine. Node N has identity {N} and Raft ID N+1.
type script struct {
	*testing.T
	now     time.Time
	genesis *peerpb.ReplicationMembership
	roster  membership.Roster
	// An element of nodes is nil while that node is down.
	nodes [3]*scriptedNode
}

func newScript(t *testing.T) *script {
	s := &script{T: t, now: time.Unix(1, 0), genesis: &peerpb.ReplicationMembership{GroupId: 7, Version: 1}}
	for index := range s.nodes {
		identity := network.Identity{byte(index)}
		s.roster.Members = append(s.roster.Members, membership.Member{Identity: identity})
		s.genesis.Members = append(s.genesis.Members, &peerpb.ReplicationMember{RaftId: uint64(index + 1), Identity: identity[:], IsVoter: true})
	}
	return s
}

// startNode starts a node whose disk holds only the first membership.
func (s *script) startNode(index int, isTrusted bool, input Input) *scriptedNode {
	fileSystem, metadata := vfs.NewMem(), raftlog.Metadata{RaftID: uint64(index + 1), Term: 1, Commit: 1}
	require.NoError(s, raftlog.Create(fileSystem, "log", metadata))
	opened, err := raftlog.Open(fileSystem, "log", 64<<10)
	require.NoError(s, err)
	log := &countingLog{Log: opened}
	s.Cleanup(func() { require.NoError(s, log.Close()) })
	require.NoError(s, log.Reset(metadata, raftlog.Position{Term: 1, Index: 1}))
	input.Now, input.Roster = s.now, s.roster
	core, err := New(Config{
		Self: network.Identity{byte(index)}, Incarnation: membership.NewRandomID(), IsTrusted: isTrusted,
		Log: log, Metadata: metadata, Applied: &peerpb.ReplicationAppliedState{Index: 1, Term: 1, Membership: s.genesis},
		Members:           func() (members membership.Tracker) { members.Restore(s.genesis); return members }(),
		Membership:        MembershipConfig{ListRemovedMembers: func() []membership.RemovedMember { return nil }},
		IsConnected:       func(peer network.Identity) bool { return s.isRunning(s.nodes[peer[0]]) },
		IsRaftLaneStalled: func(network.Identity) bool { return false },
		Logger:            slog.New(slog.DiscardHandler), Campaigns: prometheus.NewCounter(prometheus.CounterOpts{Name: "campaigns"}),
	}, input)
	require.NoError(s, err)
	s.nodes[index] = &scriptedNode{Core: core, log: log, input: input}
	return s.nodes[index]
}

func (*script) isRunning(n *scriptedNode) bool { return n != nil && n.restart == nil }

// runEvent carries out the effects of event, and of each event that follows from them.
func (s *script) runEvent(first *scriptedNode, event func()) {
	type queuedEvent struct {
		node *scriptedNode
		run  func()
	}
	for queue := []queuedEvent{{first, event}}; len(queue) > 0; queue = queue[1:] {
		n := queue[0].node
		if !s.isRunning(n) {
			continue
		}
		n.input.Now = s.now
		n.SetInput(n.input)
		queue[0].run()
		output := n.TakeOutput(s.now)
		n.status, n.restart, n.answers = output.Status, output.Restart, append(n.answers, output.Answers...)
		for _, message := range output.Messages {
			to, body, envelope := s.nodes[message.To[0]], proto.Clone(message.Body), Envelope{From: n.view.Self}
			envelope.Raft, _ = body.(*raftpb.Message)
			envelope.Status, _ = body.(*peerpb.ReplicationStatus)
			queue = append(queue, queuedEvent{to, func() { to.ReceiveEnvelopes([]Envelope{envelope}) }})
		}
		if batch := cmp.Or(n.heldAppend, output.Append); n.isDiskHung {
			n.heldAppend = batch
		} else if n.heldAppend = nil; batch != nil {
			require.NoError(s, n.log.Append(batch.Metadata, batch.Entries))
			queue = append(queue, queuedEvent{n, func() { n.FinishAppend(batch) }})
		}
		if job := output.Apply; job != nil {
			last := job.Entries[len(job.Entries)-1]
			applied := &peerpb.ReplicationAppliedState{Index: last.GetIndex(), Term: last.GetTerm(), Membership: s.genesis}
			queue = append(queue, queuedEvent{n, func() { n.FinishApply(job, applied, make([][]byte, len(job.Entries))) }})
		}
	}
}

func (s *script) advanceTime(duration time.Duration) {
	for range duration / tickInterval {
		s.now = s.now.Add(tickInterval)
		for _, n := range s.nodes {
			s.runEvent(n, func() { n.Tick(0) })
		}
	}
}

// electLeader starts all nodes, and returns the leader and the indexes of its followers.
func (s *script) electLeader() (leader *scriptedNode, followers []int) {
	for index := range s.nodes {
		s.startNode(index, true, Input{})
	}
	s.advanceTime(time.Second)
	for index, n := range s.nodes {
		if n.status.IsLeader {
			leader = n
		} else {
			followers = append(followers, index)
		}
	}
	require.Len(s, followers, 2)
	return leader, followers
}

func (s *script) proposeCommand(n *scriptedNode) *Request {
	request := &Request{Command: []byte("command")}
	s.runEvent(n, func() { n.Propose([]*Request{request}) })
	return request
}
