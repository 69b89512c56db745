// Package hashpath builds the small Merkle trees that let several statements share one signature.
//
// A path is the concatenation of the sibling hashes from a leaf up to the root. Siblings are sorted, so a path needs no positions.
// Each leaf must be a sum of package digest, whose input starts with a zero byte. An inner node therefore cannot pass for a leaf.
package hashpath

import (
	"bytes"
	"crypto/sha256"
	"slices"
)

func hashSiblings[Hash ~[sha256.Size]byte](a, b Hash) Hash {
	if bytes.Compare(a[:], b[:]) > 0 {
		a, b = b, a
	}
	input := [1 + 2*sha256.Size]byte{1}
	copy(input[1:], a[:])
	copy(input[1+sha256.Size:], b[:])
	return sha256.Sum256(input[:])
}

// BuildPaths returns the root of leaves, which must not be empty, and appends the path of leaves[i] to paths[i].
func BuildPaths[Hash ~[sha256.Size]byte](leaves []Hash, paths [][]byte) Hash {
	if len(leaves) == 1 {
		return leaves[0]
	}
	half := len(leaves) / 2
	left, right := BuildPaths(leaves[:half], paths[:half]), BuildPaths(leaves[half:], paths[half:])
	for i := range paths {
		if i < half {
			paths[i] = append(paths[i], right[:]...)
		} else {
			paths[i] = append(paths[i], left[:]...)
		}
	}
	return hashSiblings(left, right)
}

// ComputeRoot returns the root to which path leads from leaf. The size of path must be a multiple of sha256.Size.
func ComputeRoot[Hash ~[sha256.Size]byte](leaf Hash, path []byte) Hash {
	for sibling := range slices.Chunk(path, sha256.Size) {
		leaf = hashSiblings(leaf, Hash(sibling))
	}
	return leaf
}
