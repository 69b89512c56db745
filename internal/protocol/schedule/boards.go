package schedule

import (
	"errors"
	"fmt"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// MaxBoardCount bounds the epochs that are not erased. At the limit no DKG
	// starts, and the newest epoch is extended instead.
	MaxBoardCount = 64
	// IdlePhase is the phase of a DkgStatus while no DKG is running.
	IdlePhase = "idle"
	// maxResponseSize is the size at which ReadBoard adds no further entry.
	maxResponseSize = 1 << 20
)

// GetNextEpoch returns the epoch of the next DKG to start.
func (s *State) GetNextEpoch() network.Epoch { return network.Epoch(s.header.GetLastEpoch() + 1) }

func (s *State) prepareStart(epoch uint64, coverage *peerpb.BoardCoverage) (mutation, error) {
	switch {
	case epoch <= s.header.GetLastEpoch():
		return nil, ErrRedundant
	case epoch != uint64(s.GetNextEpoch()) || s.getUnscheduled() != nil:
		return nil, fmt.Errorf("start epoch %d: the preceding epoch is neither scheduled nor aborted", epoch)
	case len(s.boards) >= MaxBoardCount:
		return nil, fmt.Errorf("start epoch %d: %d epochs are not erased, limit %d", epoch, len(s.boards), MaxBoardCount)
	case coverage == nil && s.GetBoardVersion() > dkg.VersionRepair:
		return nil, fmt.Errorf("start epoch %d: board version %d is required", epoch, s.GetBoardVersion())
	}
	roster := s.chain.GetLatestRoster()
	session, err := NewSession(s.chain.ID, network.Epoch(epoch), roster, coverage, nil)
	if err != nil {
		return nil, err
	}
	return func(*transaction) {
		if coverage != nil {
			s.header.BoardVersion = dkg.VersionCoverage
		}
		s.addBoard(session, &peerpb.RegistryEpoch{Epoch: epoch, RosterVersion: roster.Version, Coverage: coverage})
	}, nil
}

func (s *State) prepareRequest(epoch uint64) (mutation, error) {
	switch {
	case epoch <= s.header.GetRequestedEpoch():
		return nil, ErrRedundant
	case epoch > uint64(s.GetNextEpoch()):
		return nil, fmt.Errorf("request epoch %d: the next epoch is %d", epoch, s.GetNextEpoch())
	}
	return func(*transaction) { s.header.RequestedEpoch = epoch }, nil
}

func (s *State) prepareBoardEntry(data, coverageProof []byte) (mutation, error) {
	epoch, _, err := dkg.ParseHeader(data)
	if err != nil {
		return nil, err
	}
	board, err := s.GetBoard(epoch)
	if err != nil {
		return nil, err
	}
	entry, err := board.GetSession().Parse(data)
	if err != nil {
		return nil, err
	}
	if err := board.Check(entry); errors.Is(err, dkg.ErrDuplicate) || errors.Is(err, dkg.ErrWrongPhase) {
		return nil, fmt.Errorf("%w: %w", ErrRedundant, err)
	} else if err != nil {
		return nil, err
	}
	if err := checkCoveragePresence(board.GetSession(), entry, coverageProof); err != nil {
		return nil, err
	}
	return func(changes *transaction) {
		changes.err = board.Apply(entry)
		set := s.getBoardSet(epoch)
		index := set.findEpoch(epoch)
		open := (*set.epochs)[index]
		changes.set(formatBoardKey(open.GetEpoch(), open.GetBoardEntryCount()), data)
		open.BoardEntryCount++
		if len(coverageProof) > 0 {
			changes.set(formatCoverageKey(open.GetEpoch(), uint64(entry.Author)), coverageProof)
		}
		switch entry.Kind {
		case dkg.KindActivate:
			*set.failureCount = 0
		case dkg.KindAbort:
			*set.failureCount++
			set.pruneBoards(changes, index, index+1)
		}
	}, nil
}

// ReadBoard returns about maxResponseSize bytes of a board's entries.
func (s *State) ReadBoard(request *peerpb.BoardRequest) (*peerpb.BoardResponse, error) {
	board, err := s.GetBoard(network.Epoch(request.GetEpoch()))
	if err != nil {
		return nil, err
	}
	response, entries, size := &peerpb.BoardResponse{}, board.GetEntries(), 0
	for index := request.GetFirstIndex(); index < uint64(len(entries)) && size < maxResponseSize; index++ {
		response.Entries = append(response.Entries, entries[index].Bytes())
		size += len(entries[index].Bytes())
	}
	return response, nil
}

// GetBoardHead returns the summary from which keypers learn what to do.
func (s *State) GetBoardHead() *peerpb.BoardHead {
	return &peerpb.BoardHead{Revision: s.GetRevision(), Boards: s.listSummaries(), Sharings: s.sharings.listSummaries()}
}

// GetFailureCount returns the number of aborted DKGs since the last successful one.
func (s *State) GetFailureCount() uint32 { return s.header.GetFailureCount() }

// GetDKGStatus describes the newest DKG. Its complaint count is the number of
// excluded dealers plus the number of late complaints.
func (s *State) GetDKGStatus() *tuvalov1.DkgStatus {
	status := &tuvalov1.DkgStatus{Epoch: s.header.GetLastEpoch(), Phase: IdlePhase}
	board, found := s.boards[network.Epoch(s.header.GetLastEpoch())]
	if !found {
		return status
	}
	if board.GetPhase() < dkg.PhaseActive {
		status.Phase = board.GetPhase().String()
	}
	counts := map[dkg.Kind]uint32{}
	for _, entry := range board.GetEntries() {
		counts[entry.Kind]++
	}
	status.DealingCount, status.EndorsementCount = counts[dkg.KindDealing], counts[dkg.KindEndorsement]
	status.ComplaintCount = status.DealingCount - uint32(len(board.GetQualifiedDealers())) + counts[dkg.KindLateComplaint]
	return status
}
