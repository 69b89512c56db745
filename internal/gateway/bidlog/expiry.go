package bidlog

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/migrate"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// ExpiryStep is a round to pass to ExpireRounds, and the number of calls that delete its bids.
type ExpiryStep struct {
	Round        network.Round
	CommandCount uint64
}

// PlanExpiry returns at most maxSteps steps, in order. They finish the deletion of the expired
// rounds, and then expire those up to last that opened more than retentionRounds ago.
func (l *Log) PlanExpiry(retentionRounds uint64, last network.Round, maxSteps int) (steps []ExpiryStep, err error) {
	err = l.viewWithProgress(func(state pebble.Reader, progress *Progress) error {
		// The rounds before first are deleted or planned, and those up to through may be.
		first, through := max(1, progress.PurgeRound), progress.ExpiredThrough
		if progress.Format == SegmentFormat {
			first = through + 1 // The migration finishes the deletion.
		}
		limit, err := findExpiryLimit(state, progress)
		if err != nil {
			return err
		}
		for len(steps) < maxSteps {
			if first > through {
				due, err := findDueRounds(state, progress, first, retentionRounds)
				if through = min(due, limit, last); err != nil || through < first {
					return err
				}
			}
			round, bidCount, err := statekv.FindRound(state, migrate.PrefixRound, max(first, progress.SettledThrough+1))
			switch {
			case err != nil:
				return err
			case round == 0 || round > through:
				round, bidCount = through, 0
			case round == progress.PurgeRound:
				bidCount -= progress.PurgeIndex
			}
			// Only a command that deletes less than a whole batch finds the round's end.
			steps, first = append(steps, ExpiryStep{round, bidCount/migrate.PurgeBatchSize + 1}), round+1
		}
		return nil
	})
	return steps, err
}

// findDueRounds returns a round such that the retention of all from first through it has ended. It may be below first.
func findDueRounds(state pebble.Reader, progress *Progress, first network.Round, retentionRounds uint64) (network.Round, error) {
	// The retention of a round has ended if it opened while the closed round was below deadline.
	deadline := progress.ClosedThrough - min(progress.ClosedThrough, network.Round(retentionRounds))
	var through network.Round
	if progress.Format == SegmentFormat && deadline > timelyOpeningRounds {
		through = deadline - timelyOpeningRounds - 1
	}
	err := statekv.ScanRange(state, statekv.MakeRoundKey(prefixOpened, first), []byte{prefixOpened + 1}, func(key, value []byte) (bool, error) {
		switch {
		case len(value) < 8:
			return false, fmt.Errorf("value has %d bytes, expected at least 8", len(value))
		case len(value) >= 16 && first < statekv.DecodeRound(value[8:]):
			through = min(through, statekv.DecodeRound(value[8:])-1)
		case statekv.DecodeRound(value) < deadline:
			through = statekv.DecodeRound(key[1:])
		default:
			through = 0
		}
		return false, nil
	})
	return through, err
}

// findExpiryLimit returns the last round that may expire: it has opened, every consumer has passed it, and no bid set up to it would be lost.
// The command itself keeps the root of a round whose bids are in the state database.
func findExpiryLimit(state pebble.Reader, progress *Progress) (network.Round, error) {
	consumed, err := findConsumedRound(state)
	if err != nil {
		return 0, err
	}
	limit, lower := min(progress.OpenedThrough, consumed), statekv.MakeRoundKey(prefixBidsExtent, progress.SettledThrough+1)
	err = statekv.ScanRange(state, lower, []byte{prefixBidsExtent + 1}, func(key, _ []byte) (bool, error) {
		legacyCount, err := readLegacyCount(state, progress, statekv.DecodeRound(key[1:]))
		if legacyCount == 0 {
			limit = min(limit, statekv.DecodeRound(key[1:])-1)
		}
		return legacyCount > 0, err
	})
	return limit, err
}

func (m *Machine) applyExpire(batch *pebble.Batch, item expireItem) error {
	limit, err := findExpiryLimit(batch, &m.progress)
	if err != nil {
		return err
	}
	if item.Through > m.progress.ExpiredThrough && item.Through <= limit {
		if err := m.markExpired(batch, item); err != nil {
			return err
		}
	}
	return m.purgeBids(batch)
}

func (m *Machine) markExpired(batch *pebble.Batch, item expireItem) error {
	first := m.progress.ExpiredThrough + 1
	round, bidCount, err := statekv.FindRound(batch, migrate.PrefixRound, max(first, m.progress.SettledThrough+1))
	if err != nil || (round != 0 && round < item.Through) {
		return err // The command has no root for that earlier round.
	}
	if round == item.Through {
		if err := batch.Set(statekv.MakeRoundKey(migrate.PrefixRound, round), append(statekv.AppendUint64(nil, bidCount), item.Root[:]...), nil); err != nil {
			return err
		}
	}
	m.progress.ExpiredThrough = item.Through
	m.store.Expire(item.Through)
	if err := expireSessionHistory(batch, first, item.Through); err != nil {
		return err
	}
	return statekv.ScanRange(batch, statekv.MakeRoundKey(prefixOpened, first), statekv.MakeRoundKey(prefixOpened, item.Through+1), func(key, _ []byte) (bool, error) {
		return true, batch.Delete(key, nil)
	})
}

type expireItem struct {
	Through network.Round
	Root    network.Hash
}

// ExpireRounds ends the retention of the rounds up to through, which PlanExpiry
// returned, and keeps root as that round's Merkle root. Each call also deletes a
// bounded number of expired bids, and does only that if through has expired.
func (l *Log) ExpireRounds(ctx context.Context, through network.Round, root network.Hash) error {
	return proposeItems(ctx, l, commandExpire, expireItem{through, root})
}
