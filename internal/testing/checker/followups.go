package checker

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	merkleproof "github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// checkFollowUps checks that every later answer about a bid agrees with its
// first outcome and with the opening of its round.
func (c *checker) checkFollowUps() {
	type rootKey struct {
		round network.Round
		// generation is 0 for a round that no recovery has marked.
		generation int
	}
	roots := map[rootKey]network.Hash{}
	var lastMarkedRound network.Round
	for round := range c.markedRounds {
		lastMarkedRound = max(lastMarkedRound, round)
	}
	for index := range c.FollowUps {
		followUp := &c.FollowUps[index]
		bid := &followUp.Bid
		var opened []OpenedBid
		opening := c.findOpening(bid.Round, followUp.AnsweredAt)
		isOpened := opening != nil
		if isOpened {
			opened = opening.Bids
		}
		mayBeLost := c.mayHaveChanged(bid.Round, bid.AnsweredAt, followUp.AnsweredAt)
		isAcknowledged := bid.Outcome == OutcomeAcknowledged && !mayBeLost
		isStored := isAcknowledged || slices.ContainsFunc(opened, func(other OpenedBid) bool { return other.ID == bid.ID && other.Trader == bid.Trader })
		if !isOpened && c.markedRounds[bid.Round] && (mayBeLost || bid.Outcome == OutcomeUnknown) {
			// No opening of this generation shows whether the round held the bid.
			isStored = followUp.Receipt != nil || (followUp.Inclusion != nil &&
				slices.ContainsFunc(followUp.Inclusion.Leaves, func(leaf proof.Leaf) bool { return leaf.BidHash == followUp.BidHash }))
		}
		report := func(check string, err error) {
			if err != nil {
				c.report(check, "%s of bid %x in round %d at %s: %v", followUp.Kind, bid.ID, bid.Round, followUp.Node, err)
			}
		}
		switch {
		case followUp.Expired && followUp.Kind == FollowUpLookup && !isStored && bid.Round <= lastMarkedRound && c.countRecoveries(followUp.AnsweredAt) > 0:
			// A lookup denies no bid up to the highest marked round.
		case followUp.Expired:
			if !c.IsExpirable(bid.Round, followUp.AnsweredAt) {
				report("early_expiry", errors.New("the round is within its retention"))
			}
		case followUp.Kind == FollowUpConflict:
			if followUp.Refusal != RefusalConflict {
				report("conflict_not_refused", fmt.Errorf("refusal is %q, expected %s", followUp.Refusal, RefusalConflict))
			}
		case followUp.Receipt != nil:
			report("invalid_receipt", c.verifyReceipt(followUp))
			if !isStored {
				report("lost_bid", errors.New("it returned a receipt, but the bid is not in the round"))
			}
		case followUp.Inclusion != nil:
			root := followUp.Inclusion.Root
			report("wrong_inclusion", c.verifyInclusion(followUp, isStored))
			key := rootKey{round: bid.Round}
			if c.markedRounds[bid.Round] {
				key.generation = c.countRecoveries(followUp.AnsweredAt)
			}
			if first, seen := roots[key]; (seen && first != root.Root) || (isOpened && root.BidCount != uint64(len(opened))) {
				report("root_changed", fmt.Errorf("root %s of %d bids differs from another root or from the %d opened bids", root.Root, root.BidCount, len(opened)))
			}
			roots[key] = root.Root
		case followUp.Kind == FollowUpLookup && followUp.Refusal == "":
			if isAcknowledged || (isStored && followUp.ClosedRound >= bid.Round) {
				report("wrong_lookup", fmt.Errorf("no receipt for a stored bid, with closed round %d", followUp.ClosedRound))
			}
		case followUp.Kind == FollowUpResubmission && !isStored && followUp.Refusal == RefusalTooLate:
			if bid.Outcome == OutcomeAcknowledged {
				report("wrong_refusal", errors.New("an acknowledged bid that a recovery has lost was refused as too late"))
			}
		case followUp.Kind == FollowUpResubmission && !isStored && followUp.Refusal == RefusalIncompleteRoundClosed &&
			c.isMarked(bid.Round, followUp.AnsweredAt):
		case followUp.Kind == FollowUpResubmission && mayBeLost && !isStored && followUp.Refusal == RefusalRateLimited:
		case followUp.Kind == FollowUpResubmission && isAcknowledged:
			report("not_idempotent", fmt.Errorf("an acknowledged bid was refused: %s", followUp.Refusal))
		case followUp.Kind == FollowUpResubmission && followUp.Refusal == RefusalDiskSpace && c.HasFullDisks(followUp.AnsweredAt):
		default:
			report("wrong_refusal", fmt.Errorf("%s (stored: %t)", followUp.Refusal, isStored))
		}
	}
}

func (c *checker) verifyGatewaySignature(followUp *FollowUp, signature proof.GatewaySignature, domain string, fields ...any) error {
	message := hashFields(domain, slices.Concat([]any{c.computeMarketID()}, fields, []any{followUp.Gateway, signature.RosterVersion})...)
	if signature.Gateway != followUp.Gateway || !ed25519.Verify(followUp.Gateway[:], message, signature.Signature[:]) {
		return errors.New("the signature is not the gateway's, or is for other values")
	}
	return nil
}

func (c *checker) verifyReceipt(followUp *FollowUp) error {
	bid, receipt := &followUp.Bid, followUp.Receipt
	assignment := c.findAssignment(bid.Round)
	if assignment == nil || receipt.Epoch != assignment.Epoch || receipt.Round != bid.Round || receipt.Trader != bid.Trader || receipt.BidID != bid.ID || receipt.BidHash != followUp.BidHash {
		return fmt.Errorf("the receipt names bid %s in round %d of epoch %d with hash %s", receipt.BidID, receipt.Round, receipt.Epoch, receipt.BidHash)
	}
	return c.verifyGatewaySignature(followUp, receipt.GatewaySignature, "tuvalo/receipt/v1", receipt.Round, receipt.Epoch, receipt.Trader, receipt.BidID, receipt.BidHash)
}

// verifyInclusion expects the leaf of a stored bid, and otherwise the adjacent leaves around its hash.
func (c *checker) verifyInclusion(followUp *FollowUp, isStored bool) error {
	root := &followUp.Inclusion.Root
	// The hash is absent if no index lies between the leaves below it and those above it.
	below, above, isIncluded := uint64(0), root.BidCount, false
	for _, leaf := range followUp.Inclusion.Leaves {
		var path [][]byte
		for _, hash := range leaf.Path {
			path = append(path, hash[:])
		}
		hasher := rfc6962.DefaultHasher
		if err := merkleproof.VerifyInclusion(hasher, leaf.Index, root.BidCount, hasher.HashLeaf(leaf.BidHash[:]), path, root.Root[:]); err != nil {
			return err
		}
		switch bytes.Compare(leaf.BidHash[:], followUp.BidHash[:]) {
		case -1:
			below = leaf.Index + 1
		case 1:
			above = leaf.Index
		default:
			isIncluded = true
		}
	}
	if isIncluded != isStored || (!isIncluded && below != above) {
		return fmt.Errorf("included is %t and stored is %t, with indexes %d to %d not shown", isIncluded, isStored, below, above)
	}
	domain := "tuvalo/bid-root/v1"
	if root.MayBeIncomplete {
		domain = "tuvalo/incomplete-bid-root/v1"
	}
	return c.verifyGatewaySignature(followUp, root.GatewaySignature, domain, followUp.Bid.Round, root.BidCount, root.Root)
}
