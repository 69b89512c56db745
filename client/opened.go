package client

import (
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// OpenedBid is one acknowledged bid of an opened round.
type OpenedBid struct {
	Trader network.Identity
	ID     bid.ID
	// Hash equals the BidHash of the bid's receipt.
	Hash network.Hash
	// ReceivedAt equals that of the bid's receipt, unless the gateway that served the bid is faulty. ExportRound adds that gateway's signature.
	ReceivedAt proof.ReceiptTime
	// Invalid is set if the trader sealed the bid wrongly. Payload is then empty.
	Invalid bool
	// A Payload above 256 bytes shares a buffer of about 256 KiB with its neighbours, and a smaller one 4 KiB.
	Payload []byte
}

// OpenedRound is every bid of a round. The release and all signatures have been verified,
// and the payloads were decrypted from exactly the sealed bids that BidSet covers.
type OpenedRound struct {
	Release network.Release
	Root    proof.BidRoot
	// BidSet is Root with the commit order.
	BidSet proof.SignedBidSet
	// AnchorStatus is final unless it is proof.Undecided. Client.GetProof then tells the later status.
	AnchorStatus proof.AnchorStatus
	// Anchor is set if the round is anchored, and shows that BidSet was fixed before the trigger time.
	Anchor *proof.Anchor
	// Denials are set if the round is unanchored.
	Denials proof.Denials
	// Bids are in the order in which the gateways committed them.
	Bids []OpenedBid

	decrypted decryptedBids
	opener    *bid.Opener
	// auction is set for a closing round.
	auction *proof.Auction
}

// GetBidKey returns the key with which the sealed form of Bids[index] decrypts to its payload, unless the bid is invalid.
func (r *OpenedRound) GetBidKey(index int) bid.Key { return r.decrypted.keys[index].key }

// GetSealedBid returns the sealed form of Bids[index]. It encrypts the payload again instead
// of keeping a second copy, so it fails if the caller has reordered Bids or changed the payload.
func (r *OpenedRound) GetSealedBid(index int) (*bid.Sealed, error) {
	if count := min(len(r.decrypted.bids), len(r.Bids)); index < 0 || index >= count {
		return nil, fmt.Errorf("index is %d, but round %d has %d bids", index, r.BidSet.Round, count)
	}
	data := r.decrypted.getBuffer(uint32(index))
	if used := r.decrypted.keys[index]; used.isDecrypted {
		data = data.Restore(used.key)
	}
	sealed, err := bid.Parse(data)
	if err == nil && sealed.ComputeHash() != r.Bids[index].Hash {
		return nil, fmt.Errorf("bid %d of round %d was moved or modified after it was opened", index, r.BidSet.Round)
	}
	return sealed, err
}
