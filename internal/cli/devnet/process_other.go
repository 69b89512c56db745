//go:build !linux

package devnet

import "syscall"

// newProcessAttributes leaves the nodes in their parent's process group, since
// only Linux has a parent-death signal.
func newProcessAttributes() *syscall.SysProcAttr { return nil }
