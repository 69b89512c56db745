package faultfs

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
)

const (
	cacheBlockSize = 4 << 10
	// Linux reads ahead into folios of up to 2 MiB, and a buffered read fails for all of a folio that has an unreadable block.
	folioBlockCount = 512
)

type blockState int

const (
	blockDurable blockState = iota
	blockDirty
	// A block whose writeback has failed is readable, but no fsync writes it.
	blockCachedOnly
	blockUnreadable
)

// PageCacheFS models how Linux treats failing blocks, for one file.
type PageCacheFS struct {
	vfs.FS
	suffix string

	mutex     sync.Mutex
	blocks    map[int64]blockState
	openCount int
	// hasUnreportedError makes the next fsync fail.
	hasUnreportedError bool
}

// NewPageCacheFS models the file whose path ends in suffix.
func NewPageCacheFS(inner vfs.FS, suffix string) *PageCacheFS {
	return &PageCacheFS{FS: inner, suffix: suffix, blocks: map[int64]blockState{}}
}

// BreakBlock makes the block at offset unreadable until one write covers all of it.
func (p *PageCacheFS) BreakBlock(offset int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.blocks[offset/cacheBlockSize] = blockUnreadable
}

// HealBlocks ends the read errors. A block that a write has covered meanwhile keeps its new contents.
func (p *PageCacheFS) HealBlocks() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	maps.DeleteFunc(p.blocks, func(_ int64, state blockState) bool { return state == blockUnreadable })
}

// FailWriteback marks the dirty blocks clean without writing them. The kernel keeps the
// error in the inode, which it may evict unless the file is open.
func (p *PageCacheFS) FailWriteback() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.cleanBlocks(blockCachedOnly)
	p.hasUnreportedError = p.openCount > 0
}

func (p *PageCacheFS) cleanBlocks(result blockState) {
	for index, state := range p.blocks {
		if state == blockDirty {
			p.blocks[index] = result
		}
	}
}

// IsDurable reports whether the disk holds everything that WriteAt has written.
func (p *PageCacheFS) IsDurable() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, state := range p.blocks {
		if state != blockDurable {
			return false
		}
	}
	return true
}

func (p *PageCacheFS) wrapFile(name string, file vfs.File, options []vfs.OpenOption, err error) (vfs.File, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err != nil || !strings.HasSuffix(name, p.suffix) {
		return file, err
	}
	p.openCount++
	return cachedFile{file, p, slices.Contains(options, datadir.DirectIO)}, nil
}

// Rename implements vfs.FS. The blocks stay with their file.
func (p *PageCacheFS) Rename(oldName, newName string) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	err := p.FS.Rename(oldName, newName)
	if err == nil && strings.HasSuffix(oldName, p.suffix) {
		p.suffix = newName
	}
	return err
}

// Open implements vfs.FS.
func (p *PageCacheFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := p.FS.Open(name, options...)
	return p.wrapFile(name, file, options, err)
}

// OpenReadWrite implements vfs.FS.
func (p *PageCacheFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := p.FS.OpenReadWrite(name, category, options...)
	return p.wrapFile(name, file, options, err)
}

type cachedFile struct {
	vfs.File
	cache    *PageCacheFS
	isDirect bool
}

func (f cachedFile) Close() error {
	f.cache.mutex.Lock()
	defer f.cache.mutex.Unlock()
	f.cache.openCount--
	return f.File.Close()
}

func (f cachedFile) ReadAt(data []byte, offset int64) (int, error) {
	f.cache.mutex.Lock()
	defer f.cache.mutex.Unlock()
	readableEnd := offset + int64(len(data))
	for index, state := range f.cache.blocks {
		start, end := index*cacheBlockSize, (index+1)*cacheBlockSize
		if !f.isDirect {
			start = index / folioBlockCount * folioBlockCount * cacheBlockSize
			end = start + folioBlockCount*cacheBlockSize
		}
		if state == blockUnreadable && offset < end {
			readableEnd = min(readableEnd, max(start, offset))
		}
	}
	count, err := f.File.ReadAt(data[:readableEnd-offset], offset)
	if err == nil && count < len(data) {
		err = syscall.EIO
	}
	for index, state := range f.cache.blocks {
		if start := index*cacheBlockSize - offset; f.isDirect && state == blockCachedOnly && start >= 0 && start < int64(count) {
			clear(data[start:min(start+cacheBlockSize, int64(count))]) // Zeros stand for the disk's earlier contents.
		}
	}
	return count, err
}

// WriteAt follows ext4, which first reads a block that the write covers only partly,
// and the file's partial last block if the write starts beyond it.
func (f cachedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.cache.mutex.Lock()
	defer f.cache.mutex.Unlock()
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	if size := info.Size(); offset > size && size%cacheBlockSize > 0 && f.cache.blocks[size/cacheBlockSize] == blockUnreadable {
		return 0, syscall.EIO
	}
	end := offset + int64(len(data))
	for index := offset / cacheBlockSize; index*cacheBlockSize < end; index++ {
		isPartial := index*cacheBlockSize < offset || end < (index+1)*cacheBlockSize
		if isPartial && f.cache.blocks[index] == blockUnreadable && index*cacheBlockSize < info.Size() {
			return 0, syscall.EIO
		}
		f.cache.blocks[index] = blockDirty
	}
	return f.File.WriteAt(data, offset)
}

func (f cachedFile) Sync() error { return f.SyncData() }

func (f cachedFile) SyncData() error {
	f.cache.mutex.Lock()
	defer f.cache.mutex.Unlock()
	if f.cache.hasUnreportedError {
		f.cache.hasUnreportedError = false
		return syscall.EIO
	}
	f.cache.cleanBlocks(blockDurable)
	return f.File.SyncData()
}
