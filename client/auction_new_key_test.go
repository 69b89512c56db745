package client_test

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/proxyerror"
)

// rekeyedAuctions applies the log's rules to each command. The log gets a second long-term key just before the first command.
type rekeyedAuctions struct{ *mockAuctions }

func (m rekeyedAuctions) GetAuctionKey(context.Context, *connect.Request[tuvalov1.GetAuctionKeyRequest],
) (*connect.Response[tuvalov1.GetAuctionKeyResponse], error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return connect.NewResponse(&tuvalov1.GetAuctionKeyResponse{PublicKey: m.log.State.GetSharings(0).Newest.Sharing.Record.PublicKey[:]}), nil
}

func (m rekeyedAuctions) GetAuction(ctx context.Context, request *connect.Request[tuvalov1.GetAuctionRequest],
) (*connect.Response[tuvalov1.GetAuctionResponse], error) {
	var found *auction.Auction
	if m.updateLog(func() { found = m.log.FindAuction(request.Msg.GetName()) }); found == nil {
		return nil, connect.NewError(connect.CodeNotFound, auction.ErrUnknown)
	}
	return m.mockAuctions.GetAuction(ctx, request)
}

func (m rekeyedAuctions) SubmitAuctionCommand(_ context.Context, request *connect.Request[tuvalov1.SubmitAuctionCommandRequest],
) (*connect.Response[tuvalov1.SubmitAuctionCommandResponse], error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.log.State.FindSharing(auction.FirstEpoch+1) == nil {
		m.log.CommitSharing(3, m.log.GetEpoch(auction.FirstEpoch+1))
	}
	command, err := auction.ParseCommand(request.Msg.GetCommand())
	if err != nil {
		return nil, err
	}
	draft, err := m.log.State.NewDraft(m.log.Chain, 0, 3)
	if err != nil {
		return nil, err
	}
	if err := draft.AddCommand(command); err != nil {
		refusal := &tuvalov1.AuctionRefusal{Reason: tuvalov1.AuctionRefusalReason_AUCTION_REFUSAL_REASON_CONFLICT, Message: err.Error()}
		return connect.NewResponse(&tuvalov1.SubmitAuctionCommandResponse{Refusal: refusal}), nil
	}
	m.log.Commit(3, func(draft *auction.Draft) error { return draft.AddCommand(command) })
	return connect.NewResponse(&tuvalov1.SubmitAuctionCommandResponse{Excerpts: m.encodeHistory(command.Name)}), nil
}

func TestCreationIsRepeatedWithANewLongTermKey(t *testing.T) {
	t.Parallel()
	m := rekeyedAuctions{startMockAuctions(t)}
	_, handler := tuvalov1connect.NewAuctionServiceHandler(m)
	m.proxy.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		isOwn := strings.Contains(request.URL.Path, "AuctionService")
		if isOwn {
			proxyerror.MarkResponses(handler).ServeHTTP(writer, request)
		}
		return isOwn
	}))
	created, err := m.exchange.CreateAuction(t.Context(), "tender", client.AuctionOptions{ClosingRound: 2000})
	require.NoError(t, err)
	m.updateLog(func() {
		require.Equal(t, m.log.State.FindSharing(auction.FirstEpoch+1).Record.PublicKey, created.PublicKey)
	})

	_, err = m.exchange.CreateAuction(t.Context(), "tender", client.AuctionOptions{ClosingRound: 3000})
	require.ErrorIs(t, err, client.ErrAuctionConflict, "the name is taken")
}
