package transfer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A damaged block hides the older tables under its keys, because it may have held a later value or a deletion
// of any of them. So a range can be unreadable at every replica although each of its values survives at one.
// If the state machine can tell which keys that range has, they are fetched one by one instead.

// maxValueCount of the largest bids fit in one message.
const maxValueCount = 128

// KeyLister is a StateMachine that describes its keys of format 1 to a repair.
// These methods may be called concurrently with the others.
type KeyLister interface {
	// ListKeyRanges returns the ranges whose keys follow from the other keys.
	ListKeyRanges() []KeyRange
	// ListWrites returns spans that include each key which command may set or delete, in any state.
	ListWrites(command []byte) []KeySpan
}

// KeyRange is the keys from Lower to Upper, exclusive.
type KeyRange struct {
	Lower, Upper []byte
	// IsWriteOnce is true if every listed key exists and never had another value.
	IsWriteOnce bool
	// ListKeys visits every key that the range may have, except those from unlistedKey on, if that is not nil.
	// Of state it reads no later KeyRange.
	ListKeys func(state pebble.Reader, visit func(key []byte) error) (unlistedKey []byte, err error)
}

// findKeyRange returns the part of a listed range that starts at key.
func findKeyRange(machine store.StateMachine, key []byte) (KeyRange, bool) {
	if lister, isLister := machine.(KeyLister); isLister {
		for _, listed := range lister.ListKeyRanges() {
			if bytes.Compare(listed.Lower, key) <= 0 && bytes.Compare(key, listed.Upper) < 0 {
				listed.Lower = key
				return listed, true
			}
		}
	}
	return KeyRange{}, false
}

// copyHiddenRange adds the listed keys of hidden to state, which has all that hidden.ListKeys reads.
// copyValues empties the keys of its request.
func copyHiddenRange(
	state *store.State, applied *peerpb.ReplicationAppliedState, hidden KeyRange, copyValues func(*peerpb.RepairValuesRequest) error,
) (unlistedKey []byte, err error) {
	request := newValuesRequest(applied, nil)
	request.IsWriteOnce = hidden.IsWriteOnce
	err = state.View(func(reader pebble.Reader) (err error) {
		unlistedKey, err = hidden.ListKeys(reader, func(key []byte) error {
			if bytes.Compare(key, hidden.Lower) >= 0 {
				request.Keys = append(request.Keys, slices.Clone(key))
			}
			if len(request.Keys) < maxValueCount {
				return nil
			}
			return copyValues(request)
		})
		return err
	})
	if err != nil {
		return nil, err
	}
	return unlistedKey, copyValues(request)
}

func newValuesRequest(applied *peerpb.ReplicationAppliedState, keys [][]byte) *peerpb.RepairValuesRequest {
	request := &peerpb.RepairValuesRequest{Index: applied.GetIndex(), Keys: keys}
	for _, member := range applied.GetMembership().GetMembers() {
		request.RaftIds = append(request.RaftIds, member.GetRaftId())
	}
	return request
}

// copyValues empties request.Keys by taking each from the first replica that can read it.
func (r *Repairer) copyValues(ctx context.Context, state *store.State, request *peerpb.RepairValuesRequest) error {
	_, err := r.copyReadableValues(ctx, state, request, r.group.ListReplicas())
	if err == nil && len(request.Keys) > 0 {
		return errors.Join(fmt.Errorf("no replica has supplied key %x", request.Keys[0]), ctx.Err())
	}
	return err
}

// copyReadableValues leaves the keys in request that none of sources has supplied. callErr is that of the sources that did not answer.
func (r *Repairer) copyReadableValues(
	ctx context.Context, state *store.State, request *peerpb.RepairValuesRequest, sources []network.Identity,
) (callErr, err error) {
	for ; len(request.Keys) > 0 && len(sources) > 0; sources = sources[1:] {
		var response peerpb.RepairValues
		if err := r.callSource(ctx, sources[0], transport.KindFetchValues, request, &response); err != nil {
			callErr = errors.Join(callErr, err)
			continue
		}
		mutations, err := store.ParseMutations(response.GetMutations())
		if err == nil {
			err = state.WriteMutations(ctx, mutations, nil)
		}
		if err != nil {
			return callErr, err
		}
		request.Keys = response.GetUnreadableKeys()
	}
	return callErr, nil
}
