package gateway_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment/segmenttest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestBidOfALostRoundIsNotDeniedAfterItsIDIsUsedAgain(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, time.Hour)
	id, lostRound := bid.NewID(), requireValue(n.client.FindRoundAfter(n.ctx, 1200))(t)
	sealBid := func(round network.Round) *bid.Sealed {
		return requireValue(requireValue(n.client.Prepare(n.ctx, n.TraderKey, round))(t).Seal(id, nil))(t)
	}
	newRequest := func(sealed *bid.Sealed) *tuvalov1.SubmitBidsRequest {
		return &tuvalov1.SubmitBidsRequest{Bids: [][]byte{sealed.Bytes()}}
	}
	requireStoredEverywhere := func(sealed *bid.Sealed) {
		for _, member := range n.gateways {
			verdict := requireValue(callUntilAvailable(n, newBidClient(member).SubmitBids, newRequest(sealed)))(t).GetVerdicts()[0]
			require.NotNil(t, verdict.GetReceipt(), "%s: %v", member.Name, verdict)
		}
	}
	lost, added := sealBid(lostRound), sealBid(lostRound+1)
	receipt := requireValue(json.Marshal(requireValue(n.client.Submit(n.ctx, lost))(t)))(t)
	checkReceipt := func(member *devnettest.InProcessNode) string {
		request := requireValue(http.NewRequestWithContext(n.ctx, http.MethodPost, member.URL+"/live/receipt", bytes.NewReader(receipt)))(t)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		return string(requireValue(io.ReadAll(response.Body))(t))
	}
	waitUntilPending := func(member *devnettest.InProcessNode) {
		wait.Until(t, func() error {
			if answer := checkReceipt(member); !strings.Contains(answer, `"state":"pending"`) {
				return fmt.Errorf("the live page of %s answers %s", member.Name, answer)
			}
			return nil
		})
	}
	// The log must not bring the bid back, so every gateway applies it before its last flush.
	for _, member := range n.gateways {
		waitUntilPending(member)
	}
	devnettest.StopNodes(n.gateways...)
	segmentName := fmt.Sprintf("history/bids/%012d", lostRound)
	segment := segmenttest.FindRound(vfs.Default, n.gateways[0].Config.DataDirectory, lostRound).Data
	require.NotEmpty(t, segment)
	for _, member := range n.gateways {
		require.NoError(t, segmenttest.DeleteRound(vfs.Default, member.Config.DataDirectory, lostRound))
		require.NoError(t, os.RemoveAll(filepath.Join(member.Config.DataDirectory, "history/ids")))
		member.Start()
	}
	requireStoredEverywhere(added)

	for _, member := range n.gateways {
		assert.Contains(t, checkReceipt(member), "cannot be looked up yet")
		response, err := newBidClient(member).SubmitBids(n.ctx, connect.NewRequest(newRequest(lost)))
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), "%s: %v", member.Name, response)
	}

	require.NoError(t, os.WriteFile(filepath.Join(n.gateways[0].Config.DataDirectory, segmentName), segment, 0o600))
	requireStoredEverywhere(lost)
	requireStoredEverywhere(added)
	for _, member := range n.gateways {
		waitUntilPending(member)
	}
}
