package recoverytest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The period exceeds wait.Timeout, so no second trigger can correct the age.
// The gateway gets its trigger from the keyper, while no registry node can tell it the time.
func TestStartedGatewayWithAFastClockNeverOverstatesTheAgeOfItsTrigger(t *testing.T) {
	t.Parallel()
	const period = 10 * time.Minute
	options := devnet.Options{KeyperCount: 1, RegistryCount: 1, GatewayCount: 1, Period: period, Age: period, EpochDuration: 6 * period}
	cluster := devnettest.OpenInProcess(devnettest.NewContext(t), t, options)
	registry, keyper, gateway := cluster.GetNodes(network.RoleRegistry)[0], cluster.GetNodes(network.RoleKeyper)[0], cluster.GetNodes(network.RoleGateway)[0]
	reportsTrigger := func(member *devnettest.InProcessNode) bool {
		status := member.Server.Runtime.GetStatus()
		round, age := network.Round(status.GetTriggeredRound()), time.Duration(status.GetTriggerAgeMs())*time.Millisecond
		if round > 0 {
			require.InDelta(t, time.Since(cluster.Genesis.GetTriggerTime(round)), age, float64(period/2), "the age of round %d is %s", round, age)
		}
		return round > 0
	}
	registry.Start()
	keyper.Start()
	wait.Until(t, wait.NewCheck("the first trigger", func() bool { return reportsTrigger(registry) && reportsTrigger(keyper) }))
	registry.Stop()
	gateway.Environment.Now = func() time.Time { return time.Now().Add(time.Hour) }
	gateway.Start()
	wait.Until(t, wait.NewCheck("the relayed trigger", func() bool {
		return devnettest.RequireRuntimeMetric(t, gateway.Server.Runtime, "tuvalo_triggered_round") > 0
	}))
	reportsTrigger(gateway)
	time.Sleep(trigger.ClockQueryTimeout * 3 / 2) // Sets the outage's length, so that it ends during a repeated clock query.
	restartedAt := time.Now()
	registry.Start()
	wait.Until(t, wait.NewCheck("the gateway's report", func() bool { return reportsTrigger(gateway) }))

	// The age may include the duration of a clock query, but not the outage.
	const maxPromptQueryDuration = 250 * time.Millisecond
	status := gateway.Server.Runtime.GetStatus()
	trueAge := time.Since(cluster.Genesis.GetTriggerTime(network.Round(status.GetTriggeredRound())))
	excess := time.Duration(status.GetTriggerAgeMs())*time.Millisecond - trueAge
	require.LessOrEqual(t, excess, max(time.Since(restartedAt), maxPromptQueryDuration), "the true age is %s", trueAge)
}
