package retention

import (
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// lagWarningThreshold is that of the alert TuvaloConsumerLagging. It is a small part of the default retention, before whose end a consumer costs no space.
const lagWarningThreshold = 30 * time.Minute

// consumerReporter reads this replica's state for each report. One that has not caught up reports nothing.
type consumerReporter struct {
	log    *bidlog.Log
	period time.Duration
	lag    *prometheus.Desc
}

// ReportConsumers shows each consumer's lag in the status and the metrics of runtime.
func ReportConsumers(runtime *node.Runtime, log *bidlog.Log) {
	reporter := consumerReporter{log, runtime.Chain.Genesis.GetPeriod(), prometheus.NewDesc(
		"tuvalo_gateway_consumer_lag_seconds", "The duration of the opened rounds that a consumer has not passed. None of them expires.", []string{"consumer"}, nil)}
	runtime.OnStatus(reporter.fillStatus)
	runtime.Metrics.MustRegister(reporter)
}

func (r consumerReporter) listConsumers() (messages []*tuvalov1.Consumer) {
	consumers, _ := r.log.ReadConsumers()
	for _, consumer := range consumers.List {
		messages = append(messages, &tuvalov1.Consumer{Name: consumer.Name, NextRound: uint64(consumer.NextRound), LagRoundCount: consumers.CountLagRounds(consumer)})
	}
	return messages
}

func (r consumerReporter) getLag(consumer *tuvalov1.Consumer) time.Duration {
	return time.Duration(consumer.GetLagRoundCount()) * r.period
}

func (r consumerReporter) fillStatus(status *tuvalov1.NodeStatus) {
	status.Consumers = r.listConsumers()
	for _, consumer := range status.GetConsumers() {
		if consumer.GetName() == network.RecoveryConsumerName {
			status.Warnings = append(status.Warnings, "no bid expires, because a recovery may have lost a consumer; check `tuvalo consumer list`, "+
				"add each missing one with --from, then run `tuvalo consumer remove "+network.RecoveryConsumerName+"` with the root key")
		} else if r.getLag(consumer) > lagWarningThreshold {
			status.Warnings = append(status.Warnings, fmt.Sprintf("no bid from round %d on expires, because consumer %s lags; start it, or run `tuvalo consumer remove %[2]s`",
				consumer.GetNextRound(), consumer.GetName()))
		}
	}
}

func (r consumerReporter) Describe(descriptions chan<- *prometheus.Desc) { descriptions <- r.lag }

func (r consumerReporter) Collect(metrics chan<- prometheus.Metric) {
	for _, consumer := range r.listConsumers() {
		metrics <- prometheus.MustNewConstMetric(r.lag, prometheus.GaugeValue, r.getLag(consumer).Seconds(), consumer.GetName())
	}
}
