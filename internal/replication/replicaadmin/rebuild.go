package replicaadmin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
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

var errReplicaReplaced = errors.New("this node's replica was replaced during the recovery")

// ClaimFunc commits a new generation at the witness, after which no earlier one acknowledges a bid.
// firstOpen is the first round whose close the replica does not know to be committed. The claim stores discarded, unless it is refused.
type ClaimFunc func(firstOpen network.Round, discarded roundset.Set) (witness.Grant, error)

// checkRebuild refuses a rebuild that is unnecessary, or that would lose more than it has to.
func (s *recoveryService) checkRebuild(survey replication.ReplicaSetStatus, ignoreUnreachable bool) error {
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
func (s *recoveryService) checkSource(survey replication.ReplicaSetStatus, ignoreUnreachable, isNewest bool) error {
	switch {
	case !survey.HasDesiredMajority:
		return fmt.Errorf("fewer than a majority of the voters run; start %s, if necessary with an empty data directory",
			s.formatNames(survey.Unreachable...))
	case survey.IsPending:
		return errors.New(s.describePending(survey))
	case len(survey.Unreachable) > 0 && !ignoreUnreachable:
		return s.newUnreachableError(survey)
	case len(survey.Outdated) > 0:
		return errors.New(s.describeOutdated(survey))
	case !isNewest:
		return fmt.Errorf("%s has a newer replica than this node; run the command there", s.formatNames(survey.Newest))
	}
	return nil
}

func (s *recoveryService) newUnreachableError(survey replication.ReplicaSetStatus) error {
	return fmt.Errorf("no answer from %s, which may hold newer data; start them, or pass --ignore-unreachable",
		s.formatNames(survey.Unreachable...))
}

func (s *recoveryService) describeOutdated(survey replication.ReplicaSetStatus) string {
	return fmt.Sprintf("upgrade %s first: its version cannot join a rebuilt group", s.formatNames(survey.Outdated...))
}

// describePending names the members that run without reporting a replica.
func (s *recoveryService) describePending(survey replication.ReplicaSetStatus) string {
	isDown := func(member network.Identity) bool { return !s.runtime.Mesh.IsConnected(member) }
	return fmt.Sprintf("wait for %s, which may hold newer data and is starting or repairing its replica; its /readyz says what it needs, and stopping it ends this wait",
		s.formatNames(slices.DeleteFunc(slices.Clone(survey.Unreachable), isDown)...))
}

// checkSameReplica refuses to apply commands that were prepared from the replica of one survey to another replica.
func checkSameReplica(prepared, current replication.ReplicaSetStatus) error {
	if current.Replica != prepared.Replica {
		return errReplicaReplaced
	}
	return nil
}

// newClaimedCheck returns the check of the surveys that follow a claim, for commands that were prepared at the survey prepared.
func (s *recoveryService) newClaimedCheck(prepared replication.ReplicaSetStatus, ignoreUnreachable bool) func(replication.ReplicaSetStatus) error {
	return func(latest replication.ReplicaSetStatus) error {
		// The claim puts the witness ahead of every log, so latest also expects removed nodes that prepared has ruled out.
		latest.Unreachable = slices.DeleteFunc(slices.Clone(latest.Unreachable), func(member network.Identity) bool {
			return !latest.IsPending && slices.Contains(latest.UnreachableRemoved, member) && !slices.Contains(prepared.Reachable, member)
		})
		return cmp.Or(checkSameReplica(prepared, latest), s.checkSource(latest, ignoreUnreachable, latest.IsNewest))
	}
}

// waitForSurvey waits for the statuses of the connected members, so that no running one is called unreachable.
func (s *recoveryService) waitForSurvey(ctx context.Context) (replication.ReplicaSetStatus, error) {
	for deadline := time.Now().Add(resurveyTimeout); ; {
		survey, err := s.group.GetReplicaSetStatus(ctx)
		if err == nil && !survey.IsPending || time.Now().After(deadline) || !wakeup.Sleep(ctx, resurveyInterval) {
			return survey, err
		}
	}
}

// rebuildGroup returns the generation in which the recovery takes effect.
func (s *recoveryService) rebuildGroup(
	ctx context.Context, request *tuvalov1.RecoverGroupRequest,
) (generation replication.Generation, survivingEntryCount uint64, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if salvager, isSalvager := s.rebuilder.(Salvager); isSalvager && request.GetDiscardLostRounds() && s.group.NeedsSalvage() {
		return generation, 0, s.salvageReplica(ctx, salvager, request.GetIgnoreUnreachable())
	}
	if request.GetDiscardLostRounds() && s.group.IsLogUnreadable() {
		if err := s.group.DiscardUnreadableLog(ctx); err != nil {
			return generation, 0, err
		}
		defer func() {
			if err != nil && !errors.Is(err, ErrOutcomeUnknown) {
				err = unfinishedRecoveryError("this node has given up the unreadable part of its log, but the recovery is not finished: " + err.Error())
			}
		}()
	}
	// The preparation can take long, so the survey is checked before it and again after it.
	survey, err := s.waitForSurvey(ctx)
	check := func(latest replication.ReplicaSetStatus) error {
		survivingEntryCount = latest.NewestIndex
		return cmp.Or(s.checkRebuild(latest, request.GetIgnoreUnreachable()), checkSameReplica(survey, latest))
	}
	if discarder, isDiscarder := s.rebuilder.(Discarder); isDiscarder && survey.HasLeader && request.GetDiscardLostRounds() {
		if len(survey.Unreachable) > 0 && !request.GetIgnoreUnreachable() {
			return generation, 0, s.newUnreachableError(survey)
		}
		return survey.Replica.Generation, survey.NewestIndex, discarder.DiscardLost(ctx, request.GetIgnoreUnreachable())
	}
	if err = cmp.Or(err, check(survey)); err != nil {
		return generation, 0, err
	}
	var claim *witness.Claim
	commands, err := s.rebuilder.PrepareRebuild(ctx, request, func(firstOpen network.Round, discarded roundset.Set) (witness.Grant, error) {
		gatherErr := s.witness.GatherRevocations(ctx, request.GetIgnoreUnreachable())
		prepared, prepareErr := s.witness.PrepareClaim(ctx, firstOpen)
		latest, err := s.waitForSurvey(ctx)
		if survey.IsWitnessed && latest.GenerationNumber > survey.GenerationNumber {
			return witness.Grant{}, witness.ErrSuperseded
		}
		if err := cmp.Or(prepareErr, err, check(latest), gatherErr); err != nil {
			return witness.Grant{}, err
		}
		claim = &prepared
		s.witness.RecordDiscard(discarded)
		return s.witness.CommitClaim(ctx, prepared)
	})
	s.isDiscardRequired.Store(errors.Is(err, ErrDiscardRequired))
	switch {
	case err != nil:
	case claim == nil:
		generation = replication.NewGeneration(survey.GenerationNumber)
		err = s.group.Rebuild(ctx, generation, commands, check)
	default:
		generation = claim.Generation
		err = s.rebuildClaimed(ctx, *claim, commands, s.newClaimedCheck(survey, request.GetIgnoreUnreachable()))
	}
	if err != nil && claim != nil && !errors.Is(err, witness.ErrSuperseded) {
		err = fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	return generation, survivingEntryCount, err
}

// rebuildClaimed surveys the members once more, because a generation may have acknowledged bids until the claim.
func (s *recoveryService) rebuildClaimed(
	ctx context.Context, claim witness.Claim, commands [][]byte, check func(replication.ReplicaSetStatus) error,
) error {
	s.group.RestartReplica()
	for deadline := time.Now().Add(resurveyTimeout); wakeup.Sleep(ctx, pollInterval); {
		if err := s.witness.ConfirmClaim(ctx, claim); err != nil {
			return err
		}
		err := s.group.Rebuild(ctx, claim.Generation, commands, check)
		if err == nil || errors.Is(err, errReplicaReplaced) || time.Now().After(deadline) {
			return err
		}
	}
	return ctx.Err()
}
