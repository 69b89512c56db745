// Package faultnet cuts the connections between nodes that run in one test process.
// A node is identified by its peer address.
package faultnet

import (
	"context"
	"fmt"
	"net"
	"sync"
)

// DialFunc opens a connection to a peer address.
type DialFunc = func(ctx context.Context, address string) (net.Conn, error)

// Links tracks the connections of the dialers that it wraps. The zero value blocks no link.
type Links struct {
	mutex       sync.Mutex
	isBlocked   func(from, to string) bool
	connections []connection
}

type connection struct {
	net.Conn
	from, to string
}

// WrapDial returns the dialer of the node whose address is from.
func (l *Links) WrapDial(from string, dial DialFunc) DialFunc {
	return func(ctx context.Context, to string) (net.Conn, error) {
		conn, err := dial(ctx, to)
		if err != nil {
			return nil, err
		}
		// The check follows the dial, so that a concurrent Block cannot miss the connection.
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.isBlocked != nil && l.isBlocked(from, to) {
			conn.Close()
			return nil, fmt.Errorf("the link from %s to %s is blocked", from, to)
		}
		l.connections = append(l.connections, connection{conn, from, to})
		return conn, nil
	}
}

// Block closes and refuses the connections for which isBlocked is true in either direction.
// It replaces the previous call's rule.
func (l *Links) Block(isBlocked func(from, to string) bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isBlocked = func(from, to string) bool { return isBlocked(from, to) || isBlocked(to, from) }
	for _, dialled := range l.connections {
		if l.isBlocked(dialled.from, dialled.to) {
			dialled.Close()
		}
	}
}

// CountConnections returns how many connections the node at from has opened to the one at to, closed ones included.
func (l *Links) CountConnections(from, to string) (count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, dialled := range l.connections {
		if dialled.from == from && dialled.to == to {
			count++
		}
	}
	return count
}
