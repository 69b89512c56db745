package bidlog

import (
	"context"
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// An item of commandAnchor is a size (2) and the result of proof.EncodeAnchor.

// StoreAnchors archives verified anchors, however old their rounds. A round's first one counts.
// It needs SegmentFormat.
func (l *Log) StoreAnchors(ctx context.Context, anchors []proof.Anchor) error {
	if format := l.GetProgress().Format; format < SegmentFormat {
		return fmt.Errorf("store anchors: the bid log has format %d, expected %d", format, SegmentFormat)
	}
	command, err := EncodeAnchors(anchors)
	if err == nil {
		_, err = l.group.Propose(ctx, command)
	}
	return err
}

// EncodeAnchors returns the command of StoreAnchors.
func EncodeAnchors(anchors []proof.Anchor) ([]byte, error) {
	command := []byte{commandAnchor}
	for i := range anchors {
		encoded := proof.EncodeAnchor(&anchors[i])
		if len(encoded) > segment.MaxArchiveDataSize {
			return nil, fmt.Errorf("anchor of round %d has %d bytes, limit %d", anchors[i].Round, len(encoded), segment.MaxArchiveDataSize)
		}
		command = append(binary.BigEndian.AppendUint16(command, uint16(len(encoded))), encoded...)
	}
	return command, nil
}

func (m *Machine) applyAnchors(batch *pebble.Batch, body []byte) ([]byte, error) {
	m.attested = true
	for round, encoded := range iterateAnchors(body) {
		if err := m.appendArchive(batch, round, segment.RecordAnchor, encoded); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// iterateAnchors yields the round and the encoding of each well-formed anchor in the body of a commandAnchor.
func iterateAnchors(body []byte) iter.Seq2[network.Round, []byte] {
	return func(yield func(network.Round, []byte) bool) {
		for rest := body; len(rest) >= 2; {
			size := int(binary.BigEndian.Uint16(rest))
			if size > min(len(rest)-2, segment.MaxArchiveDataSize) {
				return
			}
			if anchor, err := proof.ParseAnchor(rest[2:][:size]); err == nil && !yield(anchor.Round, rest[2:][:size]) {
				return
			}
			rest = rest[2+size:]
		}
	}
}

// HasUnknownBids reports whether a salvage has left it open which bids round has, so that its anchor decides.
// After a recovery, a marked round can differ from its anchor.
func (l *Log) HasUnknownBids(ctx context.Context, round network.Round) bool {
	return !l.GetIncompleteRounds().Contains(round) && l.machine.store.HasUnknownExtent(ctx, round)
}

// ReadAnchors returns the anchors of count rounds from first on, with nil for a round that has none.
func (l *Log) ReadAnchors(first network.Round, count int) ([]*proof.Anchor, error) {
	return l.readAnchors(context.Background(), first, count)
}

// readAnchors is ReadAnchors, but waits for the repair of a damaged segment only until ctx ends.
func (l *Log) readAnchors(ctx context.Context, first network.Round, count int) ([]*proof.Anchor, error) {
	anchors := make([]*proof.Anchor, count)
	rounds, err := l.readArchive(ctx, first, count, segment.RecordAnchor)
	for i := 0; i < len(rounds) && err == nil; i++ {
		if len(rounds[i]) > 0 {
			anchors[i], err = proof.ParseAnchor(rounds[i][0])
		}
	}
	return anchors, err
}

// readArchive is segment.Store.ReadArchive, also for the sets of auctions.
func (l *Log) readArchive(ctx context.Context, first network.Round, count int, recordType segment.RecordType) (records [][][]byte, err error) {
	err = l.readHistory(func(state pebble.Reader, _ *Progress) (isFound bool, err error) {
		if setkey.IsAuction(first) {
			records, err = readAuctionRecords(state, first, count, recordType)
		}
		return setkey.IsAuction(first), err
	}, func(store *segment.Store, _ uint64) (err error) {
		records, err = store.ReadArchive(ctx, first, count, recordType)
		return err
	})
	return records, err
}
