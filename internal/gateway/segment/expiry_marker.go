package segment

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// A full disk cannot store the inventory, but can rename an empty file. That file's name therefore records
// the expiry for which such a disk deletes segments. Without it, their absence looks like damage after a restart.

// expiryMarker is the content of that name.
type expiryMarker struct {
	forkID  uint64
	through network.Round
}

const expiryMarkerFormat = "expired-%d-%d"

func (m expiryMarker) getName() string {
	return fmt.Sprintf(expiryMarkerFormat, m.forkID, m.through)
}

// listExpiryMarkers returns several only if directories were copied into each other.
func listExpiryMarkers(files *fileSet) (markers []expiryMarker, err error) {
	names, err := files.directory.ListFiles(files.root)
	for _, name := range names {
		var marker expiryMarker
		if _, err := fmt.Sscanf(name, expiryMarkerFormat, &marker.forkID, &marker.through); err == nil && marker.getName() == name {
			markers = append(markers, marker)
		}
	}
	return markers, err
}

// writeExpiryMarker creates the marker if there is none, and otherwise renames it if isUpdate is set. It never waits for space.
func writeExpiryMarker(files *fileSet, marker expiryMarker, isUpdate bool) error {
	fileSystem, markerPath := files.directory.GetNonBlockingFS(), files.directory.Join(files.root, marker.getName())
	switch markers, err := listExpiryMarkers(files); {
	case err != nil:
		return err
	case len(markers) == 0:
		file, err := fileSystem.Create(markerPath, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		return file.Close()
	case isUpdate && markers[0] != marker:
		return fileSystem.Rename(files.directory.Join(files.root, markers[0].getName()), markerPath)
	}
	return nil
}
