package gateway_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestLookupReturnsBothBidsOfAnIDThatWasReusedWhileItsRoundWasLost(t *testing.T) {
	t.Parallel()
	n, id := startNetwork(t, time.Hour), bid.NewID()
	// The rounds are in different packs.
	storeBid := func(offset uint64) *bid.Sealed {
		round := requireValue(n.client.FindRoundAfter(n.ctx, offset))(t)
		target := bid.NewTarget(n.client.GetChain().MarketID, requireValue(n.client.GetScheduleEntry(n.ctx, round))(t).Epoch, round)
		sealed := requireValue(requireValue(bid.NewSealer(target))(t).Encapsulate(n.TraderKey).Seal(id, nil))(t)
		// The log must not bring the bid back, so every gateway applies it before its last flush.
		for _, member := range n.gateways {
			response := requireValue(callUntilAvailable(n, newBidClient(member).SubmitBids, &tuvalov1.SubmitBidsRequest{Bids: [][]byte{sealed.Bytes()}}))(t)
			require.NotNil(t, response.GetVerdicts()[0].GetReceipt(), response)
		}
		return sealed
	}
	lost := storeBid(2000)
	devnettest.StopNodes(n.gateways...)
	savedPacks := map[string][]byte{}
	for _, member := range n.gateways {
		history := filepath.Join(member.Config.DataDirectory, "history")
		for _, path := range requireValue(filepath.Glob(filepath.Join(history, "bids/*")))(t) {
			savedPacks[path] = requireValue(os.ReadFile(path))(t)
			require.NoError(t, os.Remove(path))
		}
		require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(history, "ids")), os.Remove(filepath.Join(history, "inventory"))))
		member.Start()
	}
	added := storeBid(4000)
	devnettest.StopNodes(n.gateways...)
	for path, data := range savedPacks {
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
	for _, member := range n.gateways {
		member.Start()
	}

	wait.Until(t, func() error {
		lookup, err := n.client.LookupBid(n.ctx, n.TraderKey, id)
		if err != nil || len(lookup.LaterReceipts) == 0 {
			return errors.Join(err, errors.New("the lookup has no later receipt"))
		}
		require.Len(t, lookup.LaterReceipts, 1)
		require.Equal(t, []network.Hash{lost.ComputeHash(), added.ComputeHash()}, []network.Hash{lookup.Receipt.BidHash, lookup.LaterReceipts[0].BidHash})
		return nil
	})
}
