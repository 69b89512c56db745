package registrysync

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// SurveyTimeout is how long a paused node can hold up one pass of a survey.
	SurveyTimeout = 2 * time.Second
	// connectDelay lets every running peer connect to a node that has started.
	connectDelay = time.Second
)

// ErrUnconfirmed marks a registry node that cannot tell yet whether its disk is an old copy.
var ErrUnconfirmed = errors.New("the node has not confirmed since its start that its schedule is current")

// survey maps each peer whose copy is imported, and does not contradict this node's, to its last response.
type survey map[network.Identity]*peerpb.ScheduleUpdate

// FetchFromAll imports the rosters, the newest entries and the erasure of every peer. It returns the names of the
// nodes that did not answer before ctx ended, or that contradict this one. It fails unless a threshold of the
// newest epoch's committee answered, which shares a correct keyper with any threshold that released a round.
func (f *Follower) FetchFromAll(ctx context.Context) (silentNames []string, err error) {
	answers := survey{}
	f.extendSurvey(ctx, answers)
	return f.checkAnswers(answers)
}

// extendSurvey asks the peers that have not answered, and the registry nodes that were not confirmed.
func (f *Follower) extendSurvey(ctx context.Context, answers survey) {
	peers := slices.DeleteFunc(f.ListPeers(network.Roles...), func(peer network.Identity) bool {
		return answers[peer] != nil && (!f.isRegistry(peer) || answers[peer].GetIsConfirmed())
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

// isVouchedFor reports whether the confirmed registry nodes among answers share one with every majority.
// One is not enough: it may have been cut off while the others published more and then lost it.
func (f *Follower) isVouchedFor(answers survey) bool {
	roster, otherCount := f.GetChain().GetLatestRoster(), 0
	for _, member := range roster.Registries {
		if !answers[member.Identity].GetIsConfirmed() {
			otherCount++
		}
	}
	return otherCount < roster.GetRegistryMajority()
}

// SetSavedEpoch sets the highest epoch of which this keyper has saved a secret share.
func (f *Follower) SetSavedEpoch(epoch network.Epoch) { f.heads.savedEpoch.Store(uint64(epoch)) }

// checkLostEpoch fails while a silent gateway may hold the first assignment of an epoch, which cannot be signed again.
// That needs an epoch that more keypers have saved than may lie, and that neither the schedule nor the log has.
// The log has every such epoch unless it is an old copy, so no mere restart waits for a gateway.
func (f *Follower) checkLostEpoch(answers survey, isInLog func(network.Epoch) bool) error {
	current := f.view.Load()
	roster, silentNames := current.chain.GetLatestRoster(), []string{}
	for _, member := range f.listPeerMembers(roster, network.RoleGateway) {
		if answers[member.Identity] == nil {
			silentNames = append(silentNames, member.Name)
		}
	}
	var scheduled network.Epoch
	if len(current.recent) > 0 {
		scheduled = current.recent[len(current.recent)-1].Assignment.Epoch
	}
	for _, committee := range []*network.Roster{f.GetNewestCommittee(), roster} {
		epochs := convert.Map(committee.Keypers, func(member network.Member) uint64 { return answers[member.Identity].GetSavedEpoch() })
		slices.Sort(epochs)
		if epoch := network.Epoch(epochs[committee.Threshold-1]); len(silentNames) > 0 && epoch > scheduled && !isInLog(epoch) {
			return fmt.Errorf("keypers hold shares of epoch %d, which the registry has lost; no answer from %s, which may hold "+
				"its assignment; see docs/design/registry.md#conflicting-copies", epoch, strings.Join(silentNames, ", "))
		}
	}
	return nil
}

// ConfirmSchedule returns once this registry node holds what the registry has published before the node's start,
// or when ctx ends. It needs a threshold of the keypers, or enough registry nodes that are confirmed themselves.
// So a registry that keeps running extends the schedule in an outage of the keypers, and one that has restarted waits.
// isInLog reports whether the registry's log accounts for the DKG of an epoch.
func (f *Follower) ConfirmSchedule(ctx context.Context, isInLog func(network.Epoch) bool) {
	for answers, startedAt := (survey{}), time.Now(); ; {
		isAfterDelay := time.Since(startedAt) >= connectDelay
		passContext, cancel := context.WithTimeout(ctx, SurveyTimeout)
		f.extendSurvey(passContext, answers)
		cancel()
		// Extensions from an outage of the keypers may exist only at silent gateways, but the planner signs them again.
		silentNames, err := f.checkAnswers(answers)
		if err == nil {
			err = f.checkLostEpoch(answers, isInLog)
		}
		if f.isVouchedFor(answers) || err == nil && (len(silentNames) == 0 || isAfterDelay) {
			f.heads.isConfirmed.Store(true)
			return
		}
		f.heads.surveyError.Store(&err)
		if !wakeup.Sleep(ctx, retryDelay) {
			return
		}
	}
}

// CheckConfirmed returns ErrUnconfirmed until ConfirmSchedule has succeeded.
func (f *Follower) CheckConfirmed() error {
	if f.heads.isConfirmed.Load() {
		return nil
	}
	if cause := f.heads.surveyError.Load(); cause != nil && *cause != nil {
		return fmt.Errorf("%w: %w", ErrUnconfirmed, *cause)
	}
	return ErrUnconfirmed
}

// fetchUntilCurrent returns the last response of peer once this node has its newest roster and entry.
func (f *Follower) fetchUntilCurrent(ctx context.Context, peer network.Identity) (*peerpb.ScheduleUpdate, error) {
	for {
		head := f.addHashes(f.GetHead())
		request := &peerpb.ScheduleRequest{Head: head, OmitRepeatedEpochs: true}
		var update *peerpb.ScheduleUpdate
		var importErr error
		accept := func(_ network.Identity, response []byte) (err error) {
			if update, err = f.parseUpdate(peer, response); err == nil {
				importErr = f.Import(update)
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
		return update, nil
	}
}
