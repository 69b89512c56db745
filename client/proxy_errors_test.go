package client_test

import (
	"io"
	"net/http"
	"path"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
)

// A gateway too can fail before it has read the request.
func TestNoErrorShowsThatAGatewayHasABid(t *testing.T) {
	for name, answer := range map[string]http.HandlerFunc{
		"a proxy's code":         answerJSON(http.StatusTooManyRequests, `{"code":"request_blocked"}`),
		"a proxy's Connect code": answerJSON(http.StatusServiceUnavailable, `{"code":"unavailable"}`),
		"a gateway's error":      answerCode(connect.CodeUnavailable),
	} {
		t.Run(name, func(t *testing.T) {
			ctx, m := devnettest.NewContext(t), startMockNetwork(t, nil, 0)
			sealed, result := m.sealBid(t), make(chan error, 1)
			var requestCount atomic.Int32
			var isReleased atomic.Bool
			m.proxy.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
				if path.Base(request.URL.Path) != "SubmitBids" {
					return false
				}
				// One request to each gateway may have left before the release.
				if requestCount.Add(1) > 3 && isReleased.Load() {
					return false
				}
				_, _ = io.Copy(io.Discard, request.Body)
				answer(writer, request)
				return true
			}))
			go func() { _, err := m.client.Submit(ctx, sealed); result <- err }()
			wait.Until(t, wait.NewCheck("every gateway has failed", func() bool { return requestCount.Load() > 3 }))
			check(m.client.GetRelease(ctx, 9))
			requestCount.Store(0)
			isReleased.Store(true)
			require.ErrorIs(t, <-result, client.ErrTooLate)
			require.Empty(t, m.getRequests())
		})
	}
}

func TestErrorsOfAllProxiesEndNoCall(t *testing.T) {
	for name, answer := range map[string]http.HandlerFunc{
		"request_blocked": answerJSON(http.StatusForbidden, `{"code":"request_blocked"}`),
		"unauthenticated": answerJSON(http.StatusUnauthorized, `{"code":"unauthenticated"}`),
		"not_found":       answerJSON(http.StatusNotFound, `{"code":"not_found"}`),
		"page":            http.NotFound,
	} {
		t.Run(name, func(t *testing.T) {
			ctx, m := devnettest.NewContext(t), startMockNetwork(t, nil, 0)
			blockRequests := func(method string, count int32) {
				var blockedCount atomic.Int32
				m.proxy.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
					isBlocked := path.Base(request.URL.Path) == method && blockedCount.Add(1) <= count
					if isBlocked {
						answer(writer, request)
					}
					return isBlocked
				}))
			}
			for _, method := range []string{"GetAssignment", "WatchOpening"} {
				blockRequests(method, 12)
				require.NoError(t, checkOpen(ctx, m), method)
			}
			pinned := check(client.New(m.Genesis, client.Options{ReleaseURL: m.Genesis.Roster.Keypers[0].URL}))
			defer pinned.Close()
			blockRequests("GetRound", 3)
			_, err := pinned.GetRelease(ctx, 2)
			require.NoError(t, err)
		})
	}
}

// The proxy's page has all the signs of a node's error except the mark.
func TestProxyWithCORSEndsNoCallToNodesThatMarkTheirResponses(t *testing.T) {
	ctx, m := devnettest.NewContext(t), startMockNetwork(t, nil, 0)
	pinned := check(client.New(m.Genesis, client.Options{ReleaseURL: m.Genesis.Roster.Keypers[0].URL}))
	defer pinned.Close()
	var requestCount atomic.Int32
	m.proxy.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		isBlocked := path.Base(request.URL.Path) == "GetRound" && requestCount.Add(1) <= 3
		if isBlocked {
			writer.Header().Set("Vary", "Origin")
			answerJSON(http.StatusUnauthorized, `{"code":"unauthenticated"}`)(writer, request)
		}
		return isBlocked
	}))
	_, err := pinned.GetRelease(ctx, 3)
	require.NoError(t, err)
}
