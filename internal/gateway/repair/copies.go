package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func (s *Repairer) serveRaw(request chunkRequest, marker byte) ([]byte, error) {
	if request.MaxBytes == 0 || request.MaxBytes > segment.MaxChunkSize {
		return nil, fmt.Errorf("raw request has MaxBytes %d, expected 1 to %d", request.MaxBytes, segment.MaxChunkSize)
	}
	if last := request.Offset + uint64(request.MaxBytes) - 1; marker != appliedMarker && !s.store.IsApplied(request.ID, last) && s.group.HasUnappliedEntries() {
		return nil, fmt.Errorf("%s: offset %d may be in log entries that are not applied yet", request.ID, last)
	}
	read := s.store.ReadRaw
	if marker == strictMarker {
		read = s.store.ReadRawStrictly
	}
	return read(context.Background(), request.ID, request.Offset, int(request.MaxBytes))
}

func (s *Repairer) newRawReader(peer network.Identity) segment.RawReader {
	return s.newMarkedReader(peer, rawMarker)
}

func (s *Repairer) newStrictReader(peer network.Identity) segment.RawReader {
	return s.newMarkedReader(peer, strictMarker)
}

func (s *Repairer) newMarkedReader(peer network.Identity, marker byte) segment.RawReader {
	return func(ctx context.Context, id segment.ID, offset uint64, maxBytes int) ([]byte, error) {
		data, err := s.callSource(ctx, peer, chunkRequest{id, offset, uint32(maxBytes)}, marker)
		if _, isRefusal := errors.AsType[transport.RemoteError](err); isRefusal {
			return nil, fmt.Errorf("read %s at the gateway %s: %w", id, peer, err)
		} else if err != nil {
			return nil, newUnreachableError(peer, err)
		}
		return data, nil
	}
}

func newUnreachableError(peer network.Identity, cause error) error {
	if IsSourceUnreachable(cause) {
		return cause
	}
	return &noCopyError{unreachable: []network.Identity{peer}, lastCause: cause}
}

// checkReadable fails if a read error, here or at a gateway that has answered, may hide the record that failure is about.
func (s *Repairer) checkReadable(ctx context.Context, id segment.ID, failure *noCopyError) error {
	_, err := s.store.ReadRawStrictly(ctx, id, failure.offset, damagedRangeSize)
	for _, peer := range s.listPeers() {
		if err == nil && !slices.Contains(failure.unreachable, peer) {
			_, err = s.newStrictReader(peer)(ctx, id, failure.offset, damagedRangeSize)
		}
	}
	return err
}

// newAppliedReader reads what peer has applied if it refuses a read. Entries that nobody knows to be committed stay unapplied for good.
func (s *Repairer) newAppliedReader(peer network.Identity) segment.RawReader {
	return func(ctx context.Context, id segment.ID, offset uint64, maxBytes int) ([]byte, error) {
		data, err := s.newRawReader(peer)(ctx, id, offset, maxBytes)
		if _, isRefusal := errors.AsType[transport.RemoteError](err); !isRefusal {
			return data, err
		}
		if data, appliedErr := s.newMarkedReader(peer, appliedMarker)(ctx, id, offset, maxBytes); appliedErr == nil {
			return data, nil
		}
		return nil, fmt.Errorf("%w; stop that gateway to go on without it", err)
	}
}

// listCopies returns the peers for a salvage of id. Unless ignoreUnreachable is set, it fails if one cannot take part.
func (s *Repairer) listCopies(ctx context.Context, id segment.ID, ignoreUnreachable bool) (copies []segment.Copy, err error) {
	fetchCopy := func(ctx context.Context, peer network.Identity) (source segment.Copy, err error) {
		source.Read, source.ReadStrictly = s.newRawReader(peer), s.newStrictReader(peer)
		if ignoreUnreachable {
			source.Read = s.newAppliedReader(peer)
		}
		if _, err := source.Read(ctx, id, 0, 1); err != nil {
			return source, err
		}
		data, err := s.config.Mesh.Call(ctx, peer, transport.KindFetchInventory, nil)
		if err == nil {
			source.Inventory, err = segment.ParseInventory(data)
		}
		return source, err
	}
	ctx, cancel := context.WithTimeout(ctx, inventoryTimeout)
	defer cancel()
	for result := range transport.CallAll(ctx, s.listPeers(), fetchCopy) {
		if result.Err == nil {
			copies = append(copies, result.Value)
		} else if !ignoreUnreachable {
			return nil, newUnreachableError(result.Peer, result.Err)
		}
	}
	return copies, nil
}
