//go:build !linux

package client

import "net"

func getSendQueueSize(net.Conn) (size int, isKnown bool) { return 0, false }
