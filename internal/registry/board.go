package registry

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/compute/priority"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/protolimit"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func (s *server) sendBoardHead(peer network.Identity) {
	if head := s.boardHead.Load(); head != nil {
		s.runtime.Broadcast([]network.Identity{peer}, transport.KindBoardHead, head)
	}
}

func (s *server) serveBoardFetch(ctx context.Context, from network.Identity, encoded []byte) ([]byte, error) {
	return s.boardPacer.paceResponse(ctx, from, func() ([]byte, error) { return s.readBoard(encoded) })
}

func (s *server) readBoard(encoded []byte) ([]byte, error) {
	var request peerpb.BoardRequest
	if err := protolimit.Unmarshal(encoded, &request); err != nil {
		return nil, err
	}
	if page, isRestored, err := s.readBoardCopy(&request); isRestored {
		return page, err
	}
	var response *peerpb.BoardResponse
	var session *dkg.Session
	var err error
	if request.CoverageDealer != nil {
		err = s.group.View(func(stored pebble.Reader) (err error) {
			response, err = schedule.ReadCoverageProof(pebbleReader{stored}, &request)
			return err
		})
	} else {
		err = readState(s.machine, func(state *schedule.State) (err error) {
			if response, err = state.ReadBoard(&request); err == nil {
				board, _ := state.GetBoard(network.Epoch(request.GetEpoch()))
				session = board.GetSession()
			}
			return err
		})
	}
	if session != nil && session.GetEpoch() >= auction.FirstEpoch {
		err = s.group.View(func(stored pebble.Reader) error {
			return schedule.AttachCoverageProofs(pebbleReader{stored}, session, response)
		})
	}
	if err != nil {
		return nil, err
	}
	return proto.Marshal(response)
}

// A keyper may make a node check this many dealings, votes or complaints per second,
// each of which takes under a millisecond. That keeps liars from delaying its ticks.
const (
	postChecksPerSecond   = 100
	bytesPerComplaint     = 256
	coverageBytesPerCheck = 4096
)

func (s *server) chargePost(keyper network.Identity, checkCount int) error {
	budget, _ := s.postBudgets.LoadOrStore(keyper, rate.NewLimiter(postChecksPerSecond, postChecksPerSecond))
	if !budget.(*rate.Limiter).AllowN(time.Now(), min(checkCount, postChecksPerSecond)) {
		return fmt.Errorf("the keyper's posts exceed the rate limit of %d checks per second", postChecksPerSecond)
	}
	return nil
}

// serveBoardPost succeeds once a keyper's command is committed or redundant.
func (s *server) serveBoardPost(ctx context.Context, from network.Identity, encoded []byte) ([]byte, error) {
	var command peerpb.RegistryCommand
	if err := protolimit.Unmarshal(encoded, &command); err != nil {
		return nil, err
	}
	switch command.GetKind().(type) {
	case *peerpb.RegistryCommand_ErasureVote:
		if err := s.chargePost(from, 1); err != nil {
			return nil, err
		}
		return nil, s.submit(ctx, &command, nil)
	case *peerpb.RegistryCommand_BoardEntry, *peerpb.RegistryCommand_CoveredDealing:
		entry, coverageProof := schedule.GetPostedEntry(&command)
		epoch, entryKind, err := dkg.ParseHeader(entry)
		if err != nil {
			return nil, err
		}
		if entryKind.IsLeaderKind() {
			return nil, fmt.Errorf("a keyper may not post %s", entryKind)
		}
		cost := 1 + len(coverageProof)/coverageBytesPerCheck
		if entryKind != dkg.KindDealing {
			cost += len(entry) / bytesPerComplaint
		}
		if err := s.chargePost(from, cost); err != nil {
			return nil, err
		}
		return nil, s.submit(ctx, &command, func() error { return s.verifyPost(ctx, from, epoch, &command) })
	}
	return nil, errors.New("a keyper may post only DKG entries and erasure votes")
}

// newCoverageQueue leaves half of the cores to ticks and probes.
func newCoverageQueue() *fairQueue { return newFairQueue(max(1, runtime.GOMAXPROCS(0)/2)) }

// verifyPost runs verifyEntry. A coverage proof takes 5 ms per covered keyper, so it is queued and has a low priority.
func (s *server) verifyPost(ctx context.Context, from network.Identity, epoch network.Epoch, command *peerpb.RegistryCommand) error {
	if command.GetCoveredDealing() == nil {
		return s.verifyEntry(epoch, command)
	}
	return s.coverageQueue.runQueued(ctx, from, func() (err error) {
		priority.RunLow(s.runtime.Log, func() { err = s.verifyEntry(epoch, command) })
		return err
	})
}

// verifyEntry checks signatures and proofs without holding the state's mutex.
func (s *server) verifyEntry(epoch network.Epoch, command *peerpb.RegistryCommand) error {
	var session *dkg.Session
	err := readState(s.machine, func(state *schedule.State) error {
		board, err := state.GetBoard(epoch)
		if err != nil {
			return err
		}
		session = board.GetSession()
		// The command may have become redundant in the queue.
		return state.Check(command)
	})
	if err != nil {
		return err
	}
	if err := s.checkLogHead(session, command); err != nil {
		return err
	}
	return schedule.VerifyPostedEntry(session, command, runtime.Gosched)
}

func (s *server) registerMetrics() {
	addGauge := func(name, help string, labels prometheus.Labels, read func(*schedule.State) int) {
		promauto.With(s.runtime.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels},
			func() float64 { return float64(readState(s.machine, read)) })
	}
	addGauge("tuvalo_dkg_epoch", "Epoch of the newest DKG.", nil, func(state *schedule.State) int { return int(state.GetDKGStatus().GetEpoch()) })
	addGauge("tuvalo_dkg_consecutive_failures", "Aborted DKGs since the last successful one.", nil, func(state *schedule.State) int { return int(state.GetFailureCount()) })
	addGauge("tuvalo_dkg_long_term_failures", "Aborted DKGs and resharings of long-term keys since the last successful one.", nil, func(state *schedule.State) int { return int(state.GetSharingFailureCount()) })
	addGauge("tuvalo_dkg_long_term_boards", "Boards of long-term keys in the registry's log.", nil, func(state *schedule.State) int { return len(state.GetBoardHead().GetSharings()) })
	addGauge("tuvalo_dkg_boards", "Epochs that are neither aborted nor erased.", nil, func(state *schedule.State) int { return len(state.GetBoardHead().GetBoards()) })
	addGauge("tuvalo_dkg_dealings", "Dealings in the newest DKG.", nil, func(state *schedule.State) int { return int(state.GetDKGStatus().GetDealingCount()) })
	addGauge("tuvalo_dkg_complaints", "Excluded dealers and late complaints in the newest DKG.", nil, func(state *schedule.State) int { return int(state.GetDKGStatus().GetComplaintCount()) })
	addGauge("tuvalo_dkg_board_version", "Version of new DKG boards. From 2 on, no absent keyper can be cheated.", nil, (*schedule.State).GetBoardVersion)
	addGauge("tuvalo_roster_proposals", "Pending roster proposals.", nil, func(state *schedule.State) int { return len(state.ListProposals()) })
	for _, phase := range []string{schedule.IdlePhase, dkg.PhaseDealing.String(), dkg.PhaseComplaints.String(), dkg.PhaseEndorsing.String()} {
		addGauge("tuvalo_dkg_phase", "1 for the phase of the newest DKG.", prometheus.Labels{"phase": phase}, func(state *schedule.State) int {
			if state.GetDKGStatus().GetPhase() == phase {
				return 1
			}
			return 0
		})
	}
}
