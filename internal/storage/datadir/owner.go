package datadir

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"path"
	"slices"
)

const (
	// The search for an owner reads this many small files of each subdirectory.
	maxOwnerSampleCount = 4
	maxOwnerSampleSize  = 1 << 20
)

// checkFileOwner stands in for a lost binding. The Raft log and the history have none of their own, so another node's would be used.
// The small files' checksums start from their owner's seed, and damage makes two files agree on one only once in 2^32 times.
func (d *Directory) checkFileOwner() error {
	fileCounts := map[uint32]int{}
	subdirectories, _ := d.ListFiles(".") // What cannot be read proves nothing.
	for _, subdirectory := range append(subdirectories, ".") {
		if subdirectory == lockName {
			continue // Closing any descriptor of that file would release the lock.
		}
		names, _ := d.ListFiles(subdirectory)
		sampleCount := 0
		for i := 0; i < len(names) && sampleCount < maxOwnerSampleCount; i++ {
			if seed, isEnvelope := d.readChecksumSeed(path.Join(subdirectory, names[i])); isEnvelope {
				fileCounts[seed]++
				sampleCount++
			}
		}
	}
	for _, count := range fileCounts {
		if count > 1 && fileCounts[d.checksumSeed] == 0 {
			return fmt.Errorf("%w: it has no intact %s, and its files were written with another network, role or identity", ErrWrongOwner, bindingNames[0])
		}
	}
	return nil
}

// readChecksumSeed returns the seed with which the envelope name is intact.
func (d *Directory) readChecksumSeed(name string) (seed uint32, isEnvelope bool) {
	info, err := d.FS.Stat(d.Join(name))
	if err != nil || !info.Mode().IsRegular() || info.Size() > maxOwnerSampleSize || name == lockName || slices.Contains(bindingNames[:], name) {
		return 0, false
	}
	data, err := d.ReadRawFile(name)
	if err != nil || len(data) < envelopeHeaderSize+checksumSize || !bytes.HasPrefix(data, []byte(envelopeMagic)) {
		return 0, false
	}
	body := data[:len(data)-checksumSize]
	// Each step of a CRC is reversible, because the entries of its table differ in their highest byte.
	var indexes [256]byte
	for index, entry := range checksumTable {
		indexes[entry>>24] = byte(index)
	}
	state := ^binary.BigEndian.Uint32(data[len(body):])
	for _, value := range slices.Backward(slices.Concat([]byte(name), body)) {
		index := indexes[state>>24]
		state = (state^checksumTable[index])<<8 | uint32(index^value)
	}
	return ^state, true
}
