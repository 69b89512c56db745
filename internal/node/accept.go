package node

import (
	"errors"
	"net"
)

// RetryingListener makes net/http retry every failed accept, with its back-off. It would otherwise
// stop serving after one that the kernel could not complete, such as ENOBUFS or EPROTO.
type RetryingListener struct{ net.Listener }

type temporaryError struct{ error }

func (temporaryError) Temporary() bool { return true }
func (temporaryError) Timeout() bool   { return false }

// Accept implements net.Listener.
func (l RetryingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil && !errors.Is(err, net.ErrClosed) {
		return nil, temporaryError{err}
	}
	return conn, err
}
