package registrysync

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/protolimit"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// lookupTimeout bounds a client's wait for an entry that the node has to fetch, or for the registry's confirmation.
const lookupTimeout = 2 * time.Second

// extensionTimeout leaves the other half of lookupTimeout to the confirmation.
const extensionTimeout = lookupTimeout / 2

func encodeChangesAfter(chain *network.Chain, version uint64) []*tuvalov1.RosterChange {
	changes := chain.GetChangesAfter(version)
	return convert.Map(changes[:min(len(changes), batchChangeCount)], convert.EncodeRosterChange)
}

// serveFetch answers a peer from local data only, so requests never cascade.
func (f *Follower) serveFetch(ctx context.Context, _ network.Identity, encoded []byte) ([]byte, error) {
	var request peerpb.ScheduleRequest
	if err := protolimit.Unmarshal(encoded, &request); err != nil {
		return nil, err
	}
	// The flag and the head are read before the view, which therefore has everything that they stand for.
	update := &peerpb.ScheduleUpdate{IsCurrent: f.heads.isCurrent.Load() || f.hasCaughtUp()}
	update.Head = f.addHashes(f.GetHead())
	current, head := f.view.Load(), request.GetHead()
	if f.contradictsHead(head, true) {
		return proto.Marshal(&peerpb.ScheduleUpdate{IsConflicting: true})
	}
	f.addHistoryCounts(update, head)
	update.RosterChanges = encodeChangesAfter(current.chain, head.GetRosterVersion())
	switch selector := request.GetSelector().(type) {
	case *peerpb.ScheduleRequest_Round:
		if entry, err := f.lookUpThrottled(ctx, network.Round(selector.Round), f.lookUpEntry); err == nil {
			// A node that lacks one entry of an outage lacks the following ones too.
			following := f.ReadEntries(entry.Assignment.Index + 1)
			update.Entries = append([]*peerpb.ScheduleEntry{encodeEntry(entry)}, following...)
		}
	case *peerpb.ScheduleRequest_FirstIndex:
		update.Entries = f.ReadEntries(selector.FirstIndex)
	default:
		if head.GetEntryCount() == 0 && current.first != nil {
			update.Entries = append(update.Entries, encodeEntry(current.first))
		}
		for _, entry := range current.recent[max(0, len(current.recent)-BatchEntryCount):] {
			if entry.Assignment.Index >= max(1, head.GetEntryCount()) {
				update.Entries = append(update.Entries, encodeEntry(entry))
			}
		}
		if uint64(current.erasure.LastRound) > head.GetErasedRound() {
			update.Erasure = current.erasure.Encode()
		}
	}
	if request.GetOmitRepeatedEpochs() {
		omitRepeatedEpochs(update.GetEntries())
	}
	if request.GetOmitEpochs() {
		for _, entry := range update.GetEntries() {
			entry.Epoch = nil
		}
	}
	// An entry is marked before it is published, so this is read last.
	update.HasRelayedEntries = f.store.relayed.containsIndexIn(0, math.MaxUint64)
	return proto.Marshal(update)
}

// ReadEntries returns up to BatchEntryCount consecutive entries from index first
// that the node holds, without verifying stored ones again.
func (f *Follower) ReadEntries(first uint64) (entries []*peerpb.ScheduleEntry) {
	current, trustedCount := f.view.Load(), f.store.trustedCount.Load()
	for index := first; index < current.getEntryCount() && len(entries) < BatchEntryCount; index++ {
		hasIndex := func(entry *network.ScheduleEntry) bool { return entry.Assignment.Index == index }
		if position := slices.IndexFunc(current.recent, hasIndex); position >= 0 {
			entries = append(entries, encodeEntry(current.recent[position]))
		} else if message, err := f.store.readEntry(index); err == nil && index < trustedCount {
			entries = append(entries, message)
		} else {
			break
		}
	}
	return entries
}

type scheduleService struct{ follower *Follower }

func (s scheduleService) GetRosterChanges(
	ctx context.Context,
	request *connect.Request[tuvalov1.GetRosterChangesRequest],
) (*connect.Response[tuvalov1.GetRosterChangesResponse], error) {
	version := request.Msg.GetAfterVersion()
	if request.Msg.GetRequireCurrent() && s.follower.GetChain().GetLatestRoster().Version <= version {
		ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
		defer cancel()
		if _, err := s.follower.probes.probeCurrentMajority(ctx); err != nil {
			return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("confirm that the roster is current: %w", err))
		}
	}
	confirmed := s.follower.GetConfirmedSchedule()
	if version < s.follower.GetChain().GetLatestRoster().Version {
		// An empty response tells the client that it has every roster.
		if err := confirmed.WaitForRoster(ctx, version+1); err != nil && request.Msg.GetRequireCurrent() {
			return nil, connect.NewError(connect.CodeUnavailable, err)
		}
	}
	return connect.NewResponse(&tuvalov1.GetRosterChangesResponse{Changes: confirmed.encodeChangesAfter(version)}), nil
}

// waitForExtension waits up to extensionTimeout for round if its assignment is due, so that a busy registry refuses no such round.
func (f *Follower) waitForExtension(ctx context.Context, round network.Round) {
	genesis, triggered := f.config.Chain.Genesis, f.getTriggeredRound()
	if triggered == 0 || round > schedule.GetHorizon(genesis, genesis.GetTriggerTime(triggered)) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, extensionTimeout)
	defer cancel()
	f.waitForProgress(ctx, func() bool {
		_, last := f.GetScheduledRange()
		return last == 0 || round <= last
	})
}

func (s scheduleService) GetAssignment(
	ctx context.Context,
	request *connect.Request[tuvalov1.GetAssignmentRequest],
) (*connect.Response[tuvalov1.GetAssignmentResponse], error) {
	round := network.Round(request.Msg.GetRound())
	if err := s.follower.config.Chain.Genesis.CheckRound(round); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	// The schedule of a node that is cut off or retired ends early.
	if _, last := s.follower.GetScheduledRange(); round > last {
		err := s.follower.SyncSchedule(ctx)
		if _, last = s.follower.GetScheduledRange(); err != nil && round > last {
			return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("confirm that the schedule ends at round %d: %w", last, err))
		}
		s.follower.waitForExtension(ctx, round)
	}
	entry, err := s.follower.GetConfirmedSchedule().FetchEntry(ctx, round)
	switch {
	case errors.Is(err, ErrBeyondSchedule):
		return nil, connect.NewError(connect.CodeOutOfRange, err)
	case errors.Is(err, ErrBeforeSchedule):
		return nil, connect.NewError(connect.CodeNotFound, err)
	case err != nil:
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	message := encodeEntry(entry)
	return connect.NewResponse(
		&tuvalov1.GetAssignmentResponse{Assignment: message.GetAssignment(), Epoch: message.GetEpoch()},
	), nil
}
