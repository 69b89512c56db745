package node

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node/fairshare"
)

type failingListener struct {
	net.Listener
	failures []syscall.Errno
}

func (l *failingListener) Accept() (net.Conn, error) {
	if len(l.failures) == 0 {
		return l.Listener.Accept()
	}
	failure := l.failures[0]
	l.failures = l.failures[1:]
	return nil, &net.OpError{Op: "accept", Net: "tcp", Err: os.NewSyscallError("accept4", failure)}
}

func TestListenerOutlastsAcceptErrors(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() {
		failing := &failingListener{listener, []syscall.Errno{syscall.ENOBUFS, syscall.ENOMEM, syscall.EPROTO}}
		result <- serveHTTP(ctx, failing, http.NotFoundHandler(), fairshare.NewPool(8, func(fairshare.Client) {}), nil, slog.New(slog.DiscardHandler))
	}()
	response, err := http.Get("http://" + listener.Addr().String())
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	cancel()
	require.NoError(t, <-result)
}
