package bidlog

import (
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/migrate"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The migration moves what LegacyFormat stored to segments, oldest first. It consists of replicated commands, so a
// power loss replays it like any other, and each is small enough to run between two batches of live bids. A closed
// round is copied, then settled, which makes readers use the segment, and then purged from the state database.

// ActivateFormat changes the format at the current log index. It moves no data.
// The group's formats above SegmentFormat only add commands, so they leave Progress.Format as it is.
func (m *Machine) ActivateFormat(batch *pebble.Batch, format uint32) error {
	if min(uint64(format), SegmentFormat) <= m.progress.Format {
		return nil
	}
	progress := &m.progress
	iterator, err := batch.NewIter(&pebble.IterOptions{LowerBound: []byte{migrate.PrefixRound}, UpperBound: []byte{migrate.PrefixRound + 1}})
	if err != nil {
		return err
	}
	if iterator.Last() {
		progress.LegacyThrough = statekv.DecodeRound(iterator.Key()[1:])
	}
	progress.Format = SegmentFormat
	m.initializeCutoff()
	progress.LegacyAttestationsFrom, _, err = statekv.FindRound(batch, migrate.PrefixAttestations, 1)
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
	var err error
	retained := roundset.Range{First: progress.ExpiredThrough + 1, Last: min(progress.ClosedThrough, progress.LegacyThrough)}
	progress.CopiedThrough, err = migrate.CopyBids(batch, m.store, progress.CopiedThrough, retained,
		func(id segment.ID) error { return m.saveExtent(batch, id) })
	if err != nil {
		return err
	}
	progress.LegacyAttestationsFrom, err = migrate.MoveAttestations(batch, progress.LegacyAttestationsFrom,
		func(round network.Round, encoded []byte) error { return m.archiveAttestations(batch, round, encoded) })
	return err
}

// purgeBids deletes the oldest expired or settled bids from the state database.
func (m *Machine) purgeBids(batch *pebble.Batch) error {
	progress := &m.progress
	end := max(progress.ExpiredThrough, progress.SettledThrough) + 1
	if !progress.hasLegacyRounds() || progress.PurgeRound >= end {
		return nil
	}
	next, err := migrate.PurgeBids(batch, progress.getPurgePosition(), end, func(round network.Round, header *Header) error {
		if header.Index < legacyQuota.openBids {
			return nil
		}
		return batch.Delete(makeReservedKey(round, header.Trader), nil)
	})
	progress.PurgeRound, progress.PurgeIndex = next.Round, next.Index
	return err
}

func (p Progress) getPurgePosition() migrate.Position {
	return migrate.Position{Round: p.PurgeRound, Index: p.PurgeIndex}
}

func (p Progress) hasLegacyRounds() bool { return p.Format == LegacyFormat || p.LegacyThrough > 0 }

func (p Progress) hasLegacyAttestations() bool {
	return p.Format == LegacyFormat || p.LegacyAttestationsFrom > 0
}

// readLegacyCount returns the number of bids in round, or 0 if its bids are in a segment.
func readLegacyCount(state pebble.Reader, progress *Progress, round network.Round) (uint64, error) {
	if !progress.hasLegacyRounds() {
		return 0, nil
	}
	return statekv.ReadUint64(state, statekv.MakeRoundKey(migrate.PrefixRound, round))
}

// applySubmitAbsent and applyLegacySubmit are for a Raft log of format 1, which a start replays. Nothing proposes their commands.
func (m *Machine) applySubmitAbsent(batch *pebble.Batch, body []byte) ([]byte, error) {
	if len(body) < 8 {
		return nil, nil
	}
	return m.applyLegacySubmit(batch, body[8:])
}

func (m *Machine) applyLegacySubmit(batch *pebble.Batch, body []byte) (_ []byte, err error) {
	items, valid := migrate.DecodeSubmit(body)
	if !valid {
		return nil, nil
	}
	verdicts := slices.Repeat([]byte{byte(verdictCheckAgain)}, len(items))
	if m.progress.Format != LegacyFormat {
		return verdicts, nil // The command was in flight during the activation, and its IDs may be in a segment.
	}
	for i, item := range items {
		record, err := migrate.ReadRecord(batch, item.Sealed.Trader, item.Sealed.ID)
		if err != nil {
			return nil, err
		}
		verdict, open, err := m.admitBid(batch, item.Sealed, m.getAdmissionStatus(&m.progress, item.Sealed, item.Hash, record))
		if err == nil && open != nil {
			err = migrate.WriteBid(batch, item, open.bidCount-1)
		}
		if err != nil {
			return nil, err
		}
		verdicts[i] = byte(verdict)
	}
	return verdicts, m.saveOpenRounds(batch)
}
