package dialer

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

const (
	// dialTimeout is that of the mesh.
	dialTimeout = 1500 * time.Millisecond
	// noAnswer exceeds every timeout.
	noAnswer = time.Hour

	liveIP, refusingIP = "192.0.2.1", "192.0.2.2"
)

// fakeNetwork drops the packets to every address but liveIP and refusingIP.
type fakeNetwork struct {
	mutex     sync.Mutex
	records   []string
	getDelay  func(query) time.Duration
	roundTrip time.Duration
}

func newConstantDelay(delay time.Duration) func(query) time.Duration {
	return func(query) time.Duration { return delay }
}

func answerOnly(isAnswered func(query) bool) func(query) time.Duration {
	return func(q query) time.Duration {
		if isAnswered(q) {
			return 0
		}
		return noAnswer
	}
}

func (n *fakeNetwork) setDNS(delay time.Duration, records ...string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.records, n.getDelay = records, newConstantDelay(delay)
}

func (n *fakeNetwork) resolve(ctx context.Context, name string, q query) (addresses []netip.Addr, err error) {
	n.mutex.Lock()
	records, delay := n.records, n.getDelay(q)
	n.mutex.Unlock()
	if !wakeup.Sleep(ctx, delay) {
		return nil, &net.DNSError{Name: name, Err: "timeout", IsTimeout: true}
	} else if len(records) == 0 {
		return nil, &net.DNSError{Name: name, Err: "no such host", IsNotFound: true}
	}
	for _, record := range records {
		addresses = append(addresses, netip.MustParseAddr(record))
	}
	return addresses, nil
}

func (n *fakeNetwork) connect(ctx context.Context, _, address string) (net.Conn, error) {
	switch {
	case address == liveIP+":7400" && wakeup.Sleep(ctx, n.roundTrip):
		conn, _ := net.Pipe()
		return conn, nil
	case address == refusingIP+":7400":
		return nil, syscall.ECONNREFUSED
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

// runWithDialer runs test on virtual time, and then lets the last lookup end.
func runWithDialer(t *testing.T, n *fakeNetwork, test func(t *testing.T, dial func() (time.Duration, error))) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(lookupTimeout)
		d := New(nil)
		d.connect, d.resolve = n.connect, n.resolve
		test(t, func() (time.Duration, error) {
			ctx, cancel := context.WithTimeout(t.Context(), dialTimeout)
			defer cancel()
			startedAt := time.Now()
			_, err := d.DialContext(ctx, "tcp", "node.test:7400")
			return time.Since(startedAt), err
		})
	})
}

func listDeadIPs(format string, count int) (records []string) {
	for index := range count {
		records = append(records, fmt.Sprintf(format, 10+index))
	}
	return records
}

func TestRepeatedDialsConnect(t *testing.T) {
	live, healthy := []string{liveIP}, newConstantDelay(0)
	for name, test := range map[string]struct {
		records   []string
		getDelay  func(query) time.Duration
		roundTrip time.Duration
		// expected is the time to the first connection.
		expected time.Duration
	}{
		"healthy":               {live, healthy, 0, 0},
		"slow nameserver":       {live, newConstantDelay(4 * time.Second), 0, 4 * time.Second},
		"dead first nameserver": {live, answerOnly(func(q query) bool { return q.skippedCount == 1 }), 0, attemptDelay},
		"two dead nameservers":  {live, answerOnly(func(q query) bool { return q.skippedCount == 2 }), 0, 2 * attemptDelay},
		"lost query":            {live, answerOnly(func(q query) bool { return q.isHedge && q.skippedCount == 0 }), 0, 3 * attemptDelay},
		"dropped AAAA queries":  {live, answerOnly(func(q query) bool { return q.family == "ip4" }), 0, 4 * attemptDelay},
		"refusing address":      {[]string{refusingIP, liveIP}, healthy, 0, 0},
		"dead IPv6":             {slices.Concat(listDeadIPs("2001:db8::%d", 8), live), healthy, 0, attemptDelay},
		"many dead addresses":   {slices.Concat(listDeadIPs("192.0.2.%d", 15), live), healthy, 0, 5 * dialTimeout},
		"distant address that is started last": {
			slices.Insert(listDeadIPs("192.0.2.%d", 11), 5, liveIP), healthy, 300 * time.Millisecond, 2300 * time.Millisecond,
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := &fakeNetwork{records: test.records, getDelay: test.getDelay, roundTrip: test.roundTrip}
			runWithDialer(t, n, func(t *testing.T, dial func() (time.Duration, error)) {
				startedAt := time.Now()
				for _, err := dial(); err != nil; _, err = dial() {
					require.ErrorIs(t, err, context.DeadlineExceeded)
					require.Less(t, time.Since(startedAt), test.expected)
				}
				require.LessOrEqual(t, time.Since(startedAt), test.expected)

				duration, err := dial()
				require.NoError(t, err)
				require.LessOrEqual(t, duration, staleDelay+test.roundTrip, "the second connection")
			})
		})
	}
}

func TestDialFollowsAChangedAddress(t *testing.T) {
	for _, formerIP := range []string{refusingIP, "192.0.2.10"} {
		for _, delay := range []time.Duration{0, 600 * time.Millisecond} {
			n := &fakeNetwork{records: []string{formerIP}, getDelay: newConstantDelay(0)}
			runWithDialer(t, n, func(t *testing.T, dial func() (time.Duration, error)) {
				_, err := dial()
				require.Error(t, err)
				n.setDNS(delay, liveIP)
				duration, err := dial()
				require.NoError(t, err)
				require.Equal(t, delay, duration)
			})
		}
	}
}

func TestOnlyAnUnknownHostNeedsDNS(t *testing.T) {
	for _, delay := range []time.Duration{0, noAnswer} {
		n := &fakeNetwork{getDelay: newConstantDelay(delay)}
		runWithDialer(t, n, func(t *testing.T, dial func() (time.Duration, error)) {
			_, err := dial()
			require.ErrorAs(t, err, new(*net.DNSError))
			require.ErrorContains(t, err, "lookup node.test")

			time.Sleep(lookupTimeout)
			n.setDNS(0, liveIP)
			for range 3 {
				duration, err := dial()
				require.NoError(t, err)
				require.LessOrEqual(t, duration, staleDelay)
				n.setDNS(delay)
				time.Sleep(2 * lookupTimeout)
			}
		})
	}
}

func TestRefusalDoesNotWaitForADeadNameserver(t *testing.T) {
	n := &fakeNetwork{records: []string{refusingIP}, getDelay: newConstantDelay(0)}
	runWithDialer(t, n, func(t *testing.T, dial func() (time.Duration, error)) {
		for _, expected := range []time.Duration{0, staleDelay + movedHostTimeout} {
			duration, err := dial()
			require.ErrorIs(t, err, syscall.ECONNREFUSED)
			require.Equal(t, expected, duration)
			n.setDNS(noAnswer)
		}
	})
}

// The first nameserver has a zone's private view and is slow. The fallback has the public one.
func TestFallbackNameserverCannotOverruleTheFirst(t *testing.T) {
	const privateDelay = 700 * time.Millisecond
	for name, publicRecords := range map[string][]string{"no such host": nil, "dead address": {"192.0.2.10"}, "refusing address": {refusingIP}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(lookupTimeout)
				private := &fakeNetwork{records: []string{liveIP}, getDelay: newConstantDelay(privateDelay)}
				public := &fakeNetwork{records: publicRecords, getDelay: newConstantDelay(0)}
				d := New(nil)
				d.connect, d.resolve = private.connect, func(ctx context.Context, name string, q query) ([]netip.Addr, error) {
					if q.skippedCount > 0 {
						return public.resolve(ctx, name, q)
					}
					return private.resolve(ctx, name, q)
				}
				for _, expected := range []time.Duration{privateDelay, staleDelay, staleDelay} {
					ctx, cancel := context.WithTimeout(t.Context(), dialTimeout)
					startedAt := time.Now()
					_, err := d.DialContext(ctx, "tcp", "node.test:7400")
					cancel()
					require.NoError(t, err)
					require.Equal(t, expected, time.Since(startedAt))
					time.Sleep(lookupTimeout)
					require.Equal(t, []netip.Addr{netip.MustParseAddr(liveIP)}, d.getHost("node.test:7400").addresses)
				}
			})
		})
	}
}

func TestConnectionToAFallbackAddressEndsUnlessTheFirstNameserverConfirmsIt(t *testing.T) {
	const privateDelay = 700 * time.Millisecond
	for name, test := range map[string]struct {
		privateIP string
		roundTrip time.Duration
	}{
		"confirmed":           {liveIP, 0},
		"refuted":             {refusingIP, 0},
		"refuted in the dial": {refusingIP, privateDelay},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				private := &fakeNetwork{records: []string{test.privateIP}, getDelay: newConstantDelay(privateDelay), roundTrip: test.roundTrip}
				public := &fakeNetwork{records: []string{liveIP}, getDelay: newConstantDelay(0)}
				d := New(nil)
				d.connect, d.resolve = private.connect, func(ctx context.Context, name string, q query) ([]netip.Addr, error) {
					if q.skippedCount > 0 {
						return public.resolve(ctx, name, q)
					}
					return private.resolve(ctx, name, q)
				}
				conn, err := d.DialContext(t.Context(), "tcp", "node.test:7400")
				if time.Sleep(lookupTimeout); err == nil {
					err = conn.SetDeadline(time.Time{})
				}
				require.Equal(t, test.privateIP == liveIP, err == nil, "the connection's error is %v", err)
			})
		})
	}
}

func TestNameThatTheFirstNameserverDeniesKeepsNoFallbackAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		private, public := &fakeNetwork{getDelay: newConstantDelay(time.Second)}, &fakeNetwork{records: []string{liveIP}, getDelay: newConstantDelay(0)}
		target := &host{}
		<-target.startLookup(func(ctx context.Context, name string, q query) ([]netip.Addr, error) {
			if q.skippedCount > 0 {
				return public.resolve(ctx, name, q)
			}
			return private.resolve(ctx, name, q)
		}, "node.test").done
		require.Empty(t, target.addresses)
	})
}

func TestSkipNameservers(t *testing.T) {
	var dialled []string
	dial := skipNameservers(1, func(_ context.Context, _, nameserver string) (net.Conn, error) {
		dialled = append(dialled, nameserver)
		return nil, io.EOF
	})
	for _, nameserver := range []string{"first", "first", "second", "first", "second"} {
		_, err := dial(t.Context(), "udp", nameserver)
		require.Error(t, err)
	}
	require.Equal(t, []string{"second", "second"}, dialled)
}

func TestAddressThatAcceptsButNeverAnswersIsTriedLast(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	d := New(nil)
	d.resolve = (&fakeNetwork{records: []string{"192.0.2.10", liveIP}, getDelay: newConstantDelay(0)}).resolve
	var responses []string
	for range 3 {
		client, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		server, err := listener.Accept()
		require.NoError(t, err)
		d.connect = func(_ context.Context, _, address string) (net.Conn, error) {
			if address == liveIP+":7400" {
				fmt.Fprint(server, "response")
			}
			return client, server.Close()
		}
		conn, err := d.DialContext(t.Context(), "tcp", "node.test:7400")
		require.NoError(t, err)
		require.Implements(t, new(syscall.Conn), conn, "callers set socket options")
		response, err := io.ReadAll(conn)
		require.NoError(t, err)
		require.NoError(t, conn.Close())
		responses = append(responses, string(response))
	}
	require.Equal(t, []string{"", "response", "response"}, responses)
}
