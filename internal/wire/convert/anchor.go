package convert

import (
	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// EncodeBidSet converts a bid set.
func EncodeBidSet(set proof.BidSet) *tuvalov1.BidSet {
	return &tuvalov1.BidSet{Round: uint64(set.Round), BidCount: set.BidCount, Root: set.Root[:], OrderHash: set.OrderHash[:]}
}

// ReadBidSet decodes a bid set.
func (r *Reader) ReadBidSet(message *tuvalov1.BidSet) proof.BidSet {
	return proof.BidSet{
		Round:     network.Round(message.GetRound()),
		BidCount:  message.GetBidCount(),
		Root:      ReadFixed[network.Hash](r, "bid set root", message.GetRoot()),
		OrderHash: ReadFixed[network.Hash](r, "bid set order_hash", message.GetOrderHash()),
	}
}

// EncodeSignedBidSet converts a gateway's statement of a bid set.
func EncodeSignedBidSet(signed proof.SignedBidSet) *tuvalov1.SignedBidSet {
	return &tuvalov1.SignedBidSet{
		BidSet:  EncodeBidSet(signed.BidSet),
		Gateway: signed.Gateway[:], RosterVersion: signed.RosterVersion, Signature: signed.Signature[:],
	}
}

// ReadSignedBidSet decodes a gateway's statement of a bid set.
func (r *Reader) ReadSignedBidSet(message *tuvalov1.SignedBidSet) proof.SignedBidSet {
	return proof.SignedBidSet{BidSet: r.ReadBidSet(message.GetBidSet()), GatewaySignature: r.readGatewaySignature(message)}
}

// EncodeAnchor converts an anchor. It returns nil for nil, which stands for an unanchored round.
func EncodeAnchor(anchor *proof.Anchor) *tuvalov1.Anchor {
	if anchor == nil {
		return nil
	}
	return &tuvalov1.Anchor{BidSet: EncodeBidSet(anchor.BidSet), Signatures: Map(anchor.Signatures, EncodeVote)}
}

// ReadAnchor decodes an anchor. It returns nil for nil.
func (r *Reader) ReadAnchor(message *tuvalov1.Anchor) *proof.Anchor {
	if message == nil {
		return nil
	}
	return &proof.Anchor{BidSet: r.ReadBidSet(message.GetBidSet()), Signatures: Map(message.GetSignatures(), r.ReadVote)}
}

var anchorStatuses = map[proof.AnchorStatus]tuvalov1.RoundAnchorStatus{
	proof.Undecided:  tuvalov1.RoundAnchorStatus_ROUND_ANCHOR_STATUS_UNDECIDED,
	proof.Anchored:   tuvalov1.RoundAnchorStatus_ROUND_ANCHOR_STATUS_ANCHORED,
	proof.Unanchored: tuvalov1.RoundAnchorStatus_ROUND_ANCHOR_STATUS_UNANCHORED,
}

// EncodeAnchorStatus converts a status.
func EncodeAnchorStatus(status proof.AnchorStatus) tuvalov1.RoundAnchorStatus {
	return anchorStatuses[status]
}

// readAnchorStatus returns a gateway's claim, or "" for an unknown one. A client derives the status from the signatures instead.
func readAnchorStatus(message tuvalov1.RoundAnchorStatus) proof.AnchorStatus {
	for status, encoded := range anchorStatuses {
		if encoded == message {
			return status
		}
	}
	return ""
}
