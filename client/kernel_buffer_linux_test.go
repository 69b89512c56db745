package client_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// stalledLink leads to a peer that does not read and has a tiny receive buffer. So a large bid
// stays in the sender's kernel, as it does while its packets are dropped.
type stalledLink struct {
	sender, receiver *net.TCPConn
}

func newStalledLink(t *testing.T) *stalledLink {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(socket uintptr) {
			require.NoError(t, unix.SetsockoptInt(int(socket), unix.SOL_SOCKET, unix.SO_RCVBUF, 1))
		})
	}}
	listener := check(config.Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer listener.Close()
	link := &stalledLink{sender: check(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn), receiver: check(listener.Accept()).(*net.TCPConn)}
	require.NoError(t, link.sender.SetWriteBuffer(1<<20))
	t.Cleanup(func() { _, _ = link.sender.Close(), link.receiver.Close() })
	return link
}

// getQueuedSize returns the number of unacknowledged bytes in the sender's kernel, or -1 once the sender has closed its socket.
func (l *stalledLink) getQueuedSize() int {
	size := -1
	_ = check(l.sender.SyscallConn()).Control(func(socket uintptr) { size = check(unix.IoctlGetInt(int(socket), unix.SIOCOUTQ)) })
	return size
}

// requireReset fails if the receiver still gets the bid.
func (l *stalledLink) requireReset(t *testing.T) {
	wait.Until(t, wait.NewCheck("the sender has closed its socket", func() bool { return l.getQueuedSize() < 0 }))
	size, err := io.Copy(io.Discard, l.receiver)
	require.Less(t, int(size), bid.MaxPayloadSize, "the kernel has sent the bid")
	require.ErrorIs(t, err, syscall.ECONNRESET)
}

// submitOverStalledLink returns once the kernel has a bid for round 9. Every other connection to a gateway fails while isDown is set.
func submitOverStalledLink(ctx context.Context, t *testing.T, m *mockNetwork, isDown *atomic.Bool) (*client.Client, *bid.Sealed, *stalledLink, <-chan error) {
	link, result := newStalledLink(t), make(chan error, 1)
	var isArmed atomic.Bool
	sender := check(client.New(m.Genesis, client.Options{Dial: func(ctx context.Context, protocol, address string) (net.Conn, error) {
		if slices.ContainsFunc(m.Genesis.Roster.Gateways, func(gateway network.Member) bool { return strings.HasSuffix(gateway.URL, address) }) && isDown.Load() {
			if isArmed.CompareAndSwap(true, false) {
				return link.sender, nil
			}
			return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
		}
		return new(net.Dialer).DialContext(ctx, protocol, address)
	}}))
	t.Cleanup(sender.Close)
	sealed := check(sender.Seal(ctx, m.trader, 9, make([]byte, bid.MaxPayloadSize)))
	check(sender.GetProgress(ctx))
	isArmed.Store(true)
	go func() { _, err := sender.Submit(ctx, sealed); result <- err }()
	wait.Until(t, wait.NewCheck("the bid has been written", func() bool { return link.getQueuedSize() > bid.MaxPayloadSize/2 }))
	return sender, sealed, link, result
}

func TestKernelSendsNoBidAfterItsKey(t *testing.T) {
	t.Parallel()
	ctx, m := devnettest.NewContext(t), startMockNetwork(t, nil, 0)
	var isDown atomic.Bool
	isDown.Store(true)
	sender, _, link, result := submitOverStalledLink(ctx, t, m, &isDown)
	check(sender.GetRelease(ctx, 9))
	isDown.Store(false)
	require.ErrorIs(t, <-result, client.ErrTooLate, "by the inclusion proof")
	require.Negative(t, link.getQueuedSize())
	link.requireReset(t)
	require.Empty(t, m.getRequests())
}

func TestKernelSendsNoAbandonedBid(t *testing.T) {
	t.Parallel()
	for name, endConnection := range map[string]func(*client.Client, *stalledLink){
		"after its key": func(sender *client.Client, _ *stalledLink) { check(sender.GetRelease(t.Context(), 9)) },
		"after an exit": func(_ *client.Client, link *stalledLink) { _ = link.sender.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithCancel(devnettest.NewContext(t))
			defer cancel()
			var isDown atomic.Bool
			isDown.Store(true)
			sender, _, link, result := submitOverStalledLink(ctx, t, startMockNetwork(t, nil, 0), &isDown)
			cancel()
			require.ErrorAs(t, <-result, new(*client.UnknownOutcomeError))
			endConnection(sender, link)
			link.requireReset(t)
		})
	}
}

func TestBidIsResubmittedAfterItsConnectionWasReset(t *testing.T) {
	t.Parallel()
	m := startMockNetwork(t, nil, 0)
	ctx, cancel := context.WithCancel(devnettest.NewContext(t))
	defer cancel()
	var isDown atomic.Bool
	isDown.Store(true)
	sender, sealed, link, result := submitOverStalledLink(ctx, t, m, &isDown)
	cancel()
	require.ErrorAs(t, <-result, new(*client.UnknownOutcomeError))
	require.NoError(t, link.sender.Close())
	isDown.Store(false)
	require.Equal(t, sealed.ID, check(sender.Submit(devnettest.NewContext(t), sealed)).BidID)
}

// A reset would end the other requests of the connection, and withdraw nothing.
func TestConnectionOfAnAcknowledgedUploadOutlastsTheKey(t *testing.T) {
	t.Parallel()
	ctx, m := devnettest.NewContext(t), startMockNetwork(t, nil, 0)
	sealed, arrivals := m.sealBid(t), make(chan string, 100)
	m.proxy.Store(new(func(_ http.ResponseWriter, request *http.Request) bool {
		if path.Base(request.URL.Path) != "SubmitBids" {
			return false
		}
		_, _ = io.Copy(io.Discard, request.Body)
		arrivals <- request.RemoteAddr
		<-request.Context().Done()
		return true
	}))
	var links sync.Map
	sender := check(client.New(m.Genesis, client.Options{Dial: func(ctx context.Context, protocol, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, protocol, address)
		if err == nil {
			links.Store(conn.LocalAddr().String(), &stalledLink{sender: conn.(*net.TCPConn)})
		}
		return conn, err
	}}))
	defer sender.Close()
	result := make(chan error, 1)
	submitContext, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() { _, err := sender.Submit(submitContext, sender.MarkUnsent(sealed)); result <- err }()
	var submissionLinks []*stalledLink
	for range m.Gateways {
		link, _ := links.Load(<-arrivals)
		submissionLinks = append(submissionLinks, link.(*stalledLink))
		wait.Until(t, wait.NewCheck("the acknowledgement", func() bool { return link.(*stalledLink).getQueuedSize() == 0 }))
	}
	check(sender.GetRelease(ctx, 9))
	cancel()
	require.ErrorAs(t, <-result, new(*client.UnknownOutcomeError))
	for _, link := range submissionLinks {
		require.GreaterOrEqual(t, link.getQueuedSize(), 0)
	}
}

// On a slow uplink a reset can recur in every round, and each would restart the upload of a bid for a later round.
func TestInterruptedUploadSharesNoConnectionWithEarlierRounds(t *testing.T) {
	t.Parallel()
	m := startMockNetwork(t, nil, 0)
	ctx, cancel := context.WithCancel(devnettest.NewContext(t))
	var submissions sync.WaitGroup
	defer submissions.Wait()
	defer cancel()
	var mutex sync.Mutex
	bodiesByAddress := map[string][]byte{}
	m.proxy.Store(new(func(_ http.ResponseWriter, request *http.Request) bool {
		if path.Base(request.URL.Path) != "SubmitBids" {
			return false
		}
		body, _ := io.ReadAll(request.Body)
		mutex.Lock()
		bodiesByAddress[request.RemoteAddr] = append(bodiesByAddress[request.RemoteAddr], body...)
		mutex.Unlock()
		<-request.Context().Done()
		return true
	}))
	var links sync.Map
	sender := check(client.New(m.Genesis, client.Options{Dial: func(ctx context.Context, protocol, address string) (net.Conn, error) {
		if slices.ContainsFunc(m.Genesis.Roster.Gateways[1:], func(gateway network.Member) bool { return strings.HasSuffix(gateway.URL, address) }) {
			return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
		}
		conn, err := new(net.Dialer).DialContext(ctx, protocol, address)
		if err != nil {
			return nil, err
		}
		links.Store(conn.LocalAddr().String(), &stalledLink{sender: conn.(*net.TCPConn)})
		return struct{ net.Conn }{conn}, nil // Hides the send queue, so that an unanswered bid counts as queued.
	}}))
	defer sender.Close()
	submitBid := func(sealed *bid.Sealed) { submissions.Go(func() { _, _ = sender.Submit(ctx, sealed) }) }
	// waitForArrival returns the address of a connection other than excludedAddress that has carried sealed.
	waitForArrival := func(sealed *bid.Sealed, excludedAddress string) (address string) {
		wait.Until(t, wait.NewCheck("the bid has arrived", func() bool {
			mutex.Lock()
			defer mutex.Unlock()
			for candidate, bodies := range bodiesByAddress {
				if candidate != excludedAddress && bytes.Contains(bodies, sealed.Bytes()) {
					address = candidate
				}
			}
			return address != ""
		}))
		return address
	}
	sealBid := func(round network.Round) *bid.Sealed { return check(sender.Seal(ctx, m.trader, round, []byte("bid"))) }
	firstBid, secondBid, lastBid := sealBid(8), sealBid(9), sealBid(10)

	submitBid(lastBid)
	resetAddress := waitForArrival(lastBid, "")
	submitBid(firstBid)
	require.Equal(t, resetAddress, waitForArrival(firstBid, ""))
	check(sender.GetRelease(ctx, 8))
	retryAddress := waitForArrival(lastBid, resetAddress)
	submitBid(secondBid)
	require.NotEqual(t, retryAddress, waitForArrival(secondBid, ""))

	cancel()
	link, _ := links.Load(retryAddress)
	wait.Until(t, wait.NewCheck("the unused connection is closed", func() bool { return link.(*stalledLink).getQueuedSize() < 0 }))
}
