package registrysync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// SurveyTimeout is how long a paused node can hold up one pass of a survey.
	SurveyTimeout = 2 * time.Second
	// connectDelay lets every running peer connect to a node that has started.
	connectDelay = time.Second
)

// ErrNotCurrent marks a registry node that cannot tell yet whether its disk is an old copy.
var ErrNotCurrent = errors.New("the node has not confirmed since its start that its schedule is current")

// survey maps each peer whose copy is imported, and does not contradict this node's, to its last response.
type survey map[network.Identity]*peerpb.ScheduleUpdate

// FetchFromAll imports the rosters, the proposals, the newest entries and the erasure of every peer. It returns the names of the
// nodes that did not answer before ctx ended, or that contradict this one. It fails unless a threshold of the
// newest epoch's committee answered, which shares a correct keyper with any threshold that released a round.
func (f *Follower) FetchFromAll(ctx context.Context) (silentNames []string, err error) {
	answers := survey{}
	f.extendSurvey(ctx, answers)
	return f.checkAnswers(answers)
}

// FetchWithoutKeypers is FetchFromAll for a lifted keyper minimum. It needs the copies of a registry majority, which need not be current.
func (f *Follower) FetchWithoutKeypers(ctx context.Context) error {
	answers := survey{}
	f.extendSurvey(ctx, answers)
	roster, answerCount := f.GetChain().GetLatestRoster(), 0
	for _, member := range roster.Registries {
		if answers[member.Identity] != nil {
			answerCount++
		}
	}
	if answerCount < roster.GetRegistryMajority() {
		return fmt.Errorf("%d registry nodes supplied their copy of the schedule, expected at least %d", answerCount, roster.GetRegistryMajority())
	}
	return nil
}

// FetchFromCurrentMajority imports the copies of a majority of current registry nodes, of which this node may be one.
// That majority shares a node with the majority of each confirmation.
func (f *Follower) FetchFromCurrentMajority(ctx context.Context) error {
	roster, cause := f.GetChain().GetLatestRoster(), f.CheckCurrent()
	missingCount := roster.GetRegistryMajority()
	if cause == nil && f.isRegistry(f.config.Self) {
		missingCount--
	}
	if missingCount == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, SurveyTimeout)
	defer cancel()
	for result := range transport.CallAll(ctx, f.ListPeers(network.RoleRegistry), f.fetchUntilCurrent) {
		if _, isMember := roster.FindMember(network.RoleRegistry, result.Peer); isMember && result.Err == nil && result.Value.GetIsCurrent() {
			if missingCount--; missingCount == 0 {
				return nil
			}
		}
	}
	return cmp.Or(cause, fmt.Errorf("%d registry nodes have confirmed since their start that their schedule is current, expected at least %d",
		roster.GetRegistryMajority()-missingCount, roster.GetRegistryMajority()))
}

// extendSurvey asks the peers that have not answered, and the registry nodes that were not current.
func (f *Follower) extendSurvey(ctx context.Context, answers survey) {
	peers := slices.DeleteFunc(f.ListPeers(network.Roles...), func(peer network.Identity) bool {
		return answers[peer] != nil && (!f.isRegistry(peer) || answers[peer].GetIsCurrent())
	})
	for result := range transport.CallAll(ctx, peers, f.fetchUntilCurrent) {
		if result.Err == nil {
			answers[result.Peer] = result.Value
		}
	}
}

// GetNewestCommittee returns the roster of the last scheduled epoch, or without one the latest roster.
// The keypers of a later roster hold nothing before their first DKG, and may not run yet.
func (f *Follower) GetNewestCommittee() *network.Roster {
	current := f.view.Load()
	if len(current.recent) == 0 {
		return current.chain.GetLatestRoster()
	}
	return current.recent[len(current.recent)-1].Epoch.Roster
}

func (f *Follower) checkAnswers(answers survey) (silentNames []string, err error) {
	roster, committee := f.GetChain().GetLatestRoster(), f.GetNewestCommittee()
	keyperCount := 0
	for _, member := range committee.Keypers {
		if answers[member.Identity] != nil {
			keyperCount++
		}
	}
	members := slices.Concat(roster.Registries, committee.Keypers, roster.Keypers, f.listPeerMembers(roster, network.RoleGateway))
	for _, member := range members {
		name := member.Name
		if f.heads.hasConflict(member.Identity) {
			name += " (its copy contradicts this node's)"
		}
		if member.Identity != f.config.Self && answers[member.Identity] == nil && !slices.Contains(silentNames, name) {
			silentNames = append(silentNames, name)
		}
	}
	if keyperCount < committee.Threshold {
		err = fmt.Errorf("%d keypers supplied their copy of the schedule, expected at least %d; no answer from %s",
			keyperCount, committee.Threshold, strings.Join(silentNames, ", "))
	}
	return silentNames, err
}

// hasCurrentPeerQuorum reports whether the current registry nodes among answers share one with every majority.
// One is not enough: it may have been cut off while the others published more and then lost it.
func (f *Follower) hasCurrentPeerQuorum(answers survey) bool {
	roster, otherCount := f.GetChain().GetLatestRoster(), 0
	for _, member := range roster.Registries {
		if !answers[member.Identity].GetIsCurrent() {
			otherCount++
		}
	}
	return otherCount < roster.GetRegistryMajority()
}

// WaitUntilCurrent returns once this registry node holds what the registry has confirmed before the node's start,
// or when ctx ends. It needs a threshold of the keypers, or enough registry nodes that are current themselves.
// So a registry that keeps running extends the schedule in an outage of the keypers, and one that has restarted waits.
func (f *Follower) WaitUntilCurrent(ctx context.Context) {
	for answers, startedAt := (survey{}), time.Now(); ; {
		isAfterDelay := time.Since(startedAt) >= connectDelay
		passContext, cancel := context.WithTimeout(ctx, SurveyTimeout)
		f.extendSurvey(passContext, answers)
		cancel()
		silentNames, err := f.checkAnswers(answers)
		if f.hasCurrentPeerQuorum(answers) || err == nil && (len(silentNames) == 0 || isAfterDelay) {
			f.heads.isCurrent.Store(true)
			return
		}
		f.heads.surveyError.Store(&err)
		if !wakeup.Sleep(ctx, retryDelay) {
			return
		}
	}
}

// CheckCurrent returns ErrNotCurrent until WaitUntilCurrent has succeeded.
func (f *Follower) CheckCurrent() error {
	if f.heads.isCurrent.Load() {
		return nil
	}
	if cause := f.heads.surveyError.Load(); cause != nil && *cause != nil {
		return fmt.Errorf("%w: %w", ErrNotCurrent, *cause)
	}
	return ErrNotCurrent
}

// IsAuthoritative reports whether others may take this registry node's schedule as complete.
// With the keyper minimum lifted, its operator has decided to trust its disk.
func (f *Follower) IsAuthoritative() bool { return f.heads.isCurrent.Load() || f.isMinimumLifted() }

// fetchUntilCurrent returns the last response of peer once this node has its newest roster and entry, and its proposals.
func (f *Follower) fetchUntilCurrent(ctx context.Context, peer network.Identity) (*peerpb.ScheduleUpdate, error) {
	for {
		head := f.addHashes(f.GetHead())
		request := &peerpb.ScheduleRequest{Head: head, OmitRepeatedEpochs: true}
		var update *peerpb.ScheduleUpdate
		var importErr error
		accept := func(_ network.Identity, response []byte) (err error) {
			if update, err = f.parseUpdate(peer, response); err == nil {
				_, importErr = f.importResponse(peer, update)
			}
			return err
		}
		if err := CallAny(ctx, f.config.Mesh, []network.Identity{peer}, transport.KindScheduleFetch, request, HedgeDelay, accept); err != nil {
			return nil, err
		}
		// Only verified data advances the head, so a lying peer cannot prolong this loop.
		if isAhead(f.GetHead(), head) {
			continue
		}
		if claimed := update.GetHead(); claimed.GetRosterVersion() > head.GetRosterVersion() || claimed.GetEntryCount() > head.GetEntryCount() {
			return nil, errors.Join(errors.New("the peer has not supplied its newest roster or entry"), importErr)
		}
		if f.config.Role != network.RoleRegistry {
			return update, nil
		}
		if slices.Contains(f.ListPeers(network.RoleGateway), peer) {
			// The default market's gateways may hold the only approvals of an address change. No confirmation depends on them.
			if _, isMember := f.GetChain().GetLatestRoster().FindMember(network.RoleGateway, peer); isMember {
				_ = f.proposals.fetchFrom(ctx, peer)
			}
			return update, nil
		}
		return update, f.proposals.fetchFrom(ctx, peer)
	}
}
