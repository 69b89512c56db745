package nodesim

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/client"
)

const (
	scheduleQueryInterval = 100 * time.Millisecond
	// A proposer may have four pending proposals, and changeRoster needs one.
	proposalsPerKeyper = 3
	proposalInterval   = 4 * time.Second
)

// watchSchedule asks random nodes for the end of the schedule, which the load never reaches.
// Once any node has served a round's assignment, none may deny it or give it another epoch.
func (s *simulation) watchSchedule() {
	direct := &http.Client{Transport: &http.Transport{DialContext: s.cluster.clientHost.DialContext}}
	var lastServed *tuvalov1.SignedAssignment
	queryNode := func(member *machine, expected *tuvalov1.SignedAssignment) {
		ctx, cancel := context.WithTimeout(context.Background(), accessTimeout)
		defer cancel()
		round := expected.GetLastRound()
		if rand.N(2) == 0 {
			round = max(round, member.getStatus().GetLastScheduledRound())
		}
		request := connect.NewRequest(&tuvalov1.GetAssignmentRequest{Round: round})
		response, err := tuvalov1connect.NewScheduleServiceClient(direct, member.URL).GetAssignment(ctx, request)
		switch wasServed := expected != nil && round == expected.GetLastRound(); {
		case wasServed && slices.Contains([]connect.Code{connect.CodeOutOfRange, connect.CodeNotFound}, connect.CodeOf(err)):
			s.reportViolation("assignment_denied", "%s denied the assignment of round %d after a client had seen it: %v", member.Name, round, err)
		case err != nil:
		case wasServed && !bytes.Equal(response.Msg.GetAssignment().GetEpochHash(), expected.GetEpochHash()):
			s.reportViolation("assignment_changed", "%s assigns round %d to another epoch than a client has seen", member.Name, round)
		case response.Msg.GetAssignment().GetLastRound() > lastServed.GetLastRound():
			lastServed = response.Msg.GetAssignment()
		}
	}
	for ; ; time.Sleep(scheduleQueryInterval) {
		members := s.cluster.listActive().filter(func(member *machine) bool { return member.group != s.cluster.openers })
		go queryNode(members[rand.N(len(members))], lastServed)
	}
}

// watchApprovals proposes rosters that get only one approval. The registry must still list each acknowledged
// one after the healing, unless another roster has taken its version.
func (s *simulation) watchApprovals(ctx context.Context, connection *client.Client, _ *client.Exchange) error {
	var acknowledged []client.RosterProposal
	checkProposals := func(ctx context.Context, connection *client.Client) error {
		pending, err := connection.ListRosterProposals(ctx)
		for _, expected := range acknowledged {
			isListed := slices.ContainsFunc(pending, func(actual client.RosterProposal) bool { return actual.Hash == expected.Hash })
			if err == nil && !isListed && expected.Roster.Version > connection.GetChain().GetLatestRoster().Version {
				return fmt.Errorf("the registry does not list the acknowledged proposal %s", expected.Hash)
			}
		}
		return err
	}
	s.finalChecks = append(s.finalChecks, func() error {
		return s.useMarket(s.cluster.markets[0], func(ctx context.Context, connection *client.Client, _ *client.Exchange) error {
			if err := retryUntilDone(ctx, func() error { return checkProposals(ctx, connection) }); err != nil {
				s.reportViolation("lost_approval", "%v", err)
			}
			return nil
		})
	})
	for index, keyper := range slices.Repeat(s.cluster.keypers.listMembers(), proposalsPerKeyper) {
		if time.Sleep(rand.N(2 * proposalInterval)); time.Now().After(s.healsAt) {
			break
		}
		next := *s.chain.GetLatestRoster()
		next.Version, next.Previous, next.Keypers = next.Version+1, next.ComputeHash(), slices.Clone(next.Keypers)
		next.Keypers[0].Name += fmt.Sprint("-", index)
		callContext, cancel := context.WithTimeout(ctx, proposalInterval)
		proposal, err := connection.ApproveRoster(callContext, keyper.key, &next)
		if cancel(); err == nil { // During a fault, the registry need not answer.
			fmt.Fprintf(s.Log, "%s has proposed %s\n", keyper.Name, proposal.Hash)
			acknowledged = append(acknowledged, proposal)
		}
	}
	return nil
}
