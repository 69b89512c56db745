package recoverytest

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/quorum"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// pauseAndWait returns once every thread of processes has stopped.
// On busy cores or a slow disk, threads can still answer calls and change files long after the signal.
func pauseAndWait(t *testing.T, processes ...*devnet.Node) {
	for _, process := range processes {
		require.NoError(t, process.Pause())
	}
	for _, process := range processes {
		wait.Until(t, wait.NewCheck("the stop of "+process.Name, func() bool {
			paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", process.GetPID()))
			require.NoError(t, err)
			return len(paths) > 0 && !slices.ContainsFunc(paths, func(path string) bool {
				state, _ := os.ReadFile(path) // If the thread has exited, the next check omits it.
				return !strings.Contains(string(state), ") T ")
			})
		}))
	}
}

// For all that the gateway can tell, the registry is restored after its answer, and reads the keyper before the position arrives there.
func TestKeypersThatConfirmAfterTheirRestartNeedAnotherAnswerOfTheRegistry(t *testing.T) {
	t.Parallel()
	options := devnet.Options{KeyperCount: 1, RegistryCount: 1, GatewayCount: 1, EpochDuration: time.Hour}
	r := newRun(t, devnettest.Start(t, options), "", 1)
	keyper, registry := r.GetNodes(network.RoleKeyper)[0], r.GetNodes(network.RoleRegistry)[0]
	reserving, err := r.submitBid(r.ctx, r.TraderKey, 1000)
	require.NoError(t, err)
	sealed, err := r.client.Seal(r.ctx, r.TraderKey, reserving.Round, []byte(payload))
	require.NoError(t, err)
	pauseAndWait(t, keyper)
	result := make(chan error, 1)
	go func() {
		_, err := tuvalov1connect.NewBidServiceClient(http.DefaultClient, r.gateways[0].URL).SubmitBids(
			r.ctx, connect.NewRequest(&tuvalov1.SubmitBidsRequest{Bids: [][]byte{sealed.Bytes()}}))
		result <- err
	}()
	r.waitForRoundsOf(300 * time.Millisecond) // The registry answers meanwhile.
	registry.Kill()
	r.restartNodes([]*devnet.Node{keyper}, keepDisk)
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(<-result))
}

func TestBackupDoesNotBringBackALiftedMinimum(t *testing.T) {
	t.Parallel()
	r := startWithLongRounds(t)
	restored := r.GetNodes(network.RoleGateway, network.RoleRegistry)
	devnettest.SetKeyperMinimum(t, r.Cluster, "lift")
	backup := r.copyRunningNodes(restored)
	devnettest.SetKeyperMinimum(t, r.Cluster, "restore")
	require.NoError(t, r.recordBid(r.ctx, 100))
	r.restartNodes(restored, func(node *devnet.Node) { r.restoreDisk(node, backup) })
	r.checkInvariants()
}

// A registry that is restored during an outage of the keypers lacks the claim, and still confirms running gateways.
func TestClaimThatOnlyTheKeypersHoldStopsTheReceipts(t *testing.T) {
	t.Parallel()
	r := newRun(t, startCluster(t, 3), "", 1)
	fetchVerdict := func() (*tuvalov1.Verdict, error) {
		sealed, err := r.client.Seal(r.ctx, r.TraderKey, r.Genesis.GetDueRound(time.Now())+100, []byte(payload))
		require.NoError(t, err)
		return submitAtGateway(r.ctx, &devnettest.InProcessNode{Node: r.gateways[0]}, sealed)
	}
	r.waitUntilCurrent(r.gateways)
	r.gateways[2].Stop()
	claim := &peerpb.GenerationRecord{Number: 1, GroupId: 1}
	var register *quorum.Register[*peerpb.GenerationRecord]
	devnettest.RequireServer(t, network.RoleGateway, r.gateways[2].Config, node.NewEnvironment(), func(runtime *node.Runtime) error {
		follower, err := registrysync.New(registrysync.NewConfig(runtime))
		register = quorum.NewRegister(quorum.NewClient(runtime, follower), quorum.Config[*peerpb.GenerationRecord]{
			Group: quorum.Group(runtime.MarketID), Name: "record", Merge: func(_, _ *peerpb.GenerationRecord) *peerpb.GenerationRecord { return claim },
			GetFence: func(*peerpb.GenerationRecord) []uint64 { return []uint64{claim.GetNumber()} },
		})
		return err
	})
	wait.Until(t, wait.NewCheck("a receipt", func() bool {
		verdict, _ := fetchVerdict()
		return verdict.GetReceipt() != nil
	}))
	wait.Until(t, func() error { return register.WriteBlind(r.ctx, claim, quorum.Synced) })
	verdict, err := fetchVerdict()
	require.Error(t, err, "the verdict is %v", verdict)
}
