package scenario

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// settle waits until every node has recovered without an operator, and then
// records the final state of the schedule, each node's releases, the proofs and some opened rounds.
func (r *runner) settle(ctx context.Context) {
	var tasks sync.WaitGroup
	startTask := func(owner *recorder, timeout time.Duration, task func(ctx context.Context) error) {
		tasks.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			owner.recordFailure(task(ctx))
		})
	}
	r.forEachMember(func(owner *recorder, role network.Role, member network.Member) {
		startTask(owner, settleTimeout, func(ctx context.Context) error {
			if owner.waitCaughtUp(ctx, role, member, owner.history.LastRound) {
				return nil
			}
			for _, recorder := range r.recorders {
				recorder.record(func(history *checker.History) { history.Absent = append(history.Absent, member.Identity) })
			}
			return fmt.Errorf("%s has not caught up %s after the run", member.Name, settleTimeout)
		})
	})
	tasks.Wait()

	for _, recorder := range r.recorders {
		startTask(recorder, settleTimeout, recorder.recordAssignments)
	}
	deadline := checker.Now().Add(settleTimeout)
	r.forEachMember(func(owner *recorder, role network.Role, member network.Member) {
		if role != network.RoleRegistry {
			startTask(owner, settleTimeout, func(ctx context.Context) error { owner.subscribe(ctx, member, subscriberFinal); return nil })
		}
		if role == network.RoleGateway {
			startTask(owner, 2*settleTimeout, func(ctx context.Context) error { return owner.reopenRounds(ctx, member) })
			startTask(owner, 2*settleTimeout, func(ctx context.Context) error { return owner.recordFinalProofs(ctx, member, deadline) })
		}
	})
	tasks.Wait()
}

// forEachMember visits each node of the run once, with the recorder that observes it.
func (r *runner) forEachMember(visit func(*recorder, network.Role, network.Member)) {
	for index, recorder := range r.recorders {
		chain := recorder.client.GetChain()
		for _, role := range network.Roles {
			if index > 0 && role != network.RoleGateway {
				continue
			}
			for _, member := range chain.GetMembers(chain.GetLatestRoster(), role) {
				visit(recorder, role, member)
			}
		}
	}
}

// decisionTimeout is how long after the settling a round may still be undecided. The checker excuses a few that stay so.
const decisionTimeout = 15 * time.Second

// recordFinalProofs waits until deadline for the attestation of every keyper.
func (r *recorder) recordFinalProofs(ctx context.Context, gateway network.Member, deadline checker.Instant) error {
	startedAt := time.Now()
	proofs, err := r.collectProofs(ctx, gateway, r.history.FirstRound, r.history.LastRound, deadline, func(served checker.Proof) bool {
		entry, err := r.client.GetScheduleEntry(ctx, served.Release.Round)
		isSettled := served.AnchorStatus != proof.Undecided || time.Since(startedAt) > decisionTimeout
		return err == nil && isSettled && len(served.Attestations)+len(served.Later) == len(entry.Epoch.Roster.Keypers)
	})
	for index := range proofs {
		proofs[index].Final = true
	}
	r.record(func(history *checker.History) { history.Proofs = append(history.Proofs, proofs...) })
	return err
}

// completeHistories adds what the load, the faults and the nodes' metrics have recorded.
func (r *runner) completeHistories(ctx context.Context, outages outageLog) (histories []*checker.History, err error) {
	records, err := r.load.collectRecords()
	if err != nil {
		return nil, err
	}
	for index, recorder := range r.recorders {
		history := &recorder.history
		history.Bids = append(records[index], history.Bids...)
		history.Outages, history.GatewayOutages = outages.network, outages.gateways[recorder.market]
		history.Restarts, history.ScheduleOutages, history.RegistryAbsences = outages.restarts, outages.schedule, outages.registryAbsences
		history.FullDisks = outages.fullDisks[recorder.market]
		if simulation := r.options.Simulation; simulation != nil {
			simulation.CompleteHistory(history)
		}
		histories = append(histories, history)
	}
	for _, metrics := range scrapeNodes(ctx, r.endpoints) {
		if metrics != nil {
			histories[0].InvalidShareCount += int(metrics.counters[invalidSharesMetric])
		}
	}
	r.timeline.mutex.Lock()
	defer r.timeline.mutex.Unlock()
	histories[0].Crashes = r.timeline.crashes
	return histories, nil
}

func (r *runner) createReport(ctx context.Context, pauses []Pause) (*Report, error) {
	outages := r.timeline.outages
	var outageErr error
	if r.options.OutageFile != "" {
		// A bad file must not discard the record of a long run, so it is checked without outages.
		outages, outageErr = loadOutages(r.options.OutageFile, &r.scenario.Network)
	}
	histories, err := r.completeHistories(ctx, outages)
	if err != nil {
		return nil, err
	}
	report := &Report{Histories: histories, Violations: checker.Check(histories...), Recoveries: r.timeline.recoveries, Windows: map[string]WindowReport{}}
	for _, recorder := range r.recorders {
		report.Rounds = append(report.Rounds, listRounds(&recorder.history)...)
		for _, err := range recorder.failures {
			report.Violations = append(report.Violations, checker.Violation{Check: "no_recovery", Detail: err.Error(), Market: recorder.history.Market})
		}
	}
	report.BenchPauses = pauses
	for _, pause := range pauses {
		report.MaxBenchPauseMs = max(report.MaxBenchPauseMs, pause.DurationMs)
	}
	report.ViolationCount, report.ViolationCounts = len(report.Violations), map[string]int{}
	for _, violation := range report.Violations {
		report.ViolationCounts[violation.Check]++
	}
	for _, window := range r.scenario.Windows {
		report.Windows[window.Name] = r.summarizeWindow(window.Interval, r.start.Add(window.To.Duration))
	}
	// The totals include the rounds after the load, for which its last bids were sealed.
	report.WindowReport = r.summarizeWindow(Interval{To: r.scenario.Duration}, histories[0].GetTriggerTime(histories[0].LastRound))
	return report, errors.Join(outageErr, report.evaluate(r.scenario.Expect))
}

// summarizeWindow covers the nodes during window, and the rounds and bids from its start until end.
func (r *runner) summarizeWindow(window Interval, end checker.Instant) WindowReport {
	before, after := r.samples[window.From.Duration], r.samples[window.To.Duration]
	var total intervalSamples
	var electionCount Figure
	markets := map[string]WindowReport{}
	for index, recorder := range r.recorders {
		total.addHistory(&recorder.history, r.start.Add(window.From.Duration), end)
		marketElectionCount := countElections(before.gatewayTerms[index], after.gatewayTerms[index])
		electionCount += marketElectionCount
		if len(r.scenario.Network.Markets) > 0 {
			var samples intervalSamples
			samples.addHistory(&recorder.history, r.start.Add(window.From.Duration), end)
			market := createWindowReport(samples.computeSummary(), before, after, recorder.market)
			market.ElectionCount = marketElectionCount
			markets[recorder.market] = market
		}
	}
	report := createWindowReport(total.computeSummary(), before, after, "")
	report.ElectionCount, report.Markets = electionCount, markets
	return report
}
