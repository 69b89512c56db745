package proof

import (
	"bufio"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"sort"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/pipeline"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// ExportFormatVersion is the version of the round exports that this package writes.
const ExportFormatVersion = 1

// streamBufferSize holds many bids, and any one in base64.
const streamBufferSize = 256 << 10

// exportTaskCount tasks encode faster than one thread writes. Their lines take at most about 25 MiB.
const (
	exportTaskCount    = 8
	exportTaskBidCount = 128
)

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
	// IsGetBidConcurrent allows concurrent calls of GetBid, in any order.
	IsGetBidConcurrent bool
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
	if err := json.NewEncoder(buffered).Encode(header); err != nil {
		return err
	}
	err := pipeline.Run(context.Background(), exportTaskCount, func(_ context.Context, submit pipeline.SubmitFunc[[]byte]) (err error) {
		for first := uint64(0); first < round.BidSet.BidCount && err == nil; first += exportTaskBidCount {
			end := min(first+exportTaskBidCount, round.BidSet.BidCount)
			encode := sync.OnceValues(func() ([]byte, error) { return round.encodeLines(first, end) })
			if !round.IsGetBidConcurrent {
				if _, err := encode(); err != nil { // The task only returns the lines.
					return err
				}
			}
			err = submit(encode)
		}
		return err
	}, func(lines []byte) error {
		_, err := buffered.Write(lines)
		return err
	})
	if err != nil {
		return err
	}
	return buffered.Flush()
}

// encodeLines returns the lines of the bids from first to before end, and of the time ranges that start among them.
func (round RoundExport) encodeLines(first, end uint64) ([]byte, error) {
	times := round.Times[sort.Search(len(round.Times), func(i int) bool { return round.Times[i].FirstIndex >= first }):]
	lines := make([]byte, 0, int(end-first)*2*bid.MinSealedSize)
	for index := first; index < end; index++ {
		if len(times) > 0 && times[0].FirstIndex == index {
			line, err := json.Marshal(timesLine{times[0]})
			if err != nil {
				return nil, err
			}
			lines, times = append(append(lines, line...), '\n'), times[1:]
		}
		sealed, err := round.GetBid(int(index))
		if err != nil {
			return nil, err
		}
		lines = append(base64.StdEncoding.AppendEncode(append(lines, '"'), sealed.Bytes()), '"', '\n')
	}
	return lines, nil
}
