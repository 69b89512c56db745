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

// DamageFiles damages each file whose path isSelected accepts, and returns the paths of those files.
// It selects among the bytes that are not zero, because most of a preallocated file is unused.
func (d *Disk) DamageFiles(kind Damage, isSelected func(path string) bool) (paths []string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.root.visitTree("", func(name string, node *inode) {
		if len(node.blocks) > 0 && isSelected(name) {
			node.damageBlock(kind, slices.Sorted(maps.Keys(node.blocks))[rand.N(len(node.blocks))])
			paths = append(paths, name)
		}
	})
	return paths
}

func (n *inode) damageBlock(kind Damage, index int64) {
	switch kind {
	case FlippedBit:
		damaged, offset := *n.blocks[index], rand.N(blockSize)
		for damaged[offset] == 0 {
			offset = rand.N(blockSize)
		}
		damaged[offset] ^= 1 << rand.N(8)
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
