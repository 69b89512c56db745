package diskfs

import (
	"syscall"
	_ "unsafe" // For go:linkname.
)

// The runtime keeps these two functions for other packages; see go.dev/issue/67401.

//go:linkname enterBlockingCall runtime.entersyscallblock
func enterBlockingCall()

//go:linkname exitCall runtime.exitsyscall
func exitCall()

func (f file) SyncData() error {
	if errno := callFdatasync(f.Fd()); errno != 0 {
		return errno
	}
	return nil
}

// callFdatasync is syscall.Syscall, but releases the processor at once. Until exitCall the goroutine may neither grow its stack nor allocate.
//
//go:nosplit
//go:norace
func callFdatasync(descriptor uintptr) syscall.Errno {
	enterBlockingCall()
	_, _, errno := syscall.RawSyscall6(syscall.SYS_FDATASYNC, descriptor, 0, 0, 0, 0, 0)
	exitCall()
	return errno
}
