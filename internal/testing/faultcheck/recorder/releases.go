package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"

	pb "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	rpc "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func readRelease(node network.Member, round uint64) bool {
	ctx, cancel := newTimeout(4)
	defer cancel()
	message := &pb.GetRoundRequest{Selector: &pb.GetRoundRequest_Round{Round: round}}
	if round == 0 {
		message.Selector = &pb.GetRoundRequest_Latest{Latest: true}
	}
	start := getTime()
	response, err := rpc.NewRoundServiceClient(httpClient, node.URL).GetRound(ctx, connect.NewRequest(message))
	fields := event{"node": node.Name, "round": round, "requested": round}
	if err == nil {
		fields["round"], fields["release"] = response.Msg.Release.Round, describeRelease(response.Msg.Release)
	}
	writeEvent("release", start, fields, err)
	return err == nil
}

func watchReleases(ctx context.Context, node network.Member, first, last uint64, phase string) {
	for next := first; ctx.Err() == nil && next <= last; sleepFor(ctx, 100*time.Millisecond) {
		start := getTime()
		stream, err := rpc.NewRoundServiceClient(httpClient, node.URL).WatchRounds(ctx, connect.NewRequest(&pb.WatchRoundsRequest{FirstRound: next}))
		if err != nil {
			continue
		}
		for next <= last && stream.Receive() {
			for _, release := range stream.Msg().Releases {
				writeEvent("release", start, event{"node": node.Name, "round": release.Round, "requested": next, "release": describeRelease(release), "phase": phase}, nil)
				next = release.Round + 1
			}
		}
		if err := stream.Err(); err != nil && connect.IsWireError(err) && connect.CodeOf(err) != connect.CodeUnavailable {
			writeEvent("release", start, event{"node": node.Name, "round": next, "requested": next, "phase": phase}, err)
		}
		go func() { _ = stream.Close() }()
	}
}

func fetchJSON(url string) (status int, body map[string]any) {
	ctx, cancel := newTimeout(4)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0, nil
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	_ = json.NewDecoder(response.Body).Decode(&body) // An error response is not JSON.
	return response.StatusCode, body
}

// readDrandRound asks one gateway for the chain of round, and another for its key.
func (m *market) readDrandRound(round uint64) {
	start, gateway := getTime(), pickItem(m.listGateways())
	status, body := fetchJSON(fmt.Sprintf("%s/drand/rounds/%d/chain", gateway.URL, round))
	route := "chain"
	if status == http.StatusOK {
		start, gateway, route = getTime(), pickItem(m.listGateways()), "public"
		status, body = fetchJSON(fmt.Sprintf("%s/drand/%s/public/%d", gateway.URL, body["hash"], round))
	}
	writeEvent("drand", start, event{"node": gateway.Name, "round": round, "route": route, "status": status, "randomness": body["randomness"]}, nil)
}

func readAssignment(node network.Member, round uint64) {
	ctx, cancel := newTimeout(4)
	defer cancel()
	start := getTime()
	response, err := rpc.NewScheduleServiceClient(httpClient, node.URL).GetAssignment(ctx, connect.NewRequest(&pb.GetAssignmentRequest{Round: round}))
	fields := event{"node": node.Name, "round": round}
	if err == nil {
		assignment := response.Msg.Assignment
		fields["first"], fields["last"], fields["epoch"] = assignment.FirstRound, assignment.LastRound, fmt.Sprint(assignment.Epoch, ":", abbreviate(assignment.EpochHash))
	}
	writeEvent("assignment", start, fields, err)
}
