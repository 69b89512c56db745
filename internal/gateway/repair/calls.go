package repair

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	inventoryTimeout = 3 * time.Second
	chunkTimeout     = 30 * time.Second
	// damagedRangeSize is what a repair fetches first. It holds the largest record.
	damagedRangeSize = 64 << 10
)

// noCopyError means that no other member has supplied a record.
type noCopyError struct {
	// unreachable holds the members that have not answered that they lack it.
	unreachable []network.Identity
	lastCause   error
	// offset is that of the record.
	offset uint64
}

func (e *noCopyError) Error() string {
	if len(e.unreachable) == 0 {
		return segment.ErrNoCopy.Error()
	}
	return fmt.Sprintf("only the gateways %v may have an intact copy: %v", e.unreachable, e.lastCause)
}

func (e *noCopyError) Is(target error) bool {
	return target == segment.ErrNoCopy && len(e.unreachable) == 0
}

// merge adds the failure of another attempt. It returns err if that says nothing about the peers' copies.
func (e *noCopyError) merge(err error) error {
	if other, isNoCopy := errors.AsType[*noCopyError](err); isNoCopy {
		e.unreachable, e.lastCause = append(e.unreachable, other.unreachable...), cmp.Or(other.lastCause, e.lastCause)
		e.offset = max(e.offset, other.offset)
	} else if !errors.Is(err, segment.ErrHashMismatch) {
		return err
	}
	return nil
}

// IsSourceUnreachable reports whether err names a gateway that may have a copy but has not answered.
func IsSourceUnreachable(err error) bool {
	noCopy, isNoCopy := errors.AsType[*noCopyError](err)
	return isNoCopy && len(noCopy.unreachable) > 0
}

// isLostAtAll reports whether err shows that none of voters has a copy.
func isLostAtAll(err error, voters []network.Identity) bool {
	noCopy, isNoCopy := errors.AsType[*noCopyError](err)
	return isNoCopy && !slices.ContainsFunc(voters, func(voter network.Identity) bool {
		return slices.Contains(noCopy.unreachable, voter)
	})
}

// chunkRequest is answered with the result of Store.ReadChunk, or with nothing if the gateway has no intact copy.
type chunkRequest struct {
	ID       segment.ID
	Offset   uint64
	MaxBytes uint32
}

// A marker follows a chunkRequest to select another answer.
const (
	// rawMarker selects Store.ReadRaw. The gateway refuses a range that its unapplied log entries may write.
	rawMarker = iota + 1
	// salvagedBidSetMarker selects Store.ReadSalvagedBidSet.
	salvagedBidSetMarker
	// strictMarker is rawMarker for Store.ReadRawStrictly.
	strictMarker
	// appliedMarker is rawMarker without the refusal.
	appliedMarker
	// batchMarker selects Store.ReadRounds, whose argument follows it.
	batchMarker
)

func (s *Repairer) handleCall(kind transport.Kind, serve func(request []byte) ([]byte, error)) {
	s.config.Mesh.HandleCall(kind, func(_ context.Context, from network.Identity, request []byte) ([]byte, error) {
		if err := s.group.CheckMember(from); err != nil {
			return nil, err
		}
		return serve(request)
	})
}

func (s *Repairer) serveInventory([]byte) ([]byte, error) {
	if err := s.store.Sync(); err != nil {
		return nil, err
	}
	return s.store.GetInventory().Encode(), nil
}

func (s *Repairer) serveChunk(data []byte) ([]byte, error) {
	var request chunkRequest
	var marker byte
	if size := binary.Size(request); len(data) > size && data[size] == batchMarker {
		return s.serveBatch(data[size+1:])
	} else if len(data) == size+1 && rawMarker <= data[size] && data[size] <= appliedMarker {
		data, marker = data[:size], data[size]
	}
	if size, err := binary.Decode(data, binary.BigEndian, &request); err != nil || size != len(data) {
		return nil, fmt.Errorf("chunk request has %d bytes, expected %d", len(data), binary.Size(request))
	}
	switch marker {
	case rawMarker, strictMarker, appliedMarker:
		return s.serveRaw(request, marker)
	case salvagedBidSetMarker:
		return s.store.ReadSalvagedBidSet(context.Background(), request.ID.Round)
	}
	// This precedes the read, during which the entries may be applied.
	mayBeInLog := !s.store.IsApplied(request.ID, request.Offset) && s.group.HasUnappliedEntries()
	chunk, err := s.store.ReadChunk(request.ID, request.Offset, int(request.MaxBytes))
	switch {
	case !datadir.IsLost(err):
		return chunk, err
	case mayBeInLog:
		return nil, fmt.Errorf("%s: offset %d may be in log entries that are not applied yet", request.ID, request.Offset)
	}
	return nil, nil
}

// fetchInventories yields, as they arrive, what each of gateways has synced by a time after the call.
func (s *Repairer) fetchInventories(ctx context.Context, gateways []network.Identity) iter.Seq[segment.Inventory] {
	fetchInventory := func(ctx context.Context, gateway network.Identity) ([]byte, error) {
		if gateway == s.config.Self {
			return s.serveInventory(nil)
		}
		return s.config.Mesh.Call(ctx, gateway, transport.KindFetchInventory, nil)
	}
	return func(yield func(segment.Inventory) bool) {
		ctx, cancel := context.WithTimeout(ctx, inventoryTimeout)
		defer cancel()
		for result := range transport.CallAll(ctx, gateways, fetchInventory) {
			// After an error the response is empty, which is no inventory.
			if inventory, err := segment.ParseInventory(result.Value); err == nil && !yield(inventory) {
				return
			}
		}
	}
}

// newFetch returns the function with which one repair of a segment reads from the other members.
func (s *Repairer) newFetch(id segment.ID) segment.Fetch {
	return s.newFetchFrom(id, s.listPeers)
}

// AddExtraSources makes repairs and salvages also read from sources, until RemoveExtraSources. Their copies never count as a member's,
// so FindLost fetches them.
func (s *Repairer) AddExtraSources(sources []network.Identity) { s.extraSources.Store(&sources) }

// RemoveExtraSources reverts AddExtraSources.
func (s *Repairer) RemoveExtraSources() { s.extraSources.Store(nil) }

func (s *Repairer) listPeers() []network.Identity {
	peers := s.group.ListReplicas()
	if sources := s.extraSources.Load(); sources != nil {
		for _, source := range *sources {
			if !slices.Contains(peers, source) {
				peers = append(peers, source)
			}
		}
	}
	return slices.DeleteFunc(peers, func(member network.Identity) bool { return member == s.config.Self })
}

// runRepair repeats a repair with each peer alone, if some peer may have supplied the records of another generation.
// A peer whose records do not match the running hash has no copy.
func (s *Repairer) runRepair(id segment.ID, fetch segment.Fetch, repair func(segment.Fetch) error) error {
	err := repair(fetch)
	if !errors.Is(err, segment.ErrNotReplaced) {
		return err
	}
	failure := &noCopyError{}
	otherErr := failure.merge(err)
	for _, peer := range s.listPeers() {
		if slices.Contains(failure.unreachable, peer) {
			continue
		}
		if err = repair(s.newFetchFrom(id, func() []network.Identity { return []network.Identity{peer} })); err == nil {
			return nil
		}
		otherErr = cmp.Or(otherErr, failure.merge(err))
	}
	return cmp.Or(otherErr, fmt.Errorf("repair %s: %w", id, failure))
}

func (s *Repairer) newFetchFrom(id segment.ID, listSources func() []network.Identity) segment.Fetch {
	var previousEnd uint64
	return func(ctx context.Context, offset uint64, maxBytes int) ([]byte, error) {
		if offset != previousEnd {
			// Intact records precede this range, so it is probably short.
			maxBytes = min(maxBytes, damagedRangeSize)
		}
		chunk, err := s.fetchChunk(ctx, listSources(), chunkRequest{id, offset, uint32(maxBytes)})
		previousEnd = offset + uint64(len(chunk))
		s.fetchedBytes.Add(float64(len(chunk)))
		return chunk, err
	}
}

// fetchChunk asks one member after another. A member need not hold the whole segment.
func (s *Repairer) fetchChunk(ctx context.Context, candidates []network.Identity, request chunkRequest) ([]byte, error) {
	failure := &noCopyError{offset: request.Offset}
	var damaged []segment.RawReader
	for len(candidates) > 0 && ctx.Err() == nil {
		source, chunkSize := s.sources.acquire(candidates)
		candidates = slices.DeleteFunc(candidates, func(other network.Identity) bool { return other == source })
		start := time.Now()
		chunk, err := s.callSource(ctx, source, chunkRequest{request.ID, request.Offset, min(request.MaxBytes, chunkSize)})
		if s.sources.release(source, len(chunk) > 0, time.Since(start)); err != nil {
			failure.unreachable, failure.lastCause = append(failure.unreachable, source), err
		} else if len(chunk) > 0 {
			return chunk, nil
		} else {
			damaged = append(damaged, s.newRawReader(source))
		}
	}
	if record := s.store.CombineRecord(ctx, request.ID, request.Offset, int(request.MaxBytes), damaged); record != nil {
		return record, nil
	}
	return nil, cmp.Or[error](ctx.Err(), failure)
}

func (s *Repairer) callSource(ctx context.Context, source network.Identity, request chunkRequest, suffix ...byte) ([]byte, error) {
	encoded, err := binary.Append(nil, binary.BigEndian, request)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, chunkTimeout)
	defer cancel()
	return s.config.Mesh.Call(ctx, source, transport.KindFetchHistory, append(encoded, suffix...))
}
