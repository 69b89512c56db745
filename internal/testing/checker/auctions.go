package checker

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	auctionKeyTag = "TUVALO_AUCTION_V1_BLS12381G2_XMD:SHA-256_SSWU_RO_"
	// changeLead is how long before its opening an auction's changes end.
	changeLead = 10 * time.Second
)

// The statuses after which an auction never changes.
const (
	StatusCancelled = "cancelled"
	StatusLocked    = "locked"
)

// Auction is the record of one auction, whose end the run has waited for. Its first fields are what its traders saw.
type Auction struct {
	Name                       string
	PublicKey                  network.G1
	EarliestRound, LatestRound network.Round
	BeforeClose, AfterClose    uint8

	// Changes is in the order of sending. Each follows the outcome of its predecessor.
	Changes []AuctionChange
	Views   []AuctionView
	Keys    []AuctionKey
	// Each of Bids has a closing round as its round.
	Bids []Bid
	// Opening is nil if the exchange has not opened the auction.
	Opening *AuctionOpening
	// EvidenceError is that of exporting the ended auction and verifying the file offline.
	EvidenceError string
}

// AuctionChange is one command of the exchange.
type AuctionChange struct {
	Version uint64
	// OpeningRound is the auction's after the change, or 0 for a cancellation.
	OpeningRound       network.Round
	IsHalt             bool
	SentAt, AnsweredAt Instant
	// Outcome is acknowledged, refused or unknown.
	Outcome Outcome
}

// AuctionView is one gateway's answer about an auction. Version is 0 if it has denied the auction.
type AuctionView struct {
	Node               string
	SentAt, AnsweredAt Instant
	Version            uint64
	Status             string
	OpeningRound       network.Round
}

// AuctionKey is one gateway's proof of the release of an auction's key.
type AuctionKey struct {
	Node         string
	ReceivedAt   Instant
	Release      network.Release
	Attestations []network.Attestation
	Keypers      []network.Identity
	Threshold    int
	// IsFinal is set if every keyper has had time to attest since the last fault. Attestations then includes the later ones.
	IsFinal bool
}

// AuctionOpening is what the exchange has read.
type AuctionOpening struct {
	ReceivedAt Instant
	Bids       []OpenedBid
	// MarkedRounds lists the closing rounds that a recovery has marked.
	MarkedRounds []network.Round
}

// CheckAuctions returns every violation in the auctions of one market. It reads only the parameters, the outages and the recoveries of the histories.
func CheckAuctions(history, defaultMarket *History, auctions []*Auction) []Violation {
	c := &checker{History: history, defaultMarket: defaultMarket}
	for _, auction := range auctions {
		c.checkAuctionKeys(auction)
		c.checkAuctionChanges(auction)
		c.checkAuctionEnd(auction)
		c.checkSuspensions(auction)
		if auction.Opening != nil {
			c.checkAuctionBids(auction)
			c.checkAuctionMarks(auction)
		}
		if auction.EvidenceError != "" {
			c.report("invalid_auction_evidence", "auction %s: %s", auction.Name, auction.EvidenceError)
		}
	}
	return c.violations
}

func (h *History) computeAuctionIdentity(auction *Auction) []byte {
	const fixedSize = 32 + 2 + 48 + 8 + 8 + 1 + 1
	return hashFields("tuvalo/auction/v1", h.NetworkID, uint64(fixedSize+len(auction.Name)), h.computeMarketID(), uint16(len(auction.Name)), []byte(auction.Name),
		auction.PublicKey, auction.EarliestRound, auction.LatestRound, auction.BeforeClose, auction.AfterClose)
}

func (c *checker) checkAuctionKeys(auction *Auction) {
	identity, attestationID := c.computeAuctionIdentity(auction), network.Hash(hashFields("tuvalo/auction-attestation/v1", c.NetworkID))
	earliest := c.GetTriggerTime(auction.EarliestRound).Add(-c.ClockTolerance)
	for _, key := range auction.Keys {
		if err := verifyBLS(auction.PublicKey, identity, auctionKeyTag, key.Release.Key); err != nil {
			c.report("invalid_auction_key", "auction %s at %s: %v", auction.Name, key.Node, err)
		}
		if key.ReceivedAt < earliest {
			c.report("early_auction_key", "%s served the key of auction %s %s before its earliest round", key.Node, auction.Name, earliest.Sub(key.ReceivedAt))
		}
		release, signers := key.Release, map[network.KeyperIndex]bool{}
		for _, attestation := range key.Attestations {
			message := hashFields("tuvalo/attestation/v1", attestationID, release.Epoch, release.Round, release.Key, release.Signature, attestation.HeldAtMillis)
			if int(attestation.Keyper) < len(key.Keypers) && ed25519.Verify(key.Keypers[attestation.Keyper][:], message, attestation.Signature[:]) {
				signers[attestation.Keyper] = true
			}
		}
		if len(signers) < max(key.Threshold, len(key.Attestations)) {
			c.report("invalid_auction_proof", "auction %s at %s: %d of %d attestations are valid, expected all and at least %d",
				auction.Name, key.Node, len(signers), len(key.Attestations), key.Threshold)
		}
		for index, keyper := range key.Keypers {
			if key.IsFinal && !signers[network.KeyperIndex(index)] && !slices.Contains(c.Absent, keyper) {
				c.report("missing_auction_attestation", "auction %s: %s has no attestation of keyper %d", auction.Name, key.Node, index)
			}
		}
	}
}

func (c *checker) checkAuctionChanges(auction *Auction) {
	// deadline is that of the last acknowledged change. It is 0 while an unknown outcome may have moved it.
	var deadline Instant
	for _, change := range auction.Changes {
		switch change.Outcome {
		case OutcomeUnknown:
			deadline = 0
		case OutcomeAcknowledged:
			if deadline > 0 && change.SentAt > deadline.Add(c.ClockTolerance) {
				c.report("late_auction_change", "auction %s took version %d, which was sent %s after its changes had ended", auction.Name, change.Version, change.SentAt.Sub(deadline))
			}
			if deadline = 0; change.OpeningRound > 0 {
				deadline = c.GetTriggerTime(change.OpeningRound).Add(-changeLead)
			}
			c.checkAcknowledgedChange(auction, change)
		default:
			mayApply := func(other AuctionChange) bool {
				return other.Version == change.Version && other.Outcome != OutcomeRefused
			}
			if !slices.ContainsFunc(auction.Changes, mayApply) && slices.ContainsFunc(auction.Views, func(view AuctionView) bool { return view.Version >= change.Version }) {
				c.report("refused_change_applied", "auction %s has version %d, which was refused", auction.Name, change.Version)
			}
		}
	}
}

func (c *checker) checkAcknowledgedChange(auction *Auction, change AuctionChange) {
	isCancellation := change.OpeningRound == 0
	for _, view := range auction.Views {
		isChanged := view.Version > change.Version && !isCancellation ||
			view.Version == change.Version && (view.Status == StatusCancelled) == isCancellation && (isCancellation || view.OpeningRound == change.OpeningRound)
		if !isChanged && (view.SentAt > change.AnsweredAt || view.Status == StatusLocked) {
			c.report("lost_auction_change", "%s shows auction %s as %q with version %d and opening round %d, but version %d was acknowledged",
				view.Node, auction.Name, view.Status, view.Version, view.OpeningRound, change.Version)
		}
	}
	// A halt's opening round is the latest, which a resumption lowers.
	isBinding := !slices.ContainsFunc(auction.Changes, func(other AuctionChange) bool {
		return other.Version > change.Version && other.Outcome != OutcomeRefused
	})
	for _, key := range auction.Keys {
		if isCancellation {
			c.report("cancelled_auction_opened", "%s served the key of auction %s", key.Node, auction.Name)
		} else if isBinding && key.ReceivedAt.Add(c.ClockTolerance) < c.GetTriggerTime(change.OpeningRound) {
			c.report("early_auction_key", "%s served the key of auction %s before round %d, which version %d has set", key.Node, auction.Name, change.OpeningRound, change.Version)
		}
	}
}

// checkAuctionEnd checks that an auction that exists is cancelled, or locked within its terms and opened in time.
func (c *checker) checkAuctionEnd(auction *Auction) {
	var lock *AuctionView
	exists, isCancelled := false, false
	for _, view := range auction.Views {
		exists, isCancelled = exists || view.Version > 0, isCancelled || view.Status == StatusCancelled
		if view.Status == StatusLocked && (lock == nil || view.AnsweredAt < lock.AnsweredAt) {
			lock = &view
		}
	}
	switch {
	case isCancelled && lock != nil:
		c.report("cancelled_auction_opened", "auction %s is both cancelled and locked", auction.Name)
	case isCancelled || !exists:
	case lock == nil || len(auction.Keys) == 0 || auction.Opening == nil:
		c.report("missing_auction_opening", "auction %s is not cancelled; locked: %t, keys: %d, opened: %t", auction.Name, lock != nil, len(auction.Keys), auction.Opening != nil)
	case lock.OpeningRound < auction.EarliestRound || lock.OpeningRound > auction.LatestRound:
		c.report("auction_outside_terms", "auction %s opens at round %d, expected %d to %d", auction.Name, lock.OpeningRound, auction.EarliestRound, auction.LatestRound)
	default:
		const duration = ReleaseDeadline + OpeningDeadline
		// Only the lock needs a leader.
		leaderOutages := slices.DeleteFunc(slices.Clone(c.LeaderOutages), func(outage Outage) bool { return outage.Start > lock.AnsweredAt })
		measureExcess := func(receivedAt Instant, outages []Outage) time.Duration {
			outages = sortOutages(append(outages, leaderOutages...))
			return receivedAt.Sub(skipOutages(outages, c.GetTriggerTime(lock.OpeningRound), duration).Add(duration)).Round(time.Millisecond)
		}
		if excess := measureExcess(auction.Opening.ReceivedAt, listOpeningOutages(c.History)); excess > 0 {
			c.report("late_auction_opening", "the bids of auction %s, due at round %d, are %s late", auction.Name, lock.OpeningRound, excess)
		}
		// The default market's gateways archive the attestations for all markets.
		first := slices.MinFunc(auction.Keys, func(a, b AuctionKey) int { return cmp.Compare(a.ReceivedAt, b.ReceivedAt) })
		if excess := measureExcess(first.ReceivedAt, append(listOpeningOutages(c.History, c.defaultMarket), c.ProofOutages...)); excess > 0 {
			c.report("late_auction_proof", "the proof of the key of auction %s, due at round %d, is %s late", auction.Name, lock.OpeningRound, excess)
		}
	}
}

// checkSuspensions checks that no bid is stored that was sent after an acknowledged halt or cancellation, and answered before the next change.
func (c *checker) checkSuspensions(auction *Auction) {
	for index, change := range auction.Changes {
		if change.Outcome != OutcomeAcknowledged || !change.IsHalt && change.OpeningRound > 0 {
			continue
		}
		later := auction.Changes[index+1:]
		nextIndex := slices.IndexFunc(later, func(other AuctionChange) bool {
			return other.Version > change.Version && other.Outcome != OutcomeRefused
		})
		for _, bid := range auction.Bids {
			isOpened := auction.Opening != nil && slices.ContainsFunc(auction.Opening.Bids, func(opened OpenedBid) bool { return opened.ID == bid.ID })
			// A bid without an answer can arrive at any later time.
			precedesNextChange := nextIndex < 0 || bid.Outcome != OutcomeUnknown && bid.AnsweredAt < later[nextIndex].SentAt
			if bid.SentAt > change.AnsweredAt && precedesNextChange && (isOpened || bid.Outcome == OutcomeAcknowledged) {
				c.report("suspended_auction_bid", "auction %s has stored bid %x, which was sent %s after version %d had stopped its bids",
					auction.Name, bid.ID, bid.SentAt.Sub(change.AnsweredAt), change.Version)
			}
		}
	}
}

func (c *checker) checkAuctionBids(auction *Auction) {
	isSame := func(bid Bid, opened OpenedBid) bool {
		return bid.Trader == opened.Trader && bid.ID == opened.ID && bid.PayloadHash == opened.PayloadHash && !opened.Invalid
	}
	for _, bid := range auction.Bids {
		isOpened := slices.ContainsFunc(auction.Opening.Bids, func(opened OpenedBid) bool { return isSame(bid, opened) })
		isExcused := slices.Contains(auction.Opening.MarkedRounds, bid.Round) && c.mayHaveLostBid(&bid, auction.Opening.ReceivedAt)
		if bid.Outcome == OutcomeAcknowledged && !isOpened && !isExcused {
			c.report("lost_auction_bid", "auction %s lacks the acknowledged bid %x of closing round %d, or its payload", auction.Name, bid.ID, bid.Round)
		}
	}
	for index, opened := range auction.Opening.Bids {
		mayBeStored := func(bid Bid) bool { return isSame(bid, opened) && bid.Outcome <= OutcomeAcknowledged }
		if !slices.ContainsFunc(auction.Bids, mayBeStored) || slices.Contains(auction.Opening.Bids[:index], opened) {
			c.report("phantom_auction_bid", "auction %s has bid %x, which was not sent, was refused or is repeated", auction.Name, opened.ID)
		}
	}
}
