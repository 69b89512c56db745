package proof

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"runtime"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/pipeline"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// One task opens a core's share of the bids within these limits, or fewer once their lines have auditBatchBytes, which bounds the memory.
const (
	minAuditBatchBids = 128
	maxAuditBatchBids = 1024
	auditBatchBytes   = 1 << 20
)

// strictBase64 has one encoding per bid.
var strictBase64 = base64.StdEncoding.Strict()

// AuditedBid is a bid whose signature was verified and whose plaintext was recomputed from the round key.
type AuditedBid struct {
	Sealed *bid.Sealed
	Hash   network.Hash
	// ReceivedAt is 0 if the export has no time for the bid.
	ReceivedAt ReceiptTime
	bid.Result
}

// Audit is what a verified export shows.
type Audit struct {
	BidSet
	// Opening also says whether the round is anchored. If it is not, only a gateway vouches for the bid set.
	Opening    *Opening
	SignedRoot BidRoot
	// LostAnchor is as in an Inclusion.
	LostAnchor *Anchor

	// auctionIdentity is set for a closing round.
	auctionIdentity network.Hash

	chain *network.Chain
	tree  *BidTree
	// times are those that readBatches has seen so far.
	times        TimeRanges
	expectsTimes bool
}

// GetChain returns the rosters of the export, with which the round's receipts verify.
func (a *Audit) GetChain() *network.Chain { return a.chain }

// CheckReceipt verifies receipt and reports whether the round holds its bid. If it does not, the
// receipt and the export together show that the gateways dropped an acknowledged bid.
func (a *Audit) CheckReceipt(receipt *Receipt) (included bool, err error) {
	if receipt.AuctionIdentity != a.auctionIdentity {
		return false, fmt.Errorf("receipt for bid %s is for other bids than those of the export: its auction_identity differs", receipt.BidID)
	} else if receipt.Round != a.Round {
		return false, fmt.Errorf("receipt for bid %s is for round %d, expected %d", receipt.BidID, receipt.Round, a.Round)
	}
	withoutIdentity := *receipt // a.chain selects any auction.
	withoutIdentity.AuctionIdentity = network.Hash{}
	if err := withoutIdentity.Verify(a.chain); err != nil {
		return false, err
	}
	return a.HasBid(receipt.BidHash), nil
}

// HasBid reports whether the round holds the bid with bidHash.
func (a *Audit) HasBid(bidHash network.Hash) bool {
	_, found := a.tree.leaves.findHash(bidHash)
	return found
}

// AuditRound is AuditMarketRound for the default market.
func AuditRound(ctx context.Context, genesis *network.Genesis, input io.Reader, visit func(AuditedBid) error) (*Audit, error) {
	return AuditMarketRound(ctx, network.NewChain(genesis), input, visit)
}

// AuditMarketRound verifies the output of ExportRound offline: the proof, the anchor, every trader's signature
// and the bid set. It fails if a bid was added, repeated, dropped, reordered or changed, or if
// the export is not of the market that chain selects.
//
// It opens the bids on all cores and keeps only their hashes. It calls visit for each of them on the
// calling goroutine, in commit order. They are the round's bids only if the result has no error.
func AuditMarketRound(ctx context.Context, chain *network.Chain, input io.Reader, visit func(AuditedBid) error) (*Audit, error) {
	return AuditMarketRoundWith(ctx, chain, input, openLocally, visit)
}

func openLocally(_ context.Context, batch AuditBatch) ([]bid.Result, error) {
	return batch.OpenLocally()
}

// AuditBatch is up to 1,024 bids of Target, with its verified round key.
type AuditBatch struct {
	Target   bid.Target
	RoundKey network.G2
	Opener   *bid.Opener
	Bids     []*bid.Sealed
}

// OpenLocally returns the result of each bid, on the calling goroutine.
func (b AuditBatch) OpenLocally() ([]bid.Result, error) {
	points, _ := bid.DecodePoints(b.Bids)
	return b.Opener.Open(b.Bids, points)
}

// BatchOpener must return what OpenLocally would. An audit calls it concurrently, and trusts it.
type BatchOpener func(context.Context, AuditBatch) ([]bid.Result, error)

// AuditMarketRoundWith is AuditMarketRound, but leaves the decryption to openBatch. See client.Exchange.AuditRound.
func AuditMarketRoundWith(ctx context.Context, chain *network.Chain, input io.Reader, openBatch BatchOpener, visit func(AuditedBid) error) (*Audit, error) {
	chain, err := pinMarket(chain)
	if err != nil {
		return nil, err
	}
	header, lines, err := readExportHeader(input)
	if err != nil {
		return nil, err
	}
	audit, emptyBatch, err := header.verify(chain.Rewind())
	if err != nil {
		return nil, err
	}
	if err := audit.openBids(ctx, lines, emptyBatch, openBatch, visit); err != nil {
		return nil, err
	}
	return audit, nil
}

// openBids opens and visits the bids in lines, and checks that they are those of the bid set.
func (a *Audit) openBids(ctx context.Context, lines io.Reader, emptyBatch *AuditBatch, openBatch BatchOpener, visit func(AuditedBid) error) error {
	var hashes []network.Hash
	err := pipeline.Run(ctx, 2*runtime.GOMAXPROCS(0), func(_ context.Context, submit pipeline.SubmitFunc[[]AuditedBid]) error {
		return a.readBatches(lines, func(firstIndex uint64, batch [][]byte) error {
			times := a.times
			return submit(func() ([]AuditedBid, error) {
				bids, err := a.openLines(ctx, openBatch, *emptyBatch, firstIndex, batch)
				for offset := range bids {
					bids[offset].ReceivedAt = times.GetTime(firstIndex + uint64(offset))
				}
				return bids, err
			})
		})
	}, func(bids []AuditedBid) error {
		for _, audited := range bids {
			hashes = append(hashes, audited.Hash)
			if err := visit(audited); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	timesErr := a.checkTimes(hashes)
	tree := NewBidTree(hashes)
	if err := tree.ComputeBidSet(a.Round).checkEqual(a.BidSet, "its signed bid set"); err != nil {
		return fmt.Errorf("the export was altered: %w", err)
	}
	if err := cmp.Or(tree.CheckDistinct(a.Round), timesErr); err != nil {
		return err
	}
	a.tree = tree
	return nil
}

// readExportHeader also returns the rest of input, which starts with the header's newline.
func readExportHeader(input io.Reader) (_ *exportedRound, lines io.Reader, _ error) {
	var header exportHeader
	lines, err := readHeader(input, &header)
	if err != nil {
		return nil, nil, fmt.Errorf("expected a round export: %w", err)
	} else if header.Round == nil {
		return nil, nil, errors.New(`expected a round export: field "round_export" is missing`)
	}
	return header.Round, lines, nil
}

func readHeader(input io.Reader, header any) (lines io.Reader, _ error) {
	stream := newJSONStream(input, maxRecordSize)
	err := stream.readValue(header)
	stream.input.N = 1 << 62
	return io.MultiReader(stream.decoder.Buffered(), &stream.input), err
}

func checkExportHeader(chain *network.Chain, formatVersion int, networkID network.Hash) error {
	if formatVersion != ExportFormatVersion {
		return fmt.Errorf("format_version is %d, expected %d", formatVersion, ExportFormatVersion)
	} else if networkID != chain.ID {
		return fmt.Errorf("network_id is %s, but the genesis has ID %s", networkID, chain.ID)
	}
	return nil
}

// verifySignedSet checks a gateway's two statements of the same bids. lost may be nil.
func verifySignedSet(chain *network.Chain, entry *network.ScheduleEntry, set SignedBidSet, root BidRoot, lost *Anchor) error {
	stated := BidSet{Round: root.Round, BidCount: root.BidCount, Root: root.Root, OrderHash: set.OrderHash}
	err := errors.Join(set.Verify(chain), root.Verify(chain), set.checkEqual(stated, "the signed root"))
	if err == nil && lost != nil {
		return lost.VerifyLost(chain, entry, root)
	}
	return err
}

// verify also returns a batch of the round that has no bids.
func (e *exportedRound) verify(chain *network.Chain) (*Audit, *AuditBatch, error) {
	switch err := checkExportHeader(chain, e.FormatVersion, e.NetworkID); {
	case err != nil:
		return nil, nil, err
	case e.Proof.IncompleteRoot != nil:
		return nil, nil, errors.New(`the proof has the field "incomplete_root", but an export states that in "root"`)
	case e.BidSet.Round != e.Proof.Release.Round:
		return nil, nil, fmt.Errorf("bid set is for round %d, but the proof is for round %d", e.BidSet.Round, e.Proof.Release.Round)
	}
	chain, entry, err := e.Schedule.Verify(chain)
	if err != nil {
		return nil, nil, err
	}
	opening, err := e.Proof.Verify(chain, entry)
	if err == nil {
		err = verifySignedSet(chain, entry, e.BidSet, e.Root, e.LostAnchor)
	}
	if err == nil && opening.Anchored {
		err = e.BidSet.checkEqual(*opening.BidSet, "the anchor")
	}
	if err != nil {
		return nil, nil, err
	}
	batch := &AuditBatch{Target: bid.NewTarget(chain.ID, entry.Epoch, opening.Round), RoundKey: opening.Key}
	batch.Opener, err = bid.NewOpener(batch.Target, batch.RoundKey)
	return &Audit{BidSet: e.BidSet.BidSet, Opening: opening, SignedRoot: e.Root, LostAnchor: e.LostAnchor, chain: chain, expectsTimes: e.HasTimes}, batch, err
}

// readBatches passes the non-empty lines of input to handle, without their quotes.
func (a *Audit) readBatches(input io.Reader, handle func(firstIndex uint64, batch [][]byte) error) error {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(make([]byte, streamBufferSize), streamBufferSize)
	share := int(min(a.BidCount/uint64(runtime.GOMAXPROCS(0))+bid.BatchSize, maxAuditBatchBids))
	batchSize := max(share-share%bid.BatchSize, minAuditBatchBids)
	var batch [][]byte
	var batchBytes int
	var bidCount uint64
	for scanner.Scan() {
		line := bytes.TrimSpace(scanner.Bytes())
		if len(line) == 0 {
			continue
		}
		if line[0] == '{' {
			if err := a.addTimes(line, bidCount); err != nil {
				return err
			}
			continue
		}
		if bidCount++; bidCount > a.BidCount {
			return fmt.Errorf("the export was altered: round %d has more than the %d bids that its signed bid set states", a.Round, a.BidCount)
		}
		batch, batchBytes = append(batch, bytes.Clone(bytes.Trim(line, `"`))), batchBytes+len(line)
		if len(batch) == batchSize || (batchBytes >= auditBatchBytes && len(batch)%bid.BatchSize == 0) {
			if err := handle(bidCount-uint64(len(batch)), batch); err != nil {
				return err
			}
			batch, batchBytes = nil, 0
		}
	}
	if err := scanner.Err(); err != nil {
		return fmt.Errorf("read the bid at index %d: %w", bidCount, err)
	}
	return handle(bidCount-uint64(len(batch)), batch)
}

// addTimes parses a timesLine that precedes the bid at nextIndex.
func (a *Audit) addTimes(line []byte, nextIndex uint64) error {
	var parsed timesLine
	stream := newJSONStream(bytes.NewReader(line), maxRecordSize)
	if err := stream.readValue(&parsed); err != nil {
		return fmt.Errorf("receipt_times before the bid at index %d: %w", nextIndex, err)
	}
	// The ranges must not overlap, which also bounds their memory.
	var end uint64
	if count := len(a.times); count > 0 {
		end = a.times[count-1].FirstIndex + uint64(len(a.times[count-1].ReceivedAt))
	}
	if times := parsed.Times; !stream.isAtEnd() || times.FirstIndex != nextIndex || nextIndex < end || len(times.ReceivedAt) == 0 {
		return fmt.Errorf("the export was altered: the receipt_times before the bid at index %d do not start with that bid", nextIndex)
	}
	a.times = append(a.times, parsed.Times)
	return nil
}

func (a *Audit) checkTimes(hashes []network.Hash) error {
	if a.expectsTimes && len(a.times) == 0 {
		return errors.New("the export was altered: it states has_receipt_times, but has no receipt_times")
	}
	if err := a.times.Verify(a.chain, hashes); err != nil {
		return fmt.Errorf("the export was altered: %w", err)
	}
	return nil
}

// checkSealedBids checks that the bids in input are those of the bid set. It opens none.
func (a *Audit) checkSealedBids(input io.Reader) error {
	var hashes []network.Hash
	err := a.readBatches(input, func(firstIndex uint64, batch [][]byte) error {
		bids, err := parseBatch(firstIndex, batch)
		for _, sealed := range bids {
			hashes = append(hashes, sealed.ComputeHash())
		}
		return err
	})
	var hasher OrderHasher
	if hasher.AddHashes(hashes...); err == nil && hasher.Sum() != a.OrderHash {
		err = fmt.Errorf("the export was altered: its bids are not those of the signed bid set of round %d", a.Round)
	}
	return cmp.Or(err, a.checkTimes(hashes))
}

func parseBatch(firstIndex uint64, lines [][]byte) ([]*bid.Sealed, error) {
	bids := make([]*bid.Sealed, len(lines))
	for offset, line := range lines {
		data, err := strictBase64.AppendDecode(nil, line)
		if err == nil {
			bids[offset], err = bid.Parse(data)
		}
		if err != nil {
			return nil, fmt.Errorf("bid at index %d: %w", firstIndex+uint64(offset), err)
		}
	}
	return bids, nil
}

func (a *Audit) openLines(ctx context.Context, openBatch BatchOpener, batch AuditBatch, firstIndex uint64, lines [][]byte) ([]AuditedBid, error) {
	bids, err := parseBatch(firstIndex, lines)
	if err != nil {
		return nil, err
	}
	for offset, err := range bid.VerifySignatures(bids, a.chain.MarketID) {
		if err := cmp.Or(err, batch.Target.CheckBid(bids[offset])); err != nil {
			return nil, fmt.Errorf("bid at index %d: %w", firstIndex+uint64(offset), err)
		}
	}
	batch.Bids = bids
	results, err := openBatch(ctx, batch)
	audited := make([]AuditedBid, len(results))
	for offset, result := range results {
		audited[offset] = AuditedBid{Sealed: bids[offset], Hash: bids[offset].ComputeHash(), Result: result}
	}
	return audited, err
}
