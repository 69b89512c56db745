package client_test

import (
	"context"
	"encoding/json"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const mockMarginRounds = 1000

// startMarginNetwork returns a network that is clockLead ahead of the local clock, and whose rounds close
// mockMarginRounds before their trigger. editGateway may change a gateway's status.
func startMarginNetwork(t *testing.T, clockLead time.Duration, editGateway func(*tuvalov1.NodeStatus)) *mockNetwork {
	return startMockNetwork(t, editAnswer(func(m *mockNetwork, answer *tuvalov1.GetStatusResponse) {
		status, now := answer.GetStatus(), time.Now().Add(clockLead)
		due := m.Genesis.GetDueRound(now)
		status.TriggeredRound, status.TriggerAgeMs = uint64(due), new(uint64(now.Sub(m.Genesis.GetTriggerTime(due)).Milliseconds()))
		if _, isGateway := m.Genesis.Roster.FindMember(network.RoleGateway, network.Identity(status.GetIdentity())); isGateway {
			status.RaftState, status.CutoffRound = "follower", uint64(due+mockMarginRounds)
			status.CutoffMarginMs = uint32(mockMarginRounds * m.Genesis.GetPeriod().Milliseconds())
			editGateway(status)
		}
	}), math.MaxInt32)
}

// failNodes makes the requests for which isDown holds fail at once.
func (m *mockNetwork) failNodes(isDown func(*http.Request) bool) {
	m.proxy.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		if !isDown(request) {
			return false
		}
		answerCode(connect.CodeUnavailable)(writer, request)
		return true
	}))
}

func (m *mockNetwork) requireOpenRound(t *testing.T) {
	cutoff := m.Genesis.GetDueRound(time.Now()) + mockMarginRounds
	require.Greater(t, check(m.client.FindRoundAfter(devnettest.NewContext(t), 1)), cutoff)
}

func TestRelativeRoundWaitsForRestartingGateways(t *testing.T) {
	t.Parallel()
	m := startMarginNetwork(t, 0, func(*tuvalov1.NodeStatus) {})
	var requestCount atomic.Int32
	m.failNodes(func(request *http.Request) bool {
		return isSentTo(request, m.Genesis.Roster.Gateways) && requestCount.Add(1) <= 12
	})
	m.requireOpenRound(t)
}

func TestRelativeRoundIgnoresTheOldMarginOfAnUnreadyGateway(t *testing.T) {
	t.Parallel()
	for raftState, staleAnswerCount := range map[string]int32{"recovering": 12, "follower": 1} {
		t.Run(raftState, func(t *testing.T) {
			var answerCount atomic.Int32
			startMarginNetwork(t, 0, func(status *tuvalov1.NodeStatus) {
				if answerCount.Add(1) <= staleAnswerCount {
					status.RaftState, status.Problems = raftState, []string{"the replication group has no leader"}
					status.CutoffRound, status.CutoffMarginMs = status.GetTriggeredRound(), 0
				}
			}).requireOpenRound(t)
		})
	}
}

func TestRelativeRoundIsFoundWhileNoGatewayIsReady(t *testing.T) {
	t.Parallel()
	startMarginNetwork(t, 0, func(status *tuvalov1.NodeStatus) { status.Problems = []string{"0 keypers are reachable"} }).requireOpenRound(t)
}

// The client compares three answers if its clock is wrong, and waits 2 s for the third.
func TestRelativeRoundIncludesTheWaitForAThirdNode(t *testing.T) {
	t.Parallel()
	for _, clockLead := range []time.Duration{-time.Minute, time.Minute} {
		t.Run(clockLead.String(), func(t *testing.T) {
			t.Parallel()
			m := startMarginNetwork(t, clockLead, func(*tuvalov1.NodeStatus) {})
			running := slices.Concat(m.Genesis.Roster.Gateways[:1], m.Genesis.Roster.Registries[:1])
			m.failNodes(func(request *http.Request) bool { return !isSentTo(request, running) })
			cutoff := m.Genesis.GetDueRound(time.Now().Add(clockLead+1900*time.Millisecond)) + mockMarginRounds
			require.Greater(t, check(m.client.FindRoundAfter(devnettest.NewContext(t), 1)), cutoff)
		})
	}
}

func TestOnlyABidNeedsAGatewayForItsRelativeRound(t *testing.T) {
	t.Parallel()
	m, directory := startMockNetwork(t, nil, 0), t.TempDir()
	m.failNodes(func(request *http.Request) bool { return isSentTo(request, m.Genesis.Roster.Gateways) })
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := m.client.FindRoundAfter(ctx, 1)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	require.NoError(t, os.WriteFile(filepath.Join(directory, "network.json"), check(json.Marshal(m.Genesis)), 0o600))
	runCommand := func(arguments ...string) error {
		command := devnettest.NewCommand(devnettest.NewContext(t), arguments...)
		command.Dir = directory
		_, err := devnettest.RunCommand(command, "1250")
		return err
	}
	require.NoError(t, runCommand("round", "get", "+1", "--network", "network.json", "--timeout", "1m"))
	require.NoError(t, runCommand("key", "generate", "trader.key"))
	err = runCommand("bid", "seal", "--round", "+1", "--key", "trader.key", "--network", "network.json", "--timeout", "2s")
	require.ErrorContains(t, err, "get the current round")
}
