// Package nodesim runs a whole network of real nodes and SDK clients in one process, on virtual time, from a seed.
//
// The seed draws a plan: the size of the network, its load, and a list of faults and operator's acts. Package scenario
// plays the clients and records their history, and package checker judges it. This package adds what clients cannot
// observe: when the conditions of the promises held. docs/design/testing.md has the commands.
//
// One goroutine runs at a time, until it blocks, so the state of a simulation needs no locks.
package nodesim

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"hash"
	"io"
	"log/slog"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/scenario"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// startTime replaces the year 2000 of package synctest, because the registry derives its Raft terms from the clock.
var startTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// maxPrintedViolations applies to each check.
const maxPrintedViolations = 3

// Options selects a run and its outputs. Only Seed and Plan affect what happens.
type Options struct {
	Seed uint64
	// Plan, if set, replaces the drawn plan with one of ListFailovers or ListFixedPlans.
	Plan string
	// Output receives the plan, the events, the violations, and last the hash of the trace.
	Output io.Writer
	// Log receives the events and the logs of all nodes and clients.
	Log io.Writer
}

// simulation is the state of one run.
type simulation struct {
	Options
	plan    *plan
	cluster *cluster
	outages outageLog
	// delayedUntil has the routes that carry a late segment.
	delayedUntil map[route]time.Time
	routeDelayed chan struct{}
	// droppedAt has the time at which each route last lost a connection.
	droppedAt map[route]time.Time
	// hadFault is set once any fault has started.
	hadFault bool
	// trace covers every transmission, every event and the clients' history.
	trace hash.Hash

	// healsAt is when the last fault ends.
	healsAt          time.Time
	recordHeldProofs func(market string)
	backups          []backup
	// chain has every roster whose commit the operator has seen.
	chain            *network.Chain
	isChangingRoster bool
	// finalChecks run once the clients' history is complete.
	finalChecks []func() error
	violations  []checker.Violation
}

// Run runs one seed and returns the number of violations. It must be called from simruntime.Run,
// and writes the nodes' keys to the working directory.
func Run(options Options) (violationCount int, err error) {
	time.Sleep(time.Until(startTime))
	s := &simulation{Options: options, plan: drawPlan(options.Seed), trace: sha256.New(), droppedAt: map[route]time.Time{}}
	runFaults := s.runSteps
	if fixedPlans[options.Plan] != nil {
		s.plan, runFaults = newFixedPlan(options.Plan, options.Seed), s.runFixedPlan
	} else if options.Plan != "" {
		if s.plan, err = newFailoverPlan(options.Plan, options.Seed); err != nil {
			return 0, err
		}
		runFaults = s.runFailover
	}
	s.Output = io.MultiWriter(options.Output, options.Log, s.trace)
	slog.SetDefault(slog.New(slog.NewJSONHandler(prefixWriter{s.Log, "clients"}, nil)))
	s.plan.printTo(s.Output)
	if s.cluster, err = newCluster(s.plan, s.trace, s.Log, s.handleExit); err != nil {
		return 0, err
	}
	s.outages = outageLog{gateways: map[string][]checker.Outage{}, fullDisks: map[string][]checker.Outage{}, proofs: map[string][]checker.Outage{}}
	s.delayedUntil, s.routeDelayed, s.cluster.network.OnSegment = map[route]time.Time{}, make(chan struct{}, 1), s.recordSegment
	s.chain = network.NewChain(s.cluster.genesis)
	s.cluster.machines.start()
	report, err := scenario.Run(context.Background(), &s.plan.scenario, scenario.Options{
		Genesis: s.cluster.genesis, ExchangeKey: s.cluster.exchangeKey, Openers: s.cluster.listOpeners(),
		BidRetention: s.plan.bidRetention,
		Simulation: &scenario.Simulation{
			Dial: s.cluster.clientHost.DialContext, MayRecover: s.plan.mayRecover(), RunFaults: runFaults, CompleteHistory: s.completeHistory,
		},
	})
	if err != nil {
		s.reportViolation("no_start", "%v", err)
	} else {
		s.violations = append(s.violations, report.Violations...)
		s.printSummary(report.Histories)
		s.printUnhealthyNodes()
		if err := json.NewEncoder(io.MultiWriter(s.trace, prefixWriter{s.Log, "histories"})).Encode(report.Histories); err != nil {
			return 0, err
		}
		if s.checkProgress(); s.plan.failover != nil {
			s.checkFailoverCost(report)
		}
		s.checkAuctions(report.Histories)
	}
	s.printViolations()
	fmt.Fprintf(options.Output, "%x\n", s.trace.Sum(nil))
	return len(s.violations), nil
}

func (s *simulation) completeHistory(history *checker.History) {
	history.Restarts = map[network.Identity][]checker.Instant{}
	for _, member := range s.cluster.machines {
		history.Restarts[member.Identity] = member.startTimes
	}
	gateways := s.cluster.findMarket(history.Market)
	history.Outages, history.GatewayOutages, history.FullDisks = s.outages.network, s.outages.gateways[gateways.name], s.outages.fullDisks[gateways.name]
	history.LeaderOutages, history.Bids = s.outages.leader, append(history.Bids, gateways.operatorBids...)
	history.Recoveries, history.Gateways, history.ProofOutages = gateways.listRecoveries(), nil, s.outages.proofs[gateways.name]
	history.NonVoters, history.ScheduleOutages, history.RegistryAbsences = nil, s.outages.schedule, s.outages.registryAbsences
	history.RegistryLostAt, history.KeyperAbsences = s.cluster.registry.restartedWithoutDataAt, map[network.Identity][]checker.Outage{}
	for _, member := range s.cluster.machines {
		history.KeyperAbsences[member.Identity] = member.absences
		if member.group == gateways {
			history.Gateways = append(history.Gateways, member.Identity)
			if !member.isVoter() || !slices.Contains(gateways.rosters[len(gateways.rosters)-1], member) {
				history.NonVoters = append(history.NonVoters, member.Identity)
			}
		}
		if history.Market == "" {
			history.InvalidShareCount += member.countInvalidShares()
		}
	}
}

// printEvent prints the time as the nodes' logs have it, and the due round.
func (s *simulation) printEvent(format string, values ...any) {
	now := time.Now()
	fmt.Fprintf(s.Output, "%s round %d: %s\n", now.UTC().Format("15:04:05.000"), s.cluster.genesis.GetDueRound(now), fmt.Sprintf(format, values...))
}

func (s *simulation) printSummary(histories []*checker.History) {
	for _, history := range histories {
		acknowledgedCount := 0
		for _, bid := range history.Bids {
			if bid.Outcome == checker.OutcomeAcknowledged {
				acknowledgedCount++
			}
		}
		s.printEvent("checked the %s: rounds %d to %d, %d receipts, %d follow-ups, %d openings, %d proofs, %d recoveries", s.cluster.findMarket(history.Market).name,
			history.FirstRound, history.LastRound, acknowledgedCount, len(history.FollowUps), len(history.Openings), len(history.Proofs), len(history.Recoveries))
	}
}

func (s *simulation) reportViolation(check, format string, values ...any) {
	s.violations = append(s.violations, checker.Violation{Check: check, Detail: fmt.Sprintf(format, values...)})
}

func (s *simulation) printViolations() {
	counts := map[string]int{}
	for _, violation := range s.violations {
		if violation.Market != "" {
			violation.Detail = "market " + violation.Market + ": " + violation.Detail
		}
		if counts[violation.Check]++; counts[violation.Check] <= maxPrintedViolations {
			fmt.Fprintf(s.Output, "violation %s: %s\n", violation.Check, violation.Detail)
		}
	}
}
