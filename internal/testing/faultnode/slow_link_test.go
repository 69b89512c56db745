package faultnode

import (
	"crypto/rand"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowLinkCapsAndDelaysWithoutReordering(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := Link{Delay: 10 * time.Second, BytesPerSecond: 500_000}
		socket, receiver := net.Pipe()
		sender := newSlowConn(socket, func() Link { return link })
		sent, received := make([]byte, 1_000_100), make([]byte, 1_000_100)
		rand.Read(sent)

		start := time.Now()
		_, err := sender.Write(sent[:1_000_000])
		require.NoError(t, err)
		require.InDelta(t, 2, time.Since(start).Seconds(), 0.02)
		link = Link{}
		_, err = sender.Write(sent[1_000_000:])
		require.NoError(t, err)

		_, err = io.ReadFull(receiver, received[:1])
		require.NoError(t, err)
		require.InDelta(t, 10, time.Since(start).Seconds(), 0.02)
		_, err = io.ReadFull(receiver, received[1:])
		require.NoError(t, err)
		require.InDelta(t, 12, time.Since(start).Seconds(), 0.02)
		require.Equal(t, sent, received)
		require.NoError(t, sender.Close())
	})
}

func TestCloseEndsASlowWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket, _ := net.Pipe()
		sender := newSlowConn(socket, func() Link { return Link{BytesPerSecond: 1} })
		time.AfterFunc(time.Second, func() { sender.Close() })
		_, err := sender.Write(make([]byte, 100_000))
		require.ErrorIs(t, err, net.ErrClosed)
	})
}
