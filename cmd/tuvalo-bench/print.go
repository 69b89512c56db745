package main

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/scenario"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// These limits keep one widespread violation from hiding the others.
const (
	maxViolationsPerCheck     = 5
	maxJSONViolationsPerCheck = 1000
)

type printer struct {
	output io.Writer
	asJSON bool
	mutex  sync.Mutex
}

// printLine prints value as JSON or the formatted text. Either may be absent.
func (p *printer) printLine(value any, format string, arguments ...any) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.asJSON && value != nil {
		_ = json.NewEncoder(p.output).Encode(value) // Like Fprintf, it fails only if the output is closed.
	} else if !p.asJSON && format != "" {
		fmt.Fprintf(p.output, format+"\n", arguments...)
	}
}

func (p *printer) printEvent(event scenario.Event) {
	verb := "start"
	if event.Undo {
		verb = "end"
	}
	p.printLine(event, "%8.3f s  %s %s: %d nodes, from %s", event.OffsetMs/1000, verb, event.Action, len(event.Nodes), event.Nodes[0])
}

func (p *printer) printReport(report *scenario.Report) {
	for _, round := range report.Rounds {
		p.printLine(round, "")
	}
	counts := map[string]int{}
	for _, violation := range report.Violations {
		if counts[violation.Check]++; counts[violation.Check] <= maxViolationsPerCheck || (p.asJSON && counts[violation.Check] <= maxJSONViolationsPerCheck) {
			name := violation.Check
			if violation.Market != "" {
				name += " in market " + violation.Market
			}
			p.printLine(violation, "VIOLATION %s: %s", name, violation.Detail)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(report.Windows)) {
		p.printWindow("window "+name, report.Windows[name])
	}
	p.printWindow("whole run", report.WindowReport)
	for _, name := range slices.Sorted(maps.Keys(report.Recoveries)) {
		recovery := report.Recoveries[name]
		p.printLine(nil, "recovery %s: missed %d rounds; live after %.0f ms, caught up after %.0f ms, attested after %.0f ms",
			name, recovery.MissedRoundCount, recovery.LiveMs, recovery.CaughtUpMs, recovery.AttestedMs)
	}
	for _, pause := range report.BenchPauses {
		p.printLine(nil, "%8.3f s  tuvalo-bench itself paused for %.0f ms, from %s", pause.OffsetMs/1000, pause.DurationMs, pause.Start.Format(time.RFC3339Nano))
	}
	for _, result := range report.Expectations {
		verdict := "met   "
		if !result.Met {
			verdict = "MISSED"
		}
		p.printLine(nil, "%s %s = %.6g, expected %s %.6g", verdict, result.Value, result.Actual, result.Relation, result.Bound)
	}
	for _, check := range slices.Sorted(maps.Keys(report.ViolationCounts)) {
		p.printLine(nil, "violations of %s: %d", check, report.ViolationCounts[check])
	}
	p.printLine(report, "%d violations, %d missed expectations", report.ViolationCount, report.MissedCount)
}

func (p *printer) printWindow(title string, window scenario.WindowReport) {
	p.printLine(nil, "%s: %d rounds, %d key changes; bids: %d acknowledged, %d opened, %d too late, %d refused, %d unknown", title,
		window.RoundCount, window.KeyChangeCount, window.AcknowledgedCount, window.OpenedCount, window.TooLateCount, window.RefusedCount, window.UnknownCount)
	for _, row := range []struct {
		name string
		scenario.Latency
	}{
		{"open", window.OpenMs},
		{"plaintext", window.PlaintextMs},
		{"release", window.ReleaseMs},
		{"ack", window.AckMs},
		{"acknowledged", window.AcknowledgedMs},
		{"too late", window.TooLateMs},
		{"refused", window.RefusedMs},
		{"subscriber", window.SubscriberMs},
		{"send lag", window.SendLagMs},
	} {
		p.printLine(nil, "  %-12s  p50 %9.1f ms   p99 %9.1f ms   max %9.1f ms", row.name, row.P50, row.P99, row.Max)
	}
	p.printLine(nil, "  %d of %d rounds anchored; from the cutoff, %.0f ms earlier: open p99 %.1f ms, plaintext p99 %.1f ms, release p99 %.1f ms",
		window.AnchoredCount, window.AuctionCount, window.CutoffMarginMs,
		window.OpenFromCutoffMs.P99, window.PlaintextFromCutoffMs.P99, window.ReleaseFromCutoffMs.P99)
	p.printLine(nil, "  %.2f%% of the bids acknowledged, %.2f%% too late, %.2f%% refused, %.2f%% unknown",
		100*window.AcknowledgedShare, 100*window.TooLateShare, 100*window.RefusedShare, 100*window.UnknownShare)
	p.printLine(nil, "  elections: %.0f of the gateways, %.0f of the registry", window.ElectionCount, window.RegistryElectionCount)
	for _, name := range slices.Sorted(maps.Keys(window.Markets)) {
		market := window.Markets[name]
		p.printLine(nil, "  market %s: %d bids acknowledged (%.2f%%), p99 %.1f ms; open p99 %.1f ms; %d rounds anchored; %.0f elections", name,
			market.AcknowledgedCount, 100*market.AcknowledgedShare, market.AcknowledgedMs.P99, market.OpenMs.P99, market.AnchoredCount, market.ElectionCount)
	}
	for _, role := range network.Roles {
		if used, found := window.Resources[role]; found {
			p.printLine(nil, "  %-12s  %.1f ms of CPU and at most %.2f fsyncs per round, at most %.0f MiB", role, used.CPUMsPerRound, used.FsyncsPerRound, used.MemoryMiB)
		}
	}
}
