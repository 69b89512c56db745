package recoverytest

import (
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func (r *run) fetchProof(round network.Round) {
	_, err := tuvalov1connect.NewProofServiceClient(http.DefaultClient, r.gateways[0].URL).GetProofs(
		r.ctx, connect.NewRequest(&tuvalov1.GetProofsRequest{FirstRound: uint64(round), Count: 1}))
	require.NoError(r, err)
}

func TestRestoreOfBothGroupsFromJustBeforeAServedRoundIsDetected(t *testing.T) {
	t.Parallel()
	for name, read := range map[string]func(*run, network.Round){"root": (*run).fetchRoot, "proof": (*run).fetchProof} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startWithLongRounds(t)
			delegate, restored := r.newDelegate(r.issueCredential()), r.GetNodes(network.RoleGateway, network.RoleRegistry)
			time.Sleep(time.Until(r.Genesis.GetTriggerTime(r.Genesis.GetDueRound(time.Now()) + 2).Add(-2 * time.Second)))
			backup := r.copyRunningNodes(restored)
			read(r, r.Genesis.GetDueRound(time.Now().Add(time.Second))+1)
			r.restartNodes(restored, func(node *devnet.Node) { r.restoreDisk(node, backup) })
			r.waitUntilCurrent(r.gateways)
			err := r.listTradersAt(r.gateways[0], delegate)
			require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err), "a recovery ends every credential: %v", err)
		})
	}
}

func TestUnwitnessedBidRootsDoNotWaitForKeypersThatAreDown(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*devnet.Node) error{
		"killed": func(keyper *devnet.Node) error { keyper.Kill(); return nil }, "paused": (*devnet.Node).Pause,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRun(t, startCluster(t, 1), "", 1)
			receipt, err := r.submitBid(r.ctx, r.TraderKey, 20)
			require.NoError(t, err)
			require.NoError(t, stop(r.GetNodes(network.RoleKeyper)[0]))
			wait.Until(t, wait.NewCheck("a root that did not wait for the keyper", func() bool {
				round := max(r.Genesis.GetDueRound(time.Now())+3, receipt.Round)
				request := connect.NewRequest(&tuvalov1.GetBidRootRequest{Round: uint64(round)})
				request.Header().Set(tuvalov1.AcceptUnwitnessedHeader, "true")
				response, err := tuvalov1connect.NewBidServiceClient(http.DefaultClient, r.gateways[0].URL).GetBidRoot(r.ctx, request)
				require.NoError(t, err)
				require.True(t, response.Msg.GetRoot().GetIsUnwitnessed())
				return time.Since(r.Genesis.GetTriggerTime(round)) < time.Second
			}))
		})
	}
}
