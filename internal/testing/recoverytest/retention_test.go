package recoverytest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// An outage returns the function that ends it.
var outages = []struct {
	name  string
	start func(*run) (end func())
}{
	{"a majority is paused", func(r *run) func() {
		paused := r.shuffleGateways()[1:]
		pauseAndWait(r.T, paused...)
		return func() {
			for _, gateway := range paused {
				require.NoError(r, gateway.Resume())
			}
		}
	}},
	{"a majority is wiped, and the operator is late", func(r *run) func() {
		r.restartNodes(r.shuffleGateways()[1:], r.wipeDisk)
		return func() { r.recoverGroup(r.gateways, false) }
	}},
	{"the keyper is down", func(r *run) func() {
		keyper := r.GetNodes(network.RoleKeyper)[0]
		keyper.Kill()
		return func() { require.NoError(r, keyper.Start()) }
	}},
}

// A slow machine only delays an expiry, so the test measures when each bid goes.
func TestSeedsWithOutagesLongerThanTheRetention(t *testing.T) {
	t.Parallel()
	const retention, tolerance = 2 * time.Second, time.Second / 2
	for seed := *firstSeed; seed < *firstSeed+max(1, *seedCount/2); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := newRun(t, devnettest.Start(t, devnet.Options{
				KeyperCount: 1, GatewayCount: 3, EpochDuration: time.Hour,
				Configure: func(_ string, _ network.Role, config *node.Config) { config.Gateway.BidRetention.Duration = retention },
			}), "", seed)
			for _, index := range r.random.Perm(len(outages)) {
				r.Log(outages[index].name)
				r.waitForReport()
				wait.Until(r, func() error { return r.recordBid(r.ctx, 10) })
				receipt := r.receipts[len(r.receipts)-1]
				r.waitUntilCurrent(r.gateways)
				endOutage := outages[index].start(r)
				usedRoundCount := max(r.Genesis.GetDueRound(time.Now()), receipt.Round) - receipt.Round
				remaining := retention - time.Duration(usedRoundCount)*r.Genesis.GetPeriod()
				lastRound := receipt.Round + usedRoundCount + network.Round((retention+2*time.Second)/r.Genesis.GetPeriod())
				wait.Until(r, wait.NewCheck("the outage's last round", func() bool { return r.Genesis.GetDueRound(time.Now()) >= lastRound }))
				endedAt := time.Now()
				endOutage()
				wait.UntilEvery(r, 50*time.Millisecond, wait.NewCheck("the bid's expiry", func() bool {
					lookup, err := r.client.LookupBid(r.ctx, r.TraderKey, receipt.BidID)
					return err == nil && lookup.Receipt == nil
				}))
				require.GreaterOrEqual(r, time.Since(endedAt), remaining-tolerance, "round %d violates retention_in_service", receipt.Round)
				r.waitUntilCurrent(r.gateways)
			}
		})
	}
}
