package nodesim

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	pollInterval = 250 * time.Millisecond
	// A node has its data back once caughtUpPollCount consecutive polls say so. One could precede its first contact with the leader.
	caughtUpPollCount = 6
)

// monitorNodes keeps the status of each running node current until the run ends.
func (s *simulation) monitorNodes() {
	for ; ; time.Sleep(pollInterval) {
		for _, member := range s.cluster.machines {
			if member.group != s.cluster.openers {
				go s.pollNode(member)
			}
		}
	}
}

func (s *simulation) pollNode(member *machine) {
	if !member.isRunning() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	polled := member.process
	response, err := tuvalov1connect.NewNodeServiceClient(polled.localClient, member.URL).GetStatus(ctx, connect.NewRequest(&tuvalov1.GetStatusRequest{}))
	if polled.status = nil; err == nil {
		polled.status = response.Msg.GetStatus()
	}
	if member.Role == network.RoleGateway && polled.status.GetRaftState() == "recovering" {
		member.startTimes = append(member.startTimes, checker.Now())
	}
	if member.Role == network.RoleGateway && member.isLeader() {
		s.pollGeneration(ctx, member)
	}
	if polled.caughtUpCount++; !member.isCaughtUp() {
		polled.caughtUpCount = 0
	}
	if member.hasLostData && !member.isReserved && member.readFaultCount == 0 && polled == member.process && polled.caughtUpCount >= caughtUpPollCount {
		s.printEvent("  %s has caught up", member.Name)
		if member.hasLostData, member.isWiped = false, false; member.group.hasQuorum((*machine).hasData) {
			member.group.loss = nil
		}
	}
	s.updateOutages()
}

// isCaughtUp reports whether the status lets an operator go on to the next node, as the runbook defines it.
func (m *machine) isCaughtUp() bool {
	status := m.getStatus()
	if status == nil || len(status.GetProblems()) > 0 || status.GetMissingRoundCount() > 0 {
		return false
	}
	hasVote := m.Role == network.RoleKeyper || m.NonVoting || slices.Contains([]string{"leader", "follower"}, status.GetRaftState())
	return hasVote && (m.Role != network.RoleGateway || status.GetHistoryComplete())
}

// printUnhealthyNodes helps to explain a stall.
func (s *simulation) printUnhealthyNodes() {
	for _, member := range s.cluster.listActive() {
		if status := member.getStatus(); member.group != s.cluster.openers && !member.isCaughtUp() {
			s.printEvent("%s has not caught up: Raft state %q, %d missing rounds, history complete %t, problems %q, warnings %q",
				member.Name, status.GetRaftState(), status.GetMissingRoundCount(), status.GetHistoryComplete(), status.GetProblems(), status.GetWarnings())
		}
	}
}
