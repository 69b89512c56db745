package cli

import (
	"context"
	"fmt"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// auctionWait says until when the check of a bid follows its auction.
type auctionWait struct {
	number       uint64
	closingRound network.Round
	needsProof   bool
}

// followedAuction is the result of an auctionWait.
type followedAuction struct {
	*client.Auction
	// release is set if the auction has opened, but has no proof yet.
	release *network.Release
}

// findAuctionWait reports false for the bid of a round.
func findAuctionWait(subject proof.Finding) (_ auctionWait, isAuction bool) {
	switch {
	case subject.Sealed != nil:
		return auctionWait{number: uint64(subject.Sealed.Epoch), needsProof: true}, subject.Sealed.IsAuction()
	case subject.Receipt != nil:
		return auctionWait{number: uint64(subject.Receipt.Epoch), closingRound: subject.Round}, subject.AuctionIdentity != network.Hash{}
	case subject.Auction != nil:
		return auctionWait{number: subject.Auction.Number, closingRound: subject.Round}, true
	}
	return auctionWait{}, false
}

// fetchAuctionEvidence adds the auction to evidence, with the bid's inclusion proof unless the auction is cancelled.
func (s *session) fetchAuctionEvidence(ctx context.Context, subject proof.Finding, wait auctionWait, evidence *proof.BidEvidence) error {
	// The bids of one file share their waits.
	shared, _ := s.auctionWaits.LoadOrStore(wait, sync.OnceValues(func() (followedAuction, error) { return s.followAuction(ctx, wait) }))
	current, err := shared.(func() (followedAuction, error))()
	if err != nil {
		return err
	} else if s.auction != nil && current.Identity != s.auction.Identity {
		return fmt.Errorf("a bid is for auction %s, but --auction is %s", current.Name, s.auction.Name)
	}
	if evidence.Auction = current.Auction.Auction; subject.Sealed != nil {
		evidence.Sealed, evidence.Release = subject.Sealed.Bytes(), current.release
	}
	if current.Status == proof.AuctionCancelled {
		return nil
	}
	ctx, cancel := withTimeout(ctx, max(s.timeout, s.getWaitLimit(subject.Round)))
	defer cancel()
	_, evidence.Inclusion, err = current.CheckInclusion(ctx, subject.Round, subject.BidHash)
	return err
}

// followAuction returns the auction once it is cancelled, or has reached what wait names.
func (s *session) followAuction(ctx context.Context, wait auctionWait) (followedAuction, error) {
	queryContext, cancel := withTimeout(ctx, max(s.timeout, defaultTimeout))
	defer cancel()
	current, err := s.client.FindAuction(queryContext, wait.number)
	if err != nil {
		return followedAuction{}, err
	}
	if !wait.needsProof {
		if current.IsPending() {
			s.announceWait(wait.closingRound)
		}
		current, err = current.WaitClose(ctx, wait.closingRound)
		return followedAuction{Auction: current}, err
	}
	if current, err = s.waitForLock(ctx, current); err != nil || current.Status == proof.AuctionCancelled {
		return followedAuction{Auction: current}, err
	}
	proofContext, cancel := withTimeout(ctx, max(s.timeout, s.getWaitLimit(current.OpeningRound)))
	defer cancel()
	return waitForOpening(proofContext, current)
}

// waitForOpening gives the proof auctionProofTimeout after the release. The proof needs the default market, and a bid opens without it.
func waitForOpening(ctx context.Context, locked *client.Auction) (followedAuction, error) {
	ctx, cancel := context.WithCancel(ctx)
	var release *network.Release
	var releaseWait sync.WaitGroup
	releaseWait.Go(func() {
		if fetched, err := locked.WaitRelease(ctx); err == nil {
			release = &fetched
			wakeup.Sleep(ctx, auctionProofTimeout)
			cancel()
		}
	})
	proven, err := locked.WaitProof(ctx)
	cancel()
	releaseWait.Wait()
	if err != nil && release != nil {
		return followedAuction{locked, release}, nil
	}
	return followedAuction{Auction: proven}, err
}
