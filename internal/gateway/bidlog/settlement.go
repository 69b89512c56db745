package bidlog

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/migrate"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// A close fixes a round's bids, and with them its count and running hash. Its Merkle root needs every bid hash,
// which apply must not read. The leader therefore computes the bid set and settles the round with a command
// of its own. That moves all that the state knows about the round to the archive.

// ErrUnsettled marks a round whose bid set has to be computed from its bids.
var ErrUnsettled = errors.New("the round is not settled")

// findUnsettledRound returns the first round from first on that has bids and is not settled, or 0.
// isReady is false if the migration has yet to copy the round.
func findUnsettledRound(state pebble.Reader, progress *Progress, first network.Round,
) (round network.Round, bidCount uint64, isReady bool, err error) {
	round, bidCount, err = statekv.FindRound(state, prefixBidsExtent, first)
	if err != nil || !progress.hasLegacyRounds() {
		return round, bidCount, true, err
	}
	legacy, legacyCount, err := statekv.FindRound(state, migrate.PrefixRound, first)
	if legacy == 0 || round != 0 && round < legacy {
		return round, bidCount, true, err
	}
	return legacy, legacyCount, legacy <= max(progress.CopiedThrough, progress.ExpiredThrough), err
}

// PlanSettlement returns at most maxCount rounds whose bid sets SettleRounds needs next, in order.
func (l *Log) PlanSettlement(maxCount int) (rounds []network.Round, err error) {
	err = l.viewWithProgress(func(state pebble.Reader, progress *Progress) error {
		first := progress.SettledThrough + 1
		for progress.Format == SegmentFormat && first <= progress.ClosedThrough && len(rounds) < maxCount {
			round, _, isReady, err := findUnsettledRound(state, progress, first)
			if round == 0 || round > progress.ClosedThrough {
				round, isReady = progress.ClosedThrough, true
			}
			if err != nil || !isReady {
				return err
			}
			rounds, first = append(rounds, round), round+1
		}
		return nil
	})
	return rounds, err
}

// SettleRounds commits the bid sets of the rounds that PlanSettlement returned.
func (l *Log) SettleRounds(ctx context.Context, sets []proof.BidSet) error {
	return proposeItems(ctx, l, commandSettle, sets...)
}

// applySettle also settles the empty rounds before set.Round.
func (m *Machine) applySettle(batch *pebble.Batch, set proof.BidSet) error {
	progress := &m.progress
	if progress.Format == LegacyFormat || set.Round <= progress.SettledThrough || set.Round > progress.ClosedThrough {
		return nil
	}
	round, bidCount, isReady, err := findUnsettledRound(batch, progress, progress.SettledThrough+1)
	if round == 0 || round > set.Round {
		round, bidCount, isReady = set.Round, 0, isStorable(set.Round)
	}
	if err != nil || !isReady || round != set.Round || bidCount != set.BidCount {
		return err
	}
	progress.SettledThrough = round
	if err := errors.Join(m.saveLossOffset(batch, round), m.store.FinalizeRound(set)); err != nil || bidCount == 0 {
		return err
	}
	if round <= progress.LegacyThrough {
		err = batch.Delete(statekv.MakeRoundKey(migrate.PrefixRound, round), nil)
	}
	return errors.Join(err,
		batch.Delete(statekv.MakeRoundKey(prefixBidsExtent, round), nil), m.saveExtent(batch, segment.GetArchiveID(round)))
}

// ReadBidSet returns the kept bid set of a settled or expired round, or else ErrUnsettled.
// Its OrderHash is zero if the round had bids and expired in LegacyFormat.
func (l *Log) ReadBidSet(ctx context.Context, round network.Round) (set proof.BidSet, err error) {
	if setkey.IsAuction(round) {
		return l.readExpiredAuctionSet(round)
	}
	err = l.readHistory(func(state pebble.Reader, progress *Progress) (bool, error) {
		switch {
		case round <= progress.SettledThrough:
			return false, nil
		case round > progress.ExpiredThrough:
			return false, ErrUnsettled
		}
		set = proof.ComputeBidSet(round, nil)
		return true, statekv.ReadValue(state, statekv.MakeRoundKey(migrate.PrefixRound, round), 8+hashSize, func(value []byte) {
			set = proof.BidSet{Round: round, BidCount: binary.BigEndian.Uint64(value), Root: network.Hash(value[8:])}
		})
	}, func(store *segment.Store, _ uint64) (err error) {
		set, err = store.ReadBidSet(ctx, round)
		return err
	})
	return set, err
}
