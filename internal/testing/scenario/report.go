package scenario

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Report is the outcome of a run.
type Report struct {
	// ViolationCount counts broken promises. MissedCount counts missed expectations.
	ViolationCount int `json:"violation_count"`
	MissedCount    int `json:"missed_count"`
	// ViolationCounts divides ViolationCount by check. Only the first violations of each check are printed.
	ViolationCounts map[string]int `json:"violation_counts,omitempty"`
	WindowReport
	Windows      map[string]WindowReport `json:"windows,omitempty"`
	Recoveries   map[string]Recovery     `json:"recoveries,omitempty"`
	Expectations []ExpectationResult     `json:"expectations,omitempty"`
	// BenchPauses lists the pauses of this process from the start of the load, and MaxBenchPauseMs is the longest.
	BenchPauses     []Pause `json:"bench_pauses,omitempty"`
	MaxBenchPauseMs Figure  `json:"max_bench_pause_ms"`

	Violations []checker.Violation `json:"-"`
	Rounds     []RoundResult       `json:"-"`
	// Histories has one element per market.
	Histories []*checker.History `json:"-"`
}

// WindowReport holds the figures of one window or of the whole run.
type WindowReport struct {
	Summary
	// ElectionCount is the increase of the gateways' Raft term, and RegistryElectionCount that of the registry's.
	ElectionCount         Figure `json:"election_count"`
	RegistryElectionCount Figure `json:"registry_election_count"`
	// Resources is missing for a network that the run did not start.
	Resources map[network.Role]Resources `json:"resources,omitempty"`
	// Metrics can be named in expectations but are too many to print.
	Metrics map[network.Role]map[string]MetricSummary `json:"metrics,omitempty"`
	// Markets holds the same figures for each market, if the scenario has named ones.
	Markets map[string]WindowReport `json:"markets,omitempty"`
}

// Resources is what the processes of one role used.
type Resources struct {
	CPUMsPerRound  Figure `json:"cpu_ms_per_round"`
	FsyncsPerRound Figure `json:"max_fsyncs_per_round"`
	// MemoryMiB is the largest resident set of any process since its start.
	MemoryMiB Figure `json:"max_memory_mib"`
}

func createWindowReport(summary Summary, before, after nodeSample, market string) WindowReport {
	report := WindowReport{
		Summary: summary, RegistryElectionCount: countRegistryElections(before.registryTerm, after.registryTerm),
		Metrics: summarizeMetrics(before.metrics, after.metrics, market, summary.RoundCount), Resources: map[network.Role]Resources{},
	}
	for role, metrics := range report.Metrics {
		report.Resources[role] = Resources{
			CPUMsPerRound:  metrics["process_cpu_seconds_total"].MeanPerRound * 1000,
			FsyncsPerRound: metrics["tuvalo_fsyncs_total"].MaxPerRound,
			MemoryMiB:      metrics["tuvalo_peak_resident_memory_bytes"].Max / (1 << 20),
		}
	}
	return report
}

// ExpectationResult compares one figure with its bound.
type ExpectationResult struct {
	Value    string `json:"value"`
	Actual   Figure `json:"actual"`
	Relation string `json:"relation"`
	Bound    Figure `json:"bound"`
	Met      bool   `json:"met"`
}

// evaluate fills in the expectations and then drops the raw metrics.
func (r *Report) evaluate(expectations []Expectation) error {
	encoded, err := json.Marshal(r)
	if err != nil {
		return err
	}
	var figures map[string]any
	if err := json.Unmarshal(encoded, &figures); err != nil {
		return err
	}
	lookUp := func(path string, fallback float64) float64 {
		if path == "" || err != nil {
			return fallback
		}
		var value float64
		value, err = findFigure(figures, path)
		return value
	}
	for _, expectation := range expectations {
		actual, times, plus := lookUp(expectation.Value, 0), lookUp(expectation.Times, 1), lookUp(expectation.Plus, 0)
		result := ExpectationResult{Value: expectation.Value, Actual: Figure(actual)}
		if expectation.AtMost != nil {
			result.Relation, result.Bound = "<=", Figure(*expectation.AtMost*times+plus)
			result.Met = result.Actual <= result.Bound
		} else {
			result.Relation, result.Bound = ">=", Figure(*expectation.AtLeast*times+plus)
			result.Met = result.Actual >= result.Bound
		}
		if r.Expectations = append(r.Expectations, result); !result.Met {
			r.MissedCount++
		}
	}
	r.Metrics = nil
	dropMetrics(r.Markets)
	dropMetrics(r.Windows)
	return err
}

func dropMetrics(reports map[string]WindowReport) {
	for name, report := range reports {
		dropMetrics(report.Markets)
		report.Metrics = nil
		reports[name] = report
	}
}

// findFigure follows a dotted path. A missing result is NaN, which meets no bound.
func findFigure(value any, path string) (float64, error) {
	for key := range strings.SplitSeq(path, ".") {
		object, _ := value.(map[string]any)
		var found bool
		if value, found = object[key]; !found {
			return math.NaN(), fmt.Errorf("expectation %q: %q is not one of %q", path, key, slices.Sorted(maps.Keys(object)))
		}
	}
	number, isNumber := value.(float64)
	if value == nil {
		return math.NaN(), nil
	} else if !isNumber {
		return math.NaN(), fmt.Errorf("expectation %q does not name a number", path)
	}
	return number, nil
}
