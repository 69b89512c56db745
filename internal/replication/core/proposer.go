package core

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/recovery"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/relay"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Outcome is the end of a request. Its values travel between nodes.
type Outcome byte

// The outcomes.
const (
	OutcomeDone Outcome = iota
	// OutcomeNotLeader means that the request had no effect and never will.
	OutcomeNotLeader
	OutcomeOverloaded
	OutcomeUnknown
)

// Response is the outcome of a request, with the result of Apply or the index of a read.
type Response struct {
	Outcome Outcome
	Result  []byte
}

// Request is a proposal, or a read if Command is empty.
type Request struct {
	Command []byte
	// Reference is set if the proposer has sent Command to the followers.
	Reference *relay.Reference
	// Response is for the caller, which sends the Answer to it.
	Response chan Response
	// index and term are the proposal's position, or the read's sequence number.
	index, term uint64
}

// IsControl reports whether r is a command that no load may delay.
func (r *Request) IsControl() bool {
	return len(r.Command) > 0 && len(r.Command) <= transport.MaxControlCommandSize
}

// Answer ends a request.
type Answer struct {
	Request *Request
	Response
}

// proposer holds a leader's requests from their arrival until the log decides them.
type proposer struct {
	log            recovery.EntryLog
	isReproducible func(command []byte) bool

	gate      appendGate
	pacer     pacer
	compactor relay.Compactor
	// proposals are in the log. They can outlive the leadership, because a later leader may still commit them.
	proposals    []*Request
	reads        []*Request
	readSequence uint64
	answers      []Answer
}

func (p *proposer) answerRequest(request *Request, outcome Outcome, result []byte) {
	p.answers = append(p.answers, Answer{request, Response{outcome, result}})
}

func (p *proposer) takeAnswers() (answers []Answer) {
	answers, p.answers = p.answers, nil
	return answers
}

// selectProposals takes over arrived, and returns the proposals to append now.
func (p *proposer) selectProposals(now time.Time, arrived []*Request, isRebuilding bool) []*Request {
	if isRebuilding {
		arrived = slices.DeleteFunc(arrived, func(proposal *Request) bool {
			isRefused := p.isReproducible == nil || !p.isReproducible(proposal.Command)
			if isRefused {
				p.answerRequest(proposal, OutcomeNotLeader, nil)
			}
			return isRefused
		})
	}
	return p.gate.selectProposals(now, arrived)
}

func (p *proposer) mayReleaseProposals() bool { return p.gate.isHolding() && !p.pacer.isCollecting }

// recordAppend records that batch occupies the log from firstIndex on.
func (p *proposer) recordAppend(now time.Time, batch []*Request, term, firstIndex uint64) (startsInterval bool) {
	for offset, proposal := range batch {
		proposal.index, proposal.term = firstIndex+uint64(offset), term
		if proposal.Reference != nil {
			p.compactor.Add(now, term, proposal.index, *proposal.Reference)
		}
	}
	p.proposals = append(p.proposals, batch...)
	p.gate.recordAppend(now, batch)
	p.pacer.recordAppend(now, len(p.proposals))
	return p.pacer.isCollecting
}

// findRequestedCommand serves a follower that has missed a relayed command. The follower checks the hash.
func (p *proposer) findRequestedCommand(follower network.Identity, index uint64) (command []byte, isFound bool) {
	if !p.compactor.RecordRequest(follower, index) {
		return nil, false
	}
	// An entry that is not in the log yet has not been applied, so its proposal is pending.
	for _, proposal := range slices.Backward(p.proposals) {
		if proposal.index == index {
			return proposal.Command, true
		}
	}
	entries, err := p.log.Entries(index, index+1, 0)
	if err != nil {
		return nil, false
	}
	return entries[0].GetData(), true
}

// resolveProposals answers the proposals whose outcome the applied entries decide.
func (p *proposer) resolveProposals(entries []*raftpb.Entry, results [][]byte) {
	firstIndex, last := entries[0].GetIndex(), entries[len(entries)-1]
	p.proposals = slices.DeleteFunc(p.proposals, func(proposal *Request) bool {
		offset := proposal.index - firstIndex
		switch {
		case proposal.index < firstIndex:
			p.answerRequest(proposal, OutcomeUnknown, nil)
		case proposal.index <= last.GetIndex() && entries[offset].GetTerm() == proposal.term:
			p.answerRequest(proposal, OutcomeDone, results[offset])
		case proposal.index <= last.GetIndex() || proposal.term < last.GetTerm():
			// Another entry has its index, or a later term precedes it.
			p.answerRequest(proposal, OutcomeNotLeader, nil)
		default:
			return false
		}
		return true
	})
}

// addReads returns the context of the one Raft read that serves all of batch.
func (p *proposer) addReads(batch []*Request) []byte {
	p.readSequence++
	for _, read := range batch {
		read.index = p.readSequence
	}
	p.reads = append(p.reads, batch...)
	return binary.BigEndian.AppendUint64(nil, p.readSequence)
}

func (p *proposer) resolveReads(state raft.ReadState) {
	sequence, result := binary.BigEndian.Uint64(state.RequestCtx), binary.BigEndian.AppendUint64(nil, state.Index)
	for len(p.reads) > 0 && p.reads[0].index <= sequence {
		p.answerRequest(p.reads[0], OutcomeDone, result)
		p.reads = p.reads[1:]
	}
}

func (p *proposer) answerAll(batch []*Request, outcome Outcome) {
	for _, pending := range batch {
		p.answerRequest(pending, outcome, nil)
	}
}

func (p *proposer) abandonProposals() {
	p.answerAll(p.proposals, OutcomeUnknown)
	p.proposals = nil
}

// resetLeader makes the senders of the reads and of the held commands try the current leader.
func (p *proposer) resetLeader() {
	p.answerAll(p.reads, OutcomeNotLeader)
	p.reads = nil
	p.answerAll(p.gate.reset(), OutcomeNotLeader)
}
