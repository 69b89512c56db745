package recoverytest

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

type pageVerdict struct {
	State           string `json:"state"`
	MayBeIncomplete bool   `json:"may_be_incomplete"`
}

// askLivePage returns the first gateway's verdict on receipt, once it has one.
func (r *run) askLivePage(receipt *proof.Receipt) (verdict pageVerdict) {
	body, err := json.Marshal(receipt)
	require.NoError(r, err)
	wait.Until(r, func() error {
		response, err := http.Post(r.gateways[0].URL+"/live/receipt", "application/json", bytes.NewReader(body))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("HTTP status %d", response.StatusCode)
		}
		return json.NewDecoder(response.Body).Decode(&verdict)
	})
	return verdict
}

func TestProofsAndTheLivePageShowWhatARecoveryHasLost(t *testing.T) {
	t.Parallel()
	r := newRun(t, startCluster(t, 3), "", 1)
	r.waitUntilCurrent(r.gateways)
	r.gateways[0].Kill()
	var lost *proof.Anchor
	wait.Until(t, func() error {
		receipt, err := r.submitBid(r.ctx, r.TraderKey, 5)
		if err != nil {
			return err
		}
		if lost, _ = r.openAnchor(r.gateways[1], receipt.Round); lost == nil {
			return errors.New("the round is unanchored")
		}
		return nil
	})
	distantBid, err := r.client.Seal(r.ctx, r.TraderKey, lost.Round+10_000, nil)
	require.NoError(t, err)
	distantReceipt, err := r.client.Submit(r.ctx, distantBid)
	require.NoError(t, err)
	r.restartNodes(r.gateways[1:], r.wipeDisk)
	require.NoError(t, r.gateways[0].Start())
	r.recoverGroup(r.gateways, false)

	// On a busy machine a registry node can miss the client's timeout.
	wait.Until(t, func() error {
		var file bytes.Buffer
		require.NoError(t, r.client.ExportProofs(r.ctx, &file, proof.Range{First: lost.Round, Last: lost.Round}, client.ExportOptions{}))
		return proof.VerifyEvidence(r.ctx, network.NewChain(r.Genesis), &file, func(finding proof.Finding) error {
			require.True(t, finding.MayBeIncomplete)
			require.False(t, finding.Anchored)
			if finding.LostAnchor == nil || finding.LostAnchor.BidSet != lost.BidSet {
				return errors.New("the proof lacks the lost anchor")
			}
			return nil
		})
	})

	require.Equal(t, pageVerdict{State: "missing", MayBeIncomplete: true}, r.askLivePage(distantReceipt))
	_, err = r.client.Submit(r.ctx, distantBid)
	require.NoError(t, err)
	require.Equal(t, pageVerdict{State: "pending", MayBeIncomplete: true}, r.askLivePage(distantReceipt))
}
