// Package datadir opens a node's data directory and stores small files in it.
//
// Invariants:
//   - One process at a time holds a directory.
//   - A directory is bound to one network, role and node. Every checksum in it
//     covers that binding, so a file from another directory reads as damaged.
//   - Damage never blocks Open, because the contents are recoverable from peers.
//   - The first failed write or fsync is sticky. After a failed fsync the kernel
//     may have dropped the dirty pages, so a later success would prove nothing.
package datadir

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// Errors that callers distinguish with errors.Is.
var (
	// ErrNotFound marks an absent file or record. It is fs.ErrNotExist.
	ErrNotFound = fs.ErrNotExist
	// ErrCorrupt marks stored data that fails its checksum or cannot be parsed.
	ErrCorrupt = errors.New("damaged data")
	// ErrNewerFormat marks intact data that a later version wrote.
	ErrNewerFormat = errors.New("written by a newer version of tuvalo")
	// ErrLocked marks a directory that another process holds.
	ErrLocked = errors.New("locked by another process")
	// ErrWrongOwner marks a directory of another network, role or node.
	ErrWrongOwner = errors.New("belongs to another node")
	// ErrForeign marks a directory that no node has initialised.
	ErrForeign = errors.New("not a tuvalo data directory")
)

const lockName = "tuvalo.lock"

// Directory is an open, locked data directory. It is safe for concurrent use.
// Names passed to its methods are relative to Path and use forward slashes.
type Directory struct {
	// FS counts the fsyncs of everything that is stored through it.
	FS   vfs.FS
	Path string
	Binding

	space          retryingFS
	tracker        syncTracker
	lock           io.Closer
	bindingDamage  []Damage
	checksumSeed   uint32
	format         atomic.Uint32
	syncCount      atomic.Uint64
	temporaryCount atomic.Uint64
	// firstReadErrorAt is when ReadFileAtStart first failed, or nil.
	firstReadErrorAt atomic.Pointer[time.Time]

	// bindingMutex serializes the writes of the binding after Open, and guards the copies that await RepairBinding.
	bindingMutex           sync.Mutex
	unrepairedBindingNames []string

	failOnce sync.Once
	failure  error
	failed   chan struct{}

	prepareMutex sync.Mutex
	prepared     sync.Map // subdirectory name -> struct{}
}

// Open locks the directory at path, creating it if it is absent, and checks
// that it belongs to the given node.
func Open(fileSystem vfs.FS, path string, networkID network.Hash, role network.Role, self network.Identity) (*Directory, error) {
	d := newDirectory(fileSystem, path)
	d.setBinding(Binding{NetworkID: networkID, Role: role, Self: self})
	if err := d.initialize(); err != nil {
		return nil, errors.Join(fmt.Errorf("open data directory %s: %w", path, err), d.Close())
	}
	return d, nil
}

// OpenStopped locks the existing directory of a stopped node for the Verify
// functions of the stores. It takes the binding from the directory and repairs
// nothing. If no copy of the binding is intact, the error wraps ErrCorrupt.
func OpenStopped(fileSystem vfs.FS, path string) (*Directory, error) {
	d := newDirectory(fileSystem, path)
	err := d.acquireLock(false)
	if err == nil {
		err = d.adoptBinding()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open data directory %s: %w", path, err), d.Close())
	}
	return d, nil
}

func newDirectory(fileSystem vfs.FS, path string) *Directory {
	d := &Directory{Path: fileSystem.PathJoin(path), failed: make(chan struct{})}
	d.space.FS = fileSystem
	d.tracker.FS, d.tracker.directory = &d.space, d
	d.FS = &countingFS{FS: &d.tracker, syncCount: &d.syncCount}
	return d
}

func (d *Directory) initialize() error {
	if d.Path == "" {
		return errors.New("the path is empty")
	}
	if err := d.createDirectories(d.Path); err != nil {
		return err
	}
	d.tracker.previousLockedAt = d.readLockTime()
	if err := d.acquireLock(true); err != nil {
		return err
	}
	damagedNames, err := d.checkBinding()
	if err == nil && len(damagedNames) == len(bindingNames) {
		err = d.checkFileOwner()
	}
	if err != nil {
		return err
	}
	if err := d.MakeDirectory("."); err != nil {
		return err
	}
	err = d.writeBinding(d.GetFormat(), damagedNames)
	// A full disk stops only a new directory, whose binding has to precede its data.
	if isNew := len(damagedNames) == len(bindingNames) && len(d.bindingDamage) == 0; IsOutOfSpace(err) && !isNew {
		d.unrepairedBindingNames = damagedNames
		return nil
	}
	return d.RecordFailure(err)
}

// IsFileSystemEntry reports whether name is one that file systems show in an otherwise empty directory.
func IsFileSystemEntry(name string) bool {
	return slices.Contains([]string{"lost+found", ".snapshot", ".snapshots", ".zfs"}, name)
}

// acquireLock checks the listing first, so that a mistyped path gains no lock file.
func (d *Directory) acquireLock(allowEmpty bool) error {
	names, err := d.FS.List(d.Path)
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, IsFileSystemEntry)
	initialized := slices.ContainsFunc(names, func(name string) bool {
		return name == lockName || strings.HasPrefix(name, bindingNames[0])
	})
	switch {
	case !initialized && len(names) > 0:
		return fmt.Errorf("%w: it contains %q but no %s; use an empty directory", ErrForeign, slices.Min(names), bindingNames[0])
	case !initialized && !allowEmpty:
		return fmt.Errorf("%w: it is empty", ErrForeign)
	}
	lockedErr := fmt.Errorf("%w: stop the node that uses it", ErrLocked)
	// Even a refused Lock truncates the file. Its new time would invalidate the sync records and the stop record.
	if vfs.Root(d.space.FS) == vfs.Default && isLockedElsewhere(d.Join(lockName)) {
		return lockedErr
	}
	lock, err := d.FS.Lock(d.Join(lockName))
	if errors.Is(err, syscall.EAGAIN) {
		return lockedErr
	}
	d.lock = lock
	return err
}

// Join returns the path of a file in the directory.
func (d *Directory) Join(names ...string) string {
	return d.FS.PathJoin(append([]string{d.Path}, names...)...)
}

// GetSyncCount returns the number of fsyncs issued through FS.
func (d *Directory) GetSyncCount() uint64 { return d.syncCount.Load() }

// RecordFailure makes the error of a write or an fsync sticky and returns the
// first such error. It returns nil, and records nothing, if err is nil.
func (d *Directory) RecordFailure(err error) error {
	if err == nil {
		return nil
	}
	d.failOnce.Do(func() {
		d.failure = err
		if IsOutOfSpace(err) {
			d.failure = fmt.Errorf("the disk of %s is full; free some space and restart the node: %w", d.Path, err)
		}
		close(d.failed)
	})
	return d.failure
}

// GetFailure returns the first recorded failure, or nil.
func (d *Directory) GetFailure() error {
	select {
	case <-d.failed:
		return d.failure
	default:
		return nil
	}
}

// Failed returns a channel that is closed by the first recorded failure.
func (d *Directory) Failed() <-chan struct{} { return d.failed }

// Close releases the lock. Close the stores first.
func (d *Directory) Close() error {
	if d.lock == nil {
		return nil
	}
	lock := d.lock
	d.lock = nil
	return lock.Close()
}
