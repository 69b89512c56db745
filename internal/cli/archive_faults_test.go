package cli_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client/archive"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
)

// mountVolume points the link "mount" at directory, in one step.
func (c *serviceCluster) mountVolume(directory string) {
	require.NoError(c.t, errors.Join(os.Symlink(directory, c.Join("link")), os.Rename(c.Join("link"), c.Join("mount"))))
}

func (c *serviceCluster) listConsumers() string {
	return string(c.requireOutput("consumer list --key service.key --timeout 1m"))
}

func (p *serviceProcess) stopProcess() {
	require.NoError(p.t, p.Process.Signal(syscall.SIGTERM))
	require.NoError(p.t, p.Wait(), p.readOutput("stderr"))
}

// waitForNewFiles returns the last round of the count-th file that an archiver reports from now on.
func (p *serviceProcess) waitForNewFiles(count int) int {
	count += len(p.listNumbers("last_round", 0))
	return p.listNumbers("last_round", count)[count-1]
}

func TestArchiverWaitsForAnUnmountedStoreAndRefillsOneThatWasSetBack(t *testing.T) {
	t.Parallel()
	c := startServiceCluster(t, 0)
	volume, mountPoint, replica := t.TempDir(), t.TempDir(), t.TempDir()
	store := " --store file://" + c.Join("mount/archive")
	run := "archive run --key service.key --json --file-duration 200ms" + store
	c.mountVolume(volume)
	c.requireOutput(run + " --count 1")
	require.NoError(t, os.CopyFS(replica, os.DirFS(volume)))

	archiver := c.startProcess(run)
	archiver.waitForNewFiles(2)
	c.mountVolume(mountPoint)
	archiver.waitForNote("retrying the store")
	require.NoDirExists(t, filepath.Join(mountPoint, "archive"))
	c.mountVolume(volume)
	lastRound := archiver.waitForNewFiles(2)

	c.mountVolume(replica)
	archiver.waitForNote("archiving them again")
	wait.Until(t, func() error {
		_, err := devnettest.RunCommand(c.newCommand(fmt.Sprint("archive verify --through ", lastRound+5, store)), "")
		return err
	})
	wait.Until(t, wait.NewCheck("the removal of archive.refill", func() bool { return !strings.Contains(c.listConsumers(), "archive.refill") }))
	archiver.stopProcess()
}

func TestArchiverKeepsTheRoundsOfAMissingFileUntilTheyAreArchivedAgain(t *testing.T) {
	t.Parallel()
	c, directory := startServiceCluster(t, 0), t.TempDir()
	store := " --store file://" + directory
	run := "archive run --key service.key --json --file-duration 200ms" + store
	removeFile := func(sequence uint64) {
		require.NoError(t, os.Remove(filepath.Join(directory, archive.File{Sequence: sequence}.GetName())))
	}
	c.requireOutput(run + " --count 3")
	removeFile(1)
	c.requireOutput(run + " --count 1")
	require.Contains(t, c.listConsumers(), "archive.refill")
	removeFile(2)
	removeFile(3)
	c.requireFailure(run, "--ignore-head")
	c.requireOutput(run + " --count 3 --ignore-head")
	require.NotContains(t, c.listConsumers(), "archive.refill")
	require.Equal(t, 4, readNumber(t, c.requireOutput("archive verify --json"+store), "file_count"))
}

func TestArchiveStaysEncryptedAfterACrashBeforeItsFirstFile(t *testing.T) {
	t.Parallel()
	c, directory := startServiceCluster(t, 0), t.TempDir()
	identity, err := age.GenerateHybridIdentity()
	require.NoError(t, err)
	run := "archive run --key service.key --store file://" + directory
	first := c.startProcess(run + " --recipient " + identity.Recipient().String())
	wait.Until(t, func() error {
		_, err := os.Stat(filepath.Join(directory, "head.json"))
		return err
	})
	c.requireFailure(run+" --count 1", "no recipient") // A standby must not learn this only at the takeover.
	first.killProcess()
	c.requireFailure(run+" --count 1", "no recipient")
}
