package api

import (
	"context"
	"crypto/ed25519"
	"errors"
	"slices"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/admission"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/anchoring"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/auctions"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidtree"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/consistency"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/opening"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// signer builds what the gateway signs: receipts, roots, bid sets and round summaries.
// It takes sets with their keys of package setkey, and returns them as clients verify them.
type signer struct {
	self     network.Identity
	key      ed25519.PrivateKey
	marketID network.Hash
	getChain func() *network.Chain
	barrier  *consistency.Barrier
	trees    *bidtree.Cache
	anchors  *anchoring.Service
	auctions *auctions.Catalog
}

// signReceipts makes one signature for all of receipts if the caller accepts Merkle paths, and otherwise one for each.
func (s *signer) signReceipts(receipts []proof.Receipt, signingID network.Hash, rosterVersion uint64, acceptsPaths bool) {
	if signingID != s.marketID {
		for i := range receipts {
			receipts[i].AuctionIdentity = signingID
		}
	}
	if acceptsPaths {
		proof.SignReceipts(receipts, s.key, signingID, rosterVersion)
		return
	}
	admission.ForEachChunk(receipts, func(chunk []proof.Receipt) {
		for i := range chunk {
			chunk[i].Sign(s.key, signingID, rosterVersion)
		}
	})
}

func (s *signer) signReceipt(receipt proof.Receipt, signingID network.Hash, rosterVersion uint64) *tuvalov1.Receipt {
	receipts := []proof.Receipt{receipt}
	s.signReceipts(receipts, signingID, rosterVersion, false)
	return convert.EncodeReceipt(receipts[0])
}

// signTimes returns nil if none of bodies has a time.
func (s *signer) signTimes(key network.Round, bodies []bidlog.Body) (*tuvalov1.ReceiptTimes, error) {
	if !slices.ContainsFunc(bodies, func(body bidlog.Body) bool { return body.ReceivedAt != 0 }) {
		return nil, nil
	}
	signingID, rosterVersion, err := s.findSigningContext(key)
	times := proof.SignedTimes{ReceivedAt: convert.Map(bodies, func(body bidlog.Body) proof.ReceiptTime { return body.ReceivedAt })}
	times.Sign(s.key, signingID, rosterVersion, convert.Map(bodies, func(body bidlog.Body) network.Hash { return body.Hash }))
	return convert.EncodeSignedTimes(times), err
}

func (s *signer) signRoot(ctx context.Context, root *proof.BidRoot) error {
	signingID, rosterVersion, err := s.findSigningContext(root.Round)
	if err == nil {
		root.MayBeIncomplete, root.Round = s.barrier.GetIncompleteRounds().Contains(root.Round), setkey.GetRound(root.Round)
		// The response to any other caller waits until the label would be false.
		root.IsUnwitnessed = acceptsUnwitnessed(ctx) && s.barrier.IsUnwitnessed(root.Round)
		root.Sign(s.key, signingID, rosterVersion)
	}
	return err
}

// waitSignedRoot serves a caller without a credential.
func (s *signer) waitSignedRoot(ctx context.Context, round network.Round) (root proof.BidRoot, err error) {
	if err = s.barrier.WaitClosed(ctx, round); err == nil {
		root, err = s.trees.WaitPublicRoot(ctx, round)
	}
	if err == nil {
		err = s.signRoot(ctx, &root)
	}
	return root, err
}

func (s *signer) encodeSignedBidSet(set proof.BidSet) (*tuvalov1.SignedBidSet, error) {
	signingID, rosterVersion, err := s.findSigningContext(set.Round)
	if err != nil {
		return nil, err
	}
	return convert.EncodeSignedBidSet(proof.SignBidSet(setkey.GetSignedForm(set), s.key, signingID, rosterVersion)), nil
}

// encodeEvidence returns the signed root of set, and what is known about its anchor.
func (s *signer) encodeEvidence(ctx context.Context, set proof.BidSet) (*tuvalov1.BidRoot, anchor.Decision, error) {
	root := set.GetRoot()
	if err := s.signRoot(ctx, &root); err != nil {
		return nil, anchor.Decision{}, err
	}
	decision, err := s.anchors.FindDecision(ctx, set)
	return convert.EncodeBidRoot(root), decision.GetSignedForm(), err
}

func (s *signer) signSummary(ctx context.Context, summary opening.Summary) (*tuvalov1.RoundSummary, error) {
	root, decision, err := s.encodeEvidence(ctx, summary.BidSet)
	if err != nil {
		return nil, err
	}
	bidSet, err := s.encodeSignedBidSet(summary.BidSet)
	return &tuvalov1.RoundSummary{
		Release: convert.EncodeRelease(summary.Release), Root: root, StripeBidCount: summary.BidCount,
		BidSet: bidSet, Anchor: convert.EncodeAnchor(decision.Anchor),
		AnchorStatus: convert.EncodeAnchorStatus(decision.GetStatusOf(setkey.GetSignedForm(summary.BidSet).GetRoot())),
		Denials:      convert.Map(decision.Denials, convert.EncodeVote),
	}, err
}

func (s *signer) findSigningContext(key network.Round) (signingID network.Hash, rosterVersion uint64, err error) {
	if signingID, err = s.auctions.FindSigningID(key); err == nil {
		rosterVersion, err = s.findRosterVersion()
	}
	return signingID, rosterVersion, err
}

// findRosterVersion returns the latest roster version that lists this gateway, which its signatures name.
func (s *signer) findRosterVersion() (uint64, error) {
	chain := s.getChain()
	for version := chain.GetLatestRoster().Version + 1; version > 0; version-- {
		roster, err := chain.GetRoster(version - 1)
		if err != nil {
			return 0, err
		}
		if _, found := chain.FindMember(roster, network.RoleGateway, s.self); found {
			return roster.Version, nil
		}
	}
	return 0, errors.New("this gateway is in no known roster")
}
