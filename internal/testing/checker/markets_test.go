package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
)

func TestMarketsShareKeysButNoBids(t *testing.T) {
	fixture := networktest.New(t, networktest.Options{})
	for expected, mutate := range map[string]func(first, second *History){
		"bid_after_key": func(first, second *History) {
			due := first.GetTriggerTime(1)
			first.Streams[0].Deliveries[0].ReceivedAt, second.Bids[0].SentAt = due, due.Add(time.Millisecond)
		},
		"phantom_bid": func(first, second *History) {
			second.Openings[0].Bids = append(second.Openings[0].Bids, first.Openings[0].Bids...)
		},
		"late_opening": func(first, second *History) {
			first.GatewayOutages = []Outage{{Start: first.GetTriggerTime(3), End: first.GetTriggerTime(20)}}
			first.Openings[2].ReceivedAt, second.Openings[2].ReceivedAt = first.GetTriggerTime(20), first.GetTriggerTime(20)
		},
	} {
		first, second := createHistory(fixture), createHistory(fixture)
		second.Market, second.Bids[0].ID[1], second.Openings[0].Bids[0].ID[1] = "close", 1, 1
		require.Empty(t, Check(first, second))
		mutate(first, second)
		violations := Check(first, second)
		require.Len(t, violations, 1, expected)
		require.Equal(t, []string{expected, "close"}, []string{violations[0].Check, violations[0].Market})
	}
}
