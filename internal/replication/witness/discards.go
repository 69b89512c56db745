package witness

import (
	"context"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
)

// The mark of a discarded set is permanent. So the record names that set before its discard, and every later recovery marks it.

// maxDiscardedRangeCount bounds a record, for rounds and for auctions each. Beyond it, a recovery marks some sets in between too.
const maxDiscardedRangeCount = 32

func mergeDiscardedRounds(own, other []uint64) []uint64 {
	if len(own)+len(other) == 0 {
		return nil
	}
	return encodeRounds(limitRanges(decodeRounds(own).Union(decodeRounds(other)), maxDiscardedRangeCount))
}

// RecordDiscard makes the next confirmation or claim store that rounds may be discarded.
func (c *Client) RecordDiscard(rounds roundset.Set) {
	c.learnRecord(&record{DiscardedRounds: encodeRounds(rounds)})
}

// ConfirmDiscard is RecordDiscard, and returns once both witnesses have synced rounds and this replica's position.
func (c *Client) ConfirmDiscard(ctx context.Context, rounds roundset.Set) error {
	c.RecordDiscard(rounds)
	return c.Confirm(ctx, func() (Decision, error) { return Decision{NeedsConfirmation: true}, nil })
}

// GetDiscardedRounds follows CommitClaim, and returns the sets that any generation may have discarded.
// It uses the keypers' value too, because a registry node below wire level 6 does not merge that field.
func (c *Client) GetDiscardedRounds() roundset.Set {
	return decodeRounds(c.getRecord().GetDiscardedRounds()).Union(decodeRounds(c.positions.record.Get().GetDiscardedRounds()))
}
