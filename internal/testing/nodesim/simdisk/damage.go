package simdisk

import (
	"maps"
	"math/rand/v2"
	"path"
	"slices"
)

// Damage is a durable change of one block of a file.
type Damage string

// The kinds of damage.
const (
	FlippedBit  Damage = "a flipped bit"
	ZeroedBlock Damage = "a zeroed block"
	// LostEnd truncates the file before the block.
	LostEnd Damage = "a lost end"
	// UnreadableBlock fails reads with EIO until EndReadErrors.
	UnreadableBlock Damage = "an unreadable block"
)

func (n *inode) visitTree(name string, visit func(name string, node *inode)) {
	visit(name, n)
	for _, child := range slices.Sorted(maps.Keys(n.children)) {
		n.children[child].visitTree(path.Join(name, child), visit)
	}
}

// DamageFiles draws the bytes from offset start to end that kind would affect in each file, and damages them if isSelected accepts them.
// It returns the paths of the damaged files. It draws among the bytes that are not zero, because most of a preallocated file is unused.
func (d *Disk) DamageFiles(kind Damage, isSelected func(path string, start, end int64) bool) (paths []string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.root.visitTree("", func(name string, node *inode) {
		if len(node.blocks) == 0 {
			return
		}
		if start, end := node.drawRange(kind); isSelected(name, start, end) {
			node.applyDamage(kind, start)
			paths = append(paths, name)
		}
	})
	return paths
}

func (n *inode) drawRange(kind Damage) (start, end int64) {
	index := slices.Sorted(maps.Keys(n.blocks))[rand.N(len(n.blocks))]
	switch start = index * blockSize; kind {
	case FlippedBit:
		offset := rand.Int64N(blockSize)
		for n.blocks[index][offset] == 0 {
			offset = rand.Int64N(blockSize)
		}
		return start + offset, start + offset + 1
	case LostEnd:
		return start, n.size
	default:
		return start, start + blockSize
	}
}

func (n *inode) applyDamage(kind Damage, start int64) {
	switch index := start / blockSize; kind {
	case FlippedBit:
		damaged := *n.blocks[index]
		damaged[start%blockSize] ^= 1 << rand.N(8)
		n.setBlock(index, &damaged)
	case ZeroedBlock:
		n.setBlock(index, nil)
	case LostEnd:
		maps.DeleteFunc(n.blocks, func(other int64, _ *block) bool { return other >= index })
		n.size, n.syncedSize = index*blockSize, index*blockSize
	case UnreadableBlock:
		n.unreadableBlocks = append(n.unreadableBlocks, index)
	}
}

// EndReadErrors makes every block readable again.
func (d *Disk) EndReadErrors() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.root.visitTree("", func(_ string, node *inode) { node.unreadableBlocks = nil })
}
