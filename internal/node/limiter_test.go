package node

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/node/fairshare"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
)

func newSilentPool(_ string, capacity int64) *fairshare.Pool {
	return fairshare.NewPool(capacity, func(fairshare.Client) {})
}

// limiterFixture echoes requests over unencrypted HTTP/2, to a client whose streams accept 1 KiB before they stall.
type limiterFixture struct {
	*requestLimiter
	t      *testing.T
	url    string
	client *http.Client
}

func startLimiter(t *testing.T, writeTimeout time.Duration, capacities map[string]int64) *limiterFixture {
	limiter := limitRequests(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/exempt" {
			assert.NoError(t, ExemptFromEviction(request.Context(), "owner"))
		}
		if body, err := io.ReadAll(request.Body); err == nil {
			_, _ = writer.Write(body)
		} else if connect.CodeOf(err) == connect.CodeResourceExhausted {
			writer.WriteHeader(http.StatusTooManyRequests)
		}
	}), func(resource string, capacity int64) *fairshare.Pool {
		return newSilentPool(resource, cmp.Or(capacities[resource], capacity))
	})
	limiter.writeTimeout = writeTimeout
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	server := httptest.NewUnstartedServer(limiter)
	server.Config.Protocols = &protocols
	server.Start()
	t.Cleanup(server.Close)
	transport := &http.Transport{Protocols: &protocols, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1 << 10}}
	return &limiterFixture{limiter, t, server.URL, &http.Client{Transport: transport}}
}

// postBytes posts size bytes, and returns a function that reads the response.
func (f *limiterFixture) postBytes(path string, size int) (readResponse func() error) {
	f.t.Helper()
	response, err := f.client.Post(f.url+path, "", bytes.NewReader(make([]byte, size)))
	require.NoError(f.t, err)
	f.t.Cleanup(func() { response.Body.Close() })
	return func() error {
		body, err := io.ReadAll(response.Body)
		if err == nil {
			require.Len(f.t, body, size, "a response may be reset, but never truncated")
		}
		return err
	}
}

func TestStalledReadersMakeRoomForNewRequests(t *testing.T) {
	for resource, limit := range map[string]struct{ size, capacity int }{
		"requests": {2 << 10, 2}, "request_bytes": {64 << 10, 160 << 10}, "response_bytes": {64 << 10, 160 << 10},
	} {
		f := startLimiter(t, wait.Timeout, map[string]int64{resource: int64(limit.capacity)})
		readExempt, readOldest := f.postBytes("/exempt", limit.size), f.postBytes("/", limit.size)
		readSecond, readThird := f.postBytes("/", limit.size), f.postBytes("/", limit.size)
		require.NoError(t, readThird(), resource)
		require.NoError(t, readSecond(), resource)
		require.NoError(t, readExempt(), resource)
		require.Error(t, readOldest(), resource)
	}
}

func TestExemptRequestBodiesAreBounded(t *testing.T) {
	const size = 64 << 10
	f := startLimiter(t, wait.Timeout, nil)
	f.exemptRequestBytes = fairshare.NewQuota(3 * size)
	readFirst := f.postBytes("/exempt", size)
	response, err := f.client.Post(f.url+"/exempt", "", bytes.NewReader(make([]byte, 4*size)))
	require.NoError(t, err)
	response.Body.Close()
	require.Equal(t, http.StatusTooManyRequests, response.StatusCode)
	require.NoError(t, readFirst())
	wait.Until(t, wait.NewCheck("no open request", func() bool { return f.handlerCount.Load() == 0 }))
	require.NoError(t, f.postBytes("/exempt", size)())
}

func TestSlowUploadMakesRoomForANewOne(t *testing.T) {
	f := startLimiter(t, wait.Timeout, map[string]int64{"request_bytes": 64 << 10})
	body, upload := io.Pipe()
	defer upload.Close()
	slowResult := make(chan error, 1)
	go func() {
		_, err := f.client.Post(f.url, "", body) //nolint:bodyclose // The request is expected to fail.
		slowResult <- err
	}()
	_, err := upload.Write(make([]byte, 64<<10))
	require.NoError(t, err)
	wait.Until(t, wait.NewCheck("the upload to be charged", func() bool { return f.requestBytes.GetUsed() >= 64<<10-freeBytes }))
	require.NoError(t, f.postBytes("/", freeBytes)())
	require.Empty(t, slowResult, "a small call takes nothing from the budget")
	require.NoError(t, f.postBytes("/", 32<<10)())
	require.Error(t, <-slowResult)
}

func TestStalledResponsesEndAfterTheWriteTimeout(t *testing.T) {
	f := startLimiter(t, time.Second, nil)
	f.postBytes("/", 2<<10)
	f.postBytes("/", 1<<20)
	wait.Until(t, wait.NewCheck("no open request", func() bool { return f.handlerCount.Load() == 0 }))
}

func TestResponseBeyondTheBudgetIsResetAndNotTruncated(t *testing.T) {
	f := startLimiter(t, wait.Timeout, map[string]int64{"response_bytes": 1 << 19})
	_, err := f.client.Post(f.url, "", bytes.NewReader(make([]byte, 1<<20))) //nolint:bodyclose // The request is expected to fail.
	require.Error(t, err)
}

func TestCallThatTheNodeCancelsIsRetryable(t *testing.T) {
	type message = tuvalov1.GetStatusRequest
	cancelled, mux := fmt.Errorf("wait: %w", context.Canceled), http.NewServeMux()
	mux.Handle("/test/Unary", connect.NewUnaryHandler("/test/Unary",
		func(context.Context, *connect.Request[message]) (*connect.Response[message], error) {
			return nil, cancelled
		}, HandlerOptions))
	mux.Handle("/test/Stream", connect.NewServerStreamHandler("/test/Stream",
		func(context.Context, *connect.Request[message], *connect.ServerStream[message]) error {
			return cancelled
		}, HandlerOptions))
	server := httptest.NewServer(mux)
	defer server.Close()

	_, err := connect.NewClient[message, message](server.Client(), server.URL+"/test/Unary").CallUnary(t.Context(), connect.NewRequest(&message{}))
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
	stream, err := connect.NewClient[message, message](server.Client(), server.URL+"/test/Stream").CallServerStream(t.Context(), connect.NewRequest(&message{}))
	require.NoError(t, err)
	defer stream.Close()
	require.False(t, stream.Receive())
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(stream.Err()))
}
