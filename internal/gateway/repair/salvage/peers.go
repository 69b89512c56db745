package salvage

import (
	"context"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// limitToHistory makes the copy's archive segment end where it may start to differ from the history of archive.
func limitToHistory(ctx context.Context, c segment.Copy, archive *segment.DamagedArchive) (segment.Copy, error) {
	id, fork := archive.ID, archive.View.Fork
	// A gateway of the same generation serves only the records of that history.
	if c.Inventory.ForkID == fork.ID {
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
