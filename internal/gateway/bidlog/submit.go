package bidlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/migrate"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment/idindex"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// verdictCheckAgain means that the bid's ID may have been stored since it was found absent. Submit never returns it.
const verdictCheckAgain Verdict = 0xff

// Submission is a bid whose signature, point and epoch a gateway has checked,
// and whose round was not due when it arrived.
type Submission struct {
	Sealed   *bid.Sealed
	Hash     network.Hash
	Point    bid.Point
	Position Position
	// ArrivedAt is this gateway's clock at the arrival of the bid.
	ArrivedAt proof.ReceiptTime
	// ReceivedAt is a result: with a verdict that IsStored, the time that the log has for the bid, or 0.
	ReceivedAt proof.ReceiptTime
	absence    absence
}

// GetSetKey returns the key of the bid set that the bid is for.
func (s *Submission) GetSetKey() network.Round { return setkey.GetBidKey(s.Sealed) }

// absence describes the state in which ReadAdmissionStatuses did not find a bid's ID. It is zero otherwise.
// A sequence means nothing in another generation's log, so it holds only until the state is replaced.
type absence struct{ format, sequence, loadCount uint64 }

// Submit replicates submissions and returns their verdicts. After an error the outcome is unknown.
func (l *Log) Submit(ctx context.Context, submissions []*Submission) ([]Verdict, error) {
	if err := l.requireSegments(ctx); err != nil {
		return nil, fmt.Errorf("replicate %d bids: %w: %w", len(submissions), ErrNotProposed, err)
	}
	verdicts := slices.Repeat([]Verdict{verdictCheckAgain}, len(submissions))
	for {
		if err := l.proposeUndecided(ctx, submissions, verdicts); err != nil {
			isUnsent := errors.Is(err, replication.ErrNoLeader) || errors.Is(err, replication.ErrOverloaded)
			if isUnsent && !slices.Contains(verdicts, VerdictStored) {
				err = fmt.Errorf("%w: %w", ErrNotProposed, err)
			}
			return nil, fmt.Errorf("replicate %d bids: %w", len(submissions), err)
		}
		if !slices.Contains(verdicts, verdictCheckAgain) {
			return verdicts, nil
		}
		// Typically another gateway has just stored a copy of the bid, which the next check must see.
		if err := l.WaitCurrent(ctx); err != nil {
			return nil, err
		}
	}
}

// proposeUndecided makes one attempt at the submissions whose verdict is verdictCheckAgain.
func (l *Log) proposeUndecided(ctx context.Context, submissions []*Submission, verdicts []Verdict) error {
	selectUndecided := func(isSelected func(*Submission) bool) (selected []*Submission, indexes []int) {
		for i, submission := range submissions {
			if verdicts[i] == verdictCheckAgain && isSelected(submission) {
				selected, indexes = append(selected, submission), append(indexes, i)
			}
		}
		return selected, indexes
	}
	isUnchecked := func(submission *Submission) bool {
		return submission.absence.format != SegmentFormat || submission.absence.loadCount != l.GetLoadCount()
	}
	if unchecked, indexes := selectUndecided(isUnchecked); len(unchecked) > 0 {
		statuses, err := l.ReadAdmissionStatuses(unchecked)
		if err != nil {
			return err
		}
		for i, status := range statuses {
			// This replica may lag, so only a stored ID decides here.
			if status.Verdict == VerdictDuplicate || status.Verdict == VerdictIDConflict || status.Verdict == VerdictUnreadable {
				verdicts[indexes[i]] = status.Verdict
			}
		}
	}
	proposed, indexes := selectUndecided(func(*Submission) bool { return true })
	if len(proposed) == 0 {
		return nil
	}
	hasTimes := l.group.GetActiveFormat() >= ReceiptTimeFormat
	for _, submission := range proposed {
		if submission.ReceivedAt = 0; hasTimes {
			submission.ReceivedAt = submission.ArrivedAt
		}
	}
	command, forget := l.machine.ownAppends.encodeCommand(proposed, l.group.GetActiveFormat() >= SessionHistoryFormat)
	defer forget()
	// The wait for a leader can outlast a recovery.
	result, err := l.group.Propose(replication.WithProposalCheck(ctx, func(context.Context) error {
		loadCount := l.GetLoadCount()
		isStale := func(submission *Submission) bool {
			return submission.absence.sequence > 0 && submission.absence.loadCount != loadCount
		}
		if slices.ContainsFunc(proposed, isStale) {
			return ErrStateReplaced
		}
		return nil
	}), command)
	if errors.Is(err, ErrStateReplaced) {
		return nil // Nothing was proposed, and the next attempt checks the IDs again.
	} else if err != nil {
		return err
	}
	if len(result) != len(proposed) {
		return fmt.Errorf("got %d verdicts, expected %d", len(result), len(proposed))
	}
	for i, verdict := range result {
		switch verdicts[indexes[i]] = Verdict(verdict); Verdict(verdict) {
		case verdictCheckAgain:
			proposed[i].absence = absence{}
		case verdictStoredWithoutTime:
			verdicts[indexes[i]], proposed[i].ReceivedAt = VerdictStored, 0
		}
	}
	return nil
}

func (m *Machine) applyAppend(batch *pebble.Batch, body []byte) ([]byte, error) {
	return m.appendBids(batch, body, &sessionOrder{}, nil)
}

func (m *Machine) appendBids(batch *pebble.Batch, body []byte, order *sessionOrder, times []timeItem) ([]byte, error) {
	absentSequence, items := m.ownAppends.decodeCommand(body)
	if len(items) == 0 || m.progress.Format == LegacyFormat {
		return nil, nil
	}
	verdicts := make([]byte, len(items))
	stored := idGroup{value: statekv.AppendUint64(make([]byte, 0, 8+8*len(items)), m.progress.ClosedThrough)}
	keys, fingerprints := make([]idindex.Key, len(items)), make([]uint64, len(items))
	for i, item := range items {
		keys[i] = idindex.ComputeKey(item.sealed.Trader, item.sealed.ID)
		fingerprints[i] = keys[i].GetFingerprint()
	}
	mayBeStored := m.window.findStoredSince(absentSequence, fingerprints)
	for i, item := range items {
		needsCheck, err := mayBeStored[fingerprints[i]], error(nil)
		if item.sealed.IsAuction() {
			var record Record
			record, err = readAuctionID(batch, auction.Number(item.sealed.Epoch), item.sealed.Trader, item.sealed.ID)
			needsCheck = record.Round > 0
		}
		if err != nil {
			return nil, err
		} else if needsCheck {
			verdicts[i] = byte(verdictCheckAgain)
			continue
		}
		status := m.getNewBidStatus(&m.progress, item.sealed)
		orderVerdict, last, err := order.checkPosition(batch, i, item)
		if err != nil {
			return nil, err
		} else if status.Verdict == VerdictAdmissible && !m.retirement.IsRetiring {
			status.Verdict = orderVerdict
		}
		verdict, open, err := m.admitBid(batch, item.sealed, status)
		if order.recordVerdict(i, last, verdict); err == nil && open != nil {
			receivedAt := findReceiptTime(times, i)
			if open.isLegacy && receivedAt != 0 {
				verdict = verdictStoredWithoutTime
			}
			stored.sequence, err = m.writeBid(batch, item, receivedAt, keys[i], open)
			if item.sealed.IsAuction() {
				err = cmp.Or(err, saveAuctionID(batch, item.sealed, receivedAt))
			} else {
				stored.value, mayBeStored[fingerprints[i]] = statekv.AppendUint64(stored.value, fingerprints[i]), true
			}
		}
		if err != nil {
			return nil, err
		}
		verdicts[i] = byte(verdict)
	}
	if stored.sequence == 0 {
		return verdicts, nil
	}
	err := errors.Join(m.saveOpenRounds(batch), order.saveNumbers(batch))
	if stored.countBids() == 0 {
		return verdicts, err
	}
	return verdicts, errors.Join(err, m.window.saveGroup(batch, stored), m.window.trim(batch, m.progress.ClosedThrough))
}

func (m *Machine) writeBid(batch *pebble.Batch, item appendItem, receivedAt proof.ReceiptTime, key idindex.Key, open *openRound) (sequence uint64, err error) {
	if !open.isLegacy {
		return m.store.AppendBid(item.sealed, item.coordinate, receivedAt.GetTime(), key)
	}
	point := joinPoint(&item.sealed.Point, item.coordinate)
	err = migrate.WriteBid(batch, migrate.Bid{Sealed: item.sealed, Hash: item.sealed.ComputeHash(), Point: point[:]}, open.bidCount-1)
	return m.store.AdvanceSequence(), err
}

// openRound caches what the state says about a round that can still gain bids.
type openRound struct {
	bidCount uint64
	// isLegacy is set if the round's bids are in the state database.
	isLegacy  bool
	isChanged bool
	// isFull is set by commandMarkFull.
	isFull bool
}

// admitBid counts sealed in its round and returns the round, unless status or the quota refuses
// the bid. The caller then writes the bid, and calls saveOpenRounds after the last one.
func (m *Machine) admitBid(batch *pebble.Batch, sealed *bid.Sealed, status AdmissionStatus) (Verdict, *openRound, error) {
	if status.Verdict != VerdictAdmissible {
		return status.Verdict, nil, nil
	}
	if m.retirement.IsRetiring {
		return VerdictMarketRetiring, nil, nil
	}
	round := setkey.GetBidKey(sealed)
	open := m.openRounds[round]
	if open == nil {
		legacyCount, err := readLegacyCount(batch, &m.progress, round)
		fullCount, fullErr := statekv.ReadUint64(batch, makeFullKey(round))
		if err := errors.Join(err, fullErr); err != nil {
			return 0, nil, err
		}
		open = &openRound{bidCount: legacyCount, isLegacy: legacyCount > 0 || m.progress.Format == LegacyFormat, isFull: fullCount == math.MaxUint64}
		if !open.isLegacy {
			open.bidCount = m.store.GetExtent(segment.GetBidsID(round)).Count
		}
		m.openRounds[round] = open
	}
	if hasRoom, err := m.reserveBid(batch, sealed, open); err != nil || !hasRoom {
		return VerdictRoundFull, nil, err
	}
	if open.bidCount++; !open.isChanged {
		open.isChanged, m.changedRounds = true, append(m.changedRounds, round)
	}
	return VerdictStored, open, nil
}

// saveOpenRounds writes one key for each round that a command has changed, however many bids it has added.
func (m *Machine) saveOpenRounds(batch *pebble.Batch) (err error) {
	for _, round := range m.changedRounds {
		open := m.openRounds[round]
		if open.isChanged = false; open.isLegacy {
			err = errors.Join(err, batch.Set(statekv.MakeRoundKey(migrate.PrefixRound, round), statekv.AppendUint64(nil, open.bidCount), nil))
		} else {
			err = errors.Join(err, m.saveExtent(batch, segment.GetBidsID(round)))
		}
		if setkey.IsAuction(round) {
			delete(m.openRounds, round) // Each close scans the cache, and thousands of auctions are open for months.
		}
	}
	m.changedRounds = m.changedRounds[:0]
	return err
}
