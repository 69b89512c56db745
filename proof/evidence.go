package proof

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// maxEvidenceSize bounds the evidence that is not streamed. It allows over 2,000 roster changes of 64 keypers.
const maxEvidenceSize = 64 << 20

// The first field tells the two streamed formats from the others.
var (
	exportPattern    = regexp.MustCompile(`^\x{feff}?\s*\{\s*"round_export"`)
	proofFilePattern = regexp.MustCompile(`^\x{feff}?\s*\{\s*"(format_version|network_id|first_round|last_round|records)"`)
)

// FindingKind names the evidence that a Finding rests on.
type FindingKind string

// The kinds of evidence.
const (
	FindingProof     FindingKind = "proof"
	FindingExport    FindingKind = "export"
	FindingInclusion FindingKind = "inclusion"
	FindingReceipt   FindingKind = "receipt"
)

// Finding is one verified statement about a round. Fields that its evidence does not show are zero.
type Finding struct {
	Kind  FindingKind   `json:"kind"`
	Round network.Round `json:"round"`
	// Anchored is true if the evidence shows that the round's bids were fixed before its trigger time.
	Anchored bool         `json:"anchored"`
	BidCount *uint64      `json:"bid_count,omitempty"`
	BidRoot  network.Hash `json:"bid_root,omitzero"`
	Opening  *Opening     `json:"opening,omitempty"`
	Receipt  *Receipt     `json:"receipt,omitempty"`
	BidHash  network.Hash `json:"bid_hash,omitzero"`
	// Included says whether the round holds the bid with BidHash.
	Included *bool `json:"included,omitempty"`
	// MayBeIncomplete is that of the evidence's BidRoot.
	MayBeIncomplete bool `json:"may_be_incomplete,omitzero"`
	// LostAnchor shows which bids such a round had before the recovery.
	LostAnchor *Anchor `json:"lost_anchor,omitempty"`
}

// VerifyEvidence verifies any saved evidence offline: a proof file, a round export, an inclusion proof or
// receipts, from the CLI, either SDK or the HTTP API. Only a receipt can need more rosters in chain than the genesis.
//
// It calls visit for each finding. The evidence as a whole is valid only if the result is nil.
func VerifyEvidence(ctx context.Context, chain *network.Chain, input io.Reader, visit func(Finding) error) error {
	buffered := bufio.NewReader(input)
	start, _ := buffered.Peek(buffered.Size()) // A lasting error recurs below.
	switch {
	case proofFilePattern.Match(start):
		_, err := VerifyMarketFile(ctx, chain, buffered, func(opening *Opening, _ Progress) error {
			return visit(newRoundFinding(FindingProof, opening, opening.BidSet))
		})
		return err
	case exportPattern.Match(start):
		audit, err := AuditMarketRound(ctx, chain, buffered, func(AuditedBid) error { return nil })
		if err != nil {
			return err
		}
		finding := newRoundFinding(FindingExport, audit.Opening, &audit.BidSet)
		finding.MayBeIncomplete, finding.LostAnchor = audit.SignedRoot.MayBeIncomplete, audit.LostAnchor
		return visit(finding)
	}
	data, err := io.ReadAll(io.LimitReader(buffered, maxEvidenceSize+1))
	if err != nil {
		return err
	} else if len(data) > maxEvidenceSize {
		return fmt.Errorf("input exceeds %d bytes and is neither a proof file nor a round export", maxEvidenceSize)
	}
	findings, err := verifyBidEvidence(chain, data)
	for index := 0; index < len(findings) && err == nil; index++ {
		err = visit(findings[index])
	}
	return err
}

func newRoundFinding(kind FindingKind, opening *Opening, set *BidSet) Finding {
	finding := Finding{Kind: kind, Round: opening.Round, Anchored: opening.Anchored, Opening: opening}
	if set != nil {
		finding.BidCount, finding.BidRoot = &set.BidCount, set.Root
	}
	return finding
}

func verifyBidEvidence(chain *network.Chain, data []byte) (findings []Finding, err error) {
	object, err := parseObject(data)
	if err != nil {
		return nil, err
	}
	if object["inclusion"] != nil || object["root"] != nil {
		var saved savedInclusion
		if err := decodeObject(flattenAnchor(object), &saved); err != nil {
			return nil, err
		}
		finding, err := saved.verify(chain)
		return []Finding{finding}, err
	}
	receipts, err := decodeReceipts(object)
	if err == nil && len(receipts) == 0 {
		err = errors.New("expected a proof file, a round export, an inclusion proof or a receipt")
	}
	for _, receipt := range receipts {
		if err := receipt.Verify(chain); err != nil {
			return nil, err
		}
		findings = append(findings, Finding{Kind: FindingReceipt, Round: receipt.Round, Receipt: receipt, BidHash: receipt.BidHash})
	}
	return findings, err
}

// flattenAnchor converts the anchor of a GetInclusion response, which nests its bid set.
func flattenAnchor(object map[string]any) map[string]any {
	anchor, _ := object["anchor"].(map[string]any)
	if set, isNested := anchor["bid_set"].(map[string]any); isNested {
		set["signatures"], object["anchor"] = anchor["signatures"], set
	}
	return object
}

// savedInclusion is the output of "bid check" or "bid inclusion", which nest
// the proof, or the result of an SDK or the HTTP API, which do not.
type savedInclusion struct {
	Inclusion
	Nested  *Inclusion `json:"inclusion"`
	Receipt *Receipt   `json:"receipt"`
	// BidHash defaults to that of the receipt or, without one, of the nested proof.
	BidHash *network.Hash `json:"bid_hash"`

	// These are the conclusions of whoever saved the file. A reader sees them first, so they must be right.
	BidID    *bid.ID        `json:"bid_id"`
	Round    *network.Round `json:"round"`
	Included *bool          `json:"included"`
	Anchored *bool          `json:"anchored"`
}

func (s *savedInclusion) verify(chain *network.Chain) (finding Finding, err error) {
	inclusion := &s.Inclusion
	if s.Nested != nil {
		if s.Root != (BidRoot{}) || s.Leaves != nil || s.Anchor != nil || s.LostAnchor != nil {
			return finding, errors.New("found two inclusion proofs, expected 1")
		}
		inclusion = s.Nested
	}
	if inclusion.Schedule == nil {
		inclusion.Anchor = nil // The HTTP API gives no epoch record, without which an anchor shows nothing.
	}
	root := &inclusion.Root
	finding = Finding{
		Kind: FindingInclusion, Round: root.Round, Anchored: inclusion.Anchor != nil, MayBeIncomplete: root.MayBeIncomplete,
		BidCount: &root.BidCount, BidRoot: root.Root, Receipt: s.Receipt, Included: new(bool), LostAnchor: inclusion.LostAnchor,
	}
	var bidID bid.ID
	switch {
	case s.Receipt != nil:
		finding.Round, finding.BidHash, bidID = s.Receipt.Round, s.Receipt.BidHash, s.Receipt.BidID
	case s.BidHash != nil:
		finding.BidHash = *s.BidHash
	case inclusion.BidHash != network.Hash{}:
		finding.BidHash = inclusion.BidHash
	case len(inclusion.Leaves) == 1 && s.Included != nil && *s.Included:
		finding.BidHash = inclusion.Leaves[0].BidHash
	default:
		// A leaf may be only the neighbour of an absent bid.
		return finding, errors.New(`the inclusion proof does not name its bid; add the field "bid_hash" with the queried hash`)
	}
	if inclusion.BidHash != (network.Hash{}) && inclusion.BidHash != finding.BidHash {
		return finding, fmt.Errorf("the inclusion proof is for bid hash %s, expected %s", inclusion.BidHash, finding.BidHash)
	}
	if inclusion.Schedule != nil {
		if chain, _, err = inclusion.Schedule.Verify(chain); err != nil {
			return finding, err
		}
	}
	if *finding.Included, err = inclusion.Verify(chain, finding.Round, finding.BidHash); err == nil && s.Receipt != nil {
		err = s.Receipt.Verify(chain)
	}
	if err != nil {
		return finding, err
	}
	return finding, errors.Join(
		checkClaim("bid_hash", s.BidHash, finding.BidHash), checkClaim("bid_id", s.BidID, bidID), checkClaim("round", s.Round, finding.Round),
		checkClaim("included", s.Included, *finding.Included), checkClaim("anchored", s.Anchored, finding.Anchored))
}

func checkClaim[T comparable](field string, claimed *T, verified T) error {
	if claimed != nil && *claimed != verified {
		return fmt.Errorf("field %q is %v, but the signed data shows %v", field, *claimed, verified)
	}
	return nil
}
