package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sort"
	"time"

	"connectrpc.com/connect"

	pb "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	rpc "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// describeBids writes each distinct list of opened bids once, and refers to it by its digest.
func describeBids(fields event, hashes []network.Hash, payloads []string) {
	set := proof.ComputeBidSet(network.Round(fields["round"].(uint64)), hashes)
	rows := make([]string, len(hashes))
	for index := range hashes {
		rows[index] = abbreviate(hashes[index][:]) + ":" + payloads[index]
	}
	digest := digestParts([]byte(fmt.Sprint(rows)))
	if _, isSeen := seenBodies.LoadOrStore(digest, true); !isSeen {
		writeEvent("body", getTime(), event{"digest": digest, "rows": rows}, nil)
	}
	fields["body"], fields["computed_root"], fields["computed_order"] = digest, abbreviate(set.Root[:]), abbreviate(set.OrderHash[:])
}

func (m *market) openRound(gateway network.Member, round uint64, acceptIncomplete bool, phase string) bool {
	ctx, cancel := newTimeout(10)
	defer cancel()
	start := getTime()
	fields := event{"market": m.name, "node": gateway.Name, "round": round, "accept": acceptIncomplete, "phase": phase}
	stream, err := rpc.NewExchangeServiceClient(httpClient, gateway.URL).OpenRound(ctx, newRequest(&pb.OpenRoundRequest{Round: round}, m.token, acceptIncomplete))
	var bids []*pb.OpenedBid
	var summary *pb.RoundSummary
	if err == nil {
		for stream.Receive() {
			if len(stream.Msg().Bids) > 0 && fields["first_payload"] == nil {
				fields["first_payload"] = getTime()
			}
			bids = append(bids, stream.Msg().Bids...)
			summary = stream.Msg().Summary
		}
		err = stream.Err()
		stream.Close()
	}
	fields["end"] = getTime()
	if err == nil && summary == nil {
		fields["invalid"], err = "stream ended without a summary", io.ErrUnexpectedEOF
	}
	if err == nil {
		sort.SliceStable(bids, func(i, j int) bool { return bids[i].Index < bids[j].Index })
		hashes, payloads := []network.Hash{}, []string{}
		for index, opened := range bids {
			hashes, payloads = append(hashes, network.Hash(opened.BidHash)), append(payloads, fmt.Sprint(describePayload(opened.Payload), ":", opened.ReceivedAt.AsTime().UnixMicro()))
			if opened.Invalid {
				payloads[index] = "invalid:0"
			}
			if opened.Index != uint64(index) {
				fields["invalid"] = fmt.Sprintf("index is %d, expected %d", opened.Index, index)
			}
		}
		describeBids(fields, hashes, payloads)
		m.describeRoot(fields, summary.Root)
		m.describeAnchor(fields, summary.Anchor)
		fields["status"] = describeStatus(summary.AnchorStatus)
		fields["order"], fields["release"] = abbreviate(summary.BidSet.GetBidSet().GetOrderHash()), describeRelease(summary.Release)
	}
	writeEvent("open", start, fields, err)
	return err == nil || connect.CodeOf(err) == connect.CodeFailedPrecondition
}

func describeOpenedBids(fields event, round *client.OpenedRound) {
	hashes, payloads := []network.Hash{}, []string{}
	for index, opened := range round.Bids {
		hashes, payloads = append(hashes, opened.Hash), append(payloads, fmt.Sprint(describePayload(opened.Payload), ":", int64(opened.ReceivedAt)))
		if opened.Invalid {
			payloads[index] = "invalid:0"
		}
	}
	describeBids(fields, hashes, payloads)
	fields["status"] = round.AnchorStatus
}

func (m *market) recordOpenedRound(name string, opened *client.OpenedRound, start float64) {
	fields := event{"market": m.name, "node": name, "round": uint64(opened.Release.Round), "accept": true, "phase": "stream", "end": getTime()}
	describeOpenedBids(fields, opened)
	m.describeRoot(fields, convert.EncodeBidRoot(opened.Root))
	m.describeAnchor(fields, convert.EncodeAnchor(opened.Anchor))
	fields["order"] = abbreviate(opened.BidSet.OrderHash[:])
	if name == "sdk" {
		fields["release"] = describeRelease(convert.EncodeRelease(opened.Release))
	}
	writeEvent("open", start, fields, nil)
}

func (m *market) streamRounds(ctx context.Context, name string) {
	for next := network.Round(firstRound); ctx.Err() == nil; {
		start := getTime()
		var err error
		if name == "sdk" {
			for opened, streamErr := range m.exchange.OpenRounds(ctx, next) {
				if err = streamErr; err == nil {
					m.recordOpenedRound(name, opened, start)
					next = opened.Release.Round + 1
				}
			}
		} else {
			for opened, streamErr := range m.exchange.OpenRoundsEarly(ctx, next) {
				if err = streamErr; err == nil {
					m.recordOpenedRound(name, &opened.OpenedRound, start)
					next = opened.Release.Round + 1
				}
			}
		}
		if ctx.Err() == nil {
			writeEvent("stream_error", start, event{"market": m.name, "node": name, "round": next}, err)
			if errors.Is(err, client.ErrExpired) {
				next++
			}
			sleepFor(ctx, 100*time.Millisecond)
		}
	}
}
