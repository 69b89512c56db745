package segment

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path"
	"regexp"
	"strings"
	"syscall"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// quarantine keeps rounds that may have bids of a superseded history, in directories of one file per round.
// Nothing serves them. They are evidence for a dispute, and expire as usual.
type quarantine struct {
	files *fileSet
	log   *slog.Logger
}

// formatForkSuffix ends the name of a directory with the quarantined rounds of a fork.
func formatForkSuffix(forkID uint64) string { return fmt.Sprintf("-fork-%016x", forkID) }

var quarantinePattern = regexp.MustCompile(`^superseded-[0-9a-f]{16}(-fork-[0-9a-f]{16})?$`)

func (q quarantine) newDirectoryName(suffix string) string {
	return q.files.getName(fmt.Sprintf("superseded-%016x%s", rand.Uint64(), suffix))
}

// listDirectories returns the names, in the data directory, of the directories that end in suffix.
func (q quarantine) listDirectories(suffix string) (found []string, _ error) {
	names, err := q.files.listSetAside("")
	for _, name := range names {
		if quarantinePattern.MatchString(path.Base(name)) && strings.HasSuffix(name, suffix) {
			found = append(found, name)
		}
	}
	return found, err
}

// moveRounds moves the selected rounds, which are of the fork forkID, to a new directory. It requires the store's syncMutex.
func (q quarantine) moveRounds(forkID uint64, isSelected func(ID) bool) error {
	files, directory, name := q.files, q.files.directory, q.newDirectoryName(formatForkSuffix(forkID))
	q.log.Warn("this gateway may have bids that the rebuilt group lacks; setting their rounds aside", "directory", directory.Join(name))
	selected, err := files.listSegments(isSelected)
	if err := errors.Join(err, directory.MakeDirectory(name), files.syncFiles(0)); err != nil {
		return err
	}
	for round := range selected.Bids.All() {
		if _, readErr, err := files.moveRound(GetBidsID(round), name); err != nil {
			return err
		} else if readErr != nil {
			q.log.Warn("a round is set aside without its unreadable bytes, which stay in its pack", "round", round, "error", readErr)
		}
	}
	return errors.Join(directory.SyncDirectory(name), files.packs.Sync(), directory.SyncDirectory(files.getName(bidsDirectory)))
}

// copyRounds copies the selected rounds to a new directory, and calls handleFailure for each that it cannot copy.
func (q quarantine) copyRounds(isSelected func(ID) bool, handleFailure func(id ID, subdirectory string, cause error) error) error {
	files, directory, name := q.files, q.files.directory, q.newDirectoryName("")
	selected, err := files.listSegments(isSelected)
	for round := range selected.Bids.All() {
		q.log.Warn("this gateway may have bids that the rebuilt group lacks; copying their round", "path", directory.Join(name, formatRound(round)))
		if err := directory.MakeDirectory(name); err != nil {
			return err
		}
		readErr, err := files.copyRound(GetBidsID(round), name)
		if err == nil && readErr != nil {
			err = handleFailure(GetBidsID(round), name, readErr)
		}
		if err != nil {
			return err
		}
	}
	return err
}

// restoreRounds undoes moveRounds for the directories names.
func (q quarantine) restoreRounds(names []string) error {
	files, directory := q.files, q.files.directory
	for _, name := range names {
		q.log.Warn("the rebuilt group is gone; restoring the rounds that were set aside", "directory", directory.Join(name))
		rounds, err := files.listRounds(name)
		for _, round := range rounds {
			err = errors.Join(err, q.restoreFile(path.Join(name, formatRound(round)), files.getFileName(GetBidsID(round))))
		}
		if err := errors.Join(err, directory.SyncDirectory(files.getName(bidsDirectory)), directory.SyncDirectory(name)); err != nil {
			return directory.RecordFailure(err)
		}
		_ = directory.FS.Remove(directory.Join(name)) // It stays if an operator has put a file there.
	}
	return nil
}

// restoreFile renames name to target, or copies it if the bids are on another volume. After a crash it can be repeated.
func (q quarantine) restoreFile(name, target string) error {
	directory := q.files.directory
	if err := directory.FS.Rename(directory.Join(name), directory.Join(target)); !errors.Is(err, syscall.EXDEV) {
		return err
	}
	if err := directory.FS.Remove(directory.Join(target)); err != nil && !errors.Is(err, datadir.ErrNotFound) {
		return err
	}
	source, err := directory.FS.Open(directory.Join(name))
	if err != nil {
		return err
	}
	defer source.Close()
	info, err := source.Stat()
	if err != nil {
		return err
	}
	readErr, err := q.files.copyFile(source, uint64(info.Size()), target)
	if err != nil {
		return err
	}
	if readErr == nil {
		return directory.FS.Remove(directory.Join(name))
	}
	// The read error may pass, so the file stays, in a directory that is never restored.
	kept := q.newDirectoryName("")
	q.log.Warn("a round is restored without its unreadable bytes", "original", directory.Join(kept, path.Base(name)), "error", readErr)
	return errors.Join(directory.MakeDirectory(kept), directory.FS.Rename(directory.Join(name), directory.Join(kept, path.Base(name))), directory.SyncDirectory(kept))
}

// removeRounds deletes the expired rounds. Operators handle these directories, so an error does not stop it.
func (q quarantine) removeRounds(isExpired func(network.Round) bool) {
	directory := q.files.directory
	names, err := q.listDirectories("")
	for _, name := range names {
		rounds, listErr := q.files.listRounds(name)
		err = cmp.Or(err, listErr)
		for _, round := range rounds {
			if isExpired(round) {
				err = cmp.Or(err, directory.FS.Remove(directory.Join(name, formatRound(round))))
			}
		}
	}
	if err != nil {
		q.log.Warn("cannot delete expired rounds from a superseded directory", "error", err)
	}
}
