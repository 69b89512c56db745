//go:build linux && !race

package rawtcp

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func listenPaced(t *testing.T) *PacedListener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	paced, err := NewPacedListener(listener)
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

func TestExemptConnectionOvertakesTheInputOfPacedOnes(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const clientCount = 400
	listener := listenPaced(t)
	peer, exempt := connectTo(t, listener)
	StopPacing(exempt)
	var readers, started sync.WaitGroup
	var readCount, countAtWrite, countAtRead atomic.Int64
	var clients []net.Conn
	startRead := func(socket net.Conn, onRead func()) {
		started.Add(1)
		readers.Go(func() {
			started.Done()
			_, err := socket.Read(make([]byte, 1))
			assert.NoError(t, err)
			onRead()
		})
	}
	writeByte := func(socket net.Conn) {
		_, err := socket.Write([]byte{1})
		require.NoError(t, err)
	}
	for range clientCount {
		dialled, accepted := connectTo(t, listener)
		clients = append(clients, dialled)
		startRead(accepted, func() { readCount.Add(1) })
	}
	startRead(exempt, func() { countAtRead.Store(readCount.Load()) })
	started.Wait()
	for _, client := range clients {
		writeByte(client)
	}
	writeByte(peer)
	countAtWrite.Store(readCount.Load())
	readers.Wait()
	require.LessOrEqual(t, countAtRead.Load()-countAtWrite.Load(), int64(4*turnsPerProcessor))
}

func TestPacedInputArrivesWholeAlsoAfterItsListenerHasClosed(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	listener := listenPaced(t)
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
