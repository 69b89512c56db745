package keyper_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/keyper"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/releasedriver"
	"github.com/tuvalo-exchange/tuvalo/internal/registry"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// testNode is a node in this process, on a file system that can lose power.
type testNode struct {
	*devnet.Node
	disk  *faultfs.CrashFS
	setup func(*node.Runtime) error
	// server is nil while the node is stopped.
	server *devnettest.Server
}

// testCluster has 4 keypers with threshold 3, one registry node and, in the
// gateway's role, a bare observer.
type testCluster struct {
	t        *testing.T
	ctx      context.Context
	keypers  []*testNode
	registry *testNode
	observer *releasedriver.Releaser
	follower *registrysync.Follower

	mutex        sync.Mutex
	attestations map[network.Identity]map[network.Round]network.Attestation
}

func startCluster(t *testing.T, epochDuration time.Duration) *testCluster {
	c := &testCluster{t: t, ctx: devnettest.NewContext(t), attestations: map[network.Identity]map[network.Round]network.Attestation{}}
	files := devnettest.Open(t, devnet.Options{
		KeyperCount: 4, RegistryCount: 1, GatewayCount: 1, Period: 100 * time.Millisecond, EpochDuration: epochDuration,
		Configure: func(_ string, _ network.Role, config *node.Config) { config.LogLevel = slog.LevelError },
	})
	setups := map[network.Role]func(*node.Runtime) error{network.RoleRegistry: registry.Setup, network.RoleKeyper: keyper.Setup, network.RoleGateway: c.setupObserver}
	for _, member := range files.GetNodes() {
		member.Config.Bootstrap = member.Role == network.RoleRegistry
		started := &testNode{Node: member, disk: faultfs.NewCrashFS(1), setup: setups[member.Role]}
		if member.Role == network.RoleKeyper {
			c.keypers, c.attestations[member.Identity] = append(c.keypers, started), map[network.Round]network.Attestation{}
		}
		if member.Role == network.RoleRegistry {
			c.registry = started
		}
		c.start(started)
		t.Cleanup(func() { c.stop(started) })
	}
	c.waitForRounds(1)
	return c
}

func (c *testCluster) require(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *testCluster) setupObserver(runtime *node.Runtime) (err error) {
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

func (c *testCluster) start(target *testNode) {
	environment := node.NewEnvironment()
	environment.FS = target.disk
	if target.Role == network.RoleKeyper {
		// A keyper must not depend on its wall clock.
		environment.Now = func() time.Time { return time.Now().Add(time.Hour) }
	}
	target.server = devnettest.StartServer(c.ctx, target.Role, target.Config, environment, target.setup)
	if target.server.Runtime == nil {
		c.t.Fatalf("start %s: %v", target.Name, target.server.Wait())
	}
}

func (c *testCluster) stop(target *testNode) {
	if target.server == nil {
		return
	}
	if err := target.server.Stop(); err != nil {
		c.t.Errorf("%s: %v", target.Name, err)
	}
	target.server = nil
}

func (c *testCluster) getTrigger() network.Round {
	due, _ := c.follower.GetTrigger()
	return due.GetRound()
}

// waitForTriggers waits until count more rounds are due and returns the last.
func (c *testCluster) waitForTriggers(count network.Round) network.Round {
	target := c.getTrigger() + count
	c.waitUntil("trigger", func() bool { return c.getTrigger() >= target })
	return target
}

// waitForRounds waits until the observer has released count more rounds and returns the last.
func (c *testCluster) waitForRounds(count network.Round) network.Round {
	target := c.observer.GetReleasedThrough() + count
	c.waitUntil("release", func() bool { return c.observer.GetReleasedThrough() >= target })
	return c.observer.GetReleasedThrough()
}

func (c *testCluster) waitUntil(name string, isDone func() bool) {
	c.t.Helper()
	wait.Until(c.t, func() error {
		if !isDone() {
			return fmt.Errorf("waiting for %s", name)
		}
		return nil
	})
	// The nodes stop with c.ctx, which could satisfy the condition.
	if err := c.ctx.Err(); err != nil {
		c.t.Fatalf("waiting for %s: %v", name, err)
	}
}

// getAttestation returns what target has pushed for round.
func (c *testCluster) getAttestation(target *testNode, round network.Round) (network.Attestation, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	attestation, found := c.attestations[target.Identity][round]
	return attestation, found
}

// readMetric sums the series of name that have labelValue, or all of them if that is empty.
func (c *testCluster) readMetric(target *testNode, name, labelValue string) (sum float64) {
	families, err := target.server.Runtime.Metrics.(prometheus.Gatherer).Gather()
	c.require(err)
	for _, family := range families {
		if family.GetName() != name {
			continue
		}
		for _, metric := range family.Metric {
			if labelValue == "" || metric.Label[0].GetValue() == labelValue {
				sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
			}
		}
		return sum
	}
	c.t.Fatalf("%s has no metric %s", target.Name, name)
	return 0
}

// newRoundClient uses HTTP/2, on which one connection carries many streams.
func (c *testCluster) newRoundClient(target *testNode) tuvalov1connect.RoundServiceClient {
	transport := &http.Transport{Protocols: new(http.Protocols), MaxConnsPerHost: 1}
	transport.Protocols.SetUnencryptedHTTP2(true)
	c.t.Cleanup(transport.CloseIdleConnections)
	return tuvalov1connect.NewRoundServiceClient(&http.Client{Transport: transport}, target.URL)
}
