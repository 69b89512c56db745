package replicaadmin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// resurveyTimeout is how long the members have to answer again after a claim, which restarts their replicas.
	resurveyTimeout  = 5 * time.Second
	resurveyInterval = 20 * time.Millisecond
)

// ClaimFunc commits a new generation at the witness, after which no earlier one acknowledges a bid.
// firstOpen is the first round whose close the replica does not know to be committed.
type ClaimFunc func(firstOpen network.Round) (witness.Grant, error)

// checkRebuild refuses a rebuild that is unnecessary, or that would lose more than it has to.
func (s *recoveryService) checkRebuild(survey replication.Survey, ignoreUnreachable bool) error {
	switch {
	case survey.HasLeader:
		return errors.New("the group has a leader, so it needs no recovery")
	case survey.HasIntactMajority() && !survey.IsRolledBack():
		if len(survey.Unreachable) == 0 {
			return errors.New("a majority of the voters runs with its data, so the group needs no recovery")
		}
		return fmt.Errorf(`a majority of the voters runs with its data; if it waits for %s, start them or run "tuvalo admin declare-lost"`,
			s.formatNames(survey.Unreachable...))
	}
	return s.checkSource(survey, ignoreUnreachable, survey.IsNewest)
}

// checkSource refuses to rebuild from this replica unless it isNewest among enough members.
func (s *recoveryService) checkSource(survey replication.Survey, ignoreUnreachable, isNewest bool) error {
	switch {
	case !survey.HasDesiredMajority:
		return fmt.Errorf("fewer than a majority of the voters run; start %s, if necessary with an empty data directory",
			s.formatNames(survey.Unreachable...))
	case len(survey.Unreachable) > 0 && !ignoreUnreachable:
		return s.newUnreachableError(survey)
	case len(survey.Outdated) > 0:
		return fmt.Errorf("upgrade %s first: its version cannot join a rebuilt group", s.formatNames(survey.Outdated...))
	case !isNewest:
		return fmt.Errorf("%s has a newer replica than this node; run the command there", s.formatNames(survey.Newest))
	}
	return nil
}

func (s *recoveryService) newUnreachableError(survey replication.Survey) error {
	return fmt.Errorf("no answer from %s, which may hold newer data; start them, or pass --ignore-unreachable",
		s.formatNames(survey.Unreachable...))
}

// waitForSurvey waits for the statuses of the connected members, so that no running one is called unreachable.
func (s *recoveryService) waitForSurvey(ctx context.Context) (replication.Survey, error) {
	for deadline := time.Now().Add(resurveyTimeout); ; {
		survey, err := s.group.SurveyReplicas(ctx)
		if err == nil && !survey.IsPending || time.Now().After(deadline) || !wakeup.Sleep(ctx, resurveyInterval) {
			return survey, err
		}
	}
}

func (s *recoveryService) rebuildGroup(
	ctx context.Context, request *tuvalov1.RecoverGroupRequest,
) (survivingEntryCount uint64, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	check := func(survey replication.Survey) error {
		survivingEntryCount = survey.NewestIndex
		return s.checkRebuild(survey, request.GetIgnoreUnreachable())
	}
	// The preparation can take long, so the survey is checked before it and again after it.
	survey, err := s.waitForSurvey(ctx)
	if discarder, isDiscarder := s.rebuilder.(Discarder); isDiscarder && survey.HasLeader && request.GetDiscardLostRounds() {
		if len(survey.Unreachable) > 0 && !request.GetIgnoreUnreachable() {
			return 0, s.newUnreachableError(survey)
		}
		return survey.NewestIndex, discarder.DiscardLost(ctx, request.GetIgnoreUnreachable())
	}
	if err = cmp.Or(err, check(survey)); err != nil {
		return 0, err
	}
	var claim *witness.Claim
	commands, err := s.rebuilder.PrepareRebuild(ctx, request, func(firstOpen network.Round) (witness.Grant, error) {
		prepared, prepareErr := s.witness.PrepareClaim(ctx, firstOpen)
		latest, err := s.waitForSurvey(ctx)
		if survey.IsWitnessed && latest.GenerationNumber > survey.GenerationNumber {
			return witness.Grant{}, witness.ErrSuperseded
		}
		if err := cmp.Or(prepareErr, err, check(latest)); err != nil {
			return witness.Grant{}, err
		}
		claim = &prepared
		return s.witness.CommitClaim(ctx, prepared)
	})
	switch {
	case err != nil:
	case claim == nil:
		err = s.group.Rebuild(ctx, replication.NewGeneration(survey.GenerationNumber), commands, check)
	default:
		err = s.rebuildClaimed(ctx, *claim, commands, request.GetIgnoreUnreachable())
	}
	if err != nil && claim != nil && !errors.Is(err, witness.ErrSuperseded) {
		err = fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	return survivingEntryCount, err
}

// rebuildClaimed surveys the members once more, because a generation may have acknowledged bids until the claim.
func (s *recoveryService) rebuildClaimed(ctx context.Context, claim witness.Claim, commands [][]byte, ignoreUnreachable bool) error {
	s.group.RestartReplica()
	for deadline := time.Now().Add(resurveyTimeout); wakeup.Sleep(ctx, pollInterval); {
		if err := s.witness.ConfirmClaim(ctx, claim); err != nil {
			return err
		}
		err := s.group.Rebuild(ctx, claim.Generation, commands, func(survey replication.Survey) error {
			return s.checkSource(survey, ignoreUnreachable, !survey.LacksCommands)
		})
		if err == nil || time.Now().After(deadline) {
			return err
		}
	}
	return ctx.Err()
}
