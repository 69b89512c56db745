package auction

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// Limits of one auction.
const (
	// ChangeLead is how long before its opening round an auction's changes end. The lock must become final in that time.
	ChangeLead = 10 * time.Second
	// MaxDuration bounds the time from an auction's creation to its latest round, and with it the life of a long-term key.
	MaxDuration = 90 * 24 * time.Hour
	// MaxClosingRounds bounds the bid sets that one opening reads.
	MaxClosingRounds = 64
	// MaxVersion is the last version that may postpone or halt. It bounds an auction's evidence.
	MaxVersion = 256
)

// Number counts the auctions of a network from 1, in the order of their creation.
type Number uint64

// Status is the stage of an auction.
type Status string

// The first two are pending, and the others are final.
const (
	StatusScheduled Status = "scheduled"
	StatusHalted    Status = "halted"
	StatusCancelled Status = "cancelled"
	StatusLocked    Status = "locked"
)

// DescribeStatus returns status for a message, with a halt that the lock has made final.
func DescribeStatus(status Status, isHalted bool) string {
	if status == StatusLocked && isHalted {
		return "halted and locked"
	}
	return string(status)
}

// Auction is the state of one auction after some operation. It is immutable.
type Auction struct {
	Definition
	Number   Number
	Identity network.Hash
	Version  uint64
	Status   Status
	// IsHalted means that the last command is a halt, so the auction takes no bids. Unlike StatusHalted, it outlasts the lock.
	IsHalted bool
	// ClosingRounds is ascending and not empty.
	ClosingRounds []network.Round
	// Lock is nil unless Status is StatusLocked.
	Lock *Lock
	// RecordIndexes holds the record of each version in order, then that of the lock.
	RecordIndexes []uint64

	// scheduledRound is the last opening round that a command has set.
	scheduledRound network.Round
	// haltedRound is the round of the last halt's record.
	haltedRound network.Round
}

// IsPending reports whether the auction is neither locked nor cancelled.
func (a *Auction) IsPending() bool { return a.Status == StatusScheduled || a.Status == StatusHalted }

// GetClosingRound returns the last closing round, which new bids name.
func (a *Auction) GetClosingRound() network.Round { return a.ClosingRounds[len(a.ClosingRounds)-1] }

// GetOpeningRound returns the round at which the auction opens unless it is changed or cancelled.
func (a *Auction) GetOpeningRound() network.Round {
	switch a.Status {
	case StatusLocked:
		return a.Lock.OpeningRound
	case StatusHalted:
		return a.Terms.LatestRound
	}
	return a.scheduledRound
}

// GetChangeDeadline returns the first round in which an auction that opens at openingRound cannot change, and can be locked.
func GetChangeDeadline(genesis *network.Genesis, openingRound network.Round) network.Round {
	period := genesis.GetPeriod()
	return openingRound - min(openingRound, network.Round((ChangeLead+period-1)/period))
}

// applyChange returns the auction after change. current is nil if the auction does not exist.
func applyChange(chain *network.Chain, header *Header, current *Auction, change *Change) (next *Auction, err error) {
	if err := cmp.Or(change.validate(), checkGrantSize(change.SignedGrant)); err != nil {
		return nil, err
	}
	if err := change.verifyAuthority(chain, header); err != nil {
		return nil, err
	}
	switch {
	case header.Round > change.LastRound:
		err = fmt.Errorf("%w: the command was valid through round %d, and round %d is due", ErrTooLate, change.LastRound, header.Round)
	case current != nil:
		next, err = current.applyCommand(chain.Genesis, header.Round, &change.Command)
	case change.Action == ActionCreate:
		next, err = createAuction(chain, header.Round, change)
	default:
		err = ErrUnknown
	}
	if err != nil {
		return nil, err
	}
	next.RecordIndexes = append(slices.Clip(next.RecordIndexes), header.Index)
	return next, nil
}

func createAuction(chain *network.Chain, due network.Round, change *Change) (*Auction, error) {
	terms := change.Terms
	if change.Version != 1 || change.OpeningRound != terms.EarliestRound {
		return nil, fmt.Errorf("%w: version %d opens at round %d, expected version 1 and the earliest round %d",
			ErrMalformed, change.Version, change.OpeningRound, terms.EarliestRound)
	}
	if limit := min(due+network.Round(MaxDuration/chain.Genesis.GetPeriod()), chain.Genesis.GetMaxRound()); terms.LatestRound > limit {
		return nil, fmt.Errorf("%w: latest round %d is after round %d, which is %d days ahead", ErrLimit, terms.LatestRound, limit, MaxDuration/(24*time.Hour))
	}
	created := &Auction{Definition: change.Definition, Number: change.Auction, Identity: change.ComputeIdentity(chain.ID), Version: 1}
	return created, cmp.Or(created.setOpeningRound(chain.Genesis, due, change.OpeningRound), created.addClosingRound(due, change.ClosingRound))
}

func (a *Auction) applyCommand(genesis *network.Genesis, due network.Round, command *Command) (*Auction, error) {
	if err := cmp.Or(a.checkSequence(genesis, due, command), a.checkPermission(due, command.Action)); err != nil {
		return nil, err
	}
	next := *a
	next.Version++
	next.IsHalted = command.Action == ActionHalt
	switch command.Action {
	case ActionCancel:
		next.Status = StatusCancelled
	case ActionHalt:
		next.Status, next.haltedRound = StatusHalted, due
	default:
		return &next, next.setRounds(genesis, due, command)
	}
	return &next, nil
}

// checkSequence refuses a command that cannot follow the auction's state, whatever the terms allow.
func (a *Auction) checkSequence(genesis *network.Genesis, due network.Round, command *Command) error {
	deadline, action := GetChangeDeadline(genesis, a.GetOpeningRound()), command.Action
	switch {
	case action == ActionCreate:
		return fmt.Errorf("%w: the market has already used this name", ErrConflict)
	case command.Definition != a.Definition:
		return fmt.Errorf("%w: the auction has other terms or another key", ErrConflict)
	case !a.IsPending():
		return fmt.Errorf("%w: the auction is %s", ErrTooLate, a.Status)
	case due >= deadline:
		return fmt.Errorf("%w: changes ended at round %d, and round %d is due", ErrTooLate, deadline, due)
	case command.Version != a.Version+1:
		return fmt.Errorf("%w: the command has version %d, expected %d", ErrConflict, command.Version, a.Version+1)
	case action != ActionCancel && (action == ActionResume) != (a.Status == StatusHalted):
		return fmt.Errorf("%w: the auction is %s", ErrConflict, a.Status)
	case command.Version > MaxVersion && (action == ActionPostpone || action == ActionHalt):
		return fmt.Errorf("%w: the auction has %d versions", ErrLimit, a.Version)
	}
	return nil
}

func (a *Auction) checkPermission(due network.Round, action Action) error {
	allowed, phase := a.Terms.BeforeClose, "before"
	if due >= a.GetClosingRound() {
		allowed, phase = a.Terms.AfterClose, "after"
	}
	if !allowed.Allows(action) {
		return fmt.Errorf("%w: they do not allow this %s the close at round %d", ErrAgainstTerms, phase, a.GetClosingRound())
	}
	return nil
}

// checkResumption refuses a resumption after the close that the terms do not show: it ends a halt, and with a new close it is a postponement.
//
// Releases up to wire level 5 have recorded such commands. So this rule binds drafts and votes, but not final records.
func (a *Auction) checkResumption(due network.Round, command *Command) error {
	switch closingRound, allowed := a.GetClosingRound(), a.Terms.AfterClose; {
	case command.Action != ActionResume || due < closingRound || allowed&MayPostpone != 0:
		return nil
	case allowed&MayHalt == 0:
		return fmt.Errorf("%w: they allow no resumption after the close at round %d, so the auction opens at round %d", ErrAgainstTerms, closingRound, a.Terms.LatestRound)
	case command.ClosingRound != closingRound:
		return fmt.Errorf("%w: they allow no new close after the close at round %d", ErrAgainstTerms, closingRound)
	}
	return nil
}

// setRounds applies a postponement or a resumption to a copy that nobody else holds yet.
func (a *Auction) setRounds(genesis *network.Genesis, due network.Round, command *Command) error {
	closingRound, interruptedRound := a.GetClosingRound(), due
	if command.Action == ActionResume {
		interruptedRound = a.haltedRound
	} else if command.ClosingRound == closingRound && command.OpeningRound == a.scheduledRound {
		return fmt.Errorf("%w: the auction already closes at round %d and opens at round %d", ErrConflict, closingRound, a.scheduledRound)
	}
	switch err := a.setOpeningRound(genesis, due, command.OpeningRound); {
	case err != nil || command.ClosingRound == closingRound:
		return err
	case command.ClosingRound < closingRound:
		return fmt.Errorf("%w: closing round %d is before the current one, %d", ErrAgainstTerms, command.ClosingRound, closingRound)
	case interruptedRound >= closingRound:
		return fmt.Errorf("%w: the auction closed at round %d, so only its opening can move", ErrTooLate, closingRound)
	}
	return a.addClosingRound(due, command.ClosingRound)
}

func (a *Auction) setOpeningRound(genesis *network.Genesis, due, round network.Round) error {
	switch {
	case round < a.scheduledRound:
		return fmt.Errorf("%w: opening round %d is before the current one, %d", ErrAgainstTerms, round, a.scheduledRound)
	case round > a.Terms.LatestRound:
		return fmt.Errorf("%w: opening round %d is after the latest round %d", ErrAgainstTerms, round, a.Terms.LatestRound)
	case due >= GetChangeDeadline(genesis, round):
		// A later opening may already be locked, and the keys are released in the order of the locks.
		return fmt.Errorf("%w: opening round %d must be more than %s after round %d, which is due", ErrTooLate, round, ChangeLead, due)
	}
	a.Status, a.scheduledRound = StatusScheduled, round
	return nil
}

func (a *Auction) addClosingRound(due, round network.Round) error {
	switch {
	case round <= due:
		return fmt.Errorf("%w: closing round %d is not after round %d, which is due", ErrTooLate, round, due)
	case len(a.ClosingRounds) >= MaxClosingRounds:
		return fmt.Errorf("%w: the auction has %d closing rounds", ErrLimit, len(a.ClosingRounds))
	}
	a.ClosingRounds = append(slices.Clip(a.ClosingRounds), round)
	return nil
}

func (a *Auction) applyLock(genesis *network.Genesis, header *Header, lock *Lock) (*Auction, error) {
	switch deadline := GetChangeDeadline(genesis, a.GetOpeningRound()); {
	case !a.IsPending():
		return nil, fmt.Errorf("lock %d: auction %q is %s", lock.Number, a.Name, a.Status)
	case header.Round < deadline:
		return nil, fmt.Errorf("lock %d at round %d: auction %q can change until round %d", lock.Number, header.Round, a.Name, deadline)
	case lock.Auction != a.Number || lock.Identity != a.Identity || lock.Version != a.Version ||
		lock.OpeningRound != a.GetOpeningRound() || !slices.Equal(lock.ClosingRounds, a.ClosingRounds):
		return nil, fmt.Errorf("lock %d does not match version %d of auction %q", lock.Number, a.Version, a.Name)
	}
	next := *a
	next.Status, next.Lock, next.RecordIndexes = StatusLocked, lock, append(slices.Clip(a.RecordIndexes), header.Index)
	return &next, nil
}
