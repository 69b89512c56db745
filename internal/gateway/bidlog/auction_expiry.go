package bidlog

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// An auction expires with the round that was the last closed one when it ended. So it has the retention of
// the rounds, with all of their protection against wrong clocks and outages, and needs no clock of its own.

// RetainedAuction is an auction of which the log has bids, or of which a disk may have lost ones.
type RetainedAuction struct {
	Number auction.Number
	// SetKeys ascends, and has each set with bids, and each that was passed as marked.
	SetKeys []network.Round
	// HasEnded follows EndAuctions. IsDue is set once ExpireAuction would take effect.
	HasEnded, IsDue bool
}

// ListRetainedAuctions returns the auctions that have bids in this replica's state, in order of their first sets.
// It adds the unexpired ones of markedKeys, because the files of a discarded set remain until its auction expires.
func (l *Log) ListRetainedAuctions(markedKeys ...network.Round) (retained []RetainedAuction, err error) {
	err = l.viewWithProgress(func(state pebble.Reader, progress *Progress) error {
		keys, err := listAuctionSets(state)
		keys = append(keys, slices.DeleteFunc(slices.Clone(markedKeys), l.machine.store.IsAuctionExpired)...)
		slices.Sort(keys)
		keys = slices.Compact(keys)
		indexes := map[auction.Number]int{}
		for i := 0; i < len(keys) && err == nil; i++ {
			number := setkey.GetNumber(keys[i])
			if _, isListed := indexes[number]; !isListed {
				added := RetainedAuction{Number: number}
				added.HasEnded, added.IsDue, err = readAuctionEnd(state, progress, number)
				indexes[number], retained = len(retained), append(retained, added)
			}
			retained[indexes[number]].SetKeys = append(retained[indexes[number]].SetKeys, keys[i])
		}
		return err
	})
	return retained, err
}

// listAuctionSets returns the keys of the auctions' sets that have an extent, in ascending order.
func listAuctionSets(state pebble.Reader) (keys []network.Round, err error) {
	err = statekv.ScanRange(state, statekv.MakeRoundKey(prefixBidsExtent, setkey.MaxRound+1), []byte{prefixBidsExtent + 1}, func(key, _ []byte) (bool, error) {
		keys = append(keys, statekv.DecodeRound(key[1:]))
		return true, nil
	})
	return keys, err
}

func readAuctionEnd(state pebble.Reader, progress *Progress, number auction.Number) (hasEnded, isDue bool, err error) {
	endRound, err := statekv.ReadUint64(state, makeAuctionKey(prefixEndedAuction, number))
	return endRound > 0, endRound > 0 && network.Round(endRound) <= progress.ExpiredThrough, err
}

// EndAuctions starts the retention of auctions that are cancelled, or whose keys this gateway holds.
// The round of the cancellation or the opening must be closed.
func (l *Log) EndAuctions(ctx context.Context, numbers []auction.Number) error {
	return proposeItems(ctx, l, commandEndAuction, numbers...)
}

func (m *Machine) applyEndAuction(batch *pebble.Batch, number auction.Number) error {
	hasEnded, _, err := readAuctionEnd(batch, &m.progress, number)
	if err != nil || hasEnded || m.isAuctionExpired(number) {
		return err
	}
	return batch.Set(makeAuctionKey(prefixEndedAuction, number), statekv.AppendUint64(nil, max(m.progress.ClosedThrough, 1)), nil)
}

func (m *Machine) isAuctionExpired(number auction.Number) bool {
	return m.store.IsAuctionExpired(setkey.Make(number, 1))
}

// UnreadableSetError is the failure of ExpireAuction if the root of a set is unknown.
type UnreadableSetError struct {
	Key   network.Round
	cause error
}

func (e *UnreadableSetError) Error() string {
	return fmt.Sprintf("read closing round %d of auction %d: %v", setkey.GetRound(e.Key), setkey.GetNumber(e.Key), e.cause)
}

func (e *UnreadableSetError) Unwrap() error { return e.cause }

// ExpireAuction replaces the bids of an auction that IsDue by their bid sets. It has no effect if a set has changed meanwhile.
// The sets of a cancelled auction need not have closed.
func (l *Log) ExpireAuction(ctx context.Context, due RetainedAuction) error {
	command := statekv.AppendUint64([]byte{commandExpireAuction}, due.Number)
	for _, key := range due.SetKeys {
		if set, err := l.readAuctionSet(ctx, key); err != nil {
			return &UnreadableSetError{key, err}
		} else if set.BidCount > 0 {
			command, _ = binary.Append(command, binary.BigEndian, set) // The type has a fixed size.
		}
	}
	_, err := l.group.Propose(ctx, command)
	return err
}

// readAuctionSet prefers the anchor, so that a set expires also if no gateway has its bids. A marked set can differ from its anchor.
func (l *Log) readAuctionSet(ctx context.Context, key network.Round) (proof.BidSet, error) {
	bidCount, countErr := l.ReadBidCount(key)
	anchors, err := l.readAnchors(ctx, key, 1)
	if err = errors.Join(countErr, err); err != nil || bidCount == 0 {
		return proof.ComputeBidSet(key, nil), err
	} else if anchor := anchors[0]; anchor != nil && anchor.BidCount == bidCount && !l.GetIncompleteRounds().Contains(key) {
		return anchor.BidSet, nil
	}
	hashes, err := l.ReadBidHashes(key, 0)
	return proof.ComputeBidSet(key, hashes), err
}

func (m *Machine) applyExpireAuction(batch *pebble.Batch, body []byte) ([]byte, error) {
	numbers, body := cutItems[auction.Number](body, 1)
	if len(numbers) == 0 {
		return nil, nil
	}
	number, sets := numbers[0], decodeItems[proof.BidSet](body)
	_, isDue, endErr := readAuctionEnd(batch, &m.progress, number)
	keys, err := listAuctionSets(batch)
	keys = slices.DeleteFunc(keys, func(key network.Round) bool { return setkey.GetNumber(key) != number })
	isCurrent := slices.EqualFunc(keys, sets, func(key network.Round, set proof.BidSet) bool {
		return set.Round == key && set.BidCount == m.store.GetExtent(segment.GetBidsID(key)).Count
	})
	if err = errors.Join(endErr, err); err != nil || !isDue || !isCurrent {
		return nil, err
	}
	for _, set := range sets {
		encoded, _ := binary.Append(nil, binary.BigEndian, set) // The type has a fixed size.
		err = errors.Join(err, saveAuctionRecord(batch, set.Round, segment.RecordSettlement, encoded),
			batch.Delete(statekv.MakeRoundKey(prefixBidsExtent, set.Round), nil),
			deleteRoundKeys(batch, prefixReserved, set.Round, set.Round), deleteRoundKeys(batch, prefixSession, set.Round, set.Round))
	}
	m.store.ExpireAuction(number, keys)
	return nil, errors.Join(err, expireAuctionSessions(batch, number), batch.DeleteRange(makeAuctionKey(prefixAuctionID, number), makeAuctionKey(prefixAuctionID, number+1), nil),
		batch.Delete(makeAuctionKey(prefixEndedAuction, number), nil), batch.Set(makeAuctionKey(prefixExpiredAuction, number), nil, nil))
}

// readExpiredAuctions returns segment.View.ExpiredAuctions.
func readExpiredAuctions(state pebble.Reader) (roundset.Set, error) {
	var numbers []network.Round
	err := statekv.ScanRange(state, []byte{prefixExpiredAuction}, []byte{prefixExpiredAuction + 1}, func(key, _ []byte) (bool, error) {
		numbers = append(numbers, statekv.DecodeRound(key[1:]))
		return true, nil
	})
	return roundset.CollectRounds(numbers), err
}

// readExpiredAuctionSet is ReadBidSet for the set of an auction.
func (l *Log) readExpiredAuctionSet(key network.Round) (proof.BidSet, error) {
	set, isExpired := proof.ComputeBidSet(key, nil), false
	err := l.group.View(func(state pebble.Reader) error {
		return errors.Join(
			statekv.ReadValue(state, makeAuctionKey(prefixExpiredAuction, setkey.GetNumber(key)), 0, func([]byte) { isExpired = true }),
			statekv.ReadValue(state, makeAuctionRecordKey(key, segment.RecordSettlement), binary.Size(set), func(value []byte) {
				_, _ = binary.Decode(value, binary.BigEndian, &set) // statekv.ReadValue has checked the size.
			}))
	})
	if err == nil && !isExpired {
		return proof.BidSet{}, ErrUnsettled
	}
	return set, err
}
