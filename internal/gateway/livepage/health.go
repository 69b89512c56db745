package livepage

import (
	"cmp"
	"fmt"
	"time"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// startTimeout is how long a gateway may take to connect before the page believes what it sees.
const startTimeout = 10 * time.Second

// groupState says how many nodes of one role this gateway reaches.
type groupState struct {
	Count       int      `json:"count"`
	UpCount     int      `json:"up_count"`
	NeededCount int      `json:"needed_count"`
	DownNames   []string `json:"down_names,omitempty"`
}

func (s *server) describeGroup(members []network.Member) (group groupState) {
	for _, member := range members {
		if member.NonVoting {
			continue
		}
		if group.Count++; s.IsConnected(member.Identity) {
			group.UpCount++
		} else {
			group.DownNames = append(group.DownNames, member.Name)
		}
	}
	group.NeededCount = group.Count/2 + 1
	return group
}

// explainShortage returns "" if enough nodes are up.
func (g groupState) explainShortage(noun string) string {
	if g.UpCount >= g.NeededCount {
		return ""
	}
	return fmt.Sprintf("this gateway reaches %d of %d %s, and %d are needed", g.UpCount, g.Count, noun, g.NeededCount)
}

// health is the page's headline. State is "starting", "stopped", "not_opening", "refusing", "limited",
// "unanchored", "no_spare", "degraded" or "live".
type health struct {
	State    string   `json:"state"`
	Messages []string `json:"messages,omitempty"`
}

// assessHealth puts what a trader would notice before what only an operator can act on.
func (s *server) assessHealth(state *snapshot, status *tuvalov1.NodeStatus, lastReleaseAt time.Time) (result health) {
	addFinding := func(name, message string) {
		result = health{cmp.Or(result.State, name), append(result.Messages, message)}
	}
	if time.Since(s.startedAt) < startTimeout && !s.hasBeenReady {
		if len(state.Problems) > 0 || len(state.Rounds) < 2 {
			return health{"starting", []string{"this gateway has just started and is connecting to the network"}}
		}
		s.hasBeenReady = true
	}
	registryShortage := state.Registry.explainShortage("registry nodes")
	period := time.Duration(state.PeriodMillis) * time.Millisecond
	if time.Since(cmp.Or(lastReleaseAt, s.startedAt)) > period+node.RoundDeadline {
		cause := "no release has reached this gateway"
		if state.TriggeredRound > state.ScheduledRound {
			cause = "no key is scheduled for the due rounds"
		}
		addFinding("stopped", "releases have stopped: "+cmp.Or(registryShortage, state.Committee.explainShortage("keypers"), cause))
	}
	gatewayShortage := state.Gateways.explainShortage("voting gateways")
	unclosedCount := status.GetUnclosedRoundCount()
	if gatewayShortage != "" || node.IsBacklogLate(s.Schedule.GetChain().Genesis, unclosedCount) {
		cause := fmt.Sprintf("the gateways have not closed %d rounds whose keys are released", unclosedCount)
		addFinding("not_opening", "rounds have stopped opening: "+cmp.Or(gatewayShortage, cause))
	}
	if cause := cmp.Or(gatewayShortage, registryShortage, s.ExplainRefusals()); cause != "" {
		addFinding("refusing", "bids are not being accepted: "+cause)
	}
	if status.GetIntakeLimited() {
		addFinding("limited", "some bids are being refused: intake is limited by the link or disk of "+
			cmp.Or(status.GetIntakeLimitingPeer(), "a gateway"))
	}
	if cause := status.GetAnchors().GetFailureCause(); cause != "" {
		addFinding("unanchored", "rounds are not being anchored: "+cause)
	}
	if state.Committee.UpCount == state.Committee.NeededCount {
		addFinding("no_spare", "there is no spare keyper: releases stop if another one fails")
	}
	if result.State == "" && len(state.Problems) > 0 {
		return health{"degraded", state.Problems}
	}
	result.State = cmp.Or(result.State, "live")
	return result
}
