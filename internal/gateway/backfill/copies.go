package backfill

import (
	"context"
	"errors"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidstore"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func (s *Service) serveRaw(request chunkRequest, read bidstore.RawReader) ([]byte, error) {
	if request.MaxBytes == 0 || request.MaxBytes > bidstore.MaxChunkSize {
		return nil, fmt.Errorf("raw request has MaxBytes %d, expected 1 to %d", request.MaxBytes, bidstore.MaxChunkSize)
	}
	if last := request.Offset + uint64(request.MaxBytes) - 1; !s.store.IsApplied(request.ID, last) && s.group.HasUnappliedEntries() {
		return nil, fmt.Errorf("%s: offset %d may be in log entries that are not applied yet", request.ID, last)
	}
	return read(context.Background(), request.ID, request.Offset, int(request.MaxBytes))
}

func (s *Service) newRawReader(peer network.Identity) bidstore.RawReader {
	return s.newMarkedReader(peer, rawMarker)
}

func (s *Service) newStrictReader(peer network.Identity) bidstore.RawReader {
	return s.newMarkedReader(peer, strictMarker)
}

func (s *Service) newMarkedReader(peer network.Identity, marker byte) bidstore.RawReader {
	return func(ctx context.Context, id bidstore.SegmentID, offset uint64, maxBytes int) ([]byte, error) {
		data, err := s.callSource(ctx, peer, chunkRequest{id, offset, uint32(maxBytes)}, marker)
		if err != nil {
			return nil, fmt.Errorf("read %s at the gateway %s: %w", id, peer, err)
		}
		return data, nil
	}
}

// ignoreRefusals takes a peer's refusal for the end of its copy. Entries that nobody knows to be committed stay unapplied for good.
func ignoreRefusals(read bidstore.RawReader) bidstore.RawReader {
	return func(ctx context.Context, id bidstore.SegmentID, offset uint64, maxBytes int) ([]byte, error) {
		data, err := read(ctx, id, offset, maxBytes)
		if _, isRefusal := errors.AsType[transport.RemoteError](err); isRefusal {
			return nil, nil
		}
		return data, err
	}
}

// listCopies returns the peers for a salvage of id. Unless ignoreUnreachable is set, it fails if one cannot take part.
func (s *Service) listCopies(ctx context.Context, id bidstore.SegmentID, ignoreUnreachable bool) (copies []bidstore.Copy, err error) {
	fetchCopy := func(ctx context.Context, peer network.Identity) (source bidstore.Copy, err error) {
		source.Read, source.ReadStrictly = s.newRawReader(peer), s.newStrictReader(peer)
		if _, err := source.Read(ctx, id, 0, 1); err != nil {
			return source, err
		}
		if ignoreUnreachable {
			source.Read = ignoreRefusals(source.Read)
		}
		data, err := s.config.Mesh.Call(ctx, peer, transport.KindFetchInventory, nil)
		if err == nil {
			source.Inventory, err = bidstore.ParseInventory(data)
		}
		return source, err
	}
	ctx, cancel := context.WithTimeout(ctx, inventoryTimeout)
	defer cancel()
	for result := range transport.CallAll(ctx, s.listPeers(), fetchCopy) {
		if result.Err == nil {
			copies = append(copies, result.Value)
		} else if !ignoreUnreachable {
			return nil, &noCopyError{[]network.Identity{result.Peer}, result.Err}
		}
	}
	return copies, nil
}
