// Package recoverytest puts a gateway group of real processes through seeded sequences of lost disks, restores
// and recoveries, and checks the invariants of docs/design/generations.md after each. A seed fixes the
// faults and their targets, but not the processes' timing. The second command tests the checks.
//
//	go test ./internal/testing/recoverytest -run TestSeeds -seed-count 40 -parallel 4 -timeout 0
//	go test ./internal/testing/recoverytest -run TestMutationsAreFound -mutations
package recoverytest

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/mutationtest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of TestSeeds")
	seedCount = flag.Uint64("seed-count", 2, "the number of seeds of TestSeeds")
)

func TestMain(m *testing.M) { devnettest.Main(m) }

// run is the history of one market.
type run struct {
	*testing.T
	*devnet.Cluster
	ctx      context.Context
	random   *rand.Rand
	market   string
	gateways []*devnet.Node
	client   *client.Client
	exchange *client.Exchange
	// backups holds the directories of the copies of all nodes' disks, oldest first.
	backups []string
	ledger
}

func startCluster(t *testing.T, gatewayCount int, markets ...string) *devnet.Cluster {
	// The schedule is far longer than a run, so that a recovery marks only the rounds that were reserved.
	return devnettest.Start(t, devnet.Options{KeyperCount: 1, GatewayCount: gatewayCount, EpochDuration: time.Hour, Markets: markets})
}

func newRun(t *testing.T, cluster *devnet.Cluster, market string, seed uint64) *run {
	ctx, cancel := context.WithTimeout(t.Context(), 2*devnettest.Timeout)
	t.Cleanup(cancel)
	r := &run{
		T: t, Cluster: cluster, ctx: ctx, random: rand.New(rand.NewPCG(seed, 0)),
		market: market, gateways: cluster.GetGateways(market),
	}
	r.client, r.exchange = devnettest.ConnectMarket(t, cluster, market)
	return r
}

func TestSeeds(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := newRun(t, startCluster(t, 5-2*int(seed%2)), "", seed)
			for _, index := range r.random.Perm(len(faults)) {
				r.Log(faults[index].name)
				r.runStep(faults[index].inject)
			}
			r.checkPlaintexts()
		})
	}
}

// runStep injects a fault while a trader bids, and checks the invariants once the group works again.
func (r *run) runStep(inject func(*run)) {
	revoke := r.grantAccess()
	r.backUpDisks()
	revoke()
	r.submitBids()
	func() {
		var bidder sync.WaitGroup
		defer bidder.Wait()
		ctx, cancel := context.WithCancel(r.ctx)
		defer cancel()
		bidder.Go(func() { r.runBidder(ctx) })
		inject(r)
	}()
	r.submitBids()
	r.checkInvariants()
}

func TestRecoveryOfOneMarketLeavesTheOthersUntouched(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "recovered", "other")
	recovered := newRun(t, cluster, "recovered", 1)
	for _, market := range []string{"", "other"} {
		untouched := newRun(t, cluster, market, 1)
		delegate := untouched.newDelegate(untouched.issueCredential())
		untouched.submitBids()
		// A revocation in one market must not reach the other markets' records at the registry, or the reverse.
		trader := recovered.enrollNewTrader()
		require.NoError(t, untouched.exchange.RevokeTraders(untouched.ctx, getIdentity(trader)))
		defer func() {
			_, err := recovered.submitBid(recovered.ctx, trader, 50)
			require.NoError(t, err)
			_, err = delegate.ListTraders(untouched.ctx)
			require.NoError(t, err, "a credential of market %q", market)
			untouched.submitBids()
			require.Empty(t, untouched.checkInvariants().IncompleteRounds)
			untouched.checkPlaintexts()
		}()
	}
	recovered.runStep((*run).restoreAllGateways)
	recovered.runStep((*run).loseMajority)
	require.NotEmpty(t, recovered.checkInvariants().IncompleteRounds)
}

func TestTradingGoesOnOutsideTheReservedRounds(t *testing.T) {
	t.Parallel()
	r := newRun(t, startCluster(t, 1), "", 1)
	const lostOffset, unusedOffset = 9000, 3000
	lost, err := r.submitBid(r.ctx, r.TraderKey, lostOffset)
	require.NoError(t, err)
	r.waitForReport()
	r.restartNodes(r.gateways, r.wipeDisk)
	r.recoverGroup(r.gateways, false)
	require.NoError(t, r.exchange.EnrollTraders(r.ctx, client.Trader{Identity: getIdentity(r.TraderKey)}))
	submitWithCLI := func(round network.Round) string {
		command := devnettest.NewCommand(r.ctx, "bid", "submit", "--round", fmt.Sprint(round),
			"--network", r.Join(devnet.NetworkFileName), "--key", r.Join(devnet.TraderKeyFileName))
		command.Stdin = strings.NewReader(payload)
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	require.Contains(t, submitWithCLI(lost.Round), "marked as incomplete")
	require.NotContains(t, submitWithCLI(lost.Round-unusedOffset), "incomplete")
	require.NotContains(t, submitWithCLI(lost.Round+unusedOffset), "incomplete")
}

// With the registry's records gone too, only the keypers can tell a wiped market from a new one.
func TestWipedMarketIsNotFoundedAgain(t *testing.T) {
	t.Parallel()
	r := newRun(t, startCluster(t, 1, "wiped"), "wiped", 1)
	r.submitBids()
	registries := r.GetNodes(network.RoleRegistry)
	r.restartNodes(append(registries, r.gateways...), func(node *devnet.Node) {
		if node.Role == network.RoleGateway {
			r.wipeDisk(node)
		} else {
			r.deleteRecords(node)
		}
	})
	r.recoverGroup(r.gateways, false)
	r.checkInvariants()
}

// The restarted registry nodes may answer the claim first, but the other three know every reservation.
func TestRestartOfARegistryMinorityMarksNoFurtherRounds(t *testing.T) {
	t.Parallel()
	r := newRun(t, devnettest.Start(t, devnet.Options{KeyperCount: 1, RegistryCount: 5, GatewayCount: 1, EpochDuration: time.Hour}), "", 1)
	lost, err := r.submitBid(r.ctx, r.TraderKey, 9000)
	require.NoError(t, err)
	r.waitForReport()
	r.gateways[0].Kill()
	restarted := r.GetNodes(network.RoleRegistry)[:2]
	r.restartNodes(restarted, keepDisk)
	wait.Until(t, func() error { return r.checkReady(restarted) })
	r.restartNodes(r.gateways, r.wipeDisk)
	r.recoverGroup(r.gateways, false)
	marked := r.checkInvariants().IncompleteRounds
	require.True(t, marked.Contains(lost.Round) && !marked.Contains(lost.Round-3000), "the marks are %v", marked)
}

// A recovery restarts every replica, which then has not heard its running peers yet.
func TestConcurrentRecoveryAsksToStartNoRunningGateway(t *testing.T) {
	t.Parallel()
	r := newRun(t, startCluster(t, 3), "", 1)
	r.waitForReport()
	r.restartNodes(r.gateways[1:], r.wipeDisk)
	for _, gateway := range r.gateways {
		wait.Until(t, wait.NewCheck("the advice to recover", func() bool {
			problem, _ := devnettest.FetchAdminPage(r.ctx, gateway, "/readyz")
			return strings.Contains(problem, `run "tuvalo admin recover" at`)
		}))
	}
	var operators sync.WaitGroup
	defer operators.Wait()
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	for _, gateway := range r.gateways {
		service := tuvalov1connect.NewRecoveryServiceClient(devnettest.NewAdminClient(), gateway.AdminURL)
		operators.Go(func() {
			for ctx.Err() == nil && !t.Failed() {
				_, err := service.RecoverGroup(ctx, connect.NewRequest(&tuvalov1.RecoverGroupRequest{}))
				assert.NotRegexp(t, "start (them|gateway)|replica is stopped", fmt.Sprint(err))
			}
		})
	}
	r.waitUntilCurrent(r.gateways)
}

func TestMutationEditsApply(t *testing.T) { mutationtest.RequireEditsApply(t, "../..") }

func TestMutationsAreFound(t *testing.T) {
	mutationtest.Run(t, "../..", []string{"test", "-c", "-vet=off"}, func(t *testing.T, binary, check string) {
		for seed := range 4 {
			command := exec.CommandContext(t.Context(), binary, "-test.run=TestSeeds", "-seed-count=1", fmt.Sprint("-first-seed=", seed+1))
			// With this variable inherited, devnettest.Main would run the binary as the CLI.
			command.Env = append(command.Environ(), "TUVALO_TEST_COMMAND=")
			if output, _ := command.CombinedOutput(); strings.Contains(string(output), "violates "+check) { // A violation exits with 1.
				t.Log("seed", seed+1)
				return
			}
		}
		t.Errorf("no seed violates %s", check)
	})
}

// checkMetric fails unless node has a sample of name that is at least minimum.
func (r *run) checkMetric(node *devnet.Node, name string, minimum int) error {
	err := devnettest.CheckMetricAtLeast(r.ctx, node, name, float64(minimum))
	if err != nil {
		time.Sleep(devnettest.ScrapeInterval)
	}
	return err
}

// waitForReport returns once the registry has a report that is younger than every backup.
func (r *run) waitForReport() {
	// A round can close a cutoff margin before it is due, and its close can be in a log before it is applied.
	expected := int(r.Genesis.GetDueRound(time.Now())) + 3
	wait.Until(r, func() error { return r.checkMetric(r.gateways[0], "tuvalo_gateway_witnessed_round", expected) })
	for _, registry := range r.GetNodes(network.RoleRegistry) {
		wait.Until(r, func() error { return r.checkMetric(registry, "tuvalo_witnessed_markets", 1) })
	}
}
