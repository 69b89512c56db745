package bidlog

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const submitPrefixSize = hashSize + pointSize + 4

// Submission is a bid whose signature, point and epoch a gateway has checked,
// and whose round was not due when it arrived.
type Submission struct {
	Sealed *bid.Sealed
	Hash   network.Hash
	Point  bid.Point
	// absentAt is ClosedThrough of a snapshot in which ReadStandings did not find the bid's ID, or 0.
	absentAt network.Round
}

func encodeSubmit(submissions []*Submission) []byte {
	size, absentAt := 1+8, network.Round(math.MaxUint64)
	for _, submission := range submissions {
		size, absentAt = size+submitPrefixSize+len(submission.Sealed.Bytes()), min(absentAt, submission.absentAt)
	}
	command := appendUint64(append(make([]byte, 0, size), commandSubmitAbsent), absentAt)
	for _, submission := range submissions {
		sealed := submission.Sealed.Bytes()
		command = append(append(command, submission.Hash[:]...), submission.Point[:]...)
		command = append(binary.BigEndian.AppendUint32(command, uint32(len(sealed))), sealed...)
	}
	return command
}

// submitItem is a Submission whose point stays encoded.
type submitItem struct {
	sealed *bid.Sealed
	hash   network.Hash
	point  []byte
}

func decodeSubmit(body []byte) (items []submitItem, valid bool) {
	for len(body) > 0 {
		if len(body) < submitPrefixSize {
			return nil, false
		}
		size, rest := uint64(binary.BigEndian.Uint32(body[submitPrefixSize-4:])), body[submitPrefixSize:]
		if size > uint64(len(rest)) {
			return nil, false
		}
		sealed, err := bid.Parse(rest[:size])
		if err != nil {
			return nil, false
		}
		items = append(items, submitItem{sealed, network.Hash(body), body[hashSize : hashSize+pointSize]})
		body = rest[size:]
	}
	return items, true
}

// Submit replicates submissions and returns their verdicts. After an error the outcome is unknown.
func (l *Log) Submit(ctx context.Context, submissions []*Submission) ([]Verdict, error) {
	result, err := l.group.Propose(ctx, encodeSubmit(submissions))
	if err != nil {
		return nil, fmt.Errorf("replicate %d bids: %w", len(submissions), err)
	}
	if len(result) != len(submissions) {
		return nil, fmt.Errorf("replicate %d bids: got %d verdicts", len(submissions), len(result))
	}
	verdicts := make([]Verdict, len(result))
	for i, verdict := range result {
		verdicts[i] = Verdict(verdict)
	}
	return verdicts, nil
}

// ReadStandings returns the verdict that each submission would get from this replica's state.
// It notes in each submission what it found, which makes a later Submit cheaper to apply.
func (l *Log) ReadStandings(submissions []*Submission) ([]Standing, error) {
	standings := make([]Standing, len(submissions))
	return standings, l.viewWithProgress(func(state pebble.Reader, progress *Progress) (err error) {
		for i, submission := range submissions {
			if standings[i], err = l.machine.readStanding(state, progress, submission.Sealed, submission.Hash); err != nil {
				return err
			}
			if standings[i].Verdict == VerdictStored {
				submission.absentAt = progress.ClosedThrough
			}
		}
		return nil
	})
}

// readStanding tests for a duplicate first, so that a retry of a stored bid is
// acknowledged also after its round has closed or its trader has been revoked.
func (m *Machine) readStanding(state pebble.Reader, progress *Progress, sealed *bid.Sealed, hash network.Hash) (Standing, error) {
	record, found, err := readRecord(state, sealed.Trader, sealed.ID)
	switch {
	case err != nil:
		return Standing{}, err
	case found && record.Hash == hash:
		return Standing{Verdict: VerdictDuplicate}, nil
	case found:
		return Standing{Verdict: VerdictIDConflict}, nil
	}
	return m.getNewBidStanding(progress, sealed), nil
}

func (m *Machine) applySubmitUnchecked(batch *pebble.Batch, body []byte) ([]byte, error) {
	return m.applySubmit(batch, body, 0)
}

func (m *Machine) applySubmitAbsent(batch *pebble.Batch, body []byte) ([]byte, error) {
	if len(body) < 8 {
		return nil, nil
	}
	return m.applySubmit(batch, body[8:], decodeRound(body))
}

func (m *Machine) applySubmit(batch *pebble.Batch, body []byte, absentAt network.Round) ([]byte, error) {
	items, valid := decodeSubmit(body)
	if !valid {
		return nil, nil
	}
	verdicts := make([]byte, len(items))
	var changedRounds []network.Round
	for i, item := range items {
		var standing Standing
		var err error
		if m.recentIDs.isStillAbsent(item.sealed, absentAt) {
			standing = m.getNewBidStanding(&m.progress, item.sealed)
		} else {
			standing, err = m.readStanding(batch, &m.progress, item.sealed, item.hash)
		}
		if err == nil && standing.Verdict == VerdictStored {
			standing.Verdict, err = m.storeBid(batch, item)
		}
		if err != nil {
			return nil, err
		}
		if standing.Verdict == VerdictStored && !slices.Contains(changedRounds, item.sealed.Round) {
			changedRounds = append(changedRounds, item.sealed.Round)
		}
		verdicts[i] = byte(standing.Verdict)
	}
	for _, round := range changedRounds {
		if err := batch.Set(makeRoundKey(prefixRound, round), appendUint64(nil, m.bidCounts[round]), nil); err != nil {
			return nil, err
		}
	}
	return verdicts, nil
}

// storeBid leaves it to the caller to store the round's new count.
func (m *Machine) storeBid(batch *pebble.Batch, item submitItem) (verdict Verdict, err error) {
	sealed := item.sealed
	index, cached := m.bidCounts[sealed.Round]
	if !cached {
		index, err = readUint64(batch, makeRoundKey(prefixRound, sealed.Round))
	}
	if err != nil {
		return VerdictRoundFull, err
	}
	if hasRoom, err := m.quota.reserveBid(batch, sealed, index); err != nil || !hasRoom {
		return VerdictRoundFull, err
	}
	m.bidCounts[sealed.Round] = index + 1
	m.recentIDs.addID(sealed, m.progress.ClosedThrough)
	return VerdictStored, errors.Join(
		batch.Set(makeIDKey(sealed.Trader, sealed.ID), encodeRecord(Record{sealed.Round, sealed.Epoch, item.hash}), nil),
		batch.Set(makeBidKey(prefixHeader, sealed.Round, index), encodeHeader(sealed, item.hash, item.point), nil),
		batch.Set(makeBidKey(prefixBody, sealed.Round, index), sealed.Bytes(), nil))
}
