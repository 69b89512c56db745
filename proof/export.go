package proof

import (
	"bufio"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// ExportFormatVersion is the version of the round exports that this package writes.
const ExportFormatVersion = 1

// streamBufferSize holds many bids, and any one in base64.
const streamBufferSize = 256 << 10

// exportHeader is the first line of an export. Each further line is a JSON
// string with one sealed bid in base64, in commit order, or a timesLine, which precedes the first of its bids.
type exportHeader struct {
	Round *exportedRound `json:"round_export"`
}

type timesLine struct {
	Times TimeRange `json:"receipt_times"`
}

type exportedRound struct {
	FormatVersion int          `json:"format_version"`
	NetworkID     network.Hash `json:"network_id"`
	// HasTimes makes a verifier that does not know a timesLine name an unknown field. It would otherwise call the export altered.
	HasTimes   bool            `json:"has_receipt_times,omitzero"`
	BidSet     SignedBidSet    `json:"bid_set"`
	Root       BidRoot         `json:"root"`
	Proof      Proof           `json:"proof"`
	LostAnchor *Anchor         `json:"lost_anchor,omitempty"`
	Schedule   ScheduleRecords `json:"schedule"`
}

// RoundExport is everything that settles a dispute about one round.
type RoundExport struct {
	// Entry covers the round, and Chain has verified it and BidSet.
	Chain *network.Chain
	Entry *network.ScheduleEntry
	// Proof holds the round key and, if the round has one, the anchor.
	Proof  Proof
	BidSet SignedBidSet
	// Root says whether the round may be incomplete.
	Root BidRoot
	// LostAnchor is as in an Inclusion.
	LostAnchor *Anchor
	Times      TimeRanges
	// GetBid returns the sealed bid at an index of the commit order.
	GetBid func(index int) (*bid.Sealed, error)
}

// ExportRound streams the file that AuditRound reads. It verifies nothing.
func ExportRound(output io.Writer, round RoundExport) error {
	err := round.writeLines(output, exportHeader{&exportedRound{
		FormatVersion: ExportFormatVersion, NetworkID: round.Chain.ID, HasTimes: len(round.Times) > 0,
		BidSet: round.BidSet, Root: round.Root, Proof: round.Proof, LostAnchor: round.LostAnchor,
		Schedule: *NewScheduleRecords(round.Chain, round.Entry),
	}})
	if err != nil {
		return fmt.Errorf("export round %d: %w", round.BidSet.Round, err)
	}
	return nil
}

// writeLines writes header and then the bids.
func (round RoundExport) writeLines(output io.Writer, header any) error {
	buffered := bufio.NewWriterSize(output, streamBufferSize)
	err := json.NewEncoder(buffered).Encode(header)
	var line []byte
	for index := 0; uint64(index) < round.BidSet.BidCount && err == nil; index++ {
		if len(round.Times) > 0 && round.Times[0].FirstIndex == uint64(index) {
			_ = json.NewEncoder(buffered).Encode(timesLine{round.Times[0]}) // The next write returns the error.
			round.Times = round.Times[1:]
		}
		var sealed *bid.Sealed
		if sealed, err = round.GetBid(index); err == nil {
			line = append(base64.StdEncoding.AppendEncode(append(line[:0], '"'), sealed.Bytes()), '"', '\n')
			_, err = buffered.Write(line)
		}
	}
	if err != nil {
		return err
	}
	return buffered.Flush()
}
