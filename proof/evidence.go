package proof

import (
	"context"
	"io"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// FindingKind names the evidence that a Finding rests on.
type FindingKind string

// The kinds of evidence.
const (
	FindingProof     FindingKind = "proof"
	FindingExport    FindingKind = "export"
	FindingInclusion FindingKind = "inclusion"
	FindingReceipt   FindingKind = "receipt"
	FindingRelease   FindingKind = "release"
	// FindingAuction is the history of an auction. Its Round is the opening round.
	FindingAuction FindingKind = "auction"
	// FindingUnsigned is an entry that shows nothing, such as a refusal among receipts.
	FindingUnsigned FindingKind = "unsigned"
)

// Finding is one verified statement about a round. Fields that its evidence does not show are zero.
type Finding struct {
	Kind  FindingKind   `json:"kind"`
	Round network.Round `json:"round"`
	// AuctionIdentity is set if the finding is about an auction, of which Round is then a closing round.
	AuctionIdentity network.Hash `json:"auction_identity,omitzero"`
	// Auction is set if the evidence has the auction's history.
	Auction *Auction `json:"auction,omitempty"`
	// Anchored is true if the evidence shows that the round's bids were fixed before its trigger time.
	Anchored bool `json:"anchored"`
	// AnchorStatus is what this evidence shows, so it is Undecided for an unanchored round that was saved without its denials.
	AnchorStatus AnchorStatus `json:"anchor_status,omitempty"`
	// Anchor is set if Anchored is.
	Anchor   *Anchor      `json:"-"`
	BidCount *uint64      `json:"bid_count,omitempty"`
	BidRoot  network.Hash `json:"bid_root,omitzero"`
	Opening  *Opening     `json:"opening,omitempty"`
	Receipt  *Receipt     `json:"receipt,omitempty"`
	BidHash  network.Hash `json:"bid_hash,omitzero"`
	// Release is set for FindingRelease. A proof and an export have theirs in Opening.
	Release *network.Release `json:"release,omitempty"`
	// Included says whether the round holds the bid with BidHash.
	Included *bool `json:"included,omitempty"`
	// AssumesSortedLeaves is set if only the gateway vouches for an absence. An anchored root whose
	// leaves are not sorted could hold the bid elsewhere. An export, or Inclusion.BidHashes, rules that out.
	AssumesSortedLeaves bool `json:"assumes_sorted_leaves,omitzero"`
	// MayBeIncomplete is that of the evidence's BidRoot.
	MayBeIncomplete bool `json:"may_be_incomplete,omitzero"`
	// LostAnchor shows which bids such a round had before the recovery.
	LostAnchor *Anchor `json:"lost_anchor,omitempty"`
	// Status and Payload are how Sealed opens. They need the round's release.
	Status  BidStatus   `json:"status,omitempty"`
	Payload *HexBytes   `json:"payload,omitempty"`
	Sealed  *bid.Sealed `json:"-"`
	// Unsigned names the fields of the evidence that no signature covers, such as a lookup's "closed_round".
	Unsigned []string `json:"unsigned,omitempty"`

	// chain includes the rosters that the evidence holds.
	chain     *network.Chain
	orderHash network.Hash
	// hasAllLeaves is true if the evidence shows that the leaves of BidRoot are sorted.
	hasAllLeaves bool
}

// GetChain returns the chain that the evidence was verified against, with the rosters that it holds.
func (f *Finding) GetChain() *network.Chain { return f.chain }

// VerifyEvidence verifies any saved evidence offline: a proof file, a round export, a response of GetProofs or GetRound, an
// inclusion proof, receipts, or the history or export of an auction, from the CLI, either SDK or the HTTP API. A receipt or a response can need more rosters in chain than the genesis.
//
// chain must select a named market by its ID, or hold the rosters that resolve its name.
// It calls visit for each finding that has a signature. The evidence as a whole is valid only if the result is nil.
func VerifyEvidence(ctx context.Context, chain *network.Chain, input io.Reader, visit func(Finding) error) error {
	set := NewEvidenceSet(chain, 1, func(_ string, finding Finding) error {
		if finding.Kind == FindingUnsigned {
			return nil
		}
		return visit(finding)
	})
	if err := set.AddFile(ctx, "", input); err != nil {
		return err
	}
	return set.Finish()
}

func newRoundFinding(kind FindingKind, chain *network.Chain, opening *Opening, set *BidSet) Finding {
	finding := Finding{Kind: kind, Round: opening.Round, Anchored: opening.Anchored, Opening: opening, chain: chain}
	finding.MayBeIncomplete, finding.LostAnchor = opening.MayBeIncomplete, opening.LostAnchor
	finding.AnchorStatus, finding.Anchor = opening.AnchorStatus, opening.anchor
	if set != nil {
		finding.BidCount, finding.BidRoot, finding.orderHash = &set.BidCount, set.Root, set.OrderHash
	}
	return finding
}
