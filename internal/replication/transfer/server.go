package transfer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// repairServer serves what a store can still read to repairers, including the local one.
type repairServer struct {
	store     *store.Store
	chunkSize int
	isStalled *atomic.Bool
}

// Handler answers one kind of repair request.
type Handler = func(ctx context.Context, request []byte) ([]byte, error)

func (s repairServer) listHandlers() map[transport.Kind]Handler {
	return map[transport.Kind]Handler{
		transport.KindPinState:     newRepairHandler(s.pinState),
		transport.KindFetchRange:   newRepairHandler(s.readPinnedRange),
		transport.KindFetchValues:  newRepairHandler(s.readValues),
		transport.KindFetchEntries: newRepairHandler(s.readEntries),
	}
}

func newRepairHandler[Request, Response proto.Message](
	handle func(context.Context, Request) (Response, error),
) Handler {
	return func(ctx context.Context, data []byte) ([]byte, error) {
		var request Request
		request = request.ProtoReflect().New().Interface().(Request)
		if err := proto.Unmarshal(data, request); err != nil {
			return nil, err
		}
		response, err := handle(ctx, request)
		if err != nil {
			return nil, err
		}
		return peerpb.MustMarshal(response), nil
	}
}

func (s repairServer) pinState(
	ctx context.Context, request *peerpb.RepairPinRequest,
) (applied *peerpb.ReplicationAppliedState, err error) {
	err = s.store.UseState(func(state *store.State) error {
		applied, err = state.PinIndex(ctx, request.GetIndex())
		return err
	})
	return applied, err
}

func (s repairServer) readPinnedRange(
	_ context.Context, request *peerpb.RepairRangeRequest,
) (result *peerpb.RepairRange, err error) {
	err = s.store.UseState(func(state *store.State) error {
		result, err = store.ReadRange(state.GetPin(request.GetIndex()), request.GetFirstKey(), s.chunkSize)
		return state.CheckRead(err)
	})
	return result, err
}

func (s repairServer) readValues(_ context.Context, request *peerpb.RepairValuesRequest) (*peerpb.RepairValues, error) {
	if count := len(request.GetKeys()); count > maxValueCount {
		return nil, fmt.Errorf("request has %d keys, limit %d", count, maxValueCount)
	}
	response := &peerpb.RepairValues{}
	for _, key := range request.GetKeys() {
		err := s.store.UseState(func(state *store.State) error {
			value, err := state.GetPin(request.GetIndex()).ReadValue(key, request.GetRaftIds())
			if err == nil {
				response.Mutations = store.AppendMutation(response.Mutations, key, value)
			}
			return state.CheckRead(err)
		})
		if err != nil && !errors.Is(err, pebble.ErrNotFound) {
			response.UnreadableKeys = append(response.UnreadableKeys, key)
		}
	}
	// The Raft ID shows that these files and the requester's state belong to one group.
	metadata := s.store.ReadLogMetadata()
	if len(response.UnreadableKeys) == 0 || !request.GetIsWriteOnce() || !slices.Contains(request.GetRaftIds(), metadata.RaftID) {
		return response, nil
	}
	values, err := s.store.FindTableValues(metadata.StateNumber, response.UnreadableKeys)
	response.UnreadableKeys = slices.DeleteFunc(response.UnreadableKeys, func(key []byte) bool {
		value, isFound := values[string(key)]
		if isFound {
			response.Mutations = store.AppendMutation(response.Mutations, key, value)
		}
		return isFound
	})
	return response, err
}

func (s repairServer) readEntries(_ context.Context, request *peerpb.RepairEntriesRequest) (*peerpb.RepairEntries, error) {
	if own, other := s.store.ReadApplied().GetMembership().GetGroupId(), request.GetGroupId(); own != 0 && other != 0 &&
		own != other {
		return nil, fmt.Errorf("the log belongs to group %x, not to %x", own, other)
	}
	runs, release := s.store.AcquireLogRuns()
	defer release()
	if len(runs) == 0 {
		return nil, store.ErrUnavailable
	}
	response := &peerpb.RepairEntries{IsStalled: s.isStalled.Load()}
	for _, run := range slices.Backward(runs) {
		index := request.GetIndex()
		if request.GetTerm() != 0 {
			// Entries of one term come from one leader's log, so the preceding entry may show the match too.
			if index--; !run.HasEntry(index+1, request.GetTerm()) && !run.HasEntry(index, request.GetTerm()) {
				continue
			}
		}
		_, last := run.GetBounds()
		for size := 0; index <= last.Index && index >= max(1, request.GetFirstIndex()) &&
			size < s.chunkSize; index-- {
			entries, err := run.Entries(index, index+1, 0)
			if err != nil {
				break // The run starts here, or the entry is damaged.
			}
			response.Entries, size = append(response.Entries, peerpb.MustMarshal(entries[0])), size+proto.Size(entries[0])
		}
		if len(response.Entries) > 0 {
			break
		}
	}
	return response, nil
}
