// Package simdisk is an in-memory disk that can be slow or full, lose power, rot, and be copied.
//
// Unlike faultfs.CrashFS it stores no blocks of zeros and shares blocks between copies, so that a sync
// or a backup of a node's preallocated 32 MiB logs copies no bytes.
package simdisk

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// capacity is the size that a disk reports.
const capacity = 64 << 30

// Disk implements vfs.FS. It is safe for concurrent use.
type Disk struct {
	mutex sync.Mutex
	root  *inode
	// journal holds the changes of directories that are not durable, oldest first.
	journal   []change
	syncDelay time.Duration
	// freeBytes changes with the sizes of the files.
	freeBytes int64
}

// change is one atomic operation on directories. A rename has two entries.
type change []entry

// entry is one name in a directory. A nil target removes it.
type entry struct {
	directory *inode
	name      string
	target    *inode
}

func (e entry) applyTo(children map[string]*inode) {
	if e.target == nil {
		delete(children, e.name)
	} else {
		children[e.name] = e.target
	}
}

// New returns an empty disk.
func New() *Disk { return &Disk{root: newDirectory(), freeBytes: capacity} }

// SetSyncDelay makes each sync take between half of delay and delay.
func (d *Disk) SetSyncDelay(delay time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.syncDelay = delay
}

// SetFull takes away all free space, or returns it. A removal frees space on a full disk too.
func (d *Disk) SetFull(isFull bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.freeBytes = capacity; isFull {
		d.freeBytes = 0
	}
}

func (d *Disk) applyChange(entries ...entry) {
	for _, changed := range entries {
		if changed.target != nil {
			changed.target.linkCount++
		}
		if replaced := changed.directory.children[changed.name]; replaced != nil {
			if replaced.linkCount--; replaced.linkCount == 0 {
				d.freeBytes = min(d.freeBytes+replaced.allocatedSize, capacity)
			}
		}
		changed.applyTo(changed.directory.children)
	}
	d.journal = append(d.journal, entries)
}

// commitChanges makes the changes of directory durable, and each other one with probability keptShare. The changes
// of one directory become durable in order, but those of different directories need not.
func (d *Disk) commitChanges(directory *inode, keptShare float64) {
	var committed, remaining []change
	directories := []*inode{directory}
	for _, entries := range slices.Backward(d.journal) {
		isRequired := slices.ContainsFunc(entries, func(changed entry) bool { return slices.Contains(directories, changed.directory) })
		if !isRequired && rand.Float64() >= keptShare {
			remaining = append(remaining, entries)
			continue
		}
		committed = append(committed, entries)
		for _, changed := range entries {
			directories = append(directories, changed.directory)
		}
	}
	for _, entries := range slices.Backward(committed) {
		for _, changed := range entries {
			changed.applyTo(changed.directory.syncedChildren)
		}
	}
	slices.Reverse(remaining)
	d.journal = remaining
}

// LosePower keeps each unsynced block and directory change with probability keptShare. No open file may be used afterwards.
func (d *Disk) LosePower(keptShare float64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.commitChanges(nil, keptShare)
	d.root.discardUnsynced(keptShare)
	d.root, d.journal = d.root.cloneTree(map[*inode]*inode{}), nil
}

// Clone returns a disk with the current files, all synced, as a snapshot of the file system would have them.
func (d *Disk) Clone() *Disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return &Disk{root: d.root.cloneTree(map[*inode]*inode{}), freeBytes: capacity}
}
