//go:build linux

package pack

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func openSetOnDisk(t *testing.T) (*Set, *datadir.Directory) {
	directory, err := datadir.Open(vfs.Default, filepath.Join(t.TempDir(), "data"), network.Hash{1}, network.RoleGateway, network.Identity{2})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, directory.Close()) })
	require.NoError(t, directory.MakeDirectory("packs"))
	return newSet(directory), directory
}

// overwriteFile keeps the file's inode and modification time, like "cp -p" of a backup over a file with latent damage.
func overwriteFile(t *testing.T, directory *datadir.Directory, name string, data []byte) {
	filePath := directory.Join(name)
	info, err := os.Stat(filePath)
	require.NoError(t, err)
	// The kernel's file times advance in ticks.
	wait.Until(t, wait.NewCheck("the next tick of the file times", func() bool {
		probePath := directory.Join("probe")
		require.NoError(t, os.WriteFile(probePath, []byte{0}, 0o600))
		probe, err := vfs.Default.Stat(probePath)
		current, currentErr := vfs.Default.Stat(filePath)
		require.NoError(t, errors.Join(err, currentErr))
		return datadir.GetChangeTime(probe).After(datadir.GetChangeTime(current))
	}))
	require.NoError(t, errors.Join(os.WriteFile(filePath, data, 0o600), os.Chtimes(filePath, time.Time{}, info.ModTime())))
}

func readRawFile(t *testing.T, directory *datadir.Directory, name string) []byte {
	data, err := directory.ReadRawFile(name)
	require.NoError(t, err)
	return data
}

func TestRestoredFilesOfTheSameSizeAreLoadedAndSurviveTheNextWrite(t *testing.T) {
	for name, test := range map[string]struct {
		restoredNames []string
		isFileOpen    bool
	}{
		"pack":                   {[]string{testPackName}, false},
		"pack and then index":    {[]string{testPackName, testIndexName}, false},
		"index and then pack":    {[]string{testIndexName, testPackName}, false},
		"between write and sync": {[]string{testPackName, testIndexName}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s, directory := openSetOnDisk(t)
			m, backups := fillRounds(t, s, 100), map[string][]byte{}
			for _, name := range []string{testPackName, testIndexName} {
				backups[name] = readRawFile(t, directory, name)
				overwriteFile(t, directory, name, make([]byte, len(backups[name])))
			}
			s = newSet(directory)
			model{1: nil}.requireEqual(t, s)
			if test.isFileOpen {
				require.NoError(t, model{}.appendBytes(s, 5, 10))
			}
			for _, name := range test.restoredNames {
				overwriteFile(t, directory, name, backups[name])
				_, err := s.StatRound(1)
				require.NoError(t, err)
			}
			m.requireEqual(t, s)
			require.NoError(t, errors.Join(m.appendBytes(s, 4, 100), s.Sync()))
			m.requireEqual(t, newSet(directory))
		})
	}
}

func TestRestoredIndexIsLoaded(t *testing.T) {
	s, directory := openSetOnDisk(t)
	m := fillRounds(t, s, 100)
	packData, indexData := readRawFile(t, directory, testPackName), readRawFile(t, directory, testIndexName)
	clear(packData[:headerSize])
	overwriteFile(t, directory, testPackName, packData)
	overwriteFile(t, directory, testIndexName, make([]byte, len(indexData)))
	s = newSet(directory)
	model{1: nil}.requireEqual(t, s)
	overwriteFile(t, directory, testIndexName, indexData)
	m.requireEqual(t, s)
}

func TestScrubWritesNoHeaderIntoThePackOfAnotherGateway(t *testing.T) {
	s, directory := openSetOnDisk(t)
	other, otherDirectory := openSet(t, vfs.NewMem())
	fillRounds(t, s, 100)
	m, copied := fillRounds(t, other, 300), readRawFile(t, otherDirectory, testPackName)
	require.Len(t, copied, len(readRawFile(t, directory, testPackName)))
	overwriteFile(t, directory, testPackName, copied)
	require.NoError(t, errors.Join(s.RepairHeaders(1), s.Sync()))
	require.Equal(t, copied, readRawFile(t, directory, testPackName))
	m.requireEqual(t, s)
}
