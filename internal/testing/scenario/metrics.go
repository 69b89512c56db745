package scenario

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	scrapeTimeout   = 2 * time.Second
	startTimeMetric = "process_start_time_seconds"
)

// nodeMetrics is one scrape of one node. The series of a metric are summed.
type nodeMetrics struct {
	adminEndpoint
	counters map[string]float64
	gauges   map[string]float64
}

// adminEndpoint is a node's admin listener.
type adminEndpoint struct {
	role network.Role
	url  string
	// market is the display name of a gateway's market.
	market string
}

func scrapeNode(ctx context.Context, endpoint adminEndpoint) (*nodeMetrics, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, endpoint.url+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Accept-Encoding", "identity")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return nil, fmt.Errorf("parse %s/metrics: %w", endpoint.url, err)
	}
	metrics := &nodeMetrics{adminEndpoint: endpoint, counters: map[string]float64{}, gauges: map[string]float64{}}
	for name, family := range families {
		for _, series := range family.GetMetric() {
			if series.Counter != nil {
				metrics.counters[name] += series.GetCounter().GetValue()
			} else if series.Gauge != nil {
				metrics.gauges[name] += series.GetGauge().GetValue()
			}
		}
	}
	metrics.counters[otherFsyncsMetric] = metrics.counters["tuvalo_fsyncs_total"] - metrics.counters["tuvalo_register_fsyncs_total"]
	return metrics, nil
}

// otherFsyncsMetric counts the fsyncs whose number does not depend on the timing of the bids.
const otherFsyncsMetric = "fsyncs_without_registers_total"

// scrapeNodes returns nil for each node that does not answer.
func scrapeNodes(ctx context.Context, endpoints []adminEndpoint) []*nodeMetrics {
	results := make([]*nodeMetrics, len(endpoints))
	var scrapes sync.WaitGroup
	for index, endpoint := range endpoints {
		scrapes.Go(func() { results[index], _ = scrapeNode(ctx, endpoint) })
	}
	scrapes.Wait()
	return results
}

// MetricSummary is one metric across the nodes of a role: the increase of a
// counter during a window, or the value of a gauge at its end.
type MetricSummary struct {
	Sum Figure `json:"sum"`
	Max Figure `json:"max"`
	// MeanPerRound and MaxPerRound divide a counter by the window's rounds.
	MeanPerRound Figure `json:"mean_per_round"`
	MaxPerRound  Figure `json:"max_per_round"`
}

// summarizeMetrics counts a restarted node from its restart. A market restricts it to that market's gateways.
func summarizeMetrics(before, after []*nodeMetrics, market string, roundCount int) map[network.Role]map[string]MetricSummary {
	values := map[network.Role]map[string][]Figure{}
	for index, last := range after {
		if last == nil || (market != "" && (last.role != network.RoleGateway || last.market != market)) {
			continue
		}
		if values[last.role] == nil {
			values[last.role] = map[string][]Figure{}
		}
		for name, value := range last.gauges {
			values[last.role][name] = append(values[last.role][name], Figure(value))
		}
		for name, value := range last.counters {
			if first := before[index]; first != nil && first.gauges[startTimeMetric] == last.gauges[startTimeMetric] {
				value -= first.counters[name]
			}
			values[last.role][name] = append(values[last.role][name], Figure(value))
		}
	}
	summaries := map[network.Role]map[string]MetricSummary{}
	for role, metrics := range values {
		summaries[role] = map[string]MetricSummary{}
		for name, nodes := range metrics {
			summary := MetricSummary{Max: nodes[0]}
			for _, value := range nodes {
				summary.Sum, summary.Max = summary.Sum+value, max(summary.Max, value)
			}
			summary.MeanPerRound, summary.MaxPerRound = summary.Sum/Figure(len(nodes)*roundCount), summary.Max/Figure(roundCount)
			summaries[role][name] = summary
		}
	}
	return summaries
}
