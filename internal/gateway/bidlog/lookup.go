package bidlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/migrate"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// lookupRetryInterval applies while no gateway can answer, as when all index their last rounds after a power loss.
const lookupRetryInterval = 20 * time.Millisecond

// PeerLookup returns the result of FindLocalBids at any other gateway.
type PeerLookup func(ctx context.Context, names []segment.BidName, minSequence uint64) (segment.Findings, error)

// SetPeerLookup lets the log answer while its own ID index is incomplete. Call it before the log is used.
func (l *Log) SetPeerLookup(lookup PeerLookup) { l.peerLookup = lookup }

// FindLocalBids looks names up in this replica's segments, once they have reached minSequence.
func (l *Log) FindLocalBids(ctx context.Context, names []segment.BidName, minSequence uint64,
) (findings segment.Findings, err error) {
	if l.machine.store.GetSequence() < minSequence {
		if err := l.WaitCurrent(ctx); err != nil {
			return findings, err
		}
	}
	err = l.readHistory(skipState, func(store *segment.Store, _ uint64) (err error) {
		if findings, err = store.GetIndex().FindBids(ctx, names); err == nil && findings.Sequence < minSequence {
			return fmt.Errorf("the history ends at sequence %d, expected at least %d", findings.Sequence, minSequence)
		}
		return err
	})
	return findings, err
}

// findBids returns the record of each name. A bid without one was not stored up to
// findings.Sequence, which includes the close of progress, or has expired in progress.
func (l *Log) findBids(ctx context.Context, names []segment.BidName,
) (findings segment.Findings, progress Progress, err error) {
	findings.Records = make([]Record, len(names))
	// The state is read first, because the migration deletes a bid from it only after the store has the bid.
	err = l.readHistory(func(state pebble.Reader, stored *Progress) (_ bool, err error) {
		progress = *stored
		for i := 0; progress.hasLegacyRounds() && i < len(names) && err == nil; i++ {
			findings.Records[i], err = migrate.ReadRecord(state, names[i].Trader, names[i].ID)
		}
		return progress.Format == LegacyFormat, err
	}, func(store *segment.Store, sequence uint64) error {
		found, err := l.findInSegments(ctx, store, names, sequence)
		for i, record := range found.Records {
			findings.Records[i] = cmp.Or(record, findings.Records[i])
		}
		findings.Unreadable, findings.LostRounds = found.Unreadable, found.LostRounds
		findings.Sequence, progress.ExpiredThrough = sequence, max(progress.ExpiredThrough, found.ExpiredThrough)
		return err
	})
	return findings, progress, err
}

func (l *Log) findInSegments(ctx context.Context, store *segment.Store, names []segment.BidName, minSequence uint64,
) (segment.Findings, error) {
	for {
		findings, err := store.GetIndex().FindBids(ctx, names)
		if len(findings.Unreadable) > 0 && l.peerLookup != nil {
			// One attempt must do, because the other names wait.
			if remote, err := l.peerLookup(ctx, names, minSequence); err == nil && len(remote.Unreadable) < len(findings.Unreadable) {
				return remote, nil
			}
		}
		if !errors.Is(err, segment.ErrIncomplete) {
			return findings, err
		}
		if l.peerLookup == nil {
			return store.GetIndex().FindSurvivingBids(ctx, names)
		}
		remote, peerErr := l.peerLookup(ctx, names, minSequence)
		if peerErr == nil && len(remote.Unreadable) == 0 {
			return remote, nil
		}
		if findings, err = store.GetIndex().FindSurvivingBids(ctx, names); !errors.Is(err, segment.ErrIncomplete) {
			return findings, err
		} else if peerErr == nil {
			return remote, nil
		}
		if !wakeup.Sleep(ctx, lookupRetryInterval) {
			return segment.Findings{}, fmt.Errorf("look up %d bid IDs: %w, and no other gateway answers: %w", len(names), err, peerErr)
		}
	}
}

// Lookup is the outcome of LookupBid.
type Lookup struct {
	Record Record
	Found  bool
	// LaterRecords are those of other bids with the name, by ascending round. See segment.BidName.
	LaterRecords []Record
	// An absent bid is in no round above ExpiredThrough, and can join none up to ClosedThrough.
	ClosedThrough, ExpiredThrough network.Round
}

// LookupBid reads the record of a (trader, bid ID). It is linearizable.
func (l *Log) LookupBid(ctx context.Context, trader network.Identity, id bid.ID) (Lookup, error) {
	lookup, err := l.LookupName(ctx, segment.BidName{Trader: trader, ID: id})
	reused, isReused := errors.AsType[*segment.ReusedIDError](err)
	if !isReused {
		return lookup, err
	}
	var records []Record
	for _, round := range reused.Rounds {
		if lookup, err = l.LookupName(ctx, segment.BidName{Trader: trader, ID: id, PreferredRound: round}); err != nil {
			return Lookup{}, err
		} else if lookup.Record.Round == round { // Otherwise that bid has expired meanwhile.
			records = append(records, lookup.Record)
		}
	}
	if len(records) > 0 {
		lookup.Record, lookup.Found, lookup.LaterRecords = records[0], true, records[1:]
	}
	return lookup, nil
}

// LookupName is LookupBid for a caller that may know the bid's round.
func (l *Log) LookupName(ctx context.Context, name segment.BidName) (Lookup, error) {
	if err := l.WaitCurrent(ctx); err != nil {
		return Lookup{}, err
	}
	findings, progress, err := l.findBids(ctx, []segment.BidName{name})
	if err := cmp.Or(err, findings.CheckReadable()); err != nil {
		return Lookup{}, err
	}
	record := findings.Records[0]
	if lost := findings.LostRounds; (record.Round == 0 && len(lost) > 0) || mayBeLost(findings, name, record) {
		return Lookup{}, fmt.Errorf("%w: the bid may be in round %d, of which no gateway has a whole copy", segment.ErrIncomplete, lost.GetHighest())
	}
	return Lookup{record, record.Round > 0, nil, progress.ClosedThrough, progress.ExpiredThrough}, nil
}

// mayBeLost reports whether name's PreferredRound may hold a bid that the ID index lacks.
// A record of another round does not rule that out, because the ID of a lost bid can be used again.
func mayBeLost(findings segment.Findings, name segment.BidName, record Record) bool {
	return record.Round != name.PreferredRound && findings.LostRounds.Contains(name.PreferredRound)
}

// statusTimeout bounds the wait of ReadAdmissionStatuses for a gateway with a complete ID index.
const statusTimeout = 3 * time.Second

// ReadAdmissionStatuses returns the verdict that each submission would get from this replica's state.
// It notes in each submission what it found, which saves Submit that work.
func (l *Log) ReadAdmissionStatuses(submissions []*Submission) ([]AdmissionStatus, error) {
	isAuction := func(submission *Submission) bool { return submission.Sealed.IsAuction() }
	if !slices.ContainsFunc(submissions, isAuction) {
		return l.readRoundStatuses(submissions)
	}
	statuses, err := l.readAuctionStatuses(submissions)
	var others []AdmissionStatus
	if forRounds := slices.DeleteFunc(slices.Clone(submissions), isAuction); err == nil && len(forRounds) > 0 {
		others, err = l.readRoundStatuses(forRounds)
	}
	if err != nil {
		return nil, err
	}
	for i, submission := range submissions {
		if !isAuction(submission) {
			statuses[i], others = others[0], others[1:]
		}
	}
	return statuses, nil
}

func (l *Log) readRoundStatuses(submissions []*Submission) ([]AdmissionStatus, error) {
	ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	names := make([]segment.BidName, len(submissions))
	for i, submission := range submissions {
		names[i] = segment.BidName{Trader: submission.Sealed.Trader, ID: submission.Sealed.ID, PreferredRound: submission.Sealed.Round}
	}
	loadCount := l.GetLoadCount()
	findings, progress, err := l.findBids(ctx, names)
	if err != nil {
		return nil, err
	}
	statuses := make([]AdmissionStatus, len(submissions))
	for i, submission := range submissions {
		statuses[i] = l.machine.getAdmissionStatus(&progress, submission.Sealed, submission.Hash, findings.Records[i])
		submission.ReceivedAt = findings.Records[i].ReceivedAt
		if submission.absence = (absence{}); findings.Unreadable[i] != nil || mayBeLost(findings, names[i], findings.Records[i]) {
			statuses[i] = AdmissionStatus{Verdict: VerdictUnreadable}
		} else if findings.Records[i].Round == 0 {
			submission.absence = absence{progress.Format, findings.Sequence, loadCount}
		}
	}
	return statuses, nil
}

// getAdmissionStatus tests for a duplicate first, so that a retry of a stored bid is
// acknowledged also after its round has closed or its trader has been revoked.
func (m *Machine) getAdmissionStatus(progress *Progress, sealed *bid.Sealed, hash network.Hash, record Record) AdmissionStatus {
	switch found := record.Round > 0; {
	case found && record.Hash == hash:
		return AdmissionStatus{Verdict: VerdictDuplicate}
	case found:
		return AdmissionStatus{Verdict: VerdictIDConflict}
	}
	return m.getNewBidStatus(progress, sealed)
}
