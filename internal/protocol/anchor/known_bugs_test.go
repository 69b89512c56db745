package anchor_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestRestartedNodeCountersignsAfterFiveShortRounds(t *testing.T) {
	const period = 100 * time.Millisecond
	isCountersignedAfter := func(uptime time.Duration) bool {
		r := &registry{Network: networktest.New(t, networktest.Options{Registries: 5, Period: period})}
		r.nodes, r.now = r.Registries, r.Genesis.GetTriggerTime(round).Add(-period/2-uptime)
		r.restartNode(0)
		r.now = r.now.Add(uptime)
		_, err := r.countersigners[0].Countersign(r.Chain, &r.Genesis.Roster, network.Hash{}, r.signOffer(), r.readClocks(0))
		return err == nil
	}
	require.True(t, isCountersignedAfter(anchor.Abstention+period))
	isCountersigned := isCountersignedAfter(5 * period)
	knownbug.ExpectFailure(t, "the abstention after a start does not shrink with the period", func(t require.TestingT) { require.True(t, isCountersigned) })
}
