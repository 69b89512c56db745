package bidlog

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// An auction's bids take the commands, the quota and the segments of a round's, under the keys of package setkey.
// The close of a round closes every set of that round. But an auction stays open for months, and ends out of order.
// So what rounds keep in the ID index and in the archive, which both follow a watermark, is in the state database:
//
//	'A' number bid ID trader  the bid's closing round, its time of receipt and its hash
//	'B' record type (1) key   the first archive record of that type; a RecordSettlement is the set's proof.BidSet
//	'E' number                the closed round when the auction was known to be opened or cancelled
//	'F' number                the auction has expired; no value
//
// The machine does not know the auction log. Admission checks that a bid's set exists, and the leader says when an auction has ended.
const (
	commandEndAuction byte = 200 // auction.Number
	// commandExpireAuction is an auction.Number, and then the proof.BidSet of each of its sets that has bids, in order.
	commandExpireAuction byte = 201

	prefixAuctionID      byte = 'A'
	prefixAuctionRecord  byte = 'B'
	prefixEndedAuction   byte = 'E'
	prefixExpiredAuction byte = 'F'
)

// AuctionFormat is the first format of the group in which a command may name the set of an auction.
const AuctionFormat = 5

func makeAuctionKey(prefix byte, number auction.Number) []byte {
	return statekv.AppendUint64([]byte{prefix}, number)
}

// makeAuctionIDKey puts the ID first, so that the database appends time-ordered ones and reads no table for a new one.
func makeAuctionIDKey(number auction.Number, trader network.Identity, id bid.ID) []byte {
	return slices.Concat(makeAuctionKey(prefixAuctionID, number), id[:], trader[:])
}

func makeAuctionRecordKey(key network.Round, recordType segment.RecordType) []byte {
	return statekv.AppendUint64([]byte{prefixAuctionRecord, byte(recordType)}, key)
}

// readAuctionID returns a record with the bid's closing round, or the zero record.
func readAuctionID(state pebble.Reader, number auction.Number, trader network.Identity, id bid.ID) (record Record, err error) {
	err = statekv.ReadValue(state, makeAuctionIDKey(number, trader, id), 16+hashSize, func(value []byte) {
		record = Record{
			Round: statekv.DecodeRound(value), Epoch: network.Epoch(number),
			ReceivedAt: proof.ReceiptTime(binary.BigEndian.Uint64(value[8:])), Hash: network.Hash(value[16:]),
		}
	})
	return record, err
}

func saveAuctionID(batch *pebble.Batch, sealed *bid.Sealed, receivedAt proof.ReceiptTime) error {
	hash, value := sealed.ComputeHash(), statekv.AppendUint64(statekv.AppendUint64(nil, sealed.Round), uint64(receivedAt))
	return batch.Set(makeAuctionIDKey(auction.Number(sealed.Epoch), sealed.Trader, sealed.ID), append(value, hash[:]...), nil)
}

// deleteAuctionIDs frees the IDs of a discarded set, whose bids must get no further receipt. It ignores the key of a round.
func deleteAuctionIDs(batch *pebble.Batch, key network.Round) error {
	if !setkey.IsAuction(key) {
		return nil
	}
	number := setkey.GetNumber(key)
	return statekv.ScanRange(batch, makeAuctionKey(prefixAuctionID, number), makeAuctionKey(prefixAuctionID, number+1), func(idKey, value []byte) (bool, error) {
		if statekv.DecodeRound(value) != setkey.GetRound(key) {
			return true, nil
		}
		return true, batch.Delete(idKey, nil)
	})
}

// readAuctionStatuses is ReadAdmissionStatuses, but leaves the status of a round's bid zero.
func (l *Log) readAuctionStatuses(submissions []*Submission) ([]AdmissionStatus, error) {
	statuses, loadCount := make([]AdmissionStatus, len(submissions)), l.GetLoadCount()
	return statuses, l.viewWithProgress(func(state pebble.Reader, progress *Progress) (err error) {
		for i := 0; i < len(submissions) && err == nil; i++ {
			if submission := submissions[i]; submission.Sealed.IsAuction() {
				var record Record
				record, err = readAuctionID(state, auction.Number(submission.Sealed.Epoch), submission.Sealed.Trader, submission.Sealed.ID)
				statuses[i], submission.ReceivedAt = l.machine.getAdmissionStatus(progress, submission.Sealed, submission.Hash, record), record.ReceivedAt
				// Applying the bid checks its ID again, so it must not lower the sequence of its command.
				submission.absence = absence{progress.Format, math.MaxUint64, loadCount}
			}
		}
		return err
	})
}

// LookupAuctionBid is LookupBid within one auction. ExpiredThrough is setkey.MaxRound if that has expired, and otherwise 0.
func (l *Log) LookupAuctionBid(ctx context.Context, number auction.Number, trader network.Identity, id bid.ID) (lookup Lookup, err error) {
	if err := l.WaitCurrent(ctx); err != nil {
		return lookup, err
	}
	err = l.viewWithProgress(func(state pebble.Reader, progress *Progress) (err error) {
		lookup.Record, err = readAuctionID(state, number, trader, id)
		lookup.Found, lookup.ClosedThrough = lookup.Record.Round > 0, progress.ClosedThrough
		return errors.Join(err, statekv.ReadValue(state, makeAuctionKey(prefixExpiredAuction, number), 0, func([]byte) { lookup.ExpiredThrough = setkey.MaxRound }))
	})
	return lookup, err
}

// saveAuctionRecord keeps the first record of each set and type.
func saveAuctionRecord(batch *pebble.Batch, key network.Round, recordType segment.RecordType, data []byte) error {
	records, err := readAuctionRecords(batch, key, 1, recordType)
	if err != nil || len(records[0]) > 0 {
		return err
	}
	return batch.Set(makeAuctionRecordKey(key, recordType), data, nil)
}

// readAuctionRecords has the result of segment.Store.ReadArchive.
func readAuctionRecords(state pebble.Reader, first network.Round, count int, recordType segment.RecordType) (records [][][]byte, err error) {
	records = make([][][]byte, count)
	for index := 0; index < count && err == nil; index++ {
		err = statekv.ReadValue(state, makeAuctionRecordKey(first+network.Round(index), recordType), 0, func(value []byte) {
			records[index] = [][]byte{slices.Clone(value)}
		})
	}
	return records, err
}
