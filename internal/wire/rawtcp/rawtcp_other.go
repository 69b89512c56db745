//go:build !linux || race

package rawtcp

import "net"

// Wrap has no effect here. The race detector learns from the usual calls that a write precedes its read.
func Wrap(socket net.Conn, err error) (net.Conn, error) { return socket, err }

func setQueue(net.Conn, *clientQueue) {}
