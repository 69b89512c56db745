package pebbletable

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A manifest is a log of the changes to the set of tables. Each of its prefixes is therefore a version that a crash
// could have left. A flush deletes no table, so the versions since the last compaction can still be opened.

var (
	manifestPattern = regexp.MustCompile(`^MANIFEST-\d+$`)
	// immutablePattern matches Pebble's markers, its tables, and the files that are named after a table.
	immutablePattern = regexp.MustCompile(`^marker\.|^\d+\.sst`)
)

// Clone is a directory that shares the tables of a database, and can be set to any of its versions.
type Clone struct {
	// Manifests has one for each version, newest first.
	Manifests    [][]byte
	fileSystem   vfs.FS
	manifestPath string
}

// CloneDatabase replaces whatever is at clonePath. The database at path may be open, and does not change.
func CloneDatabase(fileSystem vfs.FS, path, clonePath string) (*Clone, error) {
	names, err := fileSystem.List(path)
	if err := errors.Join(err, fileSystem.RemoveAll(clonePath), fileSystem.MkdirAll(clonePath, 0o700)); err != nil {
		return nil, err
	}
	slices.SortFunc(names, func(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) })
	clone := &Clone{fileSystem: fileSystem}
	for _, name := range names {
		if filePath := fileSystem.PathJoin(path, name); immutablePattern.MatchString(name) {
			err = vfs.LinkOrCopy(fileSystem, filePath, fileSystem.PathJoin(clonePath, name))
		} else if manifestPattern.MatchString(name) {
			err = clone.addVersions(filePath)
		}
		if err != nil {
			return nil, err
		}
	}
	slices.Reverse(clone.Manifests)
	description, err := pebble.Peek(clonePath, fileSystem)
	if err != nil {
		return nil, err
	}
	clone.manifestPath = description.ManifestFilename
	return clone, nil
}

// addVersions adds the prefixes of a manifest up to its first torn or damaged record.
func (c *Clone) addVersions(manifestPath string) error {
	file, err := c.fileSystem.Open(manifestPath)
	if err != nil {
		return err
	}
	defer file.Close()
	manifest, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	for records := record.NewReader(bytes.NewReader(manifest), 0); skipRecord(records); {
		c.Manifests = append(c.Manifests, manifest[:records.Offset()])
	}
	return nil
}

func skipRecord(records *record.Reader) (isIntact bool) {
	contents, err := records.Next()
	if err == nil {
		_, err = io.Copy(io.Discard, contents)
	}
	return err == nil
}

// SetVersion takes one of c.Manifests. Pebble refuses to open the result if one of its tables is gone.
func (c *Clone) SetVersion(manifest []byte) error {
	file, err := c.fileSystem.Create(c.manifestPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(slices.Clone(manifest)) // A vfs.File may modify what it writes.
	return errors.Join(err, file.Sync(), file.Close())
}

// ListTables returns the file names of the tables of db.
func ListTables(db *pebble.DB) (names []string, err error) {
	levels, err := db.SSTables()
	for _, table := range slices.Concat(levels...) {
		names = append(names, fmt.Sprintf("%s.sst", table.BackingSSTNum))
	}
	return names, err
}

// IsIntact reports whether every block of the table at path matches its checksum.
func IsIntact(fileSystem vfs.FS, path string) bool {
	file, err := fileSystem.Open(path)
	return err == nil && readTable(file, (*sstable.Reader).ValidateBlockChecksums) == nil
}
