package proof

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// HexBytes is hexadecimal in JSON.
type HexBytes []byte

// MarshalText returns hexadecimal text.
func (h HexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

// UnmarshalText parses hexadecimal text.
func (h *HexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(HexBytes{}, text)
	return err
}

// BidStatus says how a bid opens.
type BidStatus string

// A bid is invalid if its trader sealed it wrongly.
const (
	BidOK      BidStatus = "ok"
	BidInvalid BidStatus = "invalid"
)

// BidEvidence is what a trader can keep about one bid. Every part is optional, and VerifyEvidence reads its JSON.
//
// Sealed, Inclusion and Release together show the bid's payload and status without any other bid of the round.
type BidEvidence struct {
	Inclusion *Inclusion `json:"inclusion,omitempty"`
	Receipt   *Receipt   `json:"receipt,omitempty"`
	// Sealed is the result of bid.Sealed.Bytes. Once the round is due, it is as sensitive as the payload.
	Sealed  HexBytes         `json:"sealed,omitempty"`
	Release *network.Release `json:"release,omitempty"`
	// Auction has the terms of an auction's bid. Its proof replaces Release, which is otherwise the auction's.
	Auction *Auction `json:"auction,omitempty"`
}

// Verify checks each part, and that all are about the same bid.
func (e *BidEvidence) Verify(chain *network.Chain) (finding Finding, err error) {
	finding = Finding{Kind: FindingUnsigned, chain: chain}
	var entry *network.ScheduleEntry
	if e.Inclusion != nil && e.Inclusion.Schedule != nil {
		if finding.chain, entry, err = e.Inclusion.Schedule.Verify(chain); err != nil {
			return Finding{}, err
		}
	}
	if finding.AuctionIdentity, err = e.findAuctionIdentity(); err == nil && e.Auction != nil {
		finding.Auction, finding.chain, err = e.Auction.Verify(finding.chain)
		finding.Kind, finding.Round = FindingAuction, e.Auction.OpeningRound
	}
	if err == nil && e.Sealed != nil {
		err = finding.addSealedBid(e.Sealed)
	}
	if err == nil && e.Receipt != nil {
		err = finding.addReceipt(e.Receipt)
	}
	if err == nil && e.Inclusion != nil {
		err = finding.addInclusion(e.Inclusion)
	}
	if err == nil && e.Release != nil && e.Auction == nil {
		err = finding.addRelease(entry, e.Release)
	}
	if err == nil && e.Release != nil && e.Auction != nil {
		err = finding.Auction.VerifyRelease(finding.chain.ID, e.Release)
	}
	if err == nil && finding.Auction != nil && finding.BidHash != (network.Hash{}) {
		err = finding.checkAuctionBid(e.Release)
	}
	if err != nil {
		return Finding{}, err
	} else if finding.AssumesSortedLeaves {
		return finding, newUnprovenAbsenceError(finding.Round)
	}
	return finding, nil
}

// findAuctionIdentity fails unless all parts are about one auction, or all about a round.
func (e *BidEvidence) findAuctionIdentity() (network.Hash, error) {
	var identities []network.Hash
	if e.Auction != nil {
		identities = append(identities, e.Auction.Identity)
	}
	if e.Receipt != nil {
		identities = append(identities, e.Receipt.AuctionIdentity)
	}
	if e.Inclusion != nil {
		identities = append(identities, e.Inclusion.AuctionIdentity)
	}
	if e.Release != nil && e.Auction == nil {
		identities = append(identities, network.Hash{})
	}
	if identities = slices.Compact(identities); len(identities) > 1 {
		return network.Hash{}, errors.New("the parts of the evidence are not all about the same auction")
	}
	return cmp.Or(identities...), nil
}

// checkAuctionBid also opens the sealed bid, if the auction has its proof, or with release, which is verified or nil.
func (f *Finding) checkAuctionBid(release *network.Release) error {
	if f.Auction.Proof != nil {
		release = &f.Auction.Proof.Release
	}
	target, err := f.Auction.GetTarget(f.chain.ID, f.Round)
	if err != nil || f.Sealed == nil {
		return err
	}
	if err := errors.Join(target.CheckBid(f.Sealed), f.Sealed.VerifySignature(f.AuctionIdentity)); err != nil || release == nil {
		return err
	}
	return f.openSealedBid(target, release.Key)
}

func (f *Finding) addSealedBid(data []byte) (err error) {
	if f.Sealed, err = bid.Parse(data); err != nil {
		return err
	}
	f.Round, f.BidHash = f.Sealed.Round, f.Sealed.ComputeHash()
	return nil
}

func (f *Finding) addReceipt(receipt *Receipt) error {
	f.Kind, f.Receipt, f.Round, f.BidHash = FindingReceipt, receipt, receipt.Round, receipt.BidHash
	if f.Sealed != nil {
		return receipt.VerifyBid(f.chain, f.Sealed)
	}
	return receipt.Verify(f.chain)
}

func (f *Finding) addInclusion(inclusion *Inclusion) error {
	root, isNamed := &inclusion.Root, inclusion.BidHash != network.Hash{}
	if f.Receipt == nil && f.Sealed == nil {
		f.Round, f.BidHash = root.Round, inclusion.BidHash
	}
	if isNamed && inclusion.BidHash != f.BidHash {
		return fmt.Errorf("the inclusion proof is for bid hash %s, expected %s", inclusion.BidHash, f.BidHash)
	}
	// A bid is trivially absent from the bids of anything but its own round or auction.
	if f.Sealed != nil && (f.Sealed.IsAuction() || f.AuctionIdentity != network.Hash{}) && f.Sealed.VerifySignature(f.AuctionIdentity) != nil {
		return errors.New("the inclusion proof is not about the auction or the round of the sealed bid")
	}
	included, err := inclusion.Verify(f.chain, f.Round, f.BidHash)
	f.Kind, f.Included, f.BidCount, f.BidRoot = FindingInclusion, &included, &root.BidCount, root.Root
	f.AssumesSortedLeaves = !included && !inclusion.HasAllLeaves()
	f.MayBeIncomplete, f.LostAnchor = root.MayBeIncomplete, inclusion.LostAnchor
	f.AnchorStatus, f.Anchor = GetAnchorStatus(inclusion.Anchor, inclusion.Denials), inclusion.Anchor
	if inclusion.Anchor != nil {
		f.Anchored, f.orderHash = true, inclusion.Anchor.OrderHash
	}
	f.hasAllLeaves = inclusion.HasAllLeaves()
	return AssumeSortedLeaves(err)
}

// addRelease opens the bid as an audit of the whole round would.
func (f *Finding) addRelease(entry *network.ScheduleEntry, release *network.Release) error {
	switch {
	case f.Sealed == nil || entry == nil:
		return errors.New("a release needs the sealed bid, and an inclusion proof with its schedule records")
	case release.Round != f.Round:
		return fmt.Errorf("release is for round %d, expected %d", release.Round, f.Round)
	}
	if err := errors.Join(VerifyRelease(f.chain, entry, release), f.Sealed.VerifySignature(f.chain.MarketID)); err != nil {
		return err
	}
	return f.openSealedBid(bid.NewTarget(f.chain.ID, entry.Epoch, f.Round), release.Key)
}

func (f *Finding) openSealedBid(target bid.Target, key network.G2) error {
	opener, err := bid.NewOpener(target, key)
	if err != nil {
		return err
	}
	result, err := opener.OpenOne(f.Sealed)
	if f.Status, f.Payload = BidOK, new(HexBytes(result.Payload)); result.Invalid {
		f.Status = BidInvalid
	}
	return err
}
