// Package bidlog is the gateways' replicated state machine: enrolled traders, the bids
// of each round in log order, closed and expired rounds, attestations and anchors.
//
// The state database holds only what can change. Bids, bid sets, attestations and anchors are
// appended to the segments of package segment, and the state holds the extents of those.
//
// Wherever a round names a bid set, it may be the key of an auction's closing round; see auctions.go.
//
// Invariants:
//   - Applying a command depends on the state database alone, never on a segment, a clock or
//     a replica's configuration. Every command may be applied twice.
//   - A (trader, bid ID) is stored at most once among the rounds and once in each auction, and a closed round gains no bid.
//   - A round's bids are deleted only after it has opened; its root stays.
//   - A round's attestations are only appended to, so its proof changes only with a loss (proof_losses.go).
//
// Keys and values, with big-endian integers of 8 bytes unless stated. Other files describe their own.
//
//	'm'         Progress
//	't' trader  bids per second (4)
//	'k' keyper  the round through which that keyper's attestations have no hole
//	'o' round   for a range of rounds that opened late and ends here: the closed round then; the range's first round
//	's' round   the extent of an unsettled round's bids
//	's'         the last rebuild's segment.Fork
//	'e' round   the extent of an archive segment
//	'e'         the store's sequence
//	'w' ...     the ID window; see id_window.go
//
// Package migrate has the keys of format 1.
package bidlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The formats of the state. A group changes its format at one log index, once every member supports the new one.
const (
	// LegacyFormat keeps bids and attestations in the state database.
	LegacyFormat = 1
	// SegmentFormat keeps them in segment files.
	SegmentFormat = 2
)

const (
	prefixProgress      = 'm'
	prefixTrader        = 't'
	prefixOpened        = 'o'
	prefixBidsExtent    = 's'
	prefixArchiveExtent = 'e'
	prefixWindow        = 'w'
	prefixKeyper        = 'k'
	prefixReserved      = 'q'
)

const (
	hashSize      = len(network.Hash{})
	pointSize     = len(bid.Point{})
	minSealedSize = bid.MaxSealedSize - bid.MaxPayloadSize + 256
)

// ErrExpired marks a round whose bids are past their retention.
var ErrExpired = segment.ErrExpired

// Progress holds the log's watermarks. ExpiredThrough <= OpenedThrough <= ClosedThrough.
type Progress struct {
	Format         uint64
	ClosedThrough  network.Round
	OpenedThrough  network.Round
	ExpiredThrough network.Round
	// PurgeRound and PurgeIndex locate the first bid that may still be in the state database.
	PurgeRound network.Round
	PurgeIndex uint64

	// LegacyFormat stores none of the fields below.

	// The bid sets up to SettledThrough are in the archive.
	SettledThrough network.Round
	// LegacyThrough is the last round with bids or a root in the state database, or 0.
	LegacyThrough network.Round
	// The retained rounds up to CopiedThrough have all their bids in segments.
	CopiedThrough network.Round
	// LegacyAttestationsFrom is the first round that may have attestations in the state database, or 0 if none has.
	LegacyAttestationsFrom network.Round
	Cutoff                 CutoffSetting
}

const legacyProgressSize = 6 * 8

// IsClosed reports whether the set that has key takes no more bids.
func (p Progress) IsClosed(key network.Round) bool { return setkey.GetRound(key) <= p.ClosedThrough }

// CheckRetained fails with ErrExpired if the bids of round are past their retention.
func (p Progress) CheckRetained(round network.Round) error {
	return segment.CheckRetained(round, p.ExpiredThrough)
}

func writeProgress(batch *pebble.Batch, progress Progress) error {
	value, err := binary.Append(nil, binary.BigEndian, progress)
	if err != nil {
		return err
	}
	if progress.Format == LegacyFormat {
		value = value[:legacyProgressSize]
	}
	return batch.Set([]byte{prefixProgress}, value, nil)
}

func readProgress(state pebble.Reader) (Progress, error) {
	progress := Progress{Format: LegacyFormat}
	var decodeErr error
	err := statekv.ReadValue(state, []byte{prefixProgress}, 8, func(value []byte) {
		switch format := binary.BigEndian.Uint64(value); format {
		case LegacyFormat:
			value = slices.Concat(value, make([]byte, binary.Size(progress)-legacyProgressSize))
		case SegmentFormat:
		default:
			decodeErr = fmt.Errorf("bid log has format version %d, expected at most %d", format, SegmentFormat)
			return
		}
		_, decodeErr = binary.Decode(value, binary.BigEndian, &progress)
	})
	return progress, errors.Join(err, decodeErr)
}

// Record is what the log knows about a (trader, bid ID).
type Record = segment.Record

// Header describes a stored bid without its ciphertext.
type Header = segment.Header
