package consistency

import (
	"cmp"
	"context"
	"errors"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/admission"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// CheckKeypers fails at once if too few keypers are reachable for a confirmation.
func (b *Barrier) CheckKeypers() error { return b.witness.CheckKeypers() }

// ConfirmAdmission calls admit, and returns its outcomes once no recovery can contradict one of them without a mark.
func (b *Barrier) ConfirmAdmission(ctx context.Context, admit func() ([]admission.Outcome, error)) (outcomes []admission.Outcome, err error) {
	var decided []*admission.Outcome
	err = b.witness.Confirm(ctx, func() (_ witness.Decision, err error) {
		if len(decided) > 0 {
			// A second admission could store a refused bid behind its trader's later ones.
			err = b.checkVerdicts(decided)
			b.flagIncompleteRounds(decided)
			return witness.Decision{NeedsConfirmation: true}, err
		}
		outcomes, err = admit()
		for i := range outcomes {
			// A recovery that knew nothing of a close could reopen its round, or commit a deposed leader's copy of the bid.
			if outcome := &outcomes[i]; outcome.Verdict.IsStored() || outcome.Verdict == bidlog.VerdictTooLate || outcome.Verdict == bidlog.VerdictOvertaken {
				decided = append(decided, outcome)
			} else if outcome.Verdict == bidlog.VerdictRoundFull {
				decided, err = append(decided, outcome), cmp.Or(err, b.witness.RecordFullRound(outcome.GetSetKey()))
			}
		}
		if len(decided) > 0 && err == nil {
			err = b.waitForRefusingCloses(ctx, decided)
		}
		if rounds := listDuplicateRounds(decided); len(rounds) > 0 && err == nil {
			err = b.witness.RepeatReservations(ctx, rounds)
		}
		b.flagIncompleteRounds(decided)
		return witness.Decision{NeedsConfirmation: len(decided) > 0, AppendedRounds: listAppendedRounds(decided)}, err
	})
	return outcomes, err
}

// listAppendedRounds returns nil unless this call has stored each of decided.
func listAppendedRounds(decided []*admission.Outcome) (rounds []network.Round) {
	for _, outcome := range decided {
		if outcome.Verdict != bidlog.VerdictStored {
			return nil
		} else if round := outcome.GetSetKey(); len(rounds) == 0 || round != rounds[len(rounds)-1] {
			rounds = append(rounds, round)
		}
	}
	return rounds
}

// listDuplicateRounds returns the rounds of the bids that an earlier call has stored, perhaps at another gateway.
func listDuplicateRounds(decided []*admission.Outcome) (rounds []network.Round) {
	for _, outcome := range decided {
		if outcome.Verdict == bidlog.VerdictDuplicate {
			rounds = append(rounds, outcome.GetSetKey())
		}
	}
	return rounds
}

// flagIncompleteRounds follows the reads behind the verdicts, so that it sees each recovery that has affected them.
func (b *Barrier) flagIncompleteRounds(decided []*admission.Outcome) {
	marked := b.log.GetIncompleteRounds()
	for _, outcome := range decided {
		outcome.IsRoundIncomplete = outcome.IsRoundIncomplete || marked.Contains(outcome.GetSetKey())
	}
}

// waitForRefusingCloses makes the confirmation cover a close that only the leader has applied so far.
func (b *Barrier) waitForRefusingCloses(ctx context.Context, decided []*admission.Outcome) error {
	var last network.Round
	for _, outcome := range decided {
		if outcome.Verdict == bidlog.VerdictTooLate {
			last = max(last, outcome.Sealed.Round)
		}
	}
	return b.log.WaitClosed(ctx, last)
}

// checkVerdicts fails unless the current state still stores or refuses each of decided.
func (b *Barrier) checkVerdicts(decided []*admission.Outcome) error {
	statuses, err := b.log.ReadAdmissionStatuses(convert.Map(decided, func(outcome *admission.Outcome) *bidlog.Submission {
		return &outcome.Submission
	}))
	for i, status := range statuses {
		if status.Verdict != decided[i].Verdict && (!status.Verdict.IsStored() || !decided[i].Verdict.IsStored()) {
			return errors.New("the gateways were restored or recovered while they decided on the bids")
		}
	}
	return err
}
