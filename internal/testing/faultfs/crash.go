// Package faultfs injects storage faults. Only tests and tuvalo-bench import it.
//
// CrashFS is an in-memory file system for crash tests within one process. FS
// wraps the real file system for nodes that run as separate processes.
package faultfs

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// CrashFS is Pebble's crashable in-memory file system with a hook before every
// operation that modifies or syncs it.
type CrashFS struct {
	vfs.FS
	memory *memoryFS
	hook   atomic.Pointer[Hook]

	randomMutex sync.Mutex
	random      *rand.Rand
}

// Hook runs before a write, a sync or a change of a directory, on the goroutine
// of that operation. If it returns an error, the operation fails with no effect.
type Hook func(operation errorfs.Op) error

// NewCrashFS returns an empty file system. The seed selects what power losses
// keep, but does not reproduce it exactly: MemFS visits files in map order.
func NewCrashFS(seed uint64) *CrashFS { return wrapMemory(vfs.NewCrashableMem(), seed) }

func wrapMemory(memory *vfs.MemFS, seed uint64) *CrashFS {
	c := &CrashFS{memory: &memoryFS{MemFS: memory}, random: rand.New(rand.NewPCG(seed, 0))}
	c.FS = errorfs.Wrap(c.memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if hook := c.hook.Load(); hook != nil && *hook != nil && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return (*hook)(operation)
		}
		return nil
	}))
	return c
}

// SetHook replaces the hook. A nil hook removes it.
func (c *CrashFS) SetHook(hook Hook) { c.hook.Store(&hook) }

// LosePower returns the disk as a power loss at this instant would leave it,
// with no hook and no locks. It keeps none, all or a random part of the unsynced
// 4 KiB blocks and directory entries. The receiver is not affected.
func (c *CrashFS) LosePower() *CrashFS {
	c.randomMutex.Lock()
	percent := min(max(c.random.IntN(150)-25, 0), 100)
	c.randomMutex.Unlock()
	return c.LosePowerKeeping(percent)
}

// LosePowerKeeping is LosePower with a given probability, in percent, of
// keeping each unsynced block and directory entry.
func (c *CrashFS) LosePowerKeeping(percent int) *CrashFS {
	c.randomMutex.Lock()
	defer c.randomMutex.Unlock()
	return wrapMemory(c.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: c.random}), c.random.Uint64())
}

// LosePowerAtEveryWrite runs workload once on an empty file system. Before each
// of its writes and syncs, and after it returns, it calls check with the disk
// that a power loss would leave. It returns the number of those calls.
//
// Calls of check are serialised and block the operation that caused them, so a
// single-threaded workload can share its list of acknowledged writes with check
// directly. A concurrent workload uses LosePowerWithSnapshots.
func LosePowerAtEveryWrite(seed uint64, workload func(fileSystem vfs.FS), check func(recovered vfs.FS)) int {
	return LosePowerWithSnapshots(seed, workload, func() struct{} { return struct{}{} },
		func(recovered vfs.FS, _ struct{}) { check(recovered) })
}

// LosePowerWithSnapshots is LosePowerAtEveryWrite for a concurrent workload. It
// calls getAcknowledged before each power loss and passes the result to check,
// which therefore sees nothing that was acknowledged after the loss.
func LosePowerWithSnapshots[Snapshot any](seed uint64, workload func(fileSystem vfs.FS),
	getAcknowledged func() Snapshot, check func(recovered vfs.FS, acknowledged Snapshot),
) (crashCount int) {
	fileSystem := NewCrashFS(seed)
	var mutex sync.Mutex
	crash := func(errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		crashCount++
		acknowledged := getAcknowledged()
		check(fileSystem.LosePower(), acknowledged)
		return nil
	}
	fileSystem.SetHook(crash)
	workload(fileSystem)
	fileSystem.SetHook(nil)
	_ = crash(errorfs.Op{})
	return crashCount
}

// IsSync reports whether operation is an fsync.
func IsSync(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
}

// FailEveryWrite runs workload once for each of its writes and syncs, each time
// on an empty file system in which only that operation fails: an fsync with EIO
// and any other with ENOSPC. After each run it calls check with the disk that a
// power loss would leave. It returns the number of injected failures.
func FailEveryWrite(seed uint64, workload func(fileSystem vfs.FS), check func(recovered vfs.FS)) (failureCount int) {
	for ; ; failureCount++ {
		fileSystem := NewCrashFS(seed + uint64(failureCount))
		var operationCount atomic.Int64
		failingIndex := int64(failureCount)
		fileSystem.SetHook(func(operation errorfs.Op) error {
			switch {
			case operationCount.Add(1)-1 != failingIndex:
				return nil
			case IsSync(operation):
				return syscall.EIO
			default:
				return syscall.ENOSPC
			}
		})
		workload(fileSystem)
		if operationCount.Load() <= failingIndex {
			return failureCount
		}
		check(fileSystem.LosePower())
	}
}
