package repair

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// serveBatch takes the bytes after batchMarker.
func (s *Repairer) serveBatch(data []byte) ([]byte, error) {
	rounds := make([]segment.RoundSize, len(data)/binary.Size(segment.RoundSize{}))
	if size, err := binary.Decode(data, binary.BigEndian, rounds); err != nil || size != len(data) {
		return nil, fmt.Errorf("batch request has %d bytes, expected a multiple of %d", len(data), binary.Size(segment.RoundSize{}))
	}
	return s.store.ReadRounds(rounds)
}

func (s *Repairer) listBatchSources() []network.Identity {
	return slices.DeleteFunc(s.listPeers(), func(peer network.Identity) bool { return s.config.Mesh.GetWireLevel(peer) == 0 })
}

// fetchBatch asks one member after another for the rounds that are still pending. It reports no failure,
// because the caller goes on to fetch each remaining round by itself, which can also combine damaged copies.
func (s *Repairer) fetchBatch(ctx context.Context, batch *segment.Batch) {
	candidates := s.listBatchSources()
	for pending := batch.ListPending(); len(pending) > 0 && len(candidates) > 0 && ctx.Err() == nil; pending = batch.ListPending() {
		source, _ := s.sources.acquire(candidates)
		candidates = slices.DeleteFunc(candidates, func(other network.Identity) bool { return other == source })
		request, _ := binary.Append([]byte{batchMarker}, binary.BigEndian, pending) // The type has a fixed size.
		start := time.Now()
		data, _ := s.callSource(ctx, source, chunkRequest{ID: segment.GetBidsID(pending[0].Round)}, request...)
		s.sources.release(source, len(data) > 0, time.Since(start))
		s.fetchedBytes.Add(float64(len(data)))
		if err := batch.WriteVerified(data); err != nil {
			s.config.Log.Debug("batch of rounds not written", "error", err)
			return
		}
	}
}
