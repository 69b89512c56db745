//go:build !linux

package node

import "syscall"

func configureSocket(_, _ string, _ syscall.RawConn) error { return nil }

func checkCongestionControl() error { return nil }
