package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/outputfile"
)

// Store holds objects under names with slashes. A write is atomic, and durable once it returns.
type Store interface {
	// Create fails with fs.ErrExist if name exists.
	Create(ctx context.Context, name string, data []byte) error
	Replace(ctx context.Context, name string, data []byte) error
	// ReadRange returns up to size bytes from offset, and the size of the object. It fails with fs.ErrNotExist if there is none.
	ReadRange(ctx context.Context, name string, offset, size int64) (data []byte, objectSize int64, err error)
	// ListNames calls visit for each object, in any order.
	ListNames(ctx context.Context, visit func(name string)) error
}

// objectRemover is a Store from which a writer can withdraw a file; see Writer.withdrawFile.
type objectRemover interface {
	removeObject(ctx context.Context, name string) error
}

// errUserName replaces an error that would quote a URL with its password.
var errUserName = errors.New("has a user name; give S3 credentials in the environment or in the AWS credentials file")

// OpenStore returns the store at file:///DIRECTORY or s3://BUCKET/PREFIX?endpoint=URL&region=NAME. It does no I/O.
func OpenStore(location string) (Store, error) {
	const forms = "expected file:///ABSOLUTE/DIRECTORY or s3://BUCKET/PREFIX"
	parsed, err := url.Parse(location)
	switch {
	case err != nil:
		return nil, fmt.Errorf("store URL: %w; %s", errors.Unwrap(err), forms) // The URL may hold a password.
	case parsed.User != nil:
		return nil, fmt.Errorf("store URL %w", errUserName)
	case parsed.Scheme == "s3" && parsed.Host != "" && parsed.Fragment == "":
		return openBucket(parsed)
	case parsed.Scheme == "file" && parsed.Host == "" && filepath.IsAbs(parsed.Path) && parsed.RawQuery == "" && parsed.Fragment == "":
		return directoryStore(filepath.Clean(parsed.Path)), nil
	}
	return nil, fmt.Errorf("store URL is %.200q, %s", location, forms)
}

// directoryStore is an absolute path.
type directoryStore string

const filePermissions, directoryPermissions = 0o600, 0o700

// preparePath creates the directory of name, but not the root, whose absence may be that of its volume.
func (d directoryStore) preparePath(name string, data []byte) (path string, write func(io.Writer) error, err error) {
	path = filepath.Join(string(d), name)
	if directory := filepath.Dir(path); directory != string(d) {
		// The sync also covers a directory whose creator has crashed before it.
		if err = os.Mkdir(directory, directoryPermissions); err == nil || errors.Is(err, fs.ErrExist) {
			err = datadir.SyncDirectory(vfs.Default, string(d))
		}
	}
	return path, func(output io.Writer) error {
		_, err := output.Write(data)
		return err
	}, err
}

func (d directoryStore) Create(ctx context.Context, name string, data []byte) error {
	if name == headName { // It starts an archive.
		if err := outputfile.CreateDirectory(string(d)); err != nil {
			return err
		}
	}
	path, write, err := d.preparePath(name, data)
	if err != nil {
		return err
	}
	return outputfile.Create(ctx, path, filePermissions, write)
}

func (d directoryStore) Replace(_ context.Context, name string, data []byte) error {
	path, write, err := d.preparePath(name, data)
	if err != nil {
		return err
	}
	return outputfile.Replace(path, filePermissions, write)
}

func (d directoryStore) removeObject(_ context.Context, name string) error {
	return os.Remove(filepath.Join(string(d), name))
}

func (d directoryStore) ReadRange(_ context.Context, name string, offset, size int64) ([]byte, int64, error) {
	file, err := os.Open(filepath.Join(string(d), name))
	if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, 0, err
	}
	data := make([]byte, max(min(size, info.Size()-offset), 0))
	_, err = file.ReadAt(data, offset)
	return data, info.Size(), err
}

func (d directoryStore) ListNames(ctx context.Context, visit func(string)) error {
	return fs.WalkDir(os.DirFS(string(d)), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case name == "." && errors.Is(err, fs.ErrNotExist):
			return nil
		case err != nil:
			return fmt.Errorf("list %s: %w", d, err)
		case !entry.IsDir():
			visit(name)
		case name != "." && strings.Trim(name, "0123456789") != "":
			return fs.SkipDir // Such as lost+found, which only root can read.
		}
		return ctx.Err()
	})
}
