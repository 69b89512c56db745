package datadir

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A small file is an envelope:
//
//	"TUVF" | format version (4) | payload | CRC-32C (4)
//
// The checksum covers the binding, the file's name and all preceding bytes.
// Later format versions keep this envelope, so that a newer file is told from
// a damaged one.
const (
	envelopeMagic      = "TUVF"
	envelopeHeaderSize = 8
	checksumSize       = 4
	temporaryInfix     = ".tmp-"

	// FormatVersion is the version of every file that this version writes.
	FormatVersion = 1
	// MaxDirectoryFormat is the highest argument of RequireFormat, which only the binding's envelope holds.
	MaxDirectoryFormat = 6
	// MaxFileSize bounds the payload of WriteFile and the result of ReadRawFile.
	MaxFileSize = 256 << 20
)

// IsLost reports whether err means that stored data is absent or damaged, so
// that the caller recomputes it or fetches it from peers.
func IsLost(err error) bool { return errors.Is(err, ErrNotFound) || errors.Is(err, ErrCorrupt) }

// ClassifyReadError marks an unreadable sector (EIO) as ErrCorrupt.
func ClassifyReadError(err error) error {
	if errors.Is(err, syscall.EIO) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

func encodeEnvelope(seed uint32, name string, payload []byte) []byte {
	return encodeVersionedEnvelope(FormatVersion, seed, name, payload)
}

func encodeVersionedEnvelope(version, seed uint32, name string, payload []byte) []byte {
	data := make([]byte, 0, envelopeHeaderSize+len(payload)+checksumSize)
	data = binary.BigEndian.AppendUint32(append(data, envelopeMagic...), version)
	data = append(data, payload...)
	return binary.BigEndian.AppendUint32(data, extendChecksum(seed, []byte(path.Clean(name)), data))
}

func parseEnvelope(seed uint32, name string, data []byte) ([]byte, error) {
	if len(data) < envelopeHeaderSize+checksumSize || !bytes.HasPrefix(data, []byte(envelopeMagic)) {
		return nil, fmt.Errorf("%w: no valid header in %d bytes", ErrCorrupt, len(data))
	}
	body := data[:len(data)-checksumSize]
	if binary.BigEndian.Uint32(data[len(body):]) != extendChecksum(seed, []byte(path.Clean(name)), body) {
		return nil, fmt.Errorf("%w: checksum mismatch", ErrCorrupt)
	}
	if version := binary.BigEndian.Uint32(body[len(envelopeMagic):]); version == 0 || version > MaxDirectoryFormat {
		return nil, fmt.Errorf("%w: format version %d, but this version reads up to version %d", ErrNewerFormat, version, MaxDirectoryFormat)
	}
	return body[envelopeHeaderSize:], nil
}

// CheckFormatVersion checks the version of data whose checksum is valid.
func CheckFormatVersion(version uint32) error {
	if version != FormatVersion {
		return fmt.Errorf("%w: format version %d, but this version reads version %d", ErrNewerFormat, version, FormatVersion)
	}
	return nil
}

// WriteFile replaces a file atomically and durably, with two fsyncs. It
// creates the file's subdirectory if necessary.
func (d *Directory) WriteFile(name string, payload []byte) error {
	if len(payload) > MaxFileSize-envelopeHeaderSize-checksumSize {
		return fmt.Errorf("write %s: payload of %d bytes exceeds the file size limit of %d", name, len(payload), MaxFileSize)
	}
	if err := d.MakeDirectory(path.Dir(name)); err != nil {
		return err
	}
	if err := d.replaceFile(name, encodeEnvelope(d.checksumSeed, name, payload)); err != nil {
		return d.RecordFailure(fmt.Errorf("write %s: %w", name, err))
	}
	return d.SyncDirectory(path.Dir(name))
}

// OverwriteFile writes over the result of a WriteFile with a payload of the same size, durably and with one fdatasync.
// It is not atomic: after a crash during the call, ReadFile may fail with ErrCorrupt.
func (d *Directory) OverwriteFile(name string, payload []byte) error {
	return d.ModifyFile(name, func(file vfs.File) error {
		if _, err := WriteOverDamage(file, encodeEnvelope(d.checksumSeed, name, payload), 0); err != nil {
			return err
		}
		return file.SyncData()
	})
}

func (d *Directory) replaceFile(name string, data []byte) error {
	temporaryPath := d.Join(fmt.Sprint(name, temporaryInfix, d.temporaryCount.Add(1)))
	file, err := d.FS.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		if IsOutOfSpace(err) {
			// The caller may try again. If this fails too, the next start removes the file.
			_ = d.FS.Remove(temporaryPath)
		}
		return err
	}
	return d.FS.Rename(temporaryPath, d.Join(name))
}

// ModifyFile opens or creates a file for modify, and records any error as a failure.
func (d *Directory) ModifyFile(name string, modify func(vfs.File) error) error {
	if err := d.GetFailure(); err != nil {
		return err
	}
	handle, err := d.FS.OpenReadWrite(d.Join(name), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(modify(handle), handle.Close())
	}
	if err != nil {
		return d.RecordFailure(fmt.Errorf("write %s: %w", name, err))
	}
	return nil
}

// ReadFile returns the payload of the last WriteFile. IsLost is true of the
// error if the file is absent (ErrNotFound) or damaged (ErrCorrupt).
func (d *Directory) ReadFile(name string) ([]byte, error) {
	payload, _, err := d.readEnvelope(name, d.checksumSeed)
	return payload, err
}

func (d *Directory) readEnvelope(name string, seed uint32) (payload []byte, version uint32, _ error) {
	data, err := d.ReadRawFile(name)
	if err != nil {
		return nil, 0, err
	}
	if payload, err = parseEnvelope(seed, name, data); err != nil {
		return nil, 0, fmt.Errorf("read %s: %w", name, err)
	}
	return payload, binary.BigEndian.Uint32(data[len(envelopeMagic):]), nil
}

// ReadRawFile returns all bytes of a file without interpreting them.
func (d *Directory) ReadRawFile(name string) ([]byte, error) {
	file, err := d.FS.Open(d.Join(name))
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", name, ClassifyReadError(err))
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, MaxFileSize+1))
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", name, ClassifyReadError(err))
	}
	if len(data) > MaxFileSize {
		return nil, fmt.Errorf("read %s: %w: larger than %d bytes", name, ErrCorrupt, MaxFileSize)
	}
	return data, nil
}

// RemoveFile removes a file if it exists. The removal is durable after the
// next SyncDirectory or WriteFile in the same subdirectory.
func (d *Directory) RemoveFile(name string) error {
	if err := d.GetFailure(); err != nil {
		return err
	}
	if err := d.FS.Remove(d.Join(name)); err != nil && !errors.Is(err, ErrNotFound) {
		return d.RecordFailure(fmt.Errorf("remove %s: %w", name, err))
	}
	return nil
}

// ListFiles returns the sorted names in a subdirectory, without temporary
// files. An absent subdirectory is empty.
func (d *Directory) ListFiles(subdirectory string) ([]string, error) {
	names, err := d.FS.List(d.Join(subdirectory))
	if err != nil && !errors.Is(err, ErrNotFound) {
		return nil, fmt.Errorf("list %s: %w", subdirectory, err)
	}
	slices.Sort(names)
	return slices.DeleteFunc(names, isTemporary), nil
}

func isTemporary(name string) bool { return strings.Contains(name, temporaryInfix) }

// MakeDirectory creates a subdirectory durably. If it exists, the first call
// removes its temporary files and syncs it, because a killed process may have
// left entries that are visible but not durable.
func (d *Directory) MakeDirectory(name string) error {
	if err := d.GetFailure(); err != nil {
		return err
	}
	if _, found := d.prepared.Load(path.Clean(name)); found {
		return nil
	}
	d.prepareMutex.Lock()
	defer d.prepareMutex.Unlock()
	if _, found := d.prepared.Load(path.Clean(name)); found {
		return nil
	}
	if err := d.prepareDirectory(d.Join(name)); err != nil {
		return d.RecordFailure(fmt.Errorf("prepare directory %s: %w", name, err))
	}
	d.prepared.Store(path.Clean(name), struct{}{})
	return nil
}

func (d *Directory) prepareDirectory(fullPath string) error {
	names, err := d.FS.List(fullPath)
	if errors.Is(err, ErrNotFound) {
		return d.createDirectories(fullPath)
	}
	if err != nil || len(names) == 0 {
		return err
	}
	for _, name := range names {
		if !isTemporary(name) {
			continue
		}
		temporaryPath := d.FS.PathJoin(fullPath, name)
		if info, err := d.FS.Stat(temporaryPath); err == nil && info.IsDir() {
			continue // It belongs to another program.
		}
		if err := d.FS.Remove(temporaryPath); err != nil {
			return err
		}
	}
	return SyncDirectory(d.FS, fullPath)
}

// createDirectories creates fullPath and its missing ancestors, and syncs the parent of each.
func (d *Directory) createDirectories(fullPath string) error {
	info, err := d.FS.Stat(fullPath)
	if err == nil && !info.IsDir() {
		return fmt.Errorf("%s is a file, not a directory", fullPath)
	}
	parent := d.FS.PathDir(fullPath)
	if !errors.Is(err, ErrNotFound) || parent == fullPath {
		return err
	}
	if err := d.createDirectories(parent); err != nil {
		return err
	}
	if err := d.FS.MkdirAll(fullPath, 0o700); err != nil {
		return err
	}
	return SyncDirectory(d.FS, parent)
}

// SyncDirectory makes the creations, renames and removals in a subdirectory durable.
func (d *Directory) SyncDirectory(name string) error {
	if err := d.GetFailure(); err != nil {
		return err
	}
	if err := SyncDirectory(d.FS, d.Join(name)); err != nil {
		return d.RecordFailure(fmt.Errorf("sync directory %s: %w", name, err))
	}
	return nil
}

// SyncDirectory makes the creations, renames and removals in any directory of fileSystem durable.
func SyncDirectory(fileSystem vfs.FS, fullPath string) error {
	directory, err := fileSystem.OpenDir(fullPath)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
