package priority

import (
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// MoveToCore moves the calling thread to the core at index among those that it may use, if it may use exactly coreCount.
// The kernel may move it away again. If a more urgent thread occupies that core, the call blocks, but holds no P.
func MoveToCore(index, coreCount int) {
	// While a goroutine is locked, the runtime clones no thread from this one, so none inherits the narrow mask.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var allowed, target unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil || allowed.Count() != coreCount {
		return
	}
	target.Set(findCore(&allowed, index))
	// unix.SchedSetaffinity would keep the P, and a garbage collection would wait for this thread.
	if _, _, errno := unix.Syscall(unix.SYS_SCHED_SETAFFINITY, 0, unsafe.Sizeof(target), uintptr(unsafe.Pointer(&target))); errno == 0 {
		_ = unix.SchedSetaffinity(0, &allowed) // It fails only if the cpuset has changed, and the kernel has then replaced the mask.
	}
}

// findCore returns the number of the core at index in cores. index must be below their count.
func findCore(cores *unix.CPUSet, index int) int {
	for core := 0; ; core++ {
		if cores.IsSet(core) {
			if index--; index < 0 {
				return core
			}
		}
	}
}
