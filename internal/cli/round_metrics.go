package cli

import (
	"github.com/prometheus/client_golang/prometheus"
)

// workerCollector exports the statistics of a stream's current exchange. A renewed credential restarts them.
type workerCollector struct {
	service             *serviceExchange
	values, wrongValues *prometheus.Desc
}

func newWorkerCollector(service *serviceExchange) *workerCollector {
	labels := []string{"worker"}
	return &workerCollector{
		service:     service,
		values:      prometheus.NewDesc("tuvalo_client_pairing_values_total", "Pairing values taken from a worker.", labels, nil),
		wrongValues: prometheus.NewDesc("tuvalo_client_wrong_pairing_values_total", "Those of them that were wrong.", labels, nil),
	}
}

// Describe implements prometheus.Collector.
func (c *workerCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- c.values
	descriptions <- c.wrongValues
}

// Collect implements prometheus.Collector. A replaced gateway may share its name with its successor.
func (c *workerCollector) Collect(metrics chan<- prometheus.Metric) {
	valueCounts, wrongCounts := map[string]uint64{}, map[string]uint64{}
	for _, worker := range c.service.getExchange().GetWorkerStatistics() {
		valueCounts[worker.Name] += worker.ValueCount
		wrongCounts[worker.Name] += worker.WrongValueCount
	}
	for name, count := range valueCounts {
		metrics <- prometheus.MustNewConstMetric(c.values, prometheus.CounterValue, float64(count), name)
		metrics <- prometheus.MustNewConstMetric(c.wrongValues, prometheus.CounterValue, float64(wrongCounts[name]), name)
	}
}
