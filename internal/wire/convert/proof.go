package convert

import (
	"google.golang.org/protobuf/types/known/timestamppb"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// EncodeProof converts a proof.
func EncodeProof(value proof.Proof) *tuvalov1.Proof {
	message := &tuvalov1.Proof{
		Release:           EncodeRelease(value.Release),
		Attestations:      Map(value.Attestations, EncodeAttestation),
		LaterAttestations: Map(value.LaterAttestations, EncodeAttestation),
		Anchor:            EncodeAnchor(value.Anchor),
		LostAnchor:        EncodeAnchor(value.LostAnchor),
		AnchorStatus:      EncodeAnchorStatus(value.AnchorStatus),
		Denials:           Map(value.Denials, EncodeVote),
		MayHaveChanged:    value.MayHaveChanged,
	}
	if value.IncompleteRoot != nil {
		message.IncompleteRoot = EncodeBidRoot(*value.IncompleteRoot)
	}
	return message
}

// ReadProof decodes a proof.
func (r *Reader) ReadProof(message *tuvalov1.Proof) proof.Proof {
	value := proof.Proof{
		Release:           r.ReadRelease(message.GetRelease()),
		Attestations:      Map(message.GetAttestations(), r.ReadAttestation),
		LaterAttestations: Map(message.GetLaterAttestations(), r.ReadAttestation),
		Anchor:            r.ReadAnchor(message.GetAnchor()),
		LostAnchor:        r.ReadAnchor(message.GetLostAnchor()),
		AnchorStatus:      readAnchorStatus(message.GetAnchorStatus()),
		Denials:           Map(message.GetDenials(), r.ReadVote),
		MayHaveChanged:    message.GetMayHaveChanged(),
	}
	if message.GetIncompleteRoot() != nil {
		value.IncompleteRoot = new(r.ReadBidRoot(message.GetIncompleteRoot()))
	}
	return value
}

type gatewaySignedMessage interface {
	GetGateway() []byte
	GetRosterVersion() uint64
	GetSignature() []byte
}

func (r *Reader) readGatewaySignature(message gatewaySignedMessage) proof.GatewaySignature {
	return proof.GatewaySignature{
		Gateway:       ReadFixed[network.Identity](r, "gateway", message.GetGateway()),
		RosterVersion: message.GetRosterVersion(),
		Signature:     ReadFixed[network.Signature](r, "gateway signature", message.GetSignature()),
	}
}

// EncodeReceipt converts a receipt.
func EncodeReceipt(receipt proof.Receipt) *tuvalov1.Receipt {
	message := &tuvalov1.Receipt{
		Round: uint64(receipt.Round), Epoch: uint64(receipt.Epoch), Trader: receipt.Trader[:], BidId: receipt.BidID[:], BidHash: receipt.BidHash[:],
		Gateway: receipt.Gateway[:], RosterVersion: receipt.RosterVersion, Signature: receipt.Signature[:], Path: []byte(receipt.Path),
		ReceivedAt: EncodeReceiptTime(receipt.ReceivedAt),
	}
	if receipt.AuctionIdentity != (network.Hash{}) {
		message.AuctionIdentity = receipt.AuctionIdentity[:]
	}
	return message
}

// ReadReceipt decodes a receipt, except its AuctionIdentity: the caller sets that of the auction that it has asked about.
func (r *Reader) ReadReceipt(message *tuvalov1.Receipt) proof.Receipt {
	return proof.Receipt{
		Round:            network.Round(message.GetRound()),
		Epoch:            network.Epoch(message.GetEpoch()),
		Trader:           ReadFixed[network.Identity](r, "receipt trader", message.GetTrader()),
		BidID:            ReadFixed[bid.ID](r, "receipt bid_id", message.GetBidId()),
		BidHash:          ReadFixed[network.Hash](r, "receipt bid_hash", message.GetBidHash()),
		ReceivedAt:       proof.NewReceiptTime(message.GetReceivedAt().AsTime()),
		Path:             proof.ReceiptPath(message.GetPath()),
		GatewaySignature: r.readGatewaySignature(message),
	}
}

// EncodeReceiptTime returns nil for 0.
func EncodeReceiptTime(receivedAt proof.ReceiptTime) *timestamppb.Timestamp {
	if receivedAt == 0 {
		return nil
	}
	return timestamppb.New(receivedAt.GetTime())
}

// EncodeSignedTimes converts the times of consecutive bids.
func EncodeSignedTimes(times proof.SignedTimes) *tuvalov1.ReceiptTimes {
	return &tuvalov1.ReceiptTimes{
		ReceivedAt: Map(times.ReceivedAt, func(receivedAt proof.ReceiptTime) int64 { return int64(receivedAt) }),
		Gateway:    times.Gateway[:], RosterVersion: times.RosterVersion, Signature: times.Signature[:],
	}
}

// ReadSignedTimes decodes the times of consecutive bids.
func (r *Reader) ReadSignedTimes(message *tuvalov1.ReceiptTimes) proof.SignedTimes {
	return proof.SignedTimes{
		ReceivedAt:       Map(message.GetReceivedAt(), func(microseconds int64) proof.ReceiptTime { return proof.ReceiptTime(microseconds) }),
		GatewaySignature: r.readGatewaySignature(message),
	}
}

// EncodeBidRoot converts a bid root.
func EncodeBidRoot(root proof.BidRoot) *tuvalov1.BidRoot {
	return &tuvalov1.BidRoot{
		Round: uint64(root.Round), BidCount: root.BidCount, Root: root.Root[:], MayBeIncomplete: root.MayBeIncomplete, IsUnwitnessed: root.IsUnwitnessed,
		Gateway: root.Gateway[:], RosterVersion: root.RosterVersion, Signature: root.Signature[:],
	}
}

// ReadBidRoot decodes a bid root.
func (r *Reader) ReadBidRoot(message *tuvalov1.BidRoot) proof.BidRoot {
	return proof.BidRoot{
		Round:            network.Round(message.GetRound()),
		BidCount:         message.GetBidCount(),
		Root:             ReadFixed[network.Hash](r, "bid root", message.GetRoot()),
		MayBeIncomplete:  message.GetMayBeIncomplete(),
		IsUnwitnessed:    message.GetIsUnwitnessed(),
		GatewaySignature: r.readGatewaySignature(message),
	}
}

func encodeLeaf(leaf proof.Leaf) *tuvalov1.MerkleLeaf {
	return &tuvalov1.MerkleLeaf{Index: leaf.Index, BidHash: leaf.BidHash[:], Path: Map(leaf.Path, func(node network.Hash) []byte { return node[:] })}
}

func (r *Reader) readLeaf(message *tuvalov1.MerkleLeaf) proof.Leaf {
	return proof.Leaf{
		Index:   message.GetIndex(),
		BidHash: ReadFixed[network.Hash](r, "leaf bid_hash", message.GetBidHash()),
		Path:    Map(message.GetPath(), func(node []byte) network.Hash { return ReadFixed[network.Hash](r, "leaf path", node) }),
	}
}

// EncodeInclusion converts an inclusion or non-inclusion proof.
func EncodeInclusion(inclusion proof.Inclusion) *tuvalov1.GetInclusionResponse {
	return &tuvalov1.GetInclusionResponse{
		Root: EncodeBidRoot(inclusion.Root), Leaves: Map(inclusion.Leaves, encodeLeaf), Anchor: EncodeAnchor(inclusion.Anchor),
		AnchorStatus: EncodeAnchorStatus(inclusion.AnchorStatus), Denials: Map(inclusion.Denials, EncodeVote),
	}
}

// ReadInclusion decodes an inclusion or non-inclusion proof.
func (r *Reader) ReadInclusion(message *tuvalov1.GetInclusionResponse) proof.Inclusion {
	return proof.Inclusion{
		Root: r.ReadBidRoot(message.GetRoot()), Leaves: Map(message.GetLeaves(), r.readLeaf), Anchor: r.ReadAnchor(message.GetAnchor()),
		AnchorStatus: readAnchorStatus(message.GetAnchorStatus()), Denials: Map(message.GetDenials(), r.ReadVote),
	}
}
