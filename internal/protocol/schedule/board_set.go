package schedule

import (
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// boardSet is a sequence of boards, of which at most the last is running. Its pointers lead into the state's header.
type boardSet struct {
	// epochs lists those that are neither aborted nor erased, ascending. A restored one is not in boards.
	epochs       *[]*peerpb.RegistryEpoch
	lastEpoch    *uint64
	failureCount *uint32
	boards       map[network.Epoch]*dkg.Board
}

func newBoardSet(epochs *[]*peerpb.RegistryEpoch, lastEpoch *uint64, failureCount *uint32) boardSet {
	return boardSet{epochs, lastEpoch, failureCount, map[network.Epoch]*dkg.Board{}}
}

func (s *State) getBoardSet(epoch network.Epoch) *boardSet {
	if epoch >= auction.FirstEpoch {
		return &s.sharings
	}
	return &s.boardSet
}

// findEpoch returns the index of epoch in epochs, or -1.
func (b *boardSet) findEpoch(epoch network.Epoch) int {
	return slices.IndexFunc(*b.epochs, func(open *peerpb.RegistryEpoch) bool { return open.GetEpoch() == uint64(epoch) })
}

func (b *boardSet) addBoard(session *dkg.Session, open *peerpb.RegistryEpoch) {
	b.boards[session.GetEpoch()] = dkg.NewBoard(session)
	*b.epochs, *b.lastEpoch = append(*b.epochs, open), open.GetEpoch()
}

// pruneBoards removes epochs[first:end] with their boards.
func (b *boardSet) pruneBoards(changes *transaction, first, end int) {
	for _, open := range (*b.epochs)[first:end] {
		board, hasBoard := b.boards[network.Epoch(open.GetEpoch())]
		if !hasBoard {
			continue
		}
		for index, entry := range board.GetEntries() {
			changes.delete(formatBoardKey(open.GetEpoch(), uint64(index)))
			if needsCoverageProof(board.GetSession(), entry) {
				changes.delete(formatCoverageKey(open.GetEpoch(), uint64(entry.Author)))
			}
		}
		delete(b.boards, network.Epoch(open.GetEpoch()))
	}
	*b.epochs = slices.Delete(*b.epochs, first, end)
}

func (b *boardSet) listSummaries() (summaries []*peerpb.BoardSummary) {
	for _, open := range *b.epochs {
		board, hasBoard := b.boards[network.Epoch(open.GetEpoch())]
		if !hasBoard {
			continue
		}
		summary := &peerpb.BoardSummary{
			Epoch:         open.GetEpoch(),
			RosterVersion: open.GetRosterVersion(),
			Phase:         uint32(board.GetPhase()),
			Coverage:      open.GetCoverage(),
			PreviousEpoch: open.GetPrevious().GetEpoch(),
		}
		for index, entry := range board.GetEntries() {
			summary.HasLateComplaint = summary.HasLateComplaint || entry.Kind == dkg.KindLateComplaint
			// After a late complaint every entry counts: a keyper posts its repair only once it has seen its own endorsement.
			if summary.HasLateComplaint || entry.Kind == dkg.KindCloseDealing || entry.Kind == dkg.KindCloseComplaints {
				summary.RelevantCount = uint64(index + 1)
			}
		}
		summaries = append(summaries, summary)
	}
	return summaries
}
