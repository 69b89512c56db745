package proof

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"hash"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// BidSet commits to the bids of a closed round and to their order.
type BidSet struct {
	Round    network.Round `json:"round"`
	BidCount uint64        `json:"bid_count"`
	// Root is the RFC 6962 Merkle root of the bid hashes in ascending order.
	Root network.Hash `json:"root"`
	// OrderHash is the SHA-256 of the concatenated bid hashes in commit order.
	OrderHash network.Hash `json:"order_hash"`
}

// ComputeBidSet returns the bid set of a round whose bids have bidHashes, in commit order.
func ComputeBidSet(round network.Round, bidHashes []network.Hash) BidSet {
	return NewBidTree(bidHashes).ComputeBidSet(round)
}

// GetRoot returns the unsigned bid root, which is the set without its order.
func (s BidSet) GetRoot() BidRoot { return BidRoot{Round: s.Round, BidCount: s.BidCount, Root: s.Root} }

// HasRoot reports whether root states the same bids of the same round.
func (s BidSet) HasRoot(root BidRoot) bool {
	return s.Round == root.Round && s.BidCount == root.BidCount && s.Root == root.Root
}

func (s BidSet) buildStatement(domain string, marketID network.Hash) *digest.Builder {
	return digest.New(domain).AddFixed(marketID[:]).AddUint64(uint64(s.Round)).AddUint64(s.BidCount).
		AddFixed(s.Root[:]).AddFixed(s.OrderHash[:])
}

// OrderHasher computes BidSet.OrderHash incrementally. Its zero value is empty. It must not be copied after use.
type OrderHasher struct{ state hash.Hash }

// AddHashes appends bidHashes to the commit order.
func (h *OrderHasher) AddHashes(bidHashes ...network.Hash) {
	if h.state == nil {
		h.state = sha256.New()
	}
	for index := range bidHashes {
		h.state.Write(bidHashes[index][:])
	}
}

// Sum returns the order hash of the hashes added so far.
func (h *OrderHasher) Sum() network.Hash {
	h.AddHashes()
	return network.Hash(h.state.Sum(nil))
}

const bidSetDomain = "tuvalo/bid-set/v1"

// SignedBidSet is a gateway's statement of a bid set. Unlike an Anchor, it does not show when the set was fixed.
type SignedBidSet struct {
	BidSet
	GatewaySignature
}

// SignBidSet signs set. Roster rosterVersion must list the gateway that has key.
func SignBidSet(set BidSet, key ed25519.PrivateKey, marketID network.Hash, rosterVersion uint64) SignedBidSet {
	signed := SignedBidSet{BidSet: set}
	signed.signStatement(key, rosterVersion, set.buildStatement(bidSetDomain, marketID))
	return signed
}

// Verify checks that a gateway of chain signed the set.
func (s *SignedBidSet) Verify(chain *network.Chain) error {
	if err := s.verifyStatement(chain, s.buildStatement(bidSetDomain, chain.MarketID)); err != nil {
		return fmt.Errorf("bid set of round %d: %w", s.Round, err)
	}
	return nil
}
