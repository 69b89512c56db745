//go:build !linux

package congestion

import (
	"net"
	"syscall"
)

// SelectForLatency has no effect on this system.
func SelectForLatency(_, _ string, _ syscall.RawConn) error { return nil }

// SelectForThroughput has no effect on this system.
func SelectForThroughput(net.Conn) {}

func readRouteSample(net.Conn) routeSample { return routeSample{} }

// CheckAlgorithm reports nothing on this system, where an operator has no setting to correct.
func CheckAlgorithm(Algorithm) error { return nil }
