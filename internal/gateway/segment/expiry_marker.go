package segment

import (
	"fmt"
	"strings"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A full disk cannot store the inventory, but can rename an empty file. That file's name therefore records
// the expiry for which such a disk deletes segments. Without it, their absence looks like damage after a restart.

// expiryMarker is the content of that name.
type expiryMarker struct {
	forkID  uint64
	through network.Round
	// auctions holds the numbers of expired auctions, and perhaps some between them, until the stored state has their expiry.
	auctions roundset.Set
}

// maxMarkedRangeCount keeps the name below 255 bytes.
const maxMarkedRangeCount = 12

const (
	expiryMarkerFormat = "expired-%d-%d"
	markedRangeFormat  = "%d-%d"
)

func (m expiryMarker) getName() string {
	parts := []string{fmt.Sprintf(expiryMarkerFormat, m.forkID, m.through)}
	for _, span := range m.auctions {
		parts = append(parts, fmt.Sprintf(markedRangeFormat, span.First, span.Last))
	}
	return strings.Join(parts, "_")
}

func parseExpiryMarker(name string) (marker expiryMarker, isValid bool) {
	parts := strings.Split(name, "_")
	// The comparison with name finds every error.
	_, _ = fmt.Sscanf(parts[0], expiryMarkerFormat, &marker.forkID, &marker.through)
	for _, part := range parts[1:] {
		var first, last uint32
		_, _ = fmt.Sscanf(part, markedRangeFormat, &first, &last)
		marker.auctions = marker.auctions.Union(roundset.New(network.Round(first), network.Round(last)))
	}
	return marker, marker.getName() == name
}

// listExpiryMarkers returns several only if directories were copied into each other.
func listExpiryMarkers(files *fileSet) (markers []expiryMarker, err error) {
	names, err := files.directory.ListFiles(files.root)
	for _, name := range names {
		if marker, isValid := parseExpiryMarker(name); isValid {
			markers = append(markers, marker)
		}
	}
	return markers, err
}

// writeExpiryMarker creates the marker if there is none, and otherwise renames it if isUpdate is set. It never waits for space.
func writeExpiryMarker(files *fileSet, marker expiryMarker, isUpdate bool) error {
	switch markers, err := listExpiryMarkers(files); {
	case err != nil:
		return err
	case len(markers) == 0:
		if err := createEmptyFile(files, marker.getName()); err != nil {
			return err
		}
		return setDeletionsRecorded(files)
	case isUpdate:
		if markers[0].forkID == marker.forkID { // After a restart, the applied state can lack these for a while.
			marker.auctions = marker.auctions.Union(markers[0].auctions).FillSmallestGaps(maxMarkedRangeCount)
		}
		return renameExpiryMarker(files, markers[0], marker)
	}
	return nil
}

// clearMarkedAuctions removes the auctions from the marker, whose ranges can include retained ones.
func clearMarkedAuctions(files *fileSet) error {
	markers, err := listExpiryMarkers(files)
	if err != nil || len(markers) == 0 {
		return err
	}
	return renameExpiryMarker(files, markers[0], expiryMarker{forkID: markers[0].forkID, through: markers[0].through})
}

func renameExpiryMarker(files *fileSet, current, next expiryMarker) error {
	if current.getName() == next.getName() {
		return nil
	}
	return files.directory.GetNonBlockingFS().Rename(current.getPath(files), next.getPath(files))
}

func (m expiryMarker) getPath(files *fileSet) string {
	return files.directory.Join(files.root, m.getName())
}
