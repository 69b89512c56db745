package bidlog

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment/idindex"
)

// The migration moves what LegacyFormat stored to segments, oldest first. It consists of replicated commands, so a
// power loss replays it like any other, and each is small enough to run between two batches of live bids. A closed
// round is copied, then settled, which makes readers use the segment, and then purged from the state database.

const (
	// One command copies at most purgeBatchSize bids or migrationBatchBytes, and as many bytes of attestations.
	migrationBatchBytes = 256 << 10
	// Each round costs a few seeks, however small it is.
	migrationBatchRounds = 64
)

// ActivateFormat changes the format at the current log index. It moves no data.
// The group's formats above SegmentFormat only add commands, so they leave Progress.Format as it is.
func (m *Machine) ActivateFormat(batch *pebble.Batch, format uint32) error {
	if min(uint64(format), SegmentFormat) <= m.progress.Format {
		return nil
	}
	progress := &m.progress
	iterator, err := batch.NewIter(&pebble.IterOptions{LowerBound: []byte{prefixRound}, UpperBound: []byte{prefixRound + 1}})
	if err != nil {
		return err
	}
	if iterator.Last() {
		progress.LegacyThrough = decodeRound(iterator.Key()[1:])
	}
	progress.Format = SegmentFormat
	m.initializeCutoff()
	progress.LegacyAttestationsFrom, _, err = findRound(batch, prefixAttestations, 1)
	clear(m.openRounds)
	return errors.Join(err, iterator.Close(), writeProgress(batch, *progress))
}

// IsMigrating reports whether the state database still holds history of LegacyFormat, after the activation.
func (p Progress) IsMigrating() bool { return p.LegacyThrough > 0 || p.LegacyAttestationsFrom > 0 }

// CanMigrate reports whether Migrate would make progress. Open rounds have to close first, and copied ones to settle.
func (p Progress) CanMigrate(mayCopy bool) bool {
	canPurge := p.LegacyThrough > 0 &&
		(p.PurgeRound <= max(p.ExpiredThrough, p.SettledThrough) || p.LegacyThrough <= p.SettledThrough)
	return canPurge || mayCopy && (p.LegacyAttestationsFrom > 0 || p.CopiedThrough < min(p.ClosedThrough, p.LegacyThrough))
}

// Migrate commits one step of the migration. Without mayCopy, the step only frees space.
func (l *Log) Migrate(ctx context.Context, mayCopy bool) error {
	return proposeItems(ctx, l, commandMigrate, mayCopy)
}

func (m *Machine) applyMigrate(batch *pebble.Batch, mayCopy bool) error {
	progress := &m.progress
	if !progress.IsMigrating() {
		return nil
	}
	if err := m.purgeBids(batch); err != nil {
		return err
	}
	if progress.LegacyThrough <= progress.SettledThrough && progress.LegacyThrough < progress.PurgeRound {
		progress.LegacyThrough = 0
	}
	if !mayCopy {
		return nil
	}
	if err := m.copyBids(batch); err != nil {
		return err
	}
	return m.moveAttestations(batch)
}

// copyBids continues with the oldest closed round that is not copied. Its extent says where.
func (m *Machine) copyBids(batch *pebble.Batch) error {
	progress, remainingBytes := &m.progress, migrationBatchBytes
	last := min(progress.ClosedThrough, progress.LegacyThrough)
	for count := 0; count < migrationBatchRounds && remainingBytes > 0 && progress.CopiedThrough < last; count++ {
		round, bidCount, err := findRound(batch, prefixRound, max(progress.CopiedThrough, progress.ExpiredThrough)+1)
		if err != nil || round == 0 || round > last {
			progress.CopiedThrough = last
			return err
		}
		id := segment.GetBidsID(round)
		err = m.copyRound(legacyRound{batch, round, bidCount}, &remainingBytes)
		if err := errors.Join(err, m.saveExtent(batch, id)); err != nil {
			return err
		}
		if m.store.GetExtent(id).Count < bidCount {
			return nil
		}
		progress.CopiedThrough = round
	}
	return nil
}

func (m *Machine) copyRound(legacy legacyRound, remainingBytes *int) error {
	var indexes []uint64
	var points []bid.Point
	err := legacy.scanHeaders(m.store.GetExtent(segment.GetBidsID(legacy.round)).Count, legacy.bidCount, func(header *Header) bool {
		indexes, points = append(indexes, header.Index), append(points, header.Point)
		*remainingBytes -= max(int(header.Size), migrationBatchBytes/purgeBatchSize)
		return *remainingBytes > 0
	})
	if err != nil {
		return err
	}
	return legacy.seekBids(prefixBody, indexes, func(_, value []byte) error {
		sealed, err := bid.Parse(value)
		if err == nil {
			_, err = m.store.AppendBid(sealed, points[0][coordinateSize:], time.Time{}, idindex.ComputeKey(sealed.Trader, sealed.ID))
		}
		points = points[1:]
		return err
	})
}

func (m *Machine) moveAttestations(batch *pebble.Batch) error {
	progress, remainingBytes := &m.progress, migrationBatchBytes
	if progress.LegacyAttestationsFrom == 0 {
		return nil
	}
	lower := makeRoundKey(prefixAttestations, progress.LegacyAttestationsFrom)
	progress.LegacyAttestationsFrom = 0
	return scanRange(batch, lower, []byte{prefixAttestations + 1}, func(key, value []byte) (bool, error) {
		round := decodeRound(key[1:])
		if remainingBytes <= 0 {
			progress.LegacyAttestationsFrom = round
			return false, nil
		}
		remainingBytes -= max(len(value), migrationBatchBytes/migrationBatchRounds)
		return true, errors.Join(m.archiveAttestations(batch, round, value), batch.Delete(key, nil))
	})
}

// purgeBids deletes the oldest expired or settled bids from the state database.
// It resumes from a stored position, so it never scans tombstones.
func (m *Machine) purgeBids(batch *pebble.Batch) error {
	progress, remaining := &m.progress, purgeBatchSize
	end := max(progress.ExpiredThrough, progress.SettledThrough) + 1
	if !progress.hasLegacyRounds() || progress.PurgeRound >= end {
		return nil
	}
	lower := makeBidKey(prefixHeader, progress.PurgeRound, progress.PurgeIndex)
	err := scanRange(batch, lower, makeRoundKey(prefixHeader, end), func(key, value []byte) (bool, error) {
		var header Header
		if err := decodeHeader(key, value, &header); err != nil {
			return false, err
		}
		round := decodeRound(key[1:])
		progress.PurgeRound, progress.PurgeIndex = round, header.Index+1
		remaining--
		if header.Index >= legacyQuota.openBids {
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
