package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// The durations in this file are in synctest's fake time.

const testFirstLatency = 50 * time.Millisecond

// addBurst adds the samples of requestCount requests that end together.
func addBurst(latencies *submitLatencies, requestCount int, latency time.Duration) {
	time.Sleep(latency)
	for range requestCount {
		latencies.addSample(nil, latency)
	}
}

func TestHighLatencyForgetsAPastFault(t *testing.T) {
	for _, delayedCount := range []int{1, 20} {
		for _, idleTime := range []time.Duration{0, time.Minute} {
			synctest.Test(t, func(t *testing.T) {
				latencies := &submitLatencies{gateways: map[*endpoint]gatewayLatency{}}
				require.Equal(t, testFirstLatency, latencies.estimateHighLatency(testFirstLatency))
				addBurst(latencies, delayedCount, 4*time.Second)
				require.Equal(t, 4*time.Second, latencies.estimateHighLatency(testFirstLatency), "the fault may last")
				resumedAt := time.Now()
				time.Sleep(idleTime)
				for range 20 {
					if time.Since(resumedAt) >= estimateLifetime {
						require.Equal(t, testFirstLatency, latencies.estimateHighLatency(testFirstLatency))
					}
					addBurst(latencies, 1, 10*time.Millisecond)
					time.Sleep(time.Second)
				}
			})
		}
	}
}

func TestHighLatencyKeepsALatencyThatRecurs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency = 800 * time.Millisecond
		latencies := &submitLatencies{gateways: map[*endpoint]gatewayLatency{}}
		addBurst(latencies, 1, latency)
		for range 5 {
			addBurst(latencies, 1, latency)
			time.Sleep(time.Minute)
			require.Equal(t, latency, latencies.estimateHighLatency(testFirstLatency))
		}
	})
}
