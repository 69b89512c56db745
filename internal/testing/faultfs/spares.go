package faultfs

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
)

// sparePool reuses the files of the undo journal. To allocate an inode, ext4 without a journal examines each recently
// deleted one, so a new file for every record cost a third of the nodes' CPU time. It requires FS.mutex.
type sparePool struct {
	directory string
	// The spare files are named by the numbers below count.
	count int
}

func getSparePath(journalPath string) string { return journalPath + "-spares" }

func removeJournal(journalPath string) error {
	return errors.Join(os.RemoveAll(journalPath), os.RemoveAll(getSparePath(journalPath)))
}

func (p *sparePool) getPath(index int) string { return filepath.Join(p.directory, strconv.Itoa(index)) }

// createFile returns an open file at path that starts with prefix. Bytes of an earlier use may follow.
// The file gets its name only once it holds prefix, so the process may die at any time.
func (p *sparePool) createFile(path string, prefix []byte) (*os.File, error) {
	p.count = max(p.count-1, 0)
	file, err := os.OpenFile(p.getPath(p.count), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if _, err = file.Write(prefix); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// writeFile is createFile for a file that is not written again.
func (p *sparePool) writeFile(path string, prefix []byte) error {
	file, err := p.createFile(path, prefix)
	if err != nil {
		return err
	}
	return file.Close()
}

// releaseFile takes back a result of createFile or writeFile.
func (p *sparePool) releaseFile(path string) error {
	err := os.Rename(path, p.getPath(p.count))
	if err == nil {
		p.count++
	}
	return err
}
