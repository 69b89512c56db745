package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// settle waits until every node has recovered without an operator, and then
// records the final state of the schedule, each node's releases, the proofs and some opened rounds.
func (r *runner) settle(ctx context.Context) (incomplete []error) {
	recorder, history := r.recorder, &r.recorder.history
	var mutex sync.Mutex
	var tasks sync.WaitGroup
	start := func(timeout time.Duration, task func(ctx context.Context) error) {
		tasks.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			err := task(ctx)
			mutex.Lock()
			defer mutex.Unlock()
			incomplete = append(incomplete, err)
		})
	}
	roster := recorder.client.GetChain().GetLatestRoster()
	for _, role := range network.Roles {
		for _, member := range roster.GetMembers(role) {
			start(settleTimeout, func(ctx context.Context) error {
				if recorder.waitCaughtUp(ctx, role, member, history.LastRound) {
					return nil
				}
				recorder.record(func(history *checker.History) { history.Absent = append(history.Absent, member.Identity) })
				return fmt.Errorf("%s has not caught up %s after the run", member.Name, settleTimeout)
			})
		}
	}
	tasks.Wait()

	start(settleTimeout, recorder.recordAssignments)
	for _, member := range slices.Concat(roster.Keypers, roster.Gateways) {
		start(settleTimeout, func(ctx context.Context) error {
			recorder.subscribe(ctx, member, subscriberFinal)
			return nil
		})
	}
	deadline := checker.Now().Add(settleTimeout)
	for _, gateway := range roster.Gateways {
		start(2*settleTimeout, func(ctx context.Context) error { return recorder.reopenRounds(ctx, gateway) })
		start(2*settleTimeout, func(ctx context.Context) error {
			proofs, err := recorder.collectProofs(ctx, gateway, history.FirstRound, history.LastRound, deadline, func(proof checker.Proof) bool {
				entry, err := recorder.client.GetScheduleEntry(ctx, proof.Release.Round)
				return err == nil && len(proof.Attestations)+len(proof.Later) == len(entry.Epoch.Roster.Keypers)
			})
			for index := range proofs {
				proofs[index].Final = true
			}
			recorder.record(func(history *checker.History) { history.Proofs = append(history.Proofs, proofs...) })
			return err
		})
	}
	tasks.Wait()
	return incomplete
}

func (r *runner) createReport(ctx context.Context, incomplete []error) (*Report, error) {
	history := &r.recorder.history
	records, err := r.load.collectRecords()
	if err != nil {
		return nil, err
	}
	history.Bids = append(records, history.Bids...)
	for _, metrics := range scrapeNodes(ctx, r.endpoints) {
		if metrics != nil {
			history.InvalidShareCount += int(metrics.counters[invalidSharesMetric])
		}
	}
	r.timeline.mutex.Lock()
	history.Crashes = r.timeline.crashes
	r.timeline.mutex.Unlock()
	var outageErr error
	if r.options.OutageFile != "" {
		// A bad file must not discard the record of a long run, so it is checked without outages.
		history.Outages, history.GatewayOutages, outageErr = loadOutages(r.options.OutageFile)
	}

	report := &Report{History: history, Violations: checker.Check(history), Rounds: listRounds(history), Recoveries: r.timeline.recoveries, Windows: map[string]WindowReport{}}
	for _, err := range incomplete {
		if err != nil {
			report.Violations = append(report.Violations, checker.Violation{Check: "no_recovery", Detail: err.Error()})
		}
	}
	report.ViolationCount = len(report.Violations)
	summarizeWindow := func(from, to time.Duration) WindowReport {
		window := createWindowReport(summarizeInterval(history, report.Rounds, r.start.Add(from), r.start.Add(to)), r.scrapes[from], r.scrapes[to])
		window.ElectionCount = countElections(r.terms[from].gateways, r.terms[to].gateways)
		window.RegistryElectionCount = countElections(r.terms[from].registry, r.terms[to].registry)
		return window
	}
	for _, window := range r.scenario.Windows {
		report.Windows[window.Name] = summarizeWindow(window.From.Duration, window.To.Duration)
	}
	report.WindowReport = summarizeWindow(0, r.scenario.Duration.Duration)
	// The totals include the rounds after the load, for which its last bids were sealed.
	report.Summary = summarizeInterval(history, report.Rounds, r.start, history.GetTriggerTime(history.LastRound))
	return report, errors.Join(outageErr, report.evaluate(r.scenario.Expect))
}
