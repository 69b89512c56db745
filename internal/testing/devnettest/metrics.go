package devnettest

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
)

// ScrapeInterval is a polling interval at which scrapes do not slow a node.
const ScrapeInterval = 50 * time.Millisecond

// RequireMetricsPage returns member's metrics in Prometheus's text format.
func RequireMetricsPage(t testing.TB, member *devnet.Node) string {
	t.Helper()
	page, err := FetchAdminPage(NewContext(t), member, "/metrics")
	require.NoError(t, err)
	return page
}

// FetchMetric scrapes member and returns the sum of a counter or gauge over its labels. An absent metric is an error.
func FetchMetric(ctx context.Context, member *devnet.Node, name string) (float64, error) {
	page, err := FetchAdminPage(ctx, member, "/metrics")
	if err != nil {
		return 0, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(strings.NewReader(page))
	if err != nil {
		return 0, fmt.Errorf("parse the metrics of %s: %w", member.Name, err)
	}
	if families[name] == nil {
		return 0, fmt.Errorf("%s has no metric %s", member.Name, name)
	}
	return sumSeries(families[name]), nil
}

// RequireMetric is FetchMetric for a metric that must exist.
func RequireMetric(t testing.TB, member *devnet.Node, name string) float64 {
	t.Helper()
	value, err := FetchMetric(NewContext(t), member, name)
	require.NoError(t, err)
	return value
}

// CheckMetricAtLeast fails unless FetchMetric returns at least minimum.
func CheckMetricAtLeast(ctx context.Context, member *devnet.Node, name string, minimum float64) error {
	value, err := FetchMetric(ctx, member, name)
	if err == nil && value < minimum {
		return fmt.Errorf("%s of %s is %g, expected at least %g", name, member.Name, value, minimum)
	}
	return err
}

// FindRuntimeMetric is FetchMetric for a node in this process. It sums only the series that have all of labelValues.
func FindRuntimeMetric(runtime *node.Runtime, name string, labelValues ...string) (sum float64, found bool) {
	families, _ := gatherMetrics(runtime) // A failed collector's metric is not found.
	return findMetric(families, name, labelValues)
}

// RequireRuntimeMetric is FindRuntimeMetric for a metric that must exist. No collector may fail.
func RequireRuntimeMetric(t testing.TB, runtime *node.Runtime, name string, labelValues ...string) float64 {
	t.Helper()
	families, err := gatherMetrics(runtime)
	require.NoError(t, err)
	sum, found := findMetric(families, name, labelValues)
	require.True(t, found, "the %s has no metric %s", runtime.Role, name)
	return sum
}

// gatherMetrics reads a named market's metrics from its admin handler, because their label hides the registry.
func gatherMetrics(runtime *node.Runtime) ([]*dto.MetricFamily, error) {
	if gatherer, isGatherer := runtime.Metrics.(prometheus.Gatherer); isGatherer {
		return gatherer.Gather()
	}
	response := httptest.NewRecorder()
	runtime.Admin.ServeHTTP(response, httptest.NewRequestWithContext(context.Background(), http.MethodGet, "/metrics", nil))
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	return slices.Collect(maps.Values(families)), err
}

func findMetric(families []*dto.MetricFamily, name string, labelValues []string) (sum float64, found bool) {
	for _, family := range families {
		if family.GetName() == name {
			return sumSeries(family, labelValues...), true
		}
	}
	return 0, false
}

func sumSeries(family *dto.MetricFamily, labelValues ...string) (sum float64) {
	for _, series := range family.GetMetric() {
		lacksLabel := func(value string) bool {
			return !slices.ContainsFunc(series.GetLabel(), func(label *dto.LabelPair) bool { return label.GetValue() == value })
		}
		if !slices.ContainsFunc(labelValues, lacksLabel) {
			sum += series.GetCounter().GetValue() + series.GetGauge().GetValue()
		}
	}
	return sum
}
