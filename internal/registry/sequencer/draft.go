package sequencer

import (
	"context"
	"errors"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// reservedCommandCount still lets the locks of one round into one record, and exceeds the commands that one gateway has in progress.
const reservedCommandCount = auction.MaxOperationCount - auction.MaxCountPerRound

// draft is a record with what it decides. The verdicts hold once the record is final.
type draft struct {
	// record is nil if there is nothing to record.
	record *auction.Record
	round  network.Round
	// verdicts maps each command that the draft has judged to its refusal, or to nil.
	verdicts map[*request]error
}

// buildDraft takes the commands that wait now, so the record's probe follows their arrival.
func (s *sequencer) buildDraft(ctx context.Context) (*draft, error) {
	requests := s.commands.listWaiting()
	var shortage error
	if len(requests) > 0 {
		// A command that is proposed to too few keypers stays undecided until the others return.
		_, shortage = s.Auctions.Survey(ctx, network.RoleKeyper)
		// A deposed leader would refuse commands by an old log.
		ctx, cancel := context.WithTimeout(ctx, stepTimeout)
		defer cancel()
		if err := s.Group.WaitReadIndex(ctx); err != nil {
			return nil, err
		}
		if status := s.Group.GetStatus(); !status.IsLeader || status.Term != s.term {
			return nil, fmt.Errorf("the node no longer leads in term %d", s.term)
		}
	}
	round, err := s.prober.chooseRound()
	if err != nil {
		return nil, err
	}
	chain, version, sharings := s.Follower.GetChain(), s.Follower.GetConfirmedMark().RosterVersion, s.ListSharings()
	takeover, _ := s.Auctions.GetTakeover()
	// The committees and the roster may have changed since the approvals.
	hasErasure := s.erasure.Load() != nil && s.RecordsErasures()
	result := &draft{verdicts: map[*request]error{}}
	s.Auctions.View(func(state *auction.State) {
		var next *auction.Draft
		result.round = max(round, state.GetRound())
		if next, err = state.NewDraft(chain, version, result.round); err != nil {
			return
		}
		if takeover != nil {
			if err = next.AddTakeover(takeover); err != nil {
				return
			}
		}
		addDueLocks(next, len(requests))
		s.sharings.addFirstValid(state, next, version, sharings)
		if hasErasure {
			s.addErasure(state, next)
		}
		for _, waiting := range requests {
			if waiting.revocation != nil {
				result.verdicts[waiting] = waiting.revocation
			} else if err := next.AddCommand(waiting.command); !errors.Is(err, auction.ErrRecordFull) {
				result.verdicts[waiting] = err
			}
		}
		result.record = next.GetRecord()
	})
	if result.record != nil && shortage != nil {
		return nil, shortage
	}
	return result, err
}

// addDueLocks leaves room for waiting commands, whose deadlines could pass behind a backlog of locks.
func addDueLocks(next *auction.Draft, commandCount int) {
	for range auction.MaxOperationCount - min(commandCount, reservedCommandCount) {
		if next.AddLock() != nil {
			return
		}
	}
}

// sharingFilter verifies a sharing that the log refuses only once per record and roster version.
type sharingFilter struct {
	index, rosterVersion uint64
	refused              map[network.Epoch]bool
}

func (f *sharingFilter) addFirstValid(state *auction.State, next *auction.Draft, rosterVersion uint64, sharings []network.EndorsedEpoch) {
	if index, _ := state.GetHead(); f.refused == nil || f.index != index || f.rosterVersion != rosterVersion {
		*f = sharingFilter{index, rosterVersion, map[network.Epoch]bool{}}
	}
	for _, sharing := range sharings {
		if epoch := sharing.Record.Epoch; !f.refused[epoch] && state.FindSharing(epoch) == nil {
			if err := next.AddSharing(sharing); err == nil || errors.Is(err, auction.ErrRecordFull) {
				return
			}
			f.refused[epoch] = true
		}
	}
}
