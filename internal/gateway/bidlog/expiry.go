package bidlog

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// purgeBatchSize bounds the bids that one command deletes, and so the time by which it delays acknowledgements.
const purgeBatchSize = 256

// findRound returns the first round from first on that has a key under prefix, with the integer
// that starts its value. The round is 0 if there is none.
func findRound(state pebble.Reader, prefix byte, first network.Round) (round network.Round, number uint64, err error) {
	err = scanRange(state, makeRoundKey(prefix, first), []byte{prefix + 1}, func(key, value []byte) (bool, error) {
		if len(value) < 8 {
			return false, fmt.Errorf("value has %d bytes, expected at least 8", len(value))
		}
		round, number = decodeRound(key[1:]), binary.BigEndian.Uint64(value)
		return false, nil
	})
	return round, number, err
}

// ExpiryStep is a round to pass to ExpireRounds, and the number of calls that delete its bids.
type ExpiryStep struct {
	Round        network.Round
	CommandCount uint64
}

// PlanExpiry returns at most maxSteps steps, in order. They finish the deletion of the expired
// rounds, and then expire those that opened more than retentionRounds ago.
func (l *Log) PlanExpiry(retentionRounds uint64, maxSteps int) (steps []ExpiryStep, err error) {
	err = l.viewWithProgress(func(state pebble.Reader, progress *Progress) error {
		// The rounds before first are deleted or planned, and those up to through may be.
		first, through := max(1, progress.PurgeRound), progress.ExpiredThrough
		for len(steps) < maxSteps {
			if first > through {
				opened, openedAt, err := findRound(state, prefixOpened, first)
				if err != nil || opened == 0 || openedAt+retentionRounds >= uint64(progress.ClosedThrough) {
					return err
				}
				through = opened
			}
			round, bidCount, err := findRound(state, prefixRound, first)
			switch {
			case err != nil:
				return err
			case round == 0 || round > through:
				round, bidCount = through, 0
			case round == progress.PurgeRound:
				bidCount -= progress.PurgeIndex
			}
			// Only a command that deletes less than a whole batch finds the round's end.
			steps, first = append(steps, ExpiryStep{round, bidCount/purgeBatchSize + 1}), round+1
		}
		return nil
	})
	return steps, err
}

func (m *Machine) applyExpire(batch *pebble.Batch, item expireItem) error {
	if item.Through > m.progress.ExpiredThrough && item.Through <= m.progress.OpenedThrough {
		if err := m.markExpired(batch, item); err != nil {
			return err
		}
	}
	return m.purgeBids(batch)
}

func (m *Machine) markExpired(batch *pebble.Batch, item expireItem) error {
	first := m.progress.ExpiredThrough + 1
	round, bidCount, err := findRound(batch, prefixRound, first)
	if err != nil || (round != 0 && round < item.Through) {
		return err // The command has no root for that earlier round.
	}
	if round == item.Through {
		if err := batch.Set(makeRoundKey(prefixRound, round), append(appendUint64(nil, bidCount), item.Root[:]...), nil); err != nil {
			return err
		}
	}
	m.progress.ExpiredThrough = item.Through
	return scanRange(batch, makeRoundKey(prefixOpened, first), makeRoundKey(prefixOpened, item.Through+1), func(key, _ []byte) (bool, error) {
		return true, batch.Delete(key, nil)
	})
}

// purgeBids deletes the oldest expired bids. It resumes from a stored position, so it never scans tombstones.
func (m *Machine) purgeBids(batch *pebble.Batch) error {
	progress, remaining := &m.progress, purgeBatchSize
	if progress.PurgeRound > progress.ExpiredThrough {
		return nil
	}
	end := progress.ExpiredThrough + 1
	err := scanRange(batch, makeBidKey(prefixHeader, progress.PurgeRound, progress.PurgeIndex), makeRoundKey(prefixHeader, end), func(key, value []byte) (bool, error) {
		var header Header
		if err := decodeHeader(key, value, &header); err != nil {
			return false, err
		}
		round := decodeRound(key[1:])
		progress.PurgeRound, progress.PurgeIndex = round, header.Index+1
		remaining--
		if header.Index >= firstReservedIndex {
			if err := batch.Delete(makeReservedKey(round, header.Trader), nil); err != nil {
				return false, err
			}
		}
		return remaining > 0, errors.Join(
			batch.Delete(makeIDKey(header.Trader, header.ID), nil),
			batch.Delete(makeBidKey(prefixBody, round, header.Index), nil),
			batch.Delete(key, nil))
	})
	if remaining > 0 {
		progress.PurgeRound, progress.PurgeIndex = end, 0
	}
	return err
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
