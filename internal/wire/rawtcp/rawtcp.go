// Package rawtcp reads and writes TCP sockets without announcing the system calls to Go's scheduler.
//
// The scheduler assumes that any call may block. So the first one after a pause wakes its monitor thread, which then
// polls every 20 µs, and gives the processor of a longer call to another thread. A call on a non-blocking socket
// never blocks, and a node makes hundreds in each round. See journal/round-fixed-cost.md.
package rawtcp

import "net"

// Listener applies Wrap to each connection.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) { return Wrap(l.Listener.Accept()) }
