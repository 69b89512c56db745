package evidencetest

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// openAnchoredRound returns an anchored round with one bid. On a slow machine a close can be late, so it may take several rounds.
func openAnchoredRound(t *testing.T, cluster *devnet.Cluster) (opened *client.OpenedRound) {
	ctx := devnettest.NewContext(t)
	connection, exchange := devnettest.Connect(t, cluster)
	wait.Until(t, func() error {
		receipt, err := devnettest.SubmitBid(ctx, connection, cluster.TraderKey, []byte("1250"))
		require.NoError(t, err)
		opened, err = exchange.OpenRound(ctx, receipt.Round)
		require.NoError(t, err)
		if opened.Anchor == nil {
			return errors.New("the round is unanchored")
		}
		return nil
	})
	return opened
}

func requireAnchoredEvidence(t *testing.T, cluster *devnet.Cluster, evidence io.Reader, opened *client.OpenedRound) {
	t.Helper()
	var finding proof.Finding
	require.NoError(t, proof.VerifyEvidence(t.Context(), network.NewChain(cluster.Genesis), evidence, func(verified proof.Finding) error {
		finding = verified
		return nil
	}))
	require.True(t, finding.Anchored)
	require.Equal(t, opened.Root.Root, finding.BidRoot)
}

// requireAbsenceEvidence checks that a saved proof of absence is not read as the inclusion of a neighbouring leaf.
func requireAbsenceEvidence(t *testing.T, cluster *devnet.Cluster, evidence io.Reader, absentHash network.Hash) {
	t.Helper()
	var finding proof.Finding
	require.NoError(t, proof.VerifyEvidence(t.Context(), network.NewChain(cluster.Genesis), evidence, func(verified proof.Finding) error {
		finding = verified
		return nil
	}))
	require.Equal(t, absentHash, finding.BidHash)
	require.False(t, *finding.Included)
}

func TestAnchorIsInAllEvidenceAndOutlastsARestartOfEveryNode(t *testing.T) {
	t.Parallel()
	ctx, cluster := devnettest.NewContext(t), devnettest.Start(t, devnet.Options{RegistryCount: 5, GatewayCount: 1})
	connection, exchange := devnettest.Connect(t, cluster)
	cluster.GetNodes(network.RoleRegistry)[0].Kill()
	opened := openAnchoredRound(t, cluster)
	round := opened.Release.Round
	fetched, err := connection.FetchAnchor(ctx, round)
	require.NoError(t, err)
	require.Equal(t, opened.Anchor, fetched)

	// The later round leaves time to commit the anchor. The registry nodes forget their countersignatures.
	openAnchoredRound(t, cluster)
	for _, node := range cluster.GetNodes() {
		node.Kill()
	}
	require.NoError(t, cluster.StartNodes(ctx))
	reopened, err := exchange.OpenRound(ctx, round)
	require.NoError(t, err)
	require.Equal(t, opened.Anchor, reopened.Anchor)

	var evidence bytes.Buffer
	require.NoError(t, connection.ExportRound(ctx, &evidence, reopened))
	requireAnchoredEvidence(t, cluster, &evidence, opened)
	require.NoError(t, connection.ExportProofs(ctx, &evidence, proof.Range{First: round, Last: round}, client.ExportOptions{}))
	requireAnchoredEvidence(t, cluster, &evidence, opened)
	_, inclusion, err := connection.CheckInclusion(ctx, round, opened.Bids[0].Hash)
	require.NoError(t, err)
	require.NoError(t, json.NewEncoder(&evidence).Encode(inclusion))
	requireAnchoredEvidence(t, cluster, &evidence, opened)

	absentHash := network.Hash{1}
	_, absence, err := connection.CheckInclusion(ctx, round, absentHash)
	require.NoError(t, err)
	require.NoError(t, json.NewEncoder(&evidence).Encode(absence))
	requireAbsenceEvidence(t, cluster, &evidence, absentHash)

	url := cluster.GetNodes(network.RoleGateway)[0].URL + tuvalov1connect.BidServiceGetInclusionProcedure
	request, err := json.Marshal(map[string]any{"round": round, "bidHash": absentHash[:]})
	require.NoError(t, err)
	response, err := http.Post(url, "application/json", bytes.NewReader(request))
	require.NoError(t, err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	requireAbsenceEvidence(t, cluster, bytes.NewReader(answer), absentHash)
	// The HTTP API's answer lacks the epoch record, so its anchor proves nothing by itself.
	require.NoError(t, proof.VerifyEvidence(ctx, connection.GetChain(), bytes.NewReader(answer), func(finding proof.Finding) error {
		require.Equal(t, []any{false, opened.Root.Root}, []any{finding.Anchored, finding.BidRoot})
		return nil
	}))
}

func TestExchangeSetsTheCutoffMargin(t *testing.T) {
	t.Parallel()
	ctx, cluster := devnettest.NewContext(t), devnettest.Start(t, devnet.Options{RegistryCount: 1})
	connection, exchange := connectAfterFirstProof(t, cluster)
	margin, err := connection.GetCutoffMargin(ctx)
	require.NoError(t, err)
	require.Equal(t, 200*time.Millisecond, margin)
	require.ErrorContains(t, exchange.SetCutoffMargin(ctx, 2*time.Minute), "from 0 to 1m0s")

	require.NoError(t, exchange.SetCutoffMargin(ctx, time.Second))
	openAnchoredRound(t, cluster)
	wait.Until(t, func() error {
		progress, err := connection.GetProgress(ctx)
		require.NoError(t, err)
		closed := progress.TriggeredRound + 3
		sealed, err := connection.Seal(ctx, cluster.TraderKey, closed, nil)
		require.NoError(t, err)
		if _, err = connection.Submit(ctx, sealed); !errors.Is(err, client.ErrTooLate) || time.Now().After(cluster.Genesis.GetTriggerTime(closed)) {
			return fmt.Errorf("round %d was not closed ahead of its trigger time", closed)
		}
		if next, err := connection.FindRoundAfter(ctx, 1); err != nil || next <= closed {
			return errors.Join(err, fmt.Errorf("the next round is %d, but round %d is closed", next, closed))
		}
		return nil
	})

	require.NoError(t, exchange.SetCutoffMargin(ctx, 0))
	round, err := connection.FindRoundAfter(ctx, 6)
	require.NoError(t, err)
	opened, err := exchange.OpenRound(ctx, round)
	require.NoError(t, err)
	require.Nil(t, opened.Anchor)
	verified, err := connection.GetProof(ctx, round)
	require.NoError(t, err)
	require.False(t, verified.Opening.Anchored)
}
