package salvage

import (
	"context"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// isOfHistory reports whether the copy serves only the records of archive's history.
func isOfHistory(c segment.Copy, archive *segment.DamagedArchive) bool {
	id, fork := archive.ID, archive.View.Fork
	// A gateway either applies its own divergence, or must have verified the segment by its running hash.
	return c.Inventory.ForkID == fork.ID && (!c.HasNoDivergence || fork.ID == 0 || c.Inventory.HasVerified(fork, id, archive.Extent))
}

// checkOutdatedPeers fails if a peer of archive's generation has a record within gaps that is excluded only because of the peer's version.
// That record may well be the current history's only copy.
func checkOutdatedPeers(ctx context.Context, archive *segment.DamagedArchive, peers []segment.Copy, gaps []gap) error {
	id, fork := archive.ID, archive.View.Fork
	for _, peer := range peers {
		if peer.Inventory.ForkID != fork.ID || isOfHistory(peer, archive) {
			continue
		}
		for _, lost := range gaps {
			if data, err := segment.ReadRawRange(ctx, peer.ReadStrictly, id, lost.offset, lost.size); err != nil {
				return err
			} else if segment.HasOriginalRecord(id, lost.offset, data) {
				return ErrOutdatedPeer
			}
		}
	}
	return nil
}

// limitToHistory makes the copy's archive segment end where it may start to differ from the history of archive.
func limitToHistory(ctx context.Context, c segment.Copy, archive *segment.DamagedArchive) (segment.Copy, error) {
	id, fork := archive.ID, archive.View.Fork
	if isOfHistory(c, archive) {
		return c, nil
	}
	var commonThrough network.Round
	// A gateway that has rejoined may have missed several recoveries, unless there was only one.
	if forkID := c.Inventory.ForkID; fork.ID != 0 && (forkID == fork.PreviousID || forkID == fork.ID && fork.PreviousID == 0) {
		commonThrough = min(c.Inventory.SettledThrough, fork.SettledThrough)
	}
	size, err := segment.MeasureCommonSize(ctx, c.Read, id, commonThrough)
	limit := func(read segment.RawReader) segment.RawReader {
		return func(ctx context.Context, requested segment.ID, offset uint64, maxBytes int) ([]byte, error) {
			if requested == id {
				return segment.ReadBefore(ctx, read, id, offset, maxBytes, size)
			}
			return read(ctx, requested, offset, maxBytes)
		}
	}
	c.Read, c.ReadStrictly = limit(c.Read), limit(c.ReadStrictly)
	return c, err
}
