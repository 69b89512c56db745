package simdisk

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"
)

const blockSize = 4096

// A block is immutable once a file refers to it.
type block [blockSize]byte

var zeroBlock block

// inode is a file, or a directory if children is not nil.
type inode struct {
	children, syncedChildren map[string]*inode
	linkCount                int
	modifiedAt               time.Time

	// blocks is keyed by index, and lacks the blocks of zeros.
	blocks map[int64]*block
	// syncedBlocks holds the durable contents of the blocks that have changed since the last sync.
	syncedBlocks                    map[int64]*block
	size, syncedSize, allocatedSize int64
	// unreadableBlocks holds the indexes of the blocks whose reads fail.
	unreadableBlocks []int64
}

func newDirectory() *inode {
	return &inode{children: map[string]*inode{}, syncedChildren: map[string]*inode{}, modifiedAt: time.Now()}
}

func newFile() *inode {
	return &inode{blocks: map[int64]*block{}, syncedBlocks: map[int64]*block{}, modifiedAt: time.Now()}
}

func (n *inode) isDirectory() bool { return n.children != nil }

func (n *inode) getBlock(index int64) *block {
	if stored := n.blocks[index]; stored != nil {
		return stored
	}
	return &zeroBlock
}

func (n *inode) setBlock(index int64, contents *block) {
	if contents == nil || *contents == zeroBlock {
		delete(n.blocks, index)
	} else {
		n.blocks[index] = contents
	}
}

func (n *inode) readAt(buffer []byte, offset int64) (count int, _ error) {
	buffer = buffer[:min(int64(len(buffer)), max(n.size-offset, 0))]
	for count < len(buffer) {
		position := offset + int64(count)
		if slices.Contains(n.unreadableBlocks, position/blockSize) {
			return count, syscall.EIO
		}
		count += copy(buffer[count:], n.getBlock(position / blockSize)[position%blockSize:])
	}
	return count, nil
}

func (n *inode) writeAt(data []byte, offset int64) {
	n.size, n.modifiedAt = max(n.size, offset+int64(len(data))), time.Now()
	for len(data) > 0 {
		index, start := offset/blockSize, int(offset%blockSize)
		count := min(len(data), blockSize-start)
		if current := n.getBlock(index); !bytes.Equal(current[start:start+count], data[:count]) {
			if _, isDirty := n.syncedBlocks[index]; !isDirty {
				n.syncedBlocks[index] = current
			}
			changed := *current
			copy(changed[start:], data)
			n.setBlock(index, &changed)
		}
		data, offset = data[count:], offset+int64(count)
	}
}

// discardUnsynced returns the tree to its synced state, except that it keeps each unsynced block and size with probability keptShare.
func (n *inode) discardUnsynced(keptShare float64) {
	n.children = n.syncedChildren
	for _, child := range n.children {
		child.discardUnsynced(keptShare)
	}
	if rand.Float64() < keptShare {
		n.syncedSize = n.size
	}
	for index, synced := range n.syncedBlocks {
		if rand.Float64() < keptShare {
			n.syncedSize = max(n.syncedSize, min(n.size, (index+1)*blockSize))
		} else {
			n.setBlock(index, synced)
		}
	}
	n.size = n.syncedSize
	clear(n.syncedBlocks)
}

// cloneTree returns a synced copy. clones holds the inodes that are copied already, for hard links.
func (n *inode) cloneTree(clones map[*inode]*inode) *inode {
	clone := clones[n]
	if clone == nil {
		clone = &inode{
			children: maps.Clone(n.children), modifiedAt: n.modifiedAt, blocks: maps.Clone(n.blocks), syncedBlocks: map[int64]*block{},
			size: n.size, syncedSize: n.size, allocatedSize: n.allocatedSize, unreadableBlocks: slices.Clone(n.unreadableBlocks),
		}
		for name, child := range n.children {
			clone.children[name] = child.cloneTree(clones)
		}
		clone.syncedChildren, clones[n] = maps.Clone(clone.children), clone
	}
	clone.linkCount++
	return clone
}
