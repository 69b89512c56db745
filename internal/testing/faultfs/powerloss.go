package faultfs

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const sectorSize = 512

// Loss is what ApplyPowerLoss took back.
type Loss struct {
	// ByteCount counts the unsynced bytes that were reverted, zeroed or cut off.
	ByteCount int64
	// ChangeCount counts the undone creations, renames and removals.
	ChangeCount int
}

// ApplyPowerLoss turns the death of a process that used FS into a power loss.
// Call it after the process has exited and before anything else touches
// directory. Depending on seed it keeps none or a random part of the unsynced
// 512-byte sectors, and a prefix of the unsynced directory changes. It then
// removes the journal. It fails if there is none.
func ApplyPowerLoss(directory string, seed uint64) (Loss, error) {
	random := rand.New(rand.NewPCG(seed, 0))
	loss, err := applyJournal(getJournalPath(directory), max(0, 1.5*random.Float64()-0.5), random)
	if err != nil {
		return loss, fmt.Errorf("apply power loss to %s: %w", directory, err)
	}
	return loss, nil
}

func applyJournal(journalPath string, keepProbability float64, random *rand.Rand) (loss Loss, err error) {
	entries, err := os.ReadDir(journalPath)
	if err != nil {
		return loss, err
	}
	var changes []entryChange
	for _, entry := range entries {
		path := filepath.Join(journalPath, entry.Name())
		linkPath, isUndo := strings.CutSuffix(path, undoSuffix)
		if !isUndo && !strings.HasPrefix(entry.Name(), changePrefix) {
			continue
		}
		data, err := os.ReadFile(path)
		switch {
		case err != nil:
		case len(data) == 0:
			// The process died before the change that this entry would have described.
		case isUndo:
			var byteCount int64
			byteCount, err = revertInode(linkPath, data, keepProbability, random)
			loss.ByteCount += byteCount
		default:
			changes = append(changes, entryChange{})
			err = json.Unmarshal(data, &changes[len(changes)-1])
		}
		if err != nil {
			return loss, fmt.Errorf("%s: %w", entry.Name(), err)
		}
	}
	if keepProbability > 0 {
		changes = changes[random.IntN(len(changes)+1):]
	}
	for _, change := range slices.Backward(changes) {
		if err := change.undo(); err != nil {
			return loss, err
		}
		loss.ChangeCount++
	}
	return loss, os.RemoveAll(journalPath)
}

// undoRecord holds the contents of a file from offset before a write.
type undoRecord struct {
	offset int64
	data   []byte
}

func revertInode(linkPath string, undo []byte, keepProbability float64, random *rand.Rand) (byteCount int64, err error) {
	end, syncedSize := binary.BigEndian.Uint64(undo), int64(binary.BigEndian.Uint64(undo[8:]))
	if end == 0 {
		return 0, nil
	}
	var records []undoRecord
	for rest := undo[undoHeaderSize:end]; len(rest) > 0; {
		recordEnd := undoHeaderSize + binary.BigEndian.Uint64(rest[8:])
		records = append(records, undoRecord{int64(binary.BigEndian.Uint64(rest)), rest[undoHeaderSize:recordEnd]})
		rest = rest[recordEnd:]
	}
	file, err := os.OpenFile(linkPath, os.O_RDWR, 0)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	newSize := syncedSize
	if keepProbability > 0 {
		// Half of the time the whole new size reached the disk.
		newSize = min(info.Size(), syncedSize+random.Int64N(2*(info.Size()-syncedSize)+1))
	}
	if err := file.Truncate(newSize); err != nil {
		return 0, err
	}
	byteCount = info.Size() - newSize
	records = append(records, undoRecord{syncedSize, make([]byte, newSize-syncedSize)})

	// One decision for each sector, because a disk writes a sector atomically.
	isKept := map[int64]bool{}
	for _, record := range slices.Backward(records) {
		for offset, data := record.offset, record.data; len(data) > 0; {
			sector, size := offset/sectorSize, min(int64(len(data)), sectorSize-offset%sectorSize)
			if _, isDecided := isKept[sector]; !isDecided {
				isKept[sector] = random.Float64() < keepProbability
			}
			if !isKept[sector] {
				if _, err := file.WriteAt(data[:size], offset); err != nil {
					return byteCount, err
				}
				byteCount += size
			}
			offset, data = offset+size, data[size:]
		}
	}
	return byteCount, nil
}
