package archive

import (
	"context"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// recentFile is what a substitute must share with a lost file, so that either can stand between the others.
// Each file describes itself and up to maxRefilledFileCount files before it. A file's end and hash are in the next description.
type recentFile struct {
	// These are the manifest's.
	Sequence     uint64        `json:"sequence"`
	FirstRound   network.Round `json:"first_round"`
	Previous     network.Hash  `json:"previous"`
	IrregularEnd *uint64       `json:"irregular_end,omitempty"`
	// LastNumber is the cursor's. AuctionNumbers, which ascend, are those of the file's auctions.
	LastNumber     uint64   `json:"last_number,omitzero"`
	AuctionNumbers []uint64 `json:"auction_numbers,omitempty"`
}

func describeFile(stated *manifest, cursor auctionCursor, auctionNumbers []uint64) recentFile {
	return recentFile{stated.Sequence, stated.FirstRound, stated.Previous, stated.IrregularEnd, cursor.LastNumber, slices.Sorted(slices.Values(auctionNumbers))}
}

// appendRecentFile does not change earlier.
func appendRecentFile(earlier []recentFile, added recentFile) []recentFile {
	return append(slices.Clone(earlier[max(len(earlier)-maxRefilledFileCount, 0):]), added)
}

// readRecentFiles returns none for a file of an earlier version.
func (f *storedFile) readRecentFiles() (_ []recentFile, err error) {
	if f.RecentFiles == (blockRef{}) {
		return nil, nil
	}
	defer annotateError(&err, f.Sequence)
	return readJSON[[]recentFile](f.getSummaries(), f.RecentFiles)
}

// loadRecentFiles takes them from the last file. If that is damaged, the next file describes only itself.
func (a *Archive) loadRecentFiles(ctx context.Context) error {
	if a.recentFiles = nil; a.fileCount > 0 {
		if last, err := a.openFile(ctx, a.fileCount-1); err == nil {
			a.recentFiles, _ = last.readRecentFiles()
		}
	}
	return context.Cause(ctx)
}
