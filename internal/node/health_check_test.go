package node

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/pinnedtls"
)

type lineChannel chan string

func (c lineChannel) Write(line []byte) (int, error) {
	c <- string(line)
	return len(line), nil
}

func TestTCPHealthCheckLogsNoWarning(t *testing.T) {
	certificate, err := pinnedtls.CreateCertificate(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	lines := make(lineChannel, 8)
	log := slog.New(slog.NewTextHandler(lines, &slog.HandlerOptions{Level: slog.LevelDebug}))
	var server sync.WaitGroup
	defer server.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	server.Go(func() {
		_ = serveHTTP(ctx, listener, nil, newLimit("public", "connections", 8, nil, log), &tls.Config{Certificates: []tls.Certificate{certificate}}, log)
	})

	for _, test := range []struct {
		request, expected string
		// A check with a linger time of 0 ends with a reset, as HAProxy's does.
		lingerSeconds int
	}{{"", "level=DEBUG", -1}, {"", "level=DEBUG", 0}, {strings.Repeat("not TLS", 3), "level=WARN", -1}} {
		conn, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
		require.NoError(t, err)
		require.NoError(t, conn.SetLinger(test.lingerSeconds))
		fmt.Fprint(conn, test.request)
		require.NoError(t, conn.Close())
		require.Contains(t, <-lines, test.expected)
	}
}
