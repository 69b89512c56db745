package recoverytest

import (
	"fmt"
	"testing"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The period exceeds wait.Timeout, so no second trigger can correct the age.
func TestStartedGatewayWithAFastClockReportsTheTrueAgeOfItsTrigger(t *testing.T) {
	t.Parallel()
	const period = 10 * time.Minute
	options := devnet.Options{KeyperCount: 1, RegistryCount: 1, GatewayCount: 1, Period: period, Age: period, EpochDuration: 6 * period}
	cluster := devnettest.OpenInProcess(devnettest.NewContext(t), t, options)
	gateway := cluster.GetNodes(network.RoleGateway)[0]
	gateway.Environment.Now = func() time.Time { return time.Now().Add(time.Hour) }
	cluster.GetNodes(network.RoleRegistry)[0].Start()
	gateway.Start()
	wait.Until(t, func() error {
		status := gateway.Server.Runtime.GetStatus()
		round, age := network.Round(status.GetTriggeredRound()), time.Duration(status.GetTriggerAgeMs())*time.Millisecond
		if round == 0 || age > time.Since(cluster.Genesis.GetTriggerTime(round))+period/2 {
			return fmt.Errorf("the trigger of round %d has age %s", round, age)
		}
		return nil
	})
}
