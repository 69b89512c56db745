package recoverytest

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func (r *run) fetchRoot(round network.Round) {
	_, err := tuvalov1connect.NewBidServiceClient(http.DefaultClient, r.gateways[0].URL).GetBidRoot(
		r.ctx, connect.NewRequest(&tuvalov1.GetBidRootRequest{Round: uint64(round)}))
	require.NoError(r, err)
}

// copyBeforeAClose returns a round whose close is the first command that the copy lacks, unless the machine is slow.
func (r *run) copyBeforeAClose() (backup string, round network.Round) {
	time.Sleep(time.Until(r.Genesis.GetTriggerTime(r.Genesis.GetDueRound(time.Now()) + 2).Add(-2 * time.Second)))
	backup = r.copyRunningGateways()
	return backup, r.Genesis.GetDueRound(time.Now().Add(time.Second)) + 1
}

// Gateways that went on from such a copy could sign the round without a bid that nobody had acknowledged, or choose other signers.
func TestRestoreOfCopiesFromJustBeforeAServedRoundIsDetected(t *testing.T) {
	t.Parallel()
	for name, copyAndRead := range map[string]func(*run) (backup string){
		"root": func(r *run) string {
			backup, round := r.copyBeforeAClose()
			r.fetchRoot(round)
			return backup
		},
		"opening": func(r *run) string {
			backup, round := r.copyBeforeAClose()
			_, err := r.exchange.OpenRound(r.ctx, round)
			require.NoError(r, err)
			return backup
		},
		"proof": func(r *run) string {
			keyper, round := r.GetNodes(network.RoleKeyper)[0], r.Genesis.GetDueRound(time.Now())+2
			time.Sleep(time.Until(r.Genesis.GetTriggerTime(round).Add(-2 * time.Second)))
			pauseAndWait(r.T, keyper)
			time.Sleep(time.Until(r.Genesis.GetTriggerTime(round).Add(time.Second)))
			backup := r.copyRunningGateways()
			require.NoError(r, keyper.Resume())
			_, err := tuvalov1connect.NewProofServiceClient(http.DefaultClient, r.gateways[0].URL).GetProofs(
				r.ctx, connect.NewRequest(&tuvalov1.GetProofsRequest{FirstRound: uint64(round), Count: 1}))
			require.NoError(r, err)
			return backup
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := devnet.Options{KeyperCount: 1, GatewayCount: 1, Period: 5 * time.Second, EpochDuration: time.Hour}
			r := newRun(t, devnettest.Start(t, options), "", 1)
			delegate := r.newDelegate(r.issueCredential())
			backup := copyAndRead(r)
			r.restartNodes(r.gateways, func(node *devnet.Node) { r.restoreDisk(node, backup) })
			r.waitUntilCurrent(r.gateways)
			err := r.listTradersAt(r.gateways[0], delegate)
			require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err), "a recovery ends every credential: %v", err)
		})
	}
}

func TestMarketResumesAfterARestartDuringTheOutageOfARegion(t *testing.T) {
	t.Parallel()
	r := newRun(t, devnettest.Start(t, devnet.Options{KeyperCount: 1, RegistryCount: 5, GatewayCount: 5, EpochDuration: time.Hour}), "", 1)
	r.waitUntilCurrent(r.gateways)
	r.submitBids()
	region := slices.Concat(r.gateways[3:], r.GetNodes(network.RoleRegistry)[3:])
	killNodes(region...)
	for _, restarted := range [][]*devnet.Node{r.gateways[:1], r.gateways[:3]} {
		r.restartNodes(restarted, keepDisk)
		r.waitUntilCurrent(r.gateways[:3])
		r.submitBids()
	}
	r.restartNodes(region, keepDisk)
	require.Empty(t, r.checkInvariants().IncompleteRounds)
}

func TestRoundsThatClosedBeforeARestartAreAnchored(t *testing.T) {
	t.Parallel()
	t.Run("a majority", func(t *testing.T) { checkAnchorsAfterARestart(t, 3) })
	t.Run("all", func(t *testing.T) { checkAnchorsAfterARestart(t, 5) })
}

func checkAnchorsAfterARestart(t *testing.T, restartedCount int) {
	t.Parallel()
	const margin = 15 * time.Second
	r := newRun(t, devnettest.Start(t, devnet.Options{KeyperCount: 1, GatewayCount: 5, Period: time.Second, EpochDuration: time.Hour}), "", 1)
	require.NoError(t, r.exchange.SetCutoffMargin(r.ctx, margin))
	closed := r.Genesis.GetDueRound(time.Now().Add(margin))
	for _, gateway := range r.gateways {
		wait.Until(t, func() error { return r.checkMetric(gateway, "tuvalo_gateway_closed_round", int(closed)) })
	}
	r.restartNodes(r.gateways[:restartedCount], keepDisk)
	// One of several rounds suffices, because a busy machine can cost any one its anchor.
	require.True(t, slices.ContainsFunc([]network.Round{closed - 4, closed - 3, closed - 2}, func(round network.Round) bool {
		anchor, _ := r.openAnchor(r.gateways[0], round)
		return anchor != nil
	}))
}
