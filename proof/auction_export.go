package proof

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// An auction's export is lines of JSON. The first is an auctionHeader. Then each closing round, in ascending
// order, has a setHeader, which the lines of its bids follow as they do in the export of a round.

var auctionExportPattern = regexp.MustCompile(`^\x{feff}?\s*\{\s*"auction_export"`)

// setHeaderPrefix starts the line of a setHeader.
const setHeaderPrefix = `{"closing_round_export"`

type auctionHeader struct {
	Export *exportedAuction `json:"auction_export"`
}

type exportedAuction struct {
	FormatVersion int          `json:"format_version"`
	NetworkID     network.Hash `json:"network_id"`
	Auction       Auction      `json:"auction"`
}

type setHeader struct {
	Set exportedSet `json:"closing_round_export"`
}

type exportedSet struct {
	BidSet     SignedBidSet    `json:"bid_set"`
	Root       BidRoot         `json:"root"`
	Anchor     *Anchor         `json:"anchor,omitempty"`
	Denials    Denials         `json:"denials,omitempty"`
	LostAnchor *Anchor         `json:"lost_anchor,omitempty"`
	Schedule   ScheduleRecords `json:"schedule"`
}

// ExportAuction streams the file that AuditAuction reads. opened must have its proof, and sets one
// element for each closing round, of whose Proof only the anchor and the denials count. It verifies nothing.
func ExportAuction(output io.Writer, networkID network.Hash, opened *Auction, sets []RoundExport) error {
	err := json.NewEncoder(output).Encode(auctionHeader{&exportedAuction{ExportFormatVersion, networkID, *opened}})
	for index := 0; index < len(sets) && err == nil; index++ {
		set := sets[index]
		err = set.writeLines(output, setHeader{exportedSet{
			BidSet: set.BidSet, Root: set.Root, Anchor: set.Proof.Anchor, Denials: set.Proof.Denials, LostAnchor: set.LostAnchor,
			Schedule: *NewScheduleRecords(set.Chain, set.Entry),
		}})
	}
	if err != nil {
		return fmt.Errorf("export auction %q: %w", opened.Name, err)
	}
	return nil
}

// AuctionAudit is what a verified export of an auction shows.
type AuctionAudit struct {
	// Auction is locked, and has its proof.
	Auction *Auction
	// Sets has one element for each closing round. Their openings have the auction's release.
	Sets []*Audit

	chain *network.Chain
}

// GetChain returns the rosters of the export, with which the auction's receipts verify.
func (a *AuctionAudit) GetChain() *network.Chain { return a.chain }

// GetAnchorStatus returns the weakest status of any closing round.
func (a *AuctionAudit) GetAnchorStatus() AnchorStatus {
	status := Anchored
	for _, set := range a.Sets {
		status = status.Combine(set.Opening.AnchorStatus)
	}
	return status
}

// CheckReceipt is that of Audit, for a receipt of any closing round.
func (a *AuctionAudit) CheckReceipt(receipt *Receipt) (included bool, err error) {
	if receipt.AuctionIdentity != a.Auction.Identity {
		return false, fmt.Errorf("receipt for bid %s is not for auction %q", receipt.BidID, a.Auction.Name)
	}
	if err := receipt.Verify(a.chain); err != nil {
		return false, err
	}
	return a.HasBid(receipt.Round, receipt.BidHash), nil
}

// HasBid reports whether closingRound holds the bid with bidHash. It serves for a receipt that was verified with later rosters than the export's.
func (a *AuctionAudit) HasBid(closingRound network.Round, bidHash network.Hash) bool {
	return slices.ContainsFunc(a.Sets, func(set *Audit) bool { return set.Round == closingRound && set.HasBid(bidHash) })
}

// AuditAuction is AuditMarketRound for the output of ExportAuction. It also verifies the terms, each change and the
// opening time, and that the export has exactly the closing rounds of the auction's lock. It visits their bids in that order.
func AuditAuction(ctx context.Context, chain *network.Chain, input io.Reader, visit func(AuditedBid) error) (*AuctionAudit, error) {
	return AuditAuctionWith(ctx, chain, input, openLocally, visit)
}

// AuditAuctionWith is AuditAuction, but leaves the decryption to openBatch. See client.Exchange.AuditAuction.
func AuditAuctionWith(ctx context.Context, chain *network.Chain, input io.Reader, openBatch BatchOpener, visit func(AuditedBid) error) (*AuctionAudit, error) {
	return readAuctionExport(chain, input, func(set *Audit, emptyBatch *AuditBatch, lines io.Reader) error {
		return set.openBids(ctx, lines, emptyBatch, openBatch, visit)
	})
}

// readAuctionExport verifies the headers, and leaves the lines of each closing round to readBids.
func readAuctionExport(chain *network.Chain, input io.Reader, readBids func(*Audit, *AuditBatch, io.Reader) error) (*AuctionAudit, error) {
	buffered := bufio.NewReaderSize(input, streamBufferSize)
	audit, err := readAuctionHeader(chain, &sectionReader{input: buffered})
	if err != nil {
		return nil, err
	}
	for _, closingRound := range audit.Auction.ClosingRounds {
		var header setHeader
		lines, err := readHeader(&sectionReader{input: buffered}, &header)
		if err != nil {
			return nil, fmt.Errorf("expected closing round %d of auction %q: %w", closingRound, audit.Auction.Name, err)
		}
		set, emptyBatch, err := audit.verifySet(&header.Set, closingRound)
		if err == nil {
			err = readBids(set, emptyBatch, lines)
		}
		if err != nil {
			return nil, fmt.Errorf("auction %q: %w", audit.Auction.Name, err)
		}
		audit.Sets = append(audit.Sets, set)
	}
	if _, err := buffered.Peek(1); !errors.Is(err, io.EOF) {
		return nil, cmp.Or(err, fmt.Errorf("the export was altered: auction %q has only the closing rounds %d", audit.Auction.Name, audit.Auction.ClosingRounds))
	}
	return audit, nil
}

func readAuctionHeader(chain *network.Chain, section io.Reader) (_ *AuctionAudit, err error) {
	if chain, err = pinMarket(chain); err != nil {
		return nil, err
	}
	var header auctionHeader
	stream := newJSONStream(section, maxSavedObjectSize)
	if err := stream.readValue(&header); err != nil {
		return nil, fmt.Errorf("expected the export of an auction: %w", err)
	}
	switch export := header.Export; {
	case export == nil || !stream.isAtEnd():
		return nil, errors.New(`expected the export of an auction: a line with "auction_export", and then its closing rounds`)
	case export.Auction.Proof == nil:
		return nil, fmt.Errorf("the export lacks the proof of auction %.80q", export.Auction.Name)
	}
	if err := checkExportHeader(chain, header.Export.FormatVersion, header.Export.NetworkID); err != nil {
		return nil, err
	}
	audit := &AuctionAudit{}
	audit.Auction, audit.chain, err = header.Export.Auction.Verify(chain.Rewind())
	return audit, err
}

// verifySet also returns a batch of the closing round that has no bids.
func (a *AuctionAudit) verifySet(set *exportedSet, closingRound network.Round) (*Audit, *AuditBatch, error) {
	if set.BidSet.Round != closingRound {
		return nil, nil, fmt.Errorf("the export was altered: it has the bid set of round %d, expected closing round %d", set.BidSet.Round, closingRound)
	}
	chain, entry, err := set.Schedule.Verify(a.chain)
	if err != nil {
		return nil, nil, err
	}
	a.chain, chain = chain, chain.SelectAuction(a.Auction.Identity)
	err = verifySignedSet(chain, entry, set.BidSet, set.Root, set.LostAnchor)
	if err == nil && set.Anchor != nil {
		err = set.Anchor.VerifyBidSet(chain, entry, set.BidSet.BidSet)
	}
	if err == nil && len(set.Denials) > 0 {
		err = set.Denials.Verify(chain, entry, closingRound)
	}
	if err != nil {
		return nil, nil, err
	}
	opening := *a.Auction.opening
	if opening.AnchorStatus, opening.anchor = GetAnchorStatus(set.Anchor, set.Denials), set.Anchor; set.Anchor != nil {
		opening.Anchored, opening.BidSet = true, &set.Anchor.BidSet
	}
	batch := &AuditBatch{Target: requireValue(a.Auction.GetTarget(chain.ID, closingRound)), RoundKey: opening.Key}
	batch.Opener, err = bid.NewOpener(batch.Target, batch.RoundKey)
	return &Audit{
		BidSet: set.BidSet.BidSet, Opening: &opening, SignedRoot: set.Root, LostAnchor: set.LostAnchor, chain: chain, auctionIdentity: a.Auction.Identity,
	}, batch, err
}

// sectionReader reads one line of input, and then those up to the next setHeader.
type sectionReader struct {
	input *bufio.Reader
	// unread is part of the buffer of input.
	unread      []byte
	isAfterLine bool
}

func (r *sectionReader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 {
		if start, _ := r.input.Peek(len(setHeaderPrefix)); r.isAfterLine && string(start) == setHeaderPrefix {
			return 0, io.EOF
		}
		var err error
		if r.unread, err = r.input.ReadSlice('\n'); len(r.unread) == 0 {
			return 0, err
		}
		r.isAfterLine = bytes.HasSuffix(r.unread, []byte("\n"))
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}
