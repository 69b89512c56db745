package client_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/opener"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// replaceBids makes round 2 hold count bids of payload, with one encapsulation for each
// groupSize of them.
func (m *mockNetwork) replaceBids(t *testing.T, target bid.Target, count, groupSize int, payload []byte) {
	sealer, err := bid.NewSealer(target)
	require.NoError(t, err)
	bidOpener, err := bid.NewOpener(target, m.ComputeRelease(2).Key)
	require.NoError(t, err)
	bids := make([]*bid.Sealed, count)
	for group := range slices.Chunk(bids, groupSize) {
		encapsulation := sealer.Encapsulate(m.trader)
		for index := range group {
			group[index], err = encapsulation.Seal(bid.NewID(), payload)
			require.NoError(t, err)
		}
	}
	values := computeValues(bidOpener, convert.Map(slices.Collect(slices.Chunk(bids, groupSize)), func(group []*bid.Sealed) *bid.Sealed { return group[0] }))
	m.bids = nil
	for index, sealed := range bids {
		opened := client.OpenedBid{Trader: sealed.Trader, ID: sealed.ID, Hash: sealed.ComputeHash(), Payload: payload}
		m.bids = append(m.bids, mockBid{check(bid.Parse(sealed.Bytes())), values[index/groupSize], opened})
	}
}

func (m *mockNetwork) getTarget() bid.Target {
	return bid.NewTarget(m.Chain.ID, m.GetEntry(2).Epoch, 2)
}

// logLines receives a client's warnings.
type logLines chan string

func (l logLines) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}

// takeMatches consumes the lines so far, and returns those that contain text.
func (l logLines) takeMatches(text string) (matches []string) {
	for len(l) > 0 {
		if line := <-l; strings.Contains(line, text) {
			matches = append(matches, line)
		}
	}
	return matches
}

func (m *mockNetwork) connectExchange(t *testing.T, openers ...client.Opener) (*client.Exchange, logLines) {
	return m.connectExchangeWith(t, client.Options{Openers: openers})
}

func (m *mockNetwork) connectExchangeWith(t *testing.T, options client.Options) (*client.Exchange, logLines) {
	lines := make(logLines, 16)
	options.Logger = slog.New(slog.NewTextHandler(lines, nil))
	connection, err := client.New(m.Genesis, options)
	require.NoError(t, err)
	t.Cleanup(connection.Close)
	exchange, err := connection.NewExchange(m.ExchangeKey)
	require.NoError(t, err)
	return exchange, lines
}

func (m *mockNetwork) startOpener(t *testing.T, key ed25519.PrivateKey) client.Opener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	config := opener.Config{Genesis: m.Genesis, Key: key, Listener: listener, ThreadCount: 1, Logger: slog.New(slog.DiscardHandler)}
	var server errgroup.Group
	server.Go(func() error { return opener.Run(t.Context(), config) })
	t.Cleanup(func() { require.NoError(t, server.Wait()) })
	return client.Opener{URL: "https://" + listener.Addr().String(), Identity: network.GetIdentity(key)}
}

func TestAnOpenerIsUsedOnlyIfItHasTheListedIdentity(t *testing.T) {
	t.Parallel()
	m := startMockNetwork(t, nil, 0)
	m.replaceBids(t, m.getTarget(), 2*sharedBidCount, 2, []byte("1250"))
	listed := m.startOpener(t, m.DeriveKey("opener"))
	m.exchange, _ = m.connectExchange(t, listed)
	m.exchange.SuspendWorkersExcept(listed.URL)
	require.NoError(t, checkOpen(devnettest.NewContext(t), m))

	listed.URL = m.startOpener(t, m.DeriveKey("another opener")).URL
	exchange, lines := m.connectExchange(t, listed)
	exchange.SuspendWorkersExcept(listed.URL)
	ctx, cancel := context.WithCancel(devnettest.NewContext(t))
	var call errgroup.Group
	call.Go(func() error { _, err := exchange.OpenRound(ctx, 2); return err })
	require.Contains(t, <-lines, "is not the one that the list of openers has for this URL")
	cancel()
	require.ErrorIs(t, call.Wait(), context.Canceled)
	require.NotContains(t, call.Wait().Error(), listed.URL, "other workers replace an opener, so it is not the cause")
}

func TestRecomputingRestoresAnOutcome(t *testing.T) {
	t.Parallel()
	m, ctx := startMockNetwork(t, nil, 0), devnettest.NewContext(t)
	opened, err := m.exchange.OpenRound(ctx, 2)
	require.NoError(t, err)
	cancelled, cancel := context.WithCancel(ctx)
	cancel()
	_, err = opened.RecomputeRound(cancelled)
	require.ErrorIs(t, err, context.Canceled)

	opened.Bids[1].Invalid, opened.Bids[mockBidCount-1].Invalid = true, false
	require.Equal(t, []int{1, mockBidCount - 1}, check(opened.RecomputeRound(ctx)))
	require.Equal(t, m.getMockBids(), opened.Bids)
	for index, mock := range m.bids {
		sealed, err := opened.GetSealedBid(index)
		require.NoError(t, err)
		require.Equal(t, mock.sealed, sealed)
	}

	_, err = opened.RecomputeBids(len(m.bids))
	require.ErrorContains(t, err, "has 12 bids")
	slices.Reverse(opened.Bids)
	_, err = opened.RecomputeBids(1)
	require.ErrorContains(t, err, "moved or modified")
}

func measureLiveHeap() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second one empties the pools.
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestAnOpenedRoundIsInMemoryOnce(t *testing.T) {
	const bidCount = 2000
	m := startMockNetwork(t, nil, 0)
	m.replaceBids(t, m.getTarget(), bidCount, bidCount, bytes.Repeat([]byte{1}, bid.MaxPayloadSize))
	before := measureLiveHeap()
	opened, err := m.exchange.OpenRound(devnettest.NewContext(t), 2)
	require.NoError(t, err)
	require.Less(t, float64(measureLiveHeap()-before)/float64(bidCount*bid.MaxSealedSize), 1.3)
	sealed, err := opened.GetSealedBid(bidCount - 1)
	require.NoError(t, err)
	require.Equal(t, m.bids[bidCount-1].sealed, sealed)
	require.Equal(t, m.bids[bidCount-1].opened, opened.Bids[bidCount-1])
}

func TestCallsForDistantRoundsSendNoRequests(t *testing.T) {
	const waiterCount = 10_000
	var triggered atomic.Uint64
	m := startMockNetwork(t, func(_ context.Context, _ *mockNetwork, answer proto.Message) bool {
		if status, isStatus := answer.(*tuvalov1.GetStatusResponse); isStatus {
			status.Status.TriggeredRound = triggered.Load()
		}
		return false
	}, 0)
	var requestCount atomic.Int64
	m.proxy.Store(new(func(http.ResponseWriter, *http.Request) bool { requestCount.Add(1); return false }))
	first := m.Genesis.GetDueRound(time.Now().Add(time.Hour))
	triggered.Store(7)
	ctx, cancel := context.WithCancel(devnettest.NewContext(t))
	var waiters errgroup.Group
	var started sync.WaitGroup
	started.Add(waiterCount)
	for offset := range network.Round(waiterCount) {
		waiters.Go(func() error {
			started.Done()
			if _, err := m.exchange.OpenRound(ctx, first+offset); !errors.Is(err, context.Canceled) {
				return fmt.Errorf("a waiting call has ended with: %w", err)
			}
			return nil
		})
	}
	started.Wait()
	require.NoError(t, checkOpen(ctx, m))
	cancel()
	require.NoError(t, waiters.Wait())
	require.Less(t, requestCount.Load(), int64(100))

	// If the local clock is an hour slow, the network's trigger ends the wait.
	triggered.Store(uint64(first))
	m.proxy.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		isSchedule := strings.HasSuffix(request.URL.Path, "/GetAssignment")
		if isSchedule {
			answerCode(connect.CodeNotFound)(writer, request)
		}
		return isSchedule
	}))
	exchange, _ := m.connectExchange(t)
	_, err := exchange.OpenRound(devnettest.NewContext(t), first)
	require.ErrorIs(t, err, client.ErrUnscheduled)
}

func TestAnOverdueRoundReportsItsCause(t *testing.T) {
	t.Parallel()
	line := repeatAfterPause(func() string {
		m := startMockNetwork(t, nil, 0)
		exhausted := answerCode(connect.CodeResourceExhausted)
		m.interceptRequests("WatchOpening", exhausted, exhausted, exhausted)
		var lines logLines
		m.exchange, lines = m.connectExchange(t)
		var call errgroup.Group
		call.Go(func() error { return checkOpen(devnettest.NewContext(t), m) })
		line := <-lines
		m.proxy.Store(nil)
		require.NoError(t, call.Wait())
		return line
	})
	require.Regexp(t, "overdue.*round=2.*resource_exhausted", line)
}

// repeatAfterPause returns the result of the first run in which the process was not paused for 400 ms, or of the tenth.
// A warning names only an error of the last 1.2 s, so a pause changes it.
func repeatAfterPause(run func() string) string {
	for runCount := 1; ; runCount++ {
		var isDone, wasPaused atomic.Bool
		var monitor sync.WaitGroup
		monitor.Go(func() {
			for previous := time.Now(); !isDone.Load(); {
				time.Sleep(10 * time.Millisecond)
				now := time.Now()
				wasPaused.CompareAndSwap(false, now.Sub(previous) > 400*time.Millisecond)
				previous = now
			}
		})
		result := func() string { defer isDone.Store(true); return run() }()
		if monitor.Wait(); !wasPaused.Load() || runCount == 10 {
			return result
		}
	}
}

func TestLoadOpenersNamesTheCause(t *testing.T) {
	identity := network.GetIdentity(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	loadText := func(text string) ([]client.Opener, error) {
		path := filepath.Join(t.TempDir(), "openers.json")
		require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(text, "ID", strings.ToUpper(identity.String()))), 0o600))
		return client.LoadOpeners(path)
	}
	openers, err := loadText("\ufeff{\"openers\": [\r\n\r\n{\"url\": \"https://a:1/\", \"identity\": \"ID\"}]}\r\n")
	require.NoError(t, err)
	require.Equal(t, []client.Opener{{URL: "https://a:1/", Identity: identity}}, openers)
	const entry = `{"url": "https://a:1", "identity": "ID"}`
	for text, expected := range map[string]string{
		`{}`:                                         `"openers" is missing`,
		`{"openers": [{"address": "a:1"}]}`:          `address`,
		`{"openers": [{"url": "https://a:1"}]}`:      `opener 1: identity is missing`,
		`{"openers": [{"url": "http://a:1"}]}`:       `expected https://HOST:PORT`,
		`{"openers": [{"url": "a:1"}]}`:              `expected https://HOST:PORT`,
		`{"openers": [` + entry + `,` + entry + `]}`: `opener 2: url https://a:1 is listed twice`,
	} {
		_, err := loadText(text)
		require.ErrorContains(t, err, expected)
	}
}
