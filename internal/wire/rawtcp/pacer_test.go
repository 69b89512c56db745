//go:build linux && !race

package rawtcp

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func listenPaced(t *testing.T, parseClient func(string) netip.Prefix) *PacedListener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	paced, err := NewPacedListener(listener, parseClient)
	require.NoError(t, err)
	t.Cleanup(func() { paced.Close() })
	return paced
}

func connectTo(t *testing.T, listener net.Listener) (dialled, accepted net.Conn) {
	dialled, err := Wrap(net.Dial("tcp", listener.Addr().String()))
	require.NoError(t, err)
	accepted, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { dialled.Close(); accepted.Close() })
	return dialled, accepted
}

func parseOneClient(string) netip.Prefix { return netip.Prefix{} }

func TestRequestOvertakesTheInputOfBusyConnections(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const busyCount = 400
	for name, step := range map[string]struct {
		isExempt, isOtherClient bool
		// requestCount requests are written to each busy connection.
		requestCount int
	}{
		"exempt connection": {isExempt: true, requestCount: 1},
		"other client":      {isOtherClient: true, requestCount: 1},
		"empty connection":  {requestCount: 16},
	} {
		t.Run(name, func(t *testing.T) {
			listener := listenPaced(t, parseOneClient)
			sender, receiver := connectTo(t, listener)
			if step.isExempt {
				StopPacing(receiver)
			}
			// Any client whose queue differs will do.
			for bits := 0; step.isOtherClient && listener.findQueue("") == receiver.(*conn).queue.Load(); bits++ {
				listener.parseClient = func(string) netip.Prefix { return netip.PrefixFrom(netip.IPv6Loopback(), bits) }
			}
			var readers, started, firstReads sync.WaitGroup
			var readCount, countAtRead atomic.Int64
			startReads := func(socket net.Conn, requestCount int, onRead func(index int)) {
				started.Add(1)
				readers.Go(func() {
					started.Done()
					for index := range requestCount {
						_, err := io.ReadFull(socket, make([]byte, bytesPerTurn))
						assert.NoError(t, err)
						onRead(index)
					}
				})
			}
			writeRequests := func(socket net.Conn, requestCount int) {
				_, err := socket.Write(make([]byte, requestCount*bytesPerTurn))
				require.NoError(t, err)
			}
			var busySenders []net.Conn
			firstReads.Add(busyCount)
			for range busyCount {
				dialled, accepted := connectTo(t, listener)
				busySenders = append(busySenders, dialled)
				startReads(accepted, step.requestCount, func(index int) {
					if readCount.Add(1); index == 0 {
						firstReads.Done()
					}
				})
			}
			startReads(receiver, 1, func(int) { countAtRead.Store(readCount.Load()) })
			started.Wait()
			for _, busySender := range busySenders {
				writeRequests(busySender, step.requestCount)
			}
			if step.requestCount > 1 {
				firstReads.Wait()
			}
			writeRequests(sender, 1)
			countAtWrite := readCount.Load()
			readers.Wait()
			require.LessOrEqual(t, countAtRead.Load()-countAtWrite, int64(4*turnsPerProcessor))
		})
	}
}

func TestPacedInputArrivesWholeAlsoAfterItsListenerHasClosed(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	listener := listenPaced(t, parseOneClient)
	sent := make([]byte, 2<<20)
	rand.Read(sent)
	var transfers, halves sync.WaitGroup
	for range 8 {
		dialled, accepted := connectTo(t, listener)
		halves.Add(1)
		transfers.Go(func() {
			_, err := dialled.Write(sent)
			assert.NoError(t, err)
		})
		transfers.Go(func() {
			received := make([]byte, len(sent))
			_, err := io.ReadFull(accepted, received[:len(sent)/2])
			halves.Done()
			assert.NoError(t, err)
			_, err = io.ReadFull(accepted, received[len(sent)/2:])
			assert.NoError(t, err)
			assert.True(t, bytes.Equal(sent, received))
		})
	}
	halves.Wait()
	require.NoError(t, listener.Close())
	transfers.Wait()
}
