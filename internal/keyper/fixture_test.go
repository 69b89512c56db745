package keyper_test

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/releasedriver"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// testNode is a node in this process, on a file system that can lose power.
type testNode struct{ *devnettest.InProcessNode }

func (n *testNode) getDisk() *faultfs.CrashFS { return n.Environment.FS.(*faultfs.CrashFS) }

// fixture has 4 keypers with threshold 3, one registry node and, in the
// gateway's role, a bare observer.
type fixture struct {
	wait.Waiter
	t        *testing.T
	ctx      context.Context
	keypers  []*testNode
	gateway  *testNode
	registry *devnettest.InProcessNode
	observer *releasedriver.Releaser
	follower *registrysync.Follower

	mutex        sync.Mutex
	attestations map[network.Identity]map[network.Round]network.Attestation
}

func startFixture(t *testing.T, epochDuration time.Duration) *fixture {
	c := &fixture{t: t, ctx: devnettest.NewContext(t), attestations: map[network.Identity]map[network.Round]network.Attestation{}}
	c.Waiter = wait.Waiter{Test: t, Timeout: wait.Timeout, Context: c.ctx}
	cluster := devnettest.OpenInProcess(c.ctx, t, devnet.Options{
		KeyperCount: 4, RegistryCount: 1, GatewayCount: 1, Period: 100 * time.Millisecond, EpochDuration: epochDuration,
	})
	for _, member := range cluster.GetNodes(network.RoleKeyper) {
		member.Environment.FS = faultfs.NewCrashFS(1)
		// A keyper must not depend on its wall clock.
		member.Environment.Now = func() time.Time { return time.Now().Add(time.Hour) }
		c.keypers = append(c.keypers, &testNode{member})
		c.attestations[member.Identity] = map[network.Round]network.Attestation{}
	}
	c.registry = cluster.GetNodes(network.RoleRegistry)[0]
	c.registry.Environment.FS = faultfs.NewCrashFS(1)
	gateway := cluster.GetNodes(network.RoleGateway)[0]
	gateway.Environment.FS, gateway.Setup = faultfs.NewCrashFS(1), c.setupObserver
	c.gateway = &testNode{gateway}
	cluster.StartNodes()
	c.waitForRounds(1)
	return c
}

func (c *fixture) setupObserver(runtime *node.Runtime) (err error) {
	if c.follower, err = registrysync.New(registrysync.NewConfig(runtime)); err != nil {
		return err
	}
	if c.observer, err = releasedriver.New(releasedriver.NewObserverConfig(runtime, c.follower)); err != nil {
		return err
	}
	c.observer.HandleAttestations(func(from network.Identity, first network.Round, attestations []network.Attestation) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for offset, attestation := range attestations {
			c.attestations[from][first+network.Round(offset)] = attestation
		}
	})
	return nil
}

func (c *fixture) getTrigger() network.Round {
	due, _ := c.follower.GetTrigger()
	return due.GetRound()
}

// waitForTriggers waits until count more rounds are due and returns the last.
func (c *fixture) waitForTriggers(count network.Round) network.Round {
	target := c.getTrigger() + count
	c.WaitUntil("trigger", func() bool { return c.getTrigger() >= target })
	return target
}

// waitForRounds waits until the observer has released count more rounds and returns the last.
func (c *fixture) waitForRounds(count network.Round) network.Round {
	target := c.observer.GetReleasedThrough() + count
	c.WaitUntil("release", func() bool { return c.observer.GetReleasedThrough() >= target })
	return c.observer.GetReleasedThrough()
}

// getAttestation returns what target has pushed for round.
func (c *fixture) getAttestation(target *testNode, round network.Round) (network.Attestation, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	attestation, found := c.attestations[target.Identity][round]
	return attestation, found
}

func (c *fixture) readMetric(target *testNode, name string, labelValues ...string) float64 {
	return devnettest.RequireRuntimeMetric(c.t, target.Server.Runtime, name, labelValues...)
}

// newRoundClient uses HTTP/2, on which one connection carries many streams.
func (c *fixture) newRoundClient(target *testNode) tuvalov1connect.RoundServiceClient {
	transport := &http.Transport{Protocols: new(http.Protocols), MaxConnsPerHost: 1}
	transport.Protocols.SetUnencryptedHTTP2(true)
	c.t.Cleanup(transport.CloseIdleConnections)
	return tuvalov1connect.NewRoundServiceClient(&http.Client{Transport: transport}, target.URL)
}
