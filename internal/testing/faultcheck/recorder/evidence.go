package main

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"connectrpc.com/connect"

	pb "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	rpc "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

func (m *market) describeRoot(fields event, message *pb.BidRoot) {
	var reader convert.Reader
	root := reader.ReadBidRoot(message)
	fields["root"], fields["count"], fields["marked"] = abbreviate(root.Root[:]), root.BidCount, root.MayBeIncomplete
	if err := errors.Join(reader.Err, root.Verify(m.getChain(root.RosterVersion))); err != nil || uint64(root.Round) != fields["round"].(uint64) {
		fields["invalid"] = fmt.Sprint("root: ", err)
	}
}

func (m *market) describeAnchor(fields event, message *pb.Anchor) {
	fields["anchor"] = ""
	if message == nil {
		return
	}
	var reader convert.Reader
	anchor := reader.ReadAnchor(message)
	fields["anchor"], fields["anchor_order"] = abbreviate(anchor.Root[:]), abbreviate(anchor.OrderHash[:])
	if entry := m.getEntry(uint64(anchor.Round)); entry != nil {
		if err := anchor.Verify(m.sdk.GetChain(), entry); err != nil {
			fields["invalid"] = "anchor: " + err.Error()
		}
	}
}

func (m *market) readRoot(gateway network.Member, round uint64, acceptIncomplete bool) bool {
	ctx, cancel := newTimeout(6)
	defer cancel()
	start := getTime()
	response, err := rpc.NewBidServiceClient(httpClient, gateway.URL).GetBidRoot(ctx, newRequest(&pb.GetBidRootRequest{Round: round}, "", acceptIncomplete))
	fields := event{"market": m.name, "node": gateway.Name, "round": round, "accept": acceptIncomplete, "end": getTime()}
	if err == nil {
		m.describeRoot(fields, response.Msg.Root)
	}
	writeEvent("root", start, fields, err)
	return err == nil
}

func (m *market) readInclusion(gateway network.Member, sealed *sealedBid) {
	if sealed == nil {
		return
	}
	ctx, cancel := newTimeout(8)
	defer cancel()
	start, hash, accept := getTime(), sealed.ComputeHash(), rand.IntN(2) == 0
	response, err := rpc.NewBidServiceClient(httpClient, gateway.URL).GetInclusion(ctx,
		newRequest(&pb.GetInclusionRequest{Round: uint64(sealed.Round), BidHash: hash[:], IncludeAnchorStatus: true}, "", accept))
	fields := event{"market": m.name, "node": gateway.Name, "round": uint64(sealed.Round), "hash": sealed.name, "accept": accept, "end": getTime()}
	if err == nil {
		var reader convert.Reader
		inclusion := reader.ReadInclusion(response.Msg)
		m.describeRoot(fields, response.Msg.Root)
		m.describeAnchor(fields, response.Msg.Anchor)
		fields["status"] = describeStatus(response.Msg.AnchorStatus)
		inclusion.AnchorStatus, inclusion.Denials = "", nil
		inclusion.Anchor = nil // describeAnchor has verified it; the HTTP response lacks the schedule records.
		isIncluded, err := inclusion.Verify(m.getChain(inclusion.Root.RosterVersion), sealed.Round, hash)
		if fields["included"] = isIncluded; proof.AssumeSortedLeaves(err) != nil {
			fields["invalid"] = "inclusion: " + err.Error()
		}
	}
	writeEvent("inclusion", start, fields, err)
}

func (m *market) readProofs(gateway network.Member, round uint64, count uint32, phase string) (readCount int) {
	ctx, cancel := newTimeout(8)
	defer cancel()
	start := getTime()
	response, err := rpc.NewProofServiceClient(httpClient, gateway.URL).GetProofs(ctx,
		connect.NewRequest(&pb.GetProofsRequest{FirstRound: round, Count: count, IncludeLaterAttestations: true, IncludeAnchorStatus: true}))
	end := getTime()
	if err != nil {
		writeEvent("proof", start, event{"market": m.name, "node": gateway.Name, "round": round, "phase": phase}, err)
		return 0
	}
	for index, message := range response.Msg.Proofs {
		fields := event{"market": m.name, "node": gateway.Name, "round": round + uint64(index), "end": end, "phase": phase, "release": describeRelease(message.Release)}
		var signers, laterSigners [][2]uint64
		for _, attestation := range message.Attestations {
			signers = append(signers, [2]uint64{uint64(attestation.Keyper), attestation.HeldAtMs})
		}
		for _, attestation := range message.LaterAttestations {
			laterSigners = append(laterSigners, [2]uint64{uint64(attestation.Keyper), attestation.HeldAtMs})
		}
		fields["signers"], fields["later_signers"] = signers, laterSigners
		m.describeAnchor(fields, message.Anchor)
		fields["may_have_changed"] = message.MayHaveChanged
		fields["status"], fields["proof_marked"] = describeStatus(message.AnchorStatus), message.IncompleteRoot != nil
		if message.Release.Round != round+uint64(index) {
			fields["invalid"] = fmt.Sprintf("proof is of round %d", message.Release.Round)
		}
		if _, isSeen := seenBodies.LoadOrStore(fmt.Sprint(m.name, round+uint64(index), signers, fields["release"]), true); !isSeen {
			var reader convert.Reader
			value := reader.ReadProof(message)
			if entry := m.getEntry(message.Release.Round); entry != nil {
				if opening, err := value.Verify(m.sdk.GetChain(), entry); err != nil {
					fields["invalid"] = "proof: " + err.Error()
				} else {
					fields["opened_at"] = float64(opening.OpenedAt.UnixMilli()) / 1e3
				}
			}
		}
		writeEvent("proof", start, fields, nil)
	}
	return len(response.Msg.Proofs)
}

func (m *market) readCountersignatures(round uint64) {
	for _, node := range m.sdk.GetChain().GetLatestRoster().Registries {
		go func() {
			ctx, cancel := newTimeout(3)
			defer cancel()
			start, message := getTime(), &pb.GetCountersignatureRequest{Round: round}
			if m.name != "default" {
				message.MarketId = m.sdk.GetChain().MarketID[:]
			}
			response, err := rpc.NewAnchorServiceClient(httpClient, node.URL).GetCountersignature(ctx, connect.NewRequest(message))
			if err == nil && response.Msg.Offer != nil {
				writeEvent("countersignature", start, event{"market": m.name, "node": node.Name, "round": round, "root": abbreviate(response.Msg.Offer.BidSet.Root)}, nil)
			}
		}()
	}
}
