package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/proxyerror"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// leaderlessAuctions answers like gateways without a leader. It treats every auction except "bridge" as pending.
type leaderlessAuctions struct {
	*mockAuctions
	refusedNames sync.Map
}

func (m *leaderlessAuctions) GetAuction(ctx context.Context, request *connect.Request[tuvalov1.GetAuctionRequest],
) (*connect.Response[tuvalov1.GetAuctionResponse], error) {
	if name := request.Msg.GetName(); name != "bridge" {
		m.refusedNames.Store(name, true)
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("the gateways have no leader"))
	}
	return m.mockAuctions.GetAuction(ctx, request)
}

func TestPendingAuctionsDoNotBlockALockedOneWithoutALeader(t *testing.T) {
	t.Parallel()
	const pendingCount = 32
	m := &leaderlessAuctions{mockAuctions: startMockAuctions(t)}
	m.updateLog(func() { m.log.CommitLocks(2100) })
	_, handler := tuvalov1connect.NewAuctionServiceHandler(m)
	m.proxy.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		isOwn := request.URL.Path == tuvalov1connect.AuctionServiceGetAuctionProcedure
		if isOwn {
			proxyerror.MarkResponses(handler).ServeHTTP(writer, request)
		}
		return isOwn
	}))
	var calls sync.WaitGroup
	t.Cleanup(calls.Wait)
	startOpening := func(index int) {
		name := fmt.Sprintf("pending-%d", index)
		calls.Go(func() { _, _ = m.exchange.OpenAuction(t.Context(), name) }) // It retries until the test ends.
		wait.Until(t, wait.NewCheck("a query of "+name, func() bool {
			_, isRefused := m.refusedNames.Load(name)
			return isRefused
		}))
	}
	for index := range pendingCount - 1 {
		startOpening(index)
	}
	locked, err := m.client.GetAuction(devnettest.NewContext(t), "bridge")
	require.NoError(t, err)
	require.Equal(t, proof.AuctionLocked, locked.Status)

	startOpening(pendingCount - 1)
	// A pause of the process can outlast the timeout, so the call is repeated.
	wait.Until(t, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := m.client.GetAuction(ctx, "bridge") // OpenAuction starts with this call.
		if ctx.Err() == nil {
			require.NoError(t, err)
		}
		return err
	})

	// Further ones wait for their turn, and block no other either.
	for index := pendingCount; index < 3*pendingCount; index++ {
		startOpening(index)
	}
	_, err = m.client.GetAuction(devnettest.NewContext(t), "bridge")
	require.NoError(t, err)
}
