package client

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestFastClockMakesNoRoundOverdue(t *testing.T) {
	fixture := networktest.New(t, networktest.Options{Period: time.Minute, GenesisTime: time.Now().Add(-24 * time.Hour).Truncate(time.Second)})
	var warnings bytes.Buffer
	c, err := New(fixture.Genesis, Options{Logger: slog.New(slog.NewTextHandler(&warnings, nil))})
	require.NoError(t, err)
	defer c.Close()
	exchange, err := c.NewExchange(fixture.ExchangeKey)
	require.NoError(t, err)
	status := &tuvalov1.NodeStatus{TriggeredRound: 3, TriggerAgeMs: new(uint64(0))}
	c.triggers.recordObservation(c.genesis, newTriggerObservation(c.genesis, status, time.Now()))
	expireTimer := func(round network.Round) {
		require.NoError(t, newOpening(exchange, c.selectRounds(), fixture.GetEntry(round), round, c.bulkNodes.getMembers(network.RoleGateway), newThrottle(unlimited)).handleOverdue())
	}
	expireTimer(5)
	require.Empty(t, warnings.String())
	expireTimer(2)
	require.Contains(t, warnings.String(), "overdue")
}

func TestAFarRoundRequestsNoValuesThatAnOlderOpenerWouldForget(t *testing.T) {
	fixture := networktest.New(t, networktest.Options{Period: time.Minute, EpochRounds: 1000, GenesisTime: time.Now().Truncate(time.Second)})
	c, err := New(fixture.Genesis, Options{})
	require.NoError(t, err)
	defer c.Close()
	exchange, err := c.NewExchange(fixture.ExchangeKey)
	require.NoError(t, err)
	countRequested := func(round network.Round) int {
		o := newOpening(exchange, c.selectRounds(), fixture.GetEntry(round), round, c.bulkNodes.getMembers(network.RoleGateway), newThrottle(unlimited))
		o.table.appendRange(bidRange{data: make([]byte, bid.MinSealedSize), sizes: []uint32{uint32(bid.MinSealedSize)}})
		o.deriver.addedCount, o.fetcher.bidCount = 1, 1
		o.deriver.addParts(t.Context(), true, true)
		return o.deriver.requestedCount
	}
	require.Equal(t, 1, countRequested(maxRequestLeadRounds-10))
	require.Zero(t, countRequested(128))
}
