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
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/client/archive"
	"github.com/tuvalo-exchange/tuvalo/internal/cli"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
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
	// Without the file before it, the archiver cannot tell where the missing one begins.
	repairFile := overwriteArchiveFile(t, directory, 0, 2)
	archiver := c.startProcess(run + " --count 1")
	require.NoError(t, archiver.Wait(), archiver.readOutput("stderr"))
	require.Contains(t, archiver.readOutput("stderr"), "may have the only copy")
	repairFile()
	require.Contains(t, c.listConsumers(), "archive.refill")
	removeFile(2)
	removeFile(3)
	c.requireFailure(run, "--ignore-head")
	c.requireOutput(run + " --count 3 --ignore-head")
	require.NotContains(t, c.listConsumers(), "archive.refill")
	require.Equal(t, 4, readNumber(t, c.requireOutput("archive verify --json"+store), "file_count"))
}

func flipArchiveBit(t *testing.T, directory string, sequence uint64) (undo func()) {
	path := filepath.Join(directory, archive.File{Sequence: sequence}.GetName())
	flipBit := func() { require.NoError(t, faultfs.FlipBit(vfs.Default, path, 500)) }
	flipBit()
	return flipBit
}

// overwriteArchiveFile gives a file the intact contents of another, which the archiver does not replace.
func overwriteArchiveFile(t *testing.T, directory string, sequence, sourceSequence uint64) (undo func()) {
	path := filepath.Join(directory, archive.File{Sequence: sequence}.GetName())
	original, originalErr := os.ReadFile(path)
	source, sourceErr := os.ReadFile(filepath.Join(directory, archive.File{Sequence: sourceSequence}.GetName()))
	require.NoError(t, errors.Join(originalErr, sourceErr, os.WriteFile(path, source, 0o600)))
	return func() { require.NoError(t, os.WriteFile(path, original, 0o600)) }
}

func TestArchiverWritesAMissingFileAgain(t *testing.T) {
	t.Parallel()
	c, ctx, directory := startServiceCluster(t, 0), devnettest.NewContext(t), t.TempDir()
	connection, exchange := devnettest.Connect(t, c.Cluster)
	require.NoError(t, exchange.PrepareAuctions(ctx))
	closingRound, err := connection.FindRoundAfter(ctx, 110)
	require.NoError(t, err)
	created, err := exchange.CreateAuction(ctx, "bridge", client.AuctionOptions{ClosingRound: closingRound})
	require.NoError(t, err)
	sealed, err := created.Seal(ctx, c.TraderKey, []byte("for the bridge"))
	require.NoError(t, err)
	_, err = connection.Submit(ctx, sealed)
	require.NoError(t, err)
	store := " --store file://" + directory
	run := "archive run --key service.key --json --file-duration 1ns" + store
	c.requireOutput(fmt.Sprint(run, " --count 3 --from ", created.OpeningRound-1))
	query := fmt.Sprint("archive query --json --trader ", network.GetIdentity(c.TraderKey), store)
	expected := string(c.requireOutput(query))
	require.Contains(t, expected, `"auction":"bridge"`)

	// The substitute must not list an auction that its successor has not seen.
	_, err = exchange.CreateAuction(ctx, "later", client.AuctionOptions{ClosingRound: closingRound + 5000})
	require.NoError(t, err)
	require.NoError(t, os.Remove(filepath.Join(directory, archive.File{Sequence: 1}.GetName())))
	c.requireOutput(run + " --count 1")
	require.Equal(t, expected, string(c.requireOutput(query)))
	require.Contains(t, string(c.requireOutput("archive verify --json"+store)), `"substitutes":[1]`)
	require.NotContains(t, c.listConsumers(), "archive.refill")
}

func TestRunningArchiverHoldsTheRoundsOfFilesThatItCannotWriteAgain(t *testing.T) {
	t.Parallel()
	const lostCount = 17 // One more than a refill writes.
	c, ctx, directory := startServiceCluster(t, 0), devnettest.NewContext(t), t.TempDir()
	connection, exchange := devnettest.Connect(t, c.Cluster)
	c.requireOutput(fmt.Sprint("archive run --key service.key --file-duration 1ns --count ", lostCount+2, " --store file://", directory))
	store, err := archive.OpenStore("file://" + directory)
	require.NoError(t, err)
	getCredential := func() client.Credential { return client.Credential{Key: c.ExchangeKey} }
	refill := cli.NewPeriodicRefill(ctx, connection, exchange, store, archive.WriterOptions{GetCredential: getCredential, GetChain: connection.GetChain})
	refill()
	require.NotContains(t, c.listConsumers(), "archive.refill")

	getPath := func(sequence uint64) string {
		return filepath.Join(directory, archive.File{Sequence: sequence}.GetName())
	}
	backup := filepath.Join(t.TempDir(), "backup")
	for sequence := range uint64(lostCount) {
		require.NoError(t, os.Rename(getPath(sequence+1), backup))
	}
	refill()
	require.Contains(t, c.listConsumers(), "archive.refill")
	knownbug.ExpectFailure(t, "over 16 missing files in a row are not written again", func(t require.TestingT) { require.FileExists(t, getPath(1)) })

	require.NoError(t, os.Rename(backup, getPath(lostCount)))
	refill()
	require.NotContains(t, c.listConsumers(), "archive.refill")
	c.requireOutput("archive verify --files-only --store file://" + directory)
}

func TestArchiverStartsOnADamagedLastFile(t *testing.T) {
	t.Parallel()
	c, directory := startServiceCluster(t, 0), t.TempDir()
	store := " --store file://" + directory
	run := "archive run --key service.key --json --file-duration 1ns" + store
	c.requireOutput(run + " --count 2")
	repairFile := flipArchiveBit(t, directory, 1)
	require.Equal(t, 2, readNumber(t, c.requireOutput(run+" --count 1"), "sequence"))
	require.Contains(t, c.listConsumers(), "archive.refill")
	c.requireFailure("archive verify"+store, "damaged")
	repairFile()
	require.Equal(t, 3, readNumber(t, c.requireOutput("archive verify --json"+store), "file_count"))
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

func TestEveryStartHoldsTheRoundsOfADamagedFileUntilItIsRepaired(t *testing.T) {
	t.Parallel()
	c, directory := startServiceCluster(t, 0), t.TempDir()
	run := "archive run --key service.key --file-duration 1ns --store file://" + directory
	c.requireOutput(run + " --count 3")
	repairFile := overwriteArchiveFile(t, directory, 1, 0)
	for range 2 {
		c.requireOutput(run + " --count 1")
		require.Contains(t, c.listConsumers(), "archive.refill")
	}
	repairFile()
	c.requireOutput(run + " --count 1")
	require.NotContains(t, c.listConsumers(), "archive.refill")
}

func TestArchiverWritesADamagedFileAgainAndKeepsItsBytes(t *testing.T) {
	t.Parallel()
	c, directory := startServiceCluster(t, 0), t.TempDir()
	store := " --store file://" + directory
	run := "archive run --key service.key --file-duration 1ns" + store
	c.requireOutput(run + " --count 3")
	earlierHead, err := os.ReadFile(filepath.Join(directory, "head.json"))
	require.NoError(t, err)
	c.requireOutput(run + " --count 1")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "head.json"), earlierHead, 0o600))
	for _, sequence := range []uint64{3, 1} {
		flipArchiveBit(t, directory, sequence)
		c.requireOutput(run + " --count 1")
		c.requireOutput("archive verify" + store)
		require.NotContains(t, c.listConsumers(), "archive.refill")
		copies, err := filepath.Glob(filepath.Join(directory, archive.File{Sequence: sequence}.GetName()+".damaged-*"))
		require.NoError(t, err)
		require.Len(t, copies, 1)
	}
}

func TestArchiverThatExitsForLostFilesHoldsTheirRounds(t *testing.T) {
	t.Parallel()
	c, directory := startServiceCluster(t, 0), t.TempDir()
	run := "archive run --key service.key --file-duration 1ns --count 2 --store file://"
	c.requireOutput(run + directory)
	c.requireFailure(run+t.TempDir(), "the store is empty")
	require.Contains(t, c.listConsumers(), "archive.refill")
	c.requireOutput(run + directory)
	require.NotContains(t, c.listConsumers(), "archive.refill")

	require.NoError(t, os.Remove(filepath.Join(directory, archive.File{Sequence: 3}.GetName())))
	c.requireFailure(run+directory+" --consumer other", "--ignore-head")
	require.NotContains(t, c.listConsumers(), "other")
	c.requireFailure(run+directory, "--ignore-head")
	require.Contains(t, c.listConsumers(), "archive.refill")
	c.requireOutput(run + directory + " --ignore-head")
	require.NotContains(t, c.listConsumers(), "archive.refill")
}
