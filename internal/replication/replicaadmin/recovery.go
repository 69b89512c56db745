package replicaadmin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	pollInterval = 250 * time.Millisecond
	// lossReportDelay outlasts a founding, during which the keypers know of a group that no replica holds yet.
	lossReportDelay = 2 * claimTimeout
)

// Rebuilder is a state machine's part in the rebuild of its group.
type Rebuilder interface {
	// PrepareRebuild returns the commands that tell the state machine that committed commands may be lost.
	// The rebuilder of a group with a witness calls claim once, after every step that is likely to fail.
	PrepareRebuild(ctx context.Context, request *tuvalov1.RecoverGroupRequest, claim ClaimFunc) ([][]byte, error)
	// ReportRebuild describes the outcome once those commands are applied. It returns nil while work remains.
	ReportRebuild(ctx context.Context) *tuvalov1.RecoverGroupResponse
}

// Discarder is a Rebuilder whose data can be lost while its group works.
type Discarder interface {
	// DiscardLost commits that the data of which no member has a copy is given up.
	// An error means that nothing was changed, unless it wraps ErrOutcomeUnknown.
	DiscardLost(ctx context.Context, ignoreUnreachable bool) error
}

// ErrOutcomeUnknown marks a failure after a command was proposed or a generation was claimed.
var ErrOutcomeUnknown = errors.New(`the outcome is unknown; see "tuvalo status"`)

// ErrDiscardRequired ends the text of a Rebuilder's refusal that only DiscardLostRounds overrides.
var ErrDiscardRequired = errors.New("pass --discard-lost-rounds")

type recoveryService struct {
	*foundingGuard
	rebuilder Rebuilder
	// witness is nil for the registry, which restores itself from the other nodes' copies.
	witness *witness.Client
	// mutex serializes calls, so that each decides on a current survey.
	mutex sync.Mutex
	// loss is the status problem of a group that has lost a majority, or nil.
	loss atomic.Pointer[lossReport]
	// isDiscardRequired is true if the last recovery of that loss at this node has failed with ErrDiscardRequired.
	isDiscardRequired atomic.Bool
}

type lossReport struct {
	problem string
	// isPending is true while a running member may yet show that it has data, so that no recovery can start.
	isPending bool
}

// RegisterRecovery keeps a wiped group from being founded again, reports a lost majority in the
// node's status and serves RecoveryService on the admin listener.
func RegisterRecovery(
	runtime *node.Runtime, follower *registrysync.Follower, group *replication.Group, rebuilder Rebuilder, client *witness.Client,
) {
	s := &recoveryService{foundingGuard: newFoundingGuard(runtime, follower, group), rebuilder: rebuilder, witness: client}
	group.SetRemovedMemberSource(s.listRemovedMembers)
	runtime.Admin.Handle(tuvalov1connect.NewRecoveryServiceHandler(s, node.HandlerOptions, runtime.RequireNodeKey()))
	runtime.Go("loss monitor", s.monitorLoss)
	runtime.OnStatus(func(status *tuvalov1.NodeStatus) {
		if loss := s.loss.Load(); loss != nil {
			// The replica's other problems follow from this one, and their advice would not help.
			status.NeedsRecovery, status.Problems = !loss.isPending, []string{loss.problem}
		} else if group.IsRebuilding() {
			status.Problems = append(status.Problems, "the rebuilt group waits for a majority of its voters to catch up")
		}
	})
}

// listRemovedMembers returns the peers with this node's role that the latest roster does not list.
func (s *recoveryService) listRemovedMembers() (removed []replication.RemovedMember) {
	chain := s.follower.GetChain()
	for _, peer := range s.follower.ListPeers(s.runtime.Role) {
		if _, roster := findLastListing(chain, s.runtime.Role, peer); roster != nil && roster.Version < chain.GetLatestRoster().Version {
			removed = append(removed, replication.RemovedMember{Identity: peer, LastRosterVersion: roster.Version})
		}
	}
	return removed
}

func (s *recoveryService) monitorLoss(ctx context.Context) error {
	var attemptedAt time.Time
	for intactAt := time.Now(); wakeup.Sleep(ctx, pollInterval); {
		survey, problem := s.surveyLoss(ctx)
		if problem == "" {
			intactAt = time.Now()
			s.loss.Store(nil)
			s.isDiscardRequired.Store(false)
		}
		if time.Since(intactAt) < lossReportDelay {
			continue
		}
		// If every member runs, an operator would have nothing to decide about a rollback.
		if survey.IsRolledBack() && len(survey.Unreachable) == 0 && survey.Newest == s.runtime.Self &&
			time.Since(attemptedAt) >= lossReportDelay {
			s.runtime.Log.Error("the group is rolled back; recovering it from this replica")
			_, _, err := s.rebuildGroup(ctx, &tuvalov1.RecoverGroupRequest{})
			if attemptedAt = time.Now(); err == nil {
				continue
			}
			s.runtime.Log.Error("the recovery from the rollback has failed", "error", err)
		}
		if s.loss.Swap(&lossReport{problem, survey.IsPending}) == nil {
			s.runtime.Log.Error("the group needs a recovery", "problem", problem)
		}
	}
	return nil
}

func (s *recoveryService) surveyLoss(ctx context.Context) (survey replication.ReplicaSetStatus, problem string) {
	if s.group.GetStatus().Leader != (network.Identity{}) {
		return survey, ""
	}
	survey, err := s.group.GetReplicaSetStatus(ctx)
	if err != nil {
		return survey, ""
	}
	return survey, s.describeLoss(survey)
}

// describeLoss returns "" unless a majority of the voters lacks committed data, or is partly wiped and partly down.
func (s *recoveryService) describeLoss(survey replication.ReplicaSetStatus) string {
	var situation string
	target := "one " + string(s.runtime.Role)
	switch {
	case !isInLatestRoster(s.runtime, s.follower) && (survey.Newest != s.runtime.Self || survey.VoterCount == 0 || survey.IsPending):
		return "" // The members do not answer a removed node, so it can judge the group only if they need its data.
	case survey.VoterCount == 0 && (s.wasFounded.Load() || survey.IsWitnessed):
		situation = fmt.Sprintf("the %s group was founded before, but no reachable member has its data", s.runtime.Role)
	case survey.NeedsUnreachableVoter() && len(survey.Wiped) == 0 && !survey.IsRolledBack():
		situation = fmt.Sprintf("the %s group has no majority: most voters of its newest reachable data do not answer", s.runtime.Role)
		target = s.formatNames(survey.Newest)
	case (survey.IsMajorityLost() || survey.NeedsUnreachableVoter()) && !survey.IsRolledBack():
		situation = fmt.Sprintf(
			"the %s group has no majority: %s lost their data",
			s.runtime.Role,
			s.formatNames(survey.Wiped...),
		)
		target = s.formatNames(survey.Newest)
	case survey.IsRolledBack():
		situation = "a majority of the gateways has data that is older than the registry's record of it"
		if closedRound := s.witness.GetClosedRound(); closedRound > 0 {
			situation += fmt.Sprintf(", which reaches round %d", closedRound)
		}
		target = s.formatNames(survey.Newest)
	default:
		return ""
	}
	if survey.IsPending {
		return situation + "; " + s.describePending(survey)
	}
	if survey.Newest != s.runtime.Self {
		// Only the newest replica knows whether a removed node takes part in the rebuilt group.
		survey.Outdated = slices.DeleteFunc(slices.Clone(survey.Outdated), func(member network.Identity) bool {
			return slices.ContainsFunc(s.listRemovedMembers(), func(removed replication.RemovedMember) bool { return removed.Identity == member })
		})
	}
	if len(survey.Outdated) > 0 {
		// Every recovery is refused until then, also the automatic one from a rollback.
		return situation + "; " + s.describeOutdated(survey)
	}
	if len(survey.Unreachable) == 0 && survey.Newest == s.runtime.Self && s.isDiscardRequired.Load() {
		return fmt.Sprintf(`%s, and the last recovery found rounds without an intact copy; restore their files, or run "tuvalo admin recover --discard-lost-rounds" at %s`,
			situation, target)
	}
	if len(survey.Unreachable) > 0 {
		return fmt.Sprintf(`%s; start %s or, if that is impossible, run "tuvalo admin recover --ignore-unreachable" at %s`,
			situation, s.formatNames(survey.Unreachable...), target)
	}
	return fmt.Sprintf(`%s; run "tuvalo admin recover" at %s`, situation, target)
}

func (s *recoveryService) formatNames(identities ...network.Identity) string {
	chain := s.follower.GetChain()
	names := convert.Map(identities, func(identity network.Identity) string {
		switch member, roster := findLastListing(chain, s.runtime.Role, identity); {
		case roster == nil:
			return identity.String()
		case roster.Version < chain.GetLatestRoster().Version:
			return member.Name + " (removed)"
		default:
			return member.Name
		}
	})
	slices.Sort(names)
	return strings.Join(names, ", ")
}

func (s *recoveryService) RecoverGroup(
	ctx context.Context, request *connect.Request[tuvalov1.RecoverGroupRequest],
) (*connect.Response[tuvalov1.RecoverGroupResponse], error) {
	generation, entryCount, err := s.rebuildGroup(ctx, request.Msg)
	if errors.Is(err, ErrOutcomeUnknown) {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	} else if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("nothing was changed: %w", err))
	}
	s.runtime.Log.Warn("an operator recovers the group from this replica",
		"surviving_entry_count", entryCount, "options", request.Msg)
	for wakeup.Sleep(ctx, pollInterval) {
		if status := s.group.GetStatus(); s.group.IsRebuilding() || !status.CaughtUp || status.Leader == (network.Identity{}) {
			continue
		}
		if s.group.GetGeneration() != generation {
			return nil, connect.NewError(connect.CodeUnavailable, witness.ErrSuperseded)
		}
		if report := s.rebuilder.ReportRebuild(ctx); report != nil {
			report.Role, report.SurvivingEntryCount = string(s.runtime.Role), entryCount
			return connect.NewResponse(report), nil
		}
	}
	return nil, connect.NewError(connect.CodeUnavailable, errors.New(`the rebuild continues; follow it with "tuvalo status"`))
}
