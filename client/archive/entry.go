package archive

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// entryKind says what an entry's export is of. A reader refuses a kind that it does not know.
type entryKind string

const (
	// kindRound entries are consecutive, one for each round of the file.
	kindRound entryKind = "round"
	// kindAuction entries follow that of their opening round.
	kindAuction entryKind = "auction"
	// kindCancellation entries have the history of a cancelled auction, whose bids nobody can read.
	kindCancellation entryKind = "cancellation"
	// kindLoss entries have the history of an auction whose bids had expired, or whose key is lost.
	kindLoss entryKind = "loss"
)

// entry is an export without its sealed bids, which are in the records.
type entry struct {
	Kind entryKind `json:"kind"`
	// Round is, for an auction, that of the last kindRound entry.
	Round network.Round  `json:"round"`
	Lines []evidenceLine `json:"lines"`

	records         []record
	mayBeIncomplete bool
	// auction is set for every kind but kindRound, once the writer or an audit has read it.
	auction *proof.Auction
}

func (e *entry) decodeFirstLine(value any) error {
	if len(e.Lines) == 0 {
		return fmt.Errorf("the %s entry of round %d has no evidence", e.Kind, e.Round)
	}
	return json.Unmarshal(e.Lines[0].Object, value)
}

// readOpeningRound returns Round for a cancellation. It verifies nothing.
func (e *entry) readOpeningRound() (network.Round, error) {
	type history struct {
		OpeningRound network.Round `json:"opening_round"`
	}
	var line struct {
		history
		Export struct{ Auction history } `json:"auction_export"`
	}
	if e.Kind == kindCancellation {
		return e.Round, nil
	}
	err := e.decodeFirstLine(&line)
	return cmp.Or(line.Export.Auction.OpeningRound, line.OpeningRound, e.Round), err
}

// evidenceLine is a line of an export that is no bid.
type evidenceLine struct {
	// BidIndex is the number of bids before it.
	BidIndex int             `json:"bid_index"`
	Object   json.RawMessage `json:"object"`
}

// recordHeader precedes the sealed bid in a record.
type recordHeader struct {
	// EntryIndex counts the entries of the file, and BidIndex the bids of that entry.
	EntryIndex, BidIndex uint32
	ReceivedAt           proof.ReceiptTime
	// Key decrypts a valid bid, so a query needs no pairing.
	IsInvalid bool
	Key       bid.Key
	Size      uint32
}

const recordHeaderSize = 4 + 4 + 8 + 1 + len(bid.Key{}) + 4

type record struct {
	recordHeader
	sealed *bid.Sealed
}

// appendTo is binary.Append without its reflection, which would take longer than all else that the writer does for a bid.
func (r *record) appendTo(block []byte) []byte {
	block = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(block, r.EntryIndex), r.BidIndex)
	block = append(binary.BigEndian.AppendUint64(block, uint64(r.ReceivedAt)), 0)
	if r.IsInvalid {
		block[len(block)-1] = 1
	}
	sealed := r.sealed.Bytes()
	return append(binary.BigEndian.AppendUint32(append(block, r.Key[:]...), uint32(len(sealed))), sealed...)
}

// parseRecords requires that the records ascend by entry and index. The result retains block.
func parseRecords(block []byte) (records []record, _ error) {
	for previous := uint64(0); len(block) > 0; {
		if len(block) < recordHeaderSize {
			return nil, fmt.Errorf("record %d has %d bytes, expected at least %d", len(records), len(block), recordHeaderSize)
		}
		position, header := binary.BigEndian.Uint64(block), recordHeader{
			EntryIndex: binary.BigEndian.Uint32(block), BidIndex: binary.BigEndian.Uint32(block[4:]),
			ReceivedAt: proof.ReceiptTime(binary.BigEndian.Uint64(block[8:])), IsInvalid: block[16] != 0,
			Key: bid.Key(block[17:]), Size: binary.BigEndian.Uint32(block[recordHeaderSize-4:]),
		}
		if block = block[recordHeaderSize:]; uint64(header.Size) > uint64(len(block)) || (len(records) > 0 && position <= previous) {
			return nil, fmt.Errorf("record %d is truncated or out of order", len(records))
		}
		sealed, err := bid.Parse(block[:header.Size:header.Size])
		if err != nil {
			return nil, fmt.Errorf("record %d: %w", len(records), err)
		}
		records, block, previous = append(records, record{header, sealed}), block[header.Size:], position
	}
	return records, nil
}

func (r *record) openBid() (client.OpenedBid, error) {
	opened := client.OpenedBid{Trader: r.sealed.Trader, ID: r.sealed.ID, Hash: r.sealed.ComputeHash(), ReceivedAt: r.ReceivedAt, Invalid: r.IsInvalid}
	if r.IsInvalid {
		return opened, nil
	}
	var err error
	if opened.Payload, err = r.sealed.Decrypt(r.Key); err != nil {
		return opened, fmt.Errorf("round %d: the stored key does not decrypt bid %s: %w", r.sealed.Round, r.sealed.ID, err)
	}
	return opened, nil
}

// readExport fills Lines and records from the output of write. describeBid returns the fields of a record that an export lacks.
func (e *entry) readExport(write func(io.Writer) error, describeBid func(index int) recordHeader) error {
	return pipeOutput(write, func(export io.Reader) error {
		for lines := bufio.NewReader(export); ; {
			line, err := lines.ReadBytes('\n')
			if errors.Is(err, io.EOF) && len(line) == 0 {
				return nil
			} else if err != nil {
				return err
			} else if line[0] == '{' {
				e.Lines = append(e.Lines, evidenceLine{len(e.records), line})
				continue
			}
			added := record{recordHeader: describeBid(len(e.records))}
			data, err := base64.StdEncoding.AppendDecode(nil, bytes.Trim(line, "\"\n"))
			if err == nil {
				added.sealed, err = bid.Parse(data)
			}
			if err != nil {
				return err
			}
			added.BidIndex = uint32(len(e.records))
			e.records = append(e.records, added)
		}
	})
}

// readOpenedSets is readExport for an export that has the bids of sets, in that order.
func (e *entry) readOpenedSets(write func(io.Writer) error, sets ...*client.OpenedRound) error {
	e.mayBeIncomplete = slices.ContainsFunc(sets, func(set *client.OpenedRound) bool { return set.Root.MayBeIncomplete })
	return e.readExport(write, func(index int) recordHeader {
		rest := sets
		for ; index >= len(rest[0].Bids); rest = rest[1:] {
			index -= len(rest[0].Bids)
		}
		opened := &rest[0].Bids[index]
		return recordHeader{ReceivedAt: opened.ReceivedAt, IsInvalid: opened.Invalid, Key: rest[0].GetBidKey(index)}
	})
}

// writeExport is the inverse of readExport.
func (e *entry) writeExport(output io.Writer) error {
	buffered, lines := bufio.NewWriter(output), e.Lines
	for index := 0; index <= len(e.records); index++ {
		for ; len(lines) > 0 && lines[0].BidIndex <= index; lines = lines[1:] {
			fmt.Fprintf(buffered, "%s\n", bytes.TrimSpace(lines[0].Object))
		}
		if index < len(e.records) {
			line := base64.StdEncoding.AppendEncode(append(buffered.AvailableBuffer(), '"'), e.records[index].sealed.Bytes())
			_, _ = buffered.Write(append(line, '"', '\n')) // Flush returns the first error.
		}
	}
	return buffered.Flush()
}

// pipeOutput passes read what write writes, and an error of write in its place.
func pipeOutput(write func(io.Writer) error, read func(io.Reader) error) error {
	reader, writer := io.Pipe()
	done := make(chan struct{})
	go func() {
		defer close(done)
		writer.CloseWithError(write(writer))
	}()
	err := read(reader)
	reader.Close()
	<-done
	return err
}
