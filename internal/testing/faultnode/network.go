package faultnode

import (
	"context"
	"net"
	"slices"
	"sync"
)

// waitReachable blocks while address is partitioned off. It reports false if done closes first.
func (i *Injector) waitReachable(address string, done <-chan struct{}) bool {
	for {
		current := i.current.Load()
		if !slices.Contains(current.Unreachable, address) {
			return true
		}
		select {
		case <-current.replaced:
		case <-done:
			return false
		}
	}
}

// dial is silent during a partition, like a network that drops packets. Each
// node sends only on connections that it dialled, so blocking those on both
// sides cuts a link, and blocking them on one side cuts one direction.
func (i *Injector) dial(ctx context.Context, address string) (net.Conn, error) {
	if !i.waitReachable(address, ctx.Done()) {
		return nil, ctx.Err()
	}
	conn, err := i.real.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	closed := make(chan struct{})
	return &blockableConn{Conn: newSlowConn(conn, i.getLink), injector: i, address: address, closed: closed, markClosed: sync.OnceFunc(func() { close(closed) })}, nil
}

func (i *Injector) getLink() Link { return i.current.Load().Link }

// listen slows the accepted connections too, because they carry the node's responses.
func (i *Injector) listen(address string) (net.Listener, error) {
	listener, err := i.real.Listen(address)
	if err != nil {
		return nil, err
	}
	return slowListener{listener, i.getLink}, nil
}

type blockableConn struct {
	net.Conn
	injector   *Injector
	address    string
	closed     <-chan struct{}
	markClosed func()
}

func (c *blockableConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if !c.injector.waitReachable(c.address, c.closed) {
		return 0, net.ErrClosed
	}
	return count, err
}

func (c *blockableConn) Write(buffer []byte) (int, error) {
	if !c.injector.waitReachable(c.address, c.closed) {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(buffer)
}

func (c *blockableConn) Close() error {
	c.markClosed()
	return c.Conn.Close()
}
