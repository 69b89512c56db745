package epochkeys

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// ErrBoardDiverged marks a copy that is not a prefix of the registry's board. The caller discards it.
var ErrBoardDiverged = errors.New("board diverged")

// BoardCopy is a keyper's verified copy of one board. It performs no I/O. Only
// Verify is safe for concurrent use.
type BoardCopy struct {
	board       *dkg.Board
	coverage    *peerpb.BoardCoverage
	participant *dkg.Participant
	// finished is the state for which the last step was executed.
	finished *stepInput
}

type stepInput struct {
	entryCount    uint64
	scheduledHash network.Hash
}

// Step is a dkg.Step with the hash of the record to which its secret share belongs.
type Step struct {
	dkg.Step
	EpochHash network.Hash
}

// NewBoardCopy returns an empty copy of the board of task.
func NewBoardCopy(networkID network.Hash, task Task, identity ed25519.PrivateKey, decryptionSeed [32]byte, random io.Reader) (*BoardCopy, error) {
	session, err := schedule.NewSession(networkID, task.Epoch, task.Roster, task.Coverage)
	if err != nil {
		return nil, err
	}
	board := dkg.NewBoard(session)
	participant, err := dkg.NewParticipant(board, identity, decryptionSeed, random)
	return &BoardCopy{board: board, coverage: task.Coverage, participant: participant}, err
}

// MatchesTask reports whether the copy has the parameters of task. A rebuilt registry can reuse an epoch with others.
func (c *BoardCopy) MatchesTask(task Task) bool {
	return c.board.GetSession().GetRoster().Version == task.Roster.Version && proto.Equal(c.coverage, task.Coverage)
}

// GetEntryCount returns the index of the next entry to apply.
func (c *BoardCopy) GetEntryCount() uint64 { return uint64(len(c.board.GetEntries())) }

func markDiverged(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrBoardDiverged, err)
}

// Verify checks an entry's signatures, proofs and points.
func (c *BoardCopy) Verify(data []byte) (*dkg.Entry, error) {
	entry, err := c.board.GetSession().Verify(data)
	return entry, markDiverged(err)
}

// Apply appends an entry from Verify.
func (c *BoardCopy) Apply(entry *dkg.Entry) error { return markDiverged(c.board.Apply(entry)) }

// HasStep reports whether the copy or the task has changed since FinishStep.
func (c *BoardCopy) HasStep(task Task) bool {
	return c.finished == nil || *c.finished != stepInput{c.GetEntryCount(), task.ScheduledHash}
}

// ComputeStep returns what the keyper saves and then posts. The copy must have task.RelevantCount entries or more.
// yield is called between the parts of a coverage proof.
func (c *BoardCopy) ComputeStep(task Task, yield func()) (Step, error) {
	_, hash, exists := c.board.GetRecord()
	if task.ScheduledHash != (network.Hash{}) && exists && hash != task.ScheduledHash {
		return Step{}, markDiverged(fmt.Errorf("epoch %d has hash %s on the board and %s in the schedule", task.Epoch, hash, task.ScheduledHash))
	}
	c.participant.Yield = yield
	step, err := c.participant.ComputeStep()
	return Step{Step: step, EpochHash: hash}, err
}

// RecoverShare decrypts the keyper's share from the coverage proof of one of Step.BadDealers.
func (c *BoardCopy) RecoverShare(dealer network.KeyperIndex, coverageProof []byte) error {
	return markDiverged(c.participant.RecoverShare(dealer, coverageProof))
}

// FinishStep records that the last step has been saved and posted.
func (c *BoardCopy) FinishStep(task Task) {
	c.finished = &stepInput{c.GetEntryCount(), task.ScheduledHash}
}
