package replication

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// pendingRequests holds the requests that a leader has passed to Raft, until the log decides them.
type pendingRequests struct {
	answer func(pending *request, outcome outcome, result []byte)
	// proposals can outlive the leadership, because a later leader may still commit them.
	proposals    []*request
	reads        []*request
	readSequence uint64
}

// addProposals records that batch occupies the log from firstIndex on.
func (p *pendingRequests) addProposals(batch []*request, term, firstIndex uint64) {
	for offset, proposal := range batch {
		proposal.index, proposal.term = firstIndex+uint64(offset), term
	}
	p.proposals = append(p.proposals, batch...)
}

// resolveProposals answers the proposals whose outcome the applied entries decide.
func (p *pendingRequests) resolveProposals(entries []*raftpb.Entry, results [][]byte) {
	firstIndex, last := entries[0].GetIndex(), entries[len(entries)-1]
	p.proposals = slices.DeleteFunc(p.proposals, func(proposal *request) bool {
		offset := proposal.index - firstIndex
		switch {
		case proposal.index < firstIndex:
			p.answer(proposal, outcomeUnknown, nil)
		case proposal.index <= last.GetIndex() && entries[offset].GetTerm() == proposal.term:
			p.answer(proposal, outcomeDone, results[offset])
		case proposal.index <= last.GetIndex() || proposal.term < last.GetTerm():
			// Another entry has its index, or a later term precedes it.
			p.answer(proposal, outcomeNotLeader, nil)
		default:
			return false
		}
		return true
	})
}

// findCommand returns the command of the newest pending proposal at index, or nil.
func (p *pendingRequests) findCommand(index uint64) []byte {
	for _, proposal := range slices.Backward(p.proposals) {
		if proposal.index == index {
			return proposal.command
		}
	}
	return nil
}

// addReads returns the context of the one Raft read that serves all of batch.
func (p *pendingRequests) addReads(batch []*request) []byte {
	p.readSequence++
	for _, read := range batch {
		read.index = p.readSequence
	}
	p.reads = append(p.reads, batch...)
	return binary.BigEndian.AppendUint64(nil, p.readSequence)
}

func (p *pendingRequests) resolveReads(state raft.ReadState) {
	sequence, result := binary.BigEndian.Uint64(state.RequestCtx), binary.BigEndian.AppendUint64(nil, state.Index)
	for len(p.reads) > 0 && p.reads[0].index <= sequence {
		p.answer(p.reads[0], outcomeDone, result)
		p.reads = p.reads[1:]
	}
}

func (p *pendingRequests) answerAll(batch []*request, outcome outcome) {
	for _, pending := range batch {
		p.answer(pending, outcome, nil)
	}
}

func (p *pendingRequests) abandonProposals() {
	p.answerAll(p.proposals, outcomeUnknown)
	p.proposals = nil
}

func (p *pendingRequests) abandonReads() {
	p.answerAll(p.reads, outcomeNotLeader)
	p.reads = nil
}
