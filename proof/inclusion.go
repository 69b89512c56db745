package proof

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// maxBidCount is far above any round, and keeps tlog's signed indexes from overflowing.
const maxBidCount = 1 << 40

// BidRoot is a gateway's statement of a closed round's bid set.
type BidRoot struct {
	Round    network.Round `json:"round"`
	BidCount uint64        `json:"bid_count"`
	// Root is the RFC 6962 Merkle root of the bid hashes in ascending order.
	Root network.Hash `json:"root"`
	// MayBeIncomplete is set if the gateways were recovered from a lost majority, so that
	// the round may lack acknowledged bids, and an earlier root for it may differ.
	MayBeIncomplete bool `json:"may_be_incomplete,omitzero"`
	// IsUnwitnessed is set if the keypers had not confirmed the round's close, so that a restore of both the gateways and
	// the registry could change its bids without a mark. It can end at any time, so the signature and saved evidence omit it.
	IsUnwitnessed bool `json:"-"`
	GatewaySignature
}

func (r *BidRoot) buildStatement(marketID network.Hash) *digest.Builder {
	statement := digest.New("tuvalo/bid-root/v1")
	if r.MayBeIncomplete {
		// With its own domain, the signature fails for a verifier that does not know the field.
		statement = digest.New("tuvalo/incomplete-bid-root/v1")
	}
	return statement.AddFixed(marketID[:]).AddUint64(uint64(r.Round)).AddUint64(r.BidCount).AddFixed(r.Root[:])
}

// Sign sets GatewaySignature. Roster rosterVersion must list the gateway that has key.
func (r *BidRoot) Sign(key ed25519.PrivateKey, marketID network.Hash, rosterVersion uint64) {
	r.signStatement(key, rosterVersion, r.buildStatement(marketID))
}

// Verify checks that a gateway of chain signed the root.
func (r *BidRoot) Verify(chain *network.Chain) error {
	if err := r.verifyStatement(chain, r.buildStatement(chain.MarketID)); err != nil {
		return fmt.Errorf("bid root of round %d: %w", r.Round, err)
	}
	return nil
}

// CheckLeaves checks that bidHashes are ascending, and are all leaves of the root.
func (r *BidRoot) CheckLeaves(bidHashes []network.Hash) error {
	if !slices.IsSortedFunc(bidHashes, compareHashes) || !ComputeBidSet(r.Round, bidHashes).HasRoot(*r) {
		return fmt.Errorf("round %d: bid_hashes are not the sorted leaves of its root", r.Round)
	}
	return nil
}

// Leaf is a bid hash with its RFC 6962 audit path.
type Leaf struct {
	Index   uint64         `json:"index"`
	BidHash network.Hash   `json:"bid_hash"`
	Path    []network.Hash `json:"path"`
}

// Inclusion shows that a bid hash is, or is not, in a closed round.
type Inclusion struct {
	// BidHash is the queried hash, which a saved proof of absence would otherwise lack. Verify ignores it.
	BidHash network.Hash `json:"bid_hash,omitzero"`
	Root    BidRoot      `json:"root"`
	// AuctionIdentity is set if Root is that of an auction's closing round.
	AuctionIdentity network.Hash `json:"auction_identity,omitzero"`
	// Leaves is the bid's own leaf or, if it is absent, its at most two neighbours.
	Leaves []Leaf `json:"leaves"`
	// BidHashes, if set, are all leaves. A proof of absence needs them; see ErrUnprovenAbsence.
	BidHashes []network.Hash `json:"bid_hashes,omitempty"`
	// Anchor shows that Root was fixed before the trigger time. It is nil unless the round is known to be anchored.
	Anchor *Anchor `json:"anchor,omitempty"`
	// AnchorStatus is what the client that fetched the proof has verified. It is not saved, and Verify ignores it.
	AnchorStatus AnchorStatus `json:"-"`
	// Denials, if set, let a saved proof show that the round is unanchored.
	Denials Denials `json:"denials,omitempty"`
	// LostAnchor shows that the round had other bids before a recovery. Only an incomplete round can have one.
	LostAnchor *Anchor `json:"lost_anchor,omitempty"`
	// Schedule is required with either anchor, and with denials.
	Schedule *ScheduleRecords `json:"schedule,omitempty"`
}

// HasAllLeaves reports whether a verified proof shows that the leaves of its root are sorted.
func (n *Inclusion) HasAllLeaves() bool {
	return n.BidHashes != nil || n.Root.BidCount <= uint64(len(n.Leaves))
}

// verifyRoot checks the gateway's signature and any anchor or denials.
func (n *Inclusion) verifyRoot(chain *network.Chain) (err error) {
	var entry *network.ScheduleEntry
	if n.Schedule != nil {
		if chain, entry, err = n.Schedule.Verify(chain); err != nil {
			return err
		}
		if !entry.Assignment.Contains(n.Root.Round) {
			return fmt.Errorf("the schedule records do not cover round %d", n.Root.Round)
		}
	}
	if chain, err = selectBids(chain, n.AuctionIdentity); err != nil {
		return err
	}
	if err := n.Root.Verify(chain); err != nil || (n.Anchor == nil && n.LostAnchor == nil && len(n.Denials) == 0) {
		return err
	}
	if entry == nil {
		return fmt.Errorf("anchor of round %d: the schedule records are missing", n.Root.Round)
	}
	if n.LostAnchor != nil {
		err = n.LostAnchor.VerifyLost(chain, entry, n.Root)
	}
	if len(n.Denials) > 0 && err == nil {
		err = n.Denials.Verify(chain, entry, n.Root.Round)
	}
	if err != nil || n.Anchor == nil {
		return err
	}
	set := BidSet{Round: n.Root.Round, BidCount: n.Root.BidCount, Root: n.Root.Root, OrderHash: n.Anchor.OrderHash}
	return n.Anchor.VerifyBidSet(chain, entry, set)
}

// checkUnscheduledAnchor checks the anchor or denials of a GetInclusion response. That has no epoch record to say
// which roster's registry nodes count, so they show nothing. They must still be for the root, and signed by those of some roster.
func (n *Inclusion) checkUnscheduledAnchor(chain *network.Chain) error {
	chain, err := selectBids(chain, n.AuctionIdentity)
	if err != nil {
		return err
	}
	if err := n.Root.Verify(chain); err != nil {
		return err
	} else if n.Anchor != nil && !n.Anchor.HasRoot(n.Root) {
		return fmt.Errorf("round %d: the anchor states other bids than the bid root", n.Root.Round)
	}
	for version := range chain.GetLatestRoster().Version + 1 {
		roster := requireValue(chain.GetRoster(version))
		if err = nil; n.Anchor != nil {
			err = network.VerifyVotes(roster.Registries, n.Anchor.Signatures, n.Anchor.ComputeAnchorDigest(chain.MarketID), GetAnchorThreshold(roster))
		}
		if len(n.Denials) > 0 && err == nil {
			err = n.Denials.verifySignatures(chain, roster, n.Root.Round)
		}
		if err == nil {
			return nil
		}
	}
	return fmt.Errorf("anchor of round %d: %w", n.Root.Round, err)
}

// Verify reports whether bidHash is in round. An error means that the inclusion shows neither.
func (n *Inclusion) Verify(chain *network.Chain, round network.Round, bidHash network.Hash) (included bool, err error) {
	root, leaves := &n.Root, n.Leaves
	if root.Round != round {
		return false, fmt.Errorf("bid root is for round %d, expected %d", root.Round, round)
	}
	if root.BidCount > maxBidCount || len(leaves) > 2 {
		return false, fmt.Errorf("round %d: %d bids and %d leaves, limits %d and 2", round, root.BidCount, len(leaves), uint64(maxBidCount))
	}
	if err := n.verifyRoot(chain); err != nil {
		return false, err
	}
	if root.BidCount == 0 && root.Root != sha256.Sum256(nil) {
		return false, fmt.Errorf("round %d has 0 bids, but its root %s is not that of an empty tree", round, root.Root)
	}
	if n.BidHashes != nil {
		if err := root.CheckLeaves(n.BidHashes); err != nil {
			return false, err
		}
	}
	for _, leaf := range leaves {
		path := make(tlog.RecordProof, len(leaf.Path))
		for i, node := range leaf.Path {
			path[i] = tlog.Hash(node)
		}
		if err := tlog.CheckRecord(path, int64(root.BidCount), tlog.Hash(root.Root), int64(leaf.Index), tlog.RecordHash(leaf.BidHash[:])); err != nil {
			return false, fmt.Errorf("round %d: leaf %d: %w", round, leaf.Index, err)
		}
	}
	if len(leaves) == 1 && leaves[0].BidHash == bidHash {
		return true, nil
	}
	// Every index below start holds a smaller hash, and every index from end a larger one.
	start, end := uint64(0), root.BidCount
	if len(leaves) > 0 && compareHashes(leaves[0].BidHash, bidHash) < 0 {
		start, leaves = leaves[0].Index+1, leaves[1:]
	}
	if len(leaves) > 0 && compareHashes(leaves[0].BidHash, bidHash) > 0 {
		end, leaves = leaves[0].Index, leaves[1:]
	}
	if start != end || len(leaves) > 0 {
		return false, fmt.Errorf("round %d: the leaves are neither bid hash %s nor its neighbours", round, bidHash)
	} else if !n.HasAllLeaves() {
		return false, newUnprovenAbsenceError(round)
	}
	return false, nil
}
