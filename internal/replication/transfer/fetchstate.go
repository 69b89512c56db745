package transfer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A damaged state is rebuilt from the pins of any replicas, this one included. That
// needs no leader, and the Raft log, the votes and the Raft ID stay as they are.

// errNoStateSource means that no peer offers a state that this Raft ID could continue.
var errNoStateSource = fmt.Errorf("%w: no peer offers a state of which this replica is a member", errNotRepaired)

// pinnedIndex is the state at one index, and the replicas that have pinned it.
type pinnedIndex struct {
	applied *peerpb.ReplicationAppliedState
	sources []network.Identity
}

// pinStates pins PinIndex, or else their own index, at the replicas of the group of raftID.
// The states of memberPins list raftID. Those of rejoinPins do not, but are of the generation in which it was chosen.
func (r *Repairer) pinStates(ctx context.Context, raftID, pinIndex uint64) (memberPins, rejoinPins map[uint64]*pinnedIndex) {
	pinAt := func(ctx context.Context, source network.Identity) (*peerpb.ReplicationAppliedState, error) {
		applied := &peerpb.ReplicationAppliedState{}
		return applied, r.callSource(ctx, source, transport.KindPinState, &peerpb.RepairPinRequest{Index: pinIndex}, applied)
	}
	memberPins, rejoinPins = map[uint64]*pinnedIndex{}, map[uint64]*pinnedIndex{}
	for pinned := range transport.CallAll(ctx, r.group.ListReplicas(), pinAt) {
		// The Raft ID shows that the state and this replica's log belong to one group.
		pins := memberPins
		switch offered := pinned.Value.GetMembership(); {
		case pinned.Err != nil:
			continue
		case membership.FindReplica(offered, raftID) != nil:
		case membership.IsRejoinID(raftID, offered):
			pins = rejoinPins
		default:
			continue
		}
		index, position := pinned.Value.GetIndex(), 0
		if pins[index] == nil {
			pins[index] = &pinnedIndex{applied: pinned.Value}
		}
		if pinned.Peer != r.self {
			position = len(pins[index].sources) // The local copy is the cheapest.
		}
		pins[index].sources = slices.Insert(pins[index].sources, position, pinned.Peer)
	}
	return memberPins, rejoinPins
}

// fetchState stores a whole state of at least minIndex, preferably of PinIndex, as the
// store's fetched state. If the peers cannot supply one, the error wraps errNotRepaired.
func (r *Repairer) fetchState(
	ctx context.Context, raftID, minIndex, pinIndex uint64,
) (*peerpb.ReplicationAppliedState, error) {
	memberPins, rejoinPins := r.pinStates(ctx, raftID, pinIndex)
	if len(memberPins) > 0 {
		return r.fetchPinnedState(ctx, memberPins, minIndex)
	}
	applied, err := r.fetchPinnedState(ctx, rejoinPins, minIndex)
	if errors.Is(err, errNotRepaired) && !errors.Is(err, errNoStateSource) {
		// A replica that is no member may still give up its files if a majority runs.
		err = errors.Join(errNoStateSource, err)
	}
	return applied, err
}

func (r *Repairer) fetchPinnedState(
	ctx context.Context, pins map[uint64]*pinnedIndex, minIndex uint64,
) (*peerpb.ReplicationAppliedState, error) {
	err := errNoStateSource
	for _, index := range slices.Backward(slices.Sorted(maps.Keys(pins))) {
		indexErr := fmt.Errorf("%w: no peer has applied index %d", errNotRepaired, minIndex)
		if index >= minIndex {
			indexErr = r.buildState(ctx, pins[index], pins)
		}
		if !errors.Is(indexErr, errNotRepaired) {
			return pins[index].applied, indexErr
		}
		// Peers that offer no state may still complete the local one, but do not count as sources.
		if errors.Is(err, errNoStateSource) && !slices.Equal(pins[index].sources, []network.Identity{r.self}) {
			err = indexErr
		}
	}
	return nil, err
}

func (r *Repairer) buildState(ctx context.Context, target *pinnedIndex, pins map[uint64]*pinnedIndex) error {
	state, err := r.store.CreateFetchedState()
	if err != nil {
		return err
	}
	if err = r.copyState(ctx, state, target, r.listOtherIndexes(target, pins)); err == nil {
		err = r.store.PrepareHistory(ctx, state, target.applied, false)
	}
	if failure := errors.Join(state.GetFailure(), state.Close()); failure != nil || err == nil {
		return failure
	}
	return fmt.Errorf("%w: copy the state at index %d: %w", errNotRepaired, target.applied.GetIndex(), err)
}

// listOtherIndexes returns the pins whose differences from target are known.
func (r *Repairer) listOtherIndexes(target *pinnedIndex, pins map[uint64]*pinnedIndex) (others []otherIndex) {
	for _, other := range pins {
		if writes, isKnown := r.listWritesBetween(target.applied, other.applied); isKnown && other != target {
			others = append(others, otherIndex{other, writes})
		}
	}
	return others
}

// copyChunk is copyRange, with the unchanged keys of others if no source of target can read firstKey.
func (r *Repairer) copyChunk(
	ctx context.Context, state *store.State, target *pinnedIndex, others []otherIndex, firstKey []byte,
) (nextKey []byte, isFromOthers bool, err error) {
	nextKey, err = r.copyRange(ctx, state, target, firstKey, nil)
	for position := 0; err != nil && position < len(others); position++ {
		nextKey, err = r.copyUnchangedRange(ctx, state, target, others[position], firstKey)
		isFromOthers = true
	}
	return nextKey, isFromOthers, err
}

// copyState takes each range from the first source that can read it.
func (r *Repairer) copyState(ctx context.Context, state *store.State, target *pinnedIndex, others []otherIndex) error {
	isPlainCopy := slices.Equal(target.sources, []network.Identity{r.self})
	copyChunk := func(firstKey []byte) ([]byte, error) {
		nextKey, isFromOthers, err := r.copyChunk(ctx, state, target, others, firstKey)
		isPlainCopy = isPlainCopy && !isFromOthers
		return nextKey, err
	}
	copyValues := func(request *peerpb.RepairValuesRequest) error { return r.copyValues(ctx, state, request) }
	var hiddenRanges []KeyRange
	for key, hasMore := []byte(nil), true; hasMore; hasMore = len(key) > 0 {
		nextKey, err := copyChunk(key)
		if err != nil {
			hidden, isListed := findKeyRange(r.machine, key)
			if !isListed {
				return fmt.Errorf("read from key %x: %w", key, err)
			}
			hiddenRanges, nextKey, isPlainCopy = append(hiddenRanges, hidden), hidden.Upper, false
		}
		key = nextKey
	}
	if isPlainCopy {
		return errors.New("a plain copy of the local state repairs nothing")
	}
	for _, hidden := range hiddenRanges {
		key, err := copyHiddenRange(state, target.applied, hidden, copyValues)
		for err == nil && len(key) > 0 && bytes.Compare(key, hidden.Upper) < 0 {
			key, err = copyChunk(key)
		}
		if err != nil {
			return fmt.Errorf("read from key %x: %w", hidden.Lower, err)
		}
	}
	return state.WriteMutations(ctx, nil, target.applied)
}

// copyRange copies one chunk, and returns the key at which the next starts. That is empty after the last.
// The chunk ends before endKey, unless that is nil.
func (r *Repairer) copyRange(
	ctx context.Context, state *store.State, pinned *pinnedIndex, firstKey, endKey []byte,
) (nextKey []byte, err error) {
	request := &peerpb.RepairRangeRequest{Index: pinned.applied.GetIndex(), FirstKey: firstKey}
	var fetched peerpb.RepairRange
	for _, source := range pinned.sources {
		if err = r.callSource(ctx, source, transport.KindFetchRange, request, &fetched); err == nil {
			break
		}
	}
	mutations, parseErr := store.ParseMutations(fetched.GetMutations())
	if err := errors.Join(err, parseErr, ctx.Err()); err != nil {
		return nil, err
	}
	if nextKey = fetched.GetNextKey(); endKey != nil && (len(nextKey) == 0 || bytes.Compare(endKey, nextKey) < 0) {
		nextKey = endKey
		mutations = slices.DeleteFunc(mutations, func(m store.Mutation) bool { return bytes.Compare(m.Key, endKey) >= 0 })
	}
	return nextKey, state.WriteMutations(ctx, mutations, nil)
}
