package epochkeys

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/internal/node/boardcopy"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// ErrBoardDiverged marks a copy that is not a prefix of the registry's board. The caller discards it.
var ErrBoardDiverged = errors.New("board diverged")

// Operation is the next I/O that a board needs: FetchEntries, FetchProofs, SaveShare, ConfirmDealers or PostEntry.
type Operation interface{ isOperation() }

// FetchEntries asks the registry for entries. Pass them to AddEntries.
type FetchEntries struct{ Request *peerpb.BoardRequest }

// FetchProofs asks the registry for the coverage proofs of bad dealers. Pass each to RecoverShare.
type FetchProofs struct{ Requests []*peerpb.BoardRequest }

// SaveShare syncs a secret share to disk. Then add it to the Ledger.
type SaveShare struct {
	EpochHash network.Hash
	Share     *threshold.SecretShare
}

// ConfirmDealers looks up the auction records that the dealers of a resharing name. Pass it to BoardCopy.ConfirmDealers.
type ConfirmDealers struct{ Dealers []network.KeyperIndex }

// PostEntry posts an entry to the registry. Call RecordPost once it is committed or redundant.
type PostEntry struct{ Entry, CoverageProof []byte }

func (FetchEntries) isOperation()   {}
func (FetchProofs) isOperation()    {}
func (SaveShare) isOperation()      {}
func (ConfirmDealers) isOperation() {}
func (PostEntry) isOperation()      {}

// BoardCopy is a keyper's copy of one board, and decides what the keyper does about it.
// It performs no I/O and is not safe for concurrent use.
type BoardCopy struct {
	// VerifyEntry is dkg.Session.Verify. A simulation may put a cache in front of it.
	VerifyEntry func(data []byte) (*dkg.Entry, error)

	board *dkg.Board
	// participant is nil for a keyper that only deals, to a committee of others.
	participant *dkg.Participant
	// computeResharing returns the same dealing at every call.
	computeResharing func(input *ResharingInput, yield func()) (dkg.Step, error)
	// fetched holds the coverage and all fetched entries. The board has the verified prefix of them.
	fetched *peerpb.BoardResponse
	// hasPosted is set if the keyper has posted its answer to the current entries.
	hasPosted bool
}

// NewBoardCopy returns an empty copy of the board of task. The keyper's dealing is drawn from random.
func NewBoardCopy(
	networkID network.Hash, task Task, identity ed25519.PrivateKey, decryptionSeed [32]byte, random io.Reader,
) (*BoardCopy, error) {
	session, err := schedule.NewSession(networkID, task.Epoch, task.Roster, task.Coverage, task.Previous)
	if err != nil {
		return nil, err
	}
	c := &BoardCopy{VerifyEntry: session.Verify, board: dkg.NewBoard(session), fetched: &peerpb.BoardResponse{Coverage: task.Coverage}}
	var dealing dkg.Step
	c.computeResharing = func(input *ResharingInput, yield func()) (_ dkg.Step, err error) {
		if dealing.Entry == nil {
			dealing, err = session.Reshare(identity, input.Share, input.LogHead, random, yield)
		}
		return dealing, err
	}
	if _, isMember := task.Roster.FindMember(network.RoleKeyper, network.GetIdentity(identity)); isMember || task.Dealing == nil {
		c.participant, err = dkg.NewParticipant(c.board, identity, decryptionSeed, random)
	}
	return c, err
}

// MatchesTask reports whether the copy has the parameters of task. A rebuilt registry can reuse an epoch with others.
func (c *BoardCopy) MatchesTask(task Task) bool {
	session := c.board.GetSession()
	return session.GetRoster().Version == task.Roster.Version && session.GetPrevious() == task.Previous &&
		proto.Equal(c.fetched.GetCoverage(), task.Coverage)
}

// PlanOperation returns the next operation for task, or nil if there is none. It calls yield
// between the parts of its curve arithmetic, which takes about 100 ms per DKG of 64 keypers.
func (c *BoardCopy) PlanOperation(task Task, yield func()) (Operation, error) {
	if task.Dealing != nil && !c.hasPosted {
		step, err := c.computeResharing(task.Dealing, yield)
		if err != nil {
			return nil, err
		}
		return PostEntry{Entry: step.Entry, CoverageProof: step.CoverageProof}, nil
	}
	if task.Dealing != nil || !task.needsWork() {
		return nil, nil
	}
	if count := uint64(len(c.fetched.GetEntries())); count < task.RelevantCount {
		return FetchEntries{&peerpb.BoardRequest{Epoch: uint64(task.Epoch), FirstIndex: count}}, nil
	}
	c.participant.Yield, c.board.Yield = yield, yield
	if task.Scheduled != nil && !task.hasShare() && len(c.board.GetEntries()) == 0 {
		if share := c.deriveScheduledShare(task); share != nil {
			return SaveShare{EpochHash: task.Scheduled.Hash, Share: share}, nil
		}
	}
	if err := c.verifyEntries(task, yield); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBoardDiverged, err)
	}
	if c.hasPosted {
		return nil, nil
	}
	step, err := c.participant.ComputeStep()
	_, hash, _ := c.board.GetRecord()
	switch {
	case err != nil:
		return nil, err
	case len(step.BadDealers) > 0:
		var fetch FetchProofs
		for _, dealer := range step.BadDealers {
			request := &peerpb.BoardRequest{Epoch: uint64(task.Epoch), CoverageDealer: new(uint32(dealer))}
			fetch.Requests = append(fetch.Requests, request)
		}
		return fetch, nil
	case step.SecretShare != nil && task.SavedHash != hash:
		// Sync before endorsing: an endorsement promises that the share survives power loss.
		return SaveShare{EpochHash: hash, Share: step.SecretShare}, nil
	case len(step.UnconfirmedDealers) > 0:
		return ConfirmDealers{step.UnconfirmedDealers}, nil
	case step.Entry != nil:
		return PostEntry{Entry: step.Entry, CoverageProof: step.CoverageProof}, nil
	}
	return nil, nil
}

func (c *BoardCopy) deriveScheduledShare(task Task) *threshold.SecretShare {
	return c.participant.DeriveScheduledShare(&task.Scheduled.Record, c.fetched.GetEntries(), c.fetched.GetEntryProofs())
}

// verifyEntries also refuses another record than the scheduled one, so the share of that is never replaced.
func (c *BoardCopy) verifyEntries(task Task, yield func()) error {
	for _, data := range c.fetched.GetEntries()[len(c.board.GetEntries()):] {
		yield()
		entry, err := c.VerifyEntry(data)
		if err != nil {
			return err
		}
		if err := c.board.Apply(entry); err != nil {
			return err
		}
	}
	if _, hash, exists := c.board.GetRecord(); exists && task.Scheduled != nil && hash != task.Scheduled.Hash {
		return fmt.Errorf("epoch %d has hash %s on the board and %s in the schedule", task.Epoch, hash, task.Scheduled.Hash)
	}
	return nil
}

// AddEntries completes a FetchEntries with unverified entries.
func (c *BoardCopy) AddEntries(response *peerpb.BoardResponse) {
	boardcopy.AppendPage(c.fetched, response)
	c.hasPosted = false
}

// ConfirmDealers completes operation by verifying the dealers' coverage proofs. hasRecord is as for dkg.Participant.ConfirmDealing.
// The caller syncs the auction log and the board before it posts the endorsement that follows.
func (c *BoardCopy) ConfirmDealers(operation ConfirmDealers, hasRecord func(dkg.LogHead) bool) error {
	proofs := c.fetched.GetEntryProofs()
	for index, entry := range c.board.GetEntries() {
		head, isDealing := entry.GetLogHead()
		if !isDealing || !slices.Contains(operation.Dealers, entry.Author) {
			continue
		}
		if !hasRecord(head) {
			return fmt.Errorf("dealer %d names auction record %d, which this keyper does not have", entry.Author, head.Index)
		}
		if index >= len(proofs) {
			return fmt.Errorf("%w: entry %d came without its coverage proof", ErrBoardDiverged, index)
		}
		if err := c.participant.ConfirmDealing(entry.Author, proofs[index], hasRecord); err != nil {
			return fmt.Errorf("%w: %w", ErrBoardDiverged, err)
		}
	}
	return nil
}

// RecoverShare completes one request of a FetchProofs with an unverified proof.
func (c *BoardCopy) RecoverShare(request *peerpb.BoardRequest, coverageProof []byte) error {
	if err := c.participant.RecoverShare(network.KeyperIndex(request.GetCoverageDealer()), coverageProof); err != nil {
		return fmt.Errorf("%w: %w", ErrBoardDiverged, err)
	}
	return nil
}

// RecordPost completes a PostEntry.
func (c *BoardCopy) RecordPost() { c.hasPosted = true }
