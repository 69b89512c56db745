package replication

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A damaged state is rebuilt from the pins of any replicas, this one included. That
// needs no leader, and the Raft log, the votes and the Raft ID stay as they are.

// errNoStateSource means that no peer offers a state that this Raft ID could continue.
var errNoStateSource = fmt.Errorf("%w: no peer offers a state of which this replica is a member", errNotRepaired)

// fetchState stores a whole state of at least minIndex, preferably of pinIndex, under
// fetchedStateName. If the peers cannot supply one, the error wraps errNotRepaired.
func (r *repairer) fetchState(
	ctx context.Context, raftID, minIndex, pinIndex uint64,
) (*peerpb.ReplicationAppliedState, error) {
	pinAt := func(ctx context.Context, source network.Identity) (*peerpb.ReplicationAppliedState, error) {
		applied := &peerpb.ReplicationAppliedState{}
		return applied, r.callSource(ctx, source, transport.KindPinState, &peerpb.RepairPinRequest{Index: pinIndex}, applied)
	}
	sourcesByIndex, appliedByIndex := map[uint64][]network.Identity{}, map[uint64]*peerpb.ReplicationAppliedState{}
	for pinned := range transport.CallAll(ctx, r.group.ListReplicas(), pinAt) {
		// The Raft ID shows that the state and this replica's log belong to one group.
		if pinned.Err != nil || findReplica(pinned.Value.GetMembership(), raftID) == nil {
			continue
		}
		index, position := pinned.Value.GetIndex(), 0
		if pinned.Peer != r.self {
			position = len(sourcesByIndex[index]) // The local copy is the cheapest.
		}
		sourcesByIndex[index], appliedByIndex[index] = slices.Insert(sourcesByIndex[index], position, pinned.Peer), pinned.Value
	}

	err := errNoStateSource
	for _, index := range slices.Backward(slices.Sorted(maps.Keys(sourcesByIndex))) {
		indexErr := fmt.Errorf("%w: no peer has applied index %d", errNotRepaired, minIndex)
		if index >= minIndex {
			indexErr = r.buildState(ctx, appliedByIndex[index], sourcesByIndex[index])
		}
		if !errors.Is(indexErr, errNotRepaired) {
			return appliedByIndex[index], indexErr
		}
		// Peers that offer no state may still complete the local one, but do not count as sources.
		if errors.Is(err, errNoStateSource) && !slices.Equal(sourcesByIndex[index], []network.Identity{r.self}) {
			err = indexErr
		}
	}
	return nil, err
}

func (r *repairer) buildState(ctx context.Context, applied *peerpb.ReplicationAppliedState, sources []network.Identity) error {
	state, err := r.store.createState(r.store.getPath(currentName, fetchedStateName), 0)
	if err != nil {
		return err
	}
	if err = r.copyState(ctx, state, applied, sources); err == nil {
		err = r.store.prepareHistory(ctx, state, applied)
	}
	if failure := errors.Join(context.Cause(state.failure), state.close()); failure != nil || err == nil {
		return failure
	}
	return fmt.Errorf("%w: copy the state at index %d: %w", errNotRepaired, applied.GetIndex(), err)
}

// copyState takes each range from the first source that can read it.
func (r *repairer) copyState(
	ctx context.Context, state *stateDatabase, applied *peerpb.ReplicationAppliedState, sources []network.Identity,
) error {
	var hiddenRanges []KeyRange
	for key, hasMore := []byte(nil), true; hasMore; hasMore = len(key) > 0 {
		nextKey, err := r.copyRange(ctx, state, applied, sources, key)
		if err != nil {
			hidden, isListed := findKeyRange(r.store.machine, key)
			if !isListed {
				return fmt.Errorf("read from key %x: %w", key, err)
			}
			hiddenRanges, nextKey = append(hiddenRanges, hidden), hidden.Upper
		}
		key = nextKey
	}
	if len(hiddenRanges) == 0 && slices.Equal(sources, []network.Identity{r.self}) {
		return errors.New("a plain copy of the local state repairs nothing")
	}
	for _, hidden := range hiddenRanges {
		key, err := r.copyHiddenRange(ctx, state, applied, hidden)
		for err == nil && len(key) > 0 && bytes.Compare(key, hidden.Upper) < 0 {
			key, err = r.copyRange(ctx, state, applied, sources, key)
		}
		if err != nil {
			return fmt.Errorf("read from key %x: %w", hidden.Lower, err)
		}
	}
	return state.writeMutations(ctx, nil, applied)
}

// copyRange copies one chunk, and returns the key at which the next starts. That is empty after the last.
func (r *repairer) copyRange(
	ctx context.Context, state *stateDatabase, applied *peerpb.ReplicationAppliedState, sources []network.Identity, firstKey []byte,
) (nextKey []byte, err error) {
	request := &peerpb.RepairRangeRequest{Index: applied.GetIndex(), FirstKey: firstKey}
	var fetched peerpb.RepairRange
	for _, source := range sources {
		if err = r.callSource(ctx, source, transport.KindFetchRange, request, &fetched); err == nil {
			break
		}
	}
	mutations, parseErr := parseMutations(fetched.GetMutations())
	if err := errors.Join(err, parseErr, ctx.Err()); err != nil {
		return nil, err
	}
	return fetched.GetNextKey(), state.writeMutations(ctx, mutations, nil)
}
