package replicaadmin

import (
	"cmp"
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
	// PrepareRebuild returns the command that tells the state machine that committed commands may be lost.
	PrepareRebuild(ctx context.Context, request *tuvalov1.RecoverGroupRequest) ([]byte, error)
	// ReportRebuild describes the outcome once that command is applied. It returns nil while work remains.
	ReportRebuild() *tuvalov1.RecoverGroupResponse
}

// Discarder is a Rebuilder whose data can be lost while its group works.
type Discarder interface {
	// DiscardLost commits that the data of which no member has a copy is given up.
	// An error means that nothing was changed, unless it wraps ErrOutcomeUnknown.
	DiscardLost(ctx context.Context, ignoreUnreachable bool) error
}

// ErrOutcomeUnknown marks a failure after a command was proposed.
var ErrOutcomeUnknown = errors.New(`the outcome is unknown; see "tuvalo status"`)

type recoveryService struct {
	*foundingGuard
	rebuilder Rebuilder
	// mutex serializes calls, so that each decides on a current survey.
	mutex sync.Mutex
	// loss is the status problem of a group that has lost a majority, or nil.
	loss atomic.Pointer[string]
}

// RegisterRecovery keeps a wiped group from being founded again, reports a lost majority in the
// node's status and serves RecoveryService on the admin listener.
func RegisterRecovery(runtime *node.Runtime, follower *registrysync.Follower, group *replication.Group, rebuilder Rebuilder) {
	s := &recoveryService{foundingGuard: newFoundingGuard(runtime, follower, group), rebuilder: rebuilder}
	runtime.Admin.Handle(tuvalov1connect.NewRecoveryServiceHandler(s, node.HandlerOptions))
	runtime.Go("loss monitor", s.monitorLoss)
	runtime.OnStatus(func(status *tuvalov1.NodeStatus) {
		if problem := s.loss.Load(); problem != nil {
			// The replica's other problems follow from this one, and their advice would not help.
			status.NeedsRecovery, status.Problems = true, []string{*problem}
		} else if group.IsRebuilding() {
			status.Problems = append(status.Problems, "the rebuilt group waits for a majority of its voters to catch up")
		}
	})
}

func (s *recoveryService) monitorLoss(ctx context.Context) error {
	for intactAt := time.Now(); wakeup.Sleep(ctx, pollInterval); {
		var problem string
		if s.group.GetStatus().Leader == (network.Identity{}) {
			if survey, err := s.group.SurveyReplicas(ctx); err == nil {
				problem = s.describeLoss(survey)
			}
		}
		if problem == "" {
			intactAt = time.Now()
			s.loss.Store(nil)
		} else if time.Since(intactAt) >= lossReportDelay && s.loss.Swap(&problem) == nil {
			s.runtime.Log.Error("the group needs a recovery", "problem", problem)
		}
	}
	return nil
}

// describeLoss returns "" unless the group cannot elect a leader even if every unreachable voter returns.
func (s *recoveryService) describeLoss(survey replication.Survey) string {
	var situation string
	target := "one " + string(s.runtime.Role)
	switch {
	case survey.VoterCount == 0 && s.wasFounded.Load():
		situation = fmt.Sprintf("the %s group was founded before, but no reachable member has its data", s.runtime.Role)
	case survey.IsMajorityLost():
		situation = fmt.Sprintf(
			"the %s group has no majority: %s lost their data",
			s.runtime.Role,
			s.formatNames(survey.Wiped...),
		)
		target = s.formatNames(survey.Newest)
	default:
		return ""
	}
	if len(survey.Unreachable) > 0 {
		return fmt.Sprintf(`%s; start %s or, if that is impossible, run "tuvalo admin recover --ignore-unreachable" at %s`,
			situation, s.formatNames(survey.Unreachable...), target)
	}
	return fmt.Sprintf(`%s; run "tuvalo admin recover" at %s`, situation, target)
}

func (s *recoveryService) formatNames(identities ...network.Identity) string {
	roster := s.follower.GetChain().GetLatestRoster()
	names := convert.Map(identities, func(identity network.Identity) string {
		if member, found := s.follower.GetChain().FindMember(roster, s.runtime.Role, identity); found {
			return member.Name
		}
		return identity.String()
	})
	slices.Sort(names)
	return strings.Join(names, ", ")
}

// checkRebuild refuses a rebuild that is unnecessary, or that would lose more than it has to.
func (s *recoveryService) checkRebuild(survey replication.Survey, ignoreUnreachable bool) error {
	switch {
	case survey.HasLeader:
		return errors.New("the group has a leader, so it needs no recovery")
	case survey.HasIntactMajority():
		return errors.New(
			`a majority of the voters runs with its data; if it waits for others, start them or run "tuvalo admin declare-lost"`,
		)
	case !survey.HasDesiredMajority:
		return fmt.Errorf("fewer than a majority of the voters run; start %s, if necessary with an empty data directory",
			s.formatNames(survey.Unreachable...))
	case len(survey.Unreachable) > 0 && !ignoreUnreachable:
		return s.newUnreachableError(survey)
	case len(survey.Outdated) > 0:
		return fmt.Errorf("upgrade %s first: its version cannot join a rebuilt group", s.formatNames(survey.Outdated...))
	case survey.Newest != s.runtime.Self:
		return fmt.Errorf("%s has a newer replica than this node; run the command there", s.formatNames(survey.Newest))
	}
	return nil
}

func (s *recoveryService) newUnreachableError(survey replication.Survey) error {
	return fmt.Errorf("no answer from %s, which may hold newer data; start them, or pass --ignore-unreachable",
		s.formatNames(survey.Unreachable...))
}

func (s *recoveryService) rebuildGroup(
	ctx context.Context,
	request *tuvalov1.RecoverGroupRequest,
) (survivingEntryCount uint64, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	check := func(survey replication.Survey) error {
		survivingEntryCount = survey.NewestIndex
		return s.checkRebuild(survey, request.GetIgnoreUnreachable())
	}
	// The preparation can take long, so the survey is checked before it and again after it.
	survey, err := s.group.SurveyReplicas(ctx)
	if discarder, isDiscarder := s.rebuilder.(Discarder); isDiscarder && survey.HasLeader && request.GetDiscardLostRounds() {
		if len(survey.Unreachable) > 0 && !request.GetIgnoreUnreachable() {
			return 0, s.newUnreachableError(survey)
		}
		return survey.NewestIndex, discarder.DiscardLost(ctx, request.GetIgnoreUnreachable())
	}
	if err = cmp.Or(err, check(survey)); err != nil {
		return 0, err
	}
	command, err := s.rebuilder.PrepareRebuild(ctx, request)
	if err == nil {
		err = s.group.Rebuild(ctx, command, check)
	}
	return survivingEntryCount, err
}

func (s *recoveryService) RecoverGroup(
	ctx context.Context, request *connect.Request[tuvalov1.RecoverGroupRequest],
) (*connect.Response[tuvalov1.RecoverGroupResponse], error) {
	entryCount, err := s.rebuildGroup(ctx, request.Msg)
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
		if report := s.rebuilder.ReportRebuild(); report != nil {
			report.Role, report.SurvivingEntryCount = string(s.runtime.Role), entryCount
			return connect.NewResponse(report), nil
		}
	}
	return nil, connect.NewError(connect.CodeUnavailable, errors.New(`the rebuild continues; follow it with "tuvalo status"`))
}
