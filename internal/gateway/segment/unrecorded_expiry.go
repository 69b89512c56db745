package segment

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
)

// A full copy-on-write file system can refuse the rename of the expiryMarker, and allow only deletions. The store then deletes the
// empty file recordedFlagName before any segment. trackedFlagName tells that from a store that has never had either file.
const (
	recordedFlagName = "deletions-recorded"
	trackedFlagName  = "deletions-tracked"
)

// createEmptyFile never waits for space.
func createEmptyFile(files *fileSet, name string) error {
	file, err := files.directory.GetNonBlockingFS().Create(files.directory.Join(files.root, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}

// setDeletionsRecorded states that the stored files name the expiry of every deleted segment.
func setDeletionsRecorded(files *fileSet) error {
	names, err := files.directory.ListFiles(files.root)
	for _, name := range []string{recordedFlagName, trackedFlagName} {
		if err == nil && !slices.Contains(names, name) {
			err = createEmptyFile(files, name)
		}
	}
	return err
}

// clearDeletionsRecorded ignores a failure, which must not prevent the removals that free the disk.
func clearDeletionsRecorded(files *fileSet) {
	_ = files.directory.GetNonBlockingFS().Remove(files.directory.Join(files.root, recordedFlagName))
}

// listUnrecordedExpiry returns the set keys whose files a full disk may have deleted without a record. packs are the stored ones.
// Rounds expire in order, so those precede the first round that has a file. Auctions expire in any order.
func listUnrecordedExpiry(files *fileSet, packs []roundset.Range) (roundset.Set, error) {
	names, err := files.directory.ListFiles(files.root)
	if err != nil || !slices.Contains(names, trackedFlagName) || slices.Contains(names, recordedFlagName) {
		return nil, err
	}
	firstRounds, err := files.listRounds(files.getName(bidsDirectory))
	for _, rounds := range packs {
		firstRounds = append(firstRounds, rounds.First)
	}
	firstStored := slices.Min(append(firstRounds, setkey.MaxRound+1))
	return roundset.New(1, max(firstStored, 1)-1).Union(roundset.New(setkey.MaxRound+1, roundset.MaxRound)), err
}
