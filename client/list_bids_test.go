package client_test

import (
	"context"
	"log/slog"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/proxyerror"
)

func TestFollowerWarnsWhileNoGatewayReturnsItsPage(t *testing.T) {
	t.Parallel()
	m := startMockNetwork(t, nil, 0)
	m.proxy.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		http.NotFound(writer, request)
		return true
	}))
	ctx, cancel := context.WithCancel(devnettest.NewContext(t))
	defer cancel()
	var loggedError string
	recordError := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == "error" {
			loggedError = attribute.Value.String()
			cancel()
		}
		return attribute
	}
	follower := check(client.New(m.Genesis, client.Options{Logger: slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{ReplaceAttr: recordError}))}))
	defer follower.Close()
	for _, err := range follower.ListBids(ctx, m.trader, client.ListOptions{FirstRound: 1, Follow: true}) {
		require.ErrorIs(t, err, context.Canceled)
	}
	require.Contains(t, loggedError, "probably from a proxy")
}

func TestListReportsTheAuctionsThatAGatewayOmits(t *testing.T) {
	t.Parallel()
	m, mux := startMockNetwork(t, nil, 0), http.NewServeMux()
	const listBids, listAuctions = tuvalov1connect.BidServiceListBidsProcedure, tuvalov1connect.AuctionServiceListAuctionsProcedure
	mux.Handle(listBids, connect.NewUnaryHandlerSimple(listBids, func(context.Context, *tuvalov1.ListBidsRequest) (*tuvalov1.ListBidsResponse, error) {
		return &tuvalov1.ListBidsResponse{NextRound: 20, IsLastPage: true}, nil
	}))
	mux.Handle(listAuctions, connect.NewUnaryHandlerSimple(listAuctions, func(_ context.Context, request *tuvalov1.ListAuctionsRequest) (*tuvalov1.ListAuctionsResponse, error) {
		if request.GetAfterNumber() > 0 {
			return &tuvalov1.ListAuctionsResponse{}, nil
		}
		summary := &tuvalov1.AuctionSummary{Name: "bridge", Number: 7, Identity: make([]byte, 32), ClosingRounds: []uint64{5, 900}}
		return &tuvalov1.ListAuctionsResponse{Auctions: []*tuvalov1.AuctionSummary{summary}}, nil
	}))
	m.proxy.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		isList := strings.Contains(request.URL.Path, "/List")
		if isList {
			proxyerror.MarkResponses(mux).ServeHTTP(writer, request)
		}
		return isList
	}))
	connection := check(client.New(m.Genesis, client.Options{}))
	defer connection.Close()
	var gaps []error
	for _, err := range connection.ListBids(devnettest.NewContext(t), m.trader, client.ListOptions{FirstRound: 10}) {
		gaps = append(gaps, err)
	}
	require.Equal(t, []error{&client.ListGapError{FirstRound: 900, LastRound: 900, Reason: client.ErrAuctionNotListed, AuctionNumber: 7}}, gaps)
}
