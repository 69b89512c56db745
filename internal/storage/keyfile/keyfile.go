// Package keyfile reads and writes private keys as PEM files. A key file is
// synced when it is created, never overwritten, and refused if other users may
// access it. The package imports no storage code, because the Go SDK links it.
package keyfile

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

const (
	privateKeyBlockType = "PRIVATE KEY"
	maxKeyFileSize      = 64 << 10
)

// ErrOtherBlockType marks a PEM file of another kind than was asked for.
var ErrOtherBlockType = errors.New("wrong kind of file")

// Generate writes a new Ed25519 key to path as PEM-encoded PKCS #8, with
// mode 0600. If path exists, it changes nothing and the error wraps fs.ErrExist.
func Generate(path string) (ed25519.PrivateKey, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, fmt.Errorf("generate key: %w", err)
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, fmt.Errorf("encode key: %w", err)
	}
	if err := CreatePEM(path, privateKeyBlockType, encoded); err != nil {
		return nil, err
	}
	return key, nil
}

// Load reads a PEM-encoded PKCS #8 Ed25519 key that only its owner may access.
func Load(path string) (ed25519.PrivateKey, error) {
	return LoadPEM(path, privateKeyBlockType, parsePrivateKey)
}

func parsePrivateKey(encoded []byte) (ed25519.PrivateKey, error) {
	parsed, err := x509.ParsePKCS8PrivateKey(encoded)
	if err != nil {
		return nil, errors.New("the PEM block is not a valid PKCS #8 private key")
	}
	key, isEd25519 := parsed.(ed25519.PrivateKey)
	if !isEd25519 {
		return nil, fmt.Errorf("the key has type %T, expected an Ed25519 key", parsed)
	}
	return key, nil
}

// CreatePEM writes contents to a new file as one PEM block, with mode 0600.
func CreatePEM(path, blockType string, contents []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("create key file %s: %w, and a key is never overwritten", path, fs.ErrExist)
	}
	if err != nil {
		return fmt.Errorf("create key file: %w", err)
	}
	err = errors.Join(pem.Encode(file, &pem.Block{Type: blockType, Bytes: contents}), file.Sync(), file.Close())
	if err == nil {
		err = syncDirectory(filepath.Dir(path))
	}
	if err != nil {
		// Nobody has seen the key, and a partial file would block a retry.
		return errors.Join(fmt.Errorf("create key file: %w", err), os.Remove(path))
	}
	return nil
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// LoadPEM returns the result of parse on the one PEM block of a file that only its owner may access.
func LoadPEM[Key any](path, blockType string, parse func([]byte) (Key, error)) (Key, error) {
	var zero Key
	file, err := os.Open(path)
	if err != nil {
		return zero, fmt.Errorf("load key file: %w", err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return zero, fmt.Errorf("load key file: %w", err)
	}
	text, err := io.ReadAll(io.LimitReader(file, maxKeyFileSize+1))
	if err != nil {
		return zero, fmt.Errorf("load key file: %w", err)
	}
	contents, err := DecodePEM(text, blockType)
	if err != nil {
		return zero, fmt.Errorf("load key file %s: %w", path, err)
	}
	key, err := parse(contents)
	if err != nil {
		return zero, fmt.Errorf("load key file %s: %w", path, err)
	}
	// The mode is checked last, so that a file of the wrong kind is reported as such.
	if err := checkAccess(info.Mode().Perm(), isOwnedByRoot(info)); err != nil {
		return zero, fmt.Errorf("load key file %s: %w", path, err)
	}
	return key, nil
}

// checkAccess lets the group read a key only if root owns it. That is how an administrator, or Kubernetes,
// gives a service a key which the service cannot change.
func checkAccess(mode fs.FileMode, isRootOwner bool) error {
	forbidden := fs.FileMode(0o077)
	if isRootOwner {
		forbidden = 0o037
	}
	if mode&forbidden != 0 {
		return fmt.Errorf("mode %04o gives other users access; run chmod 600 on it, or chmod 440 if root owns it", mode)
	}
	return nil
}

// DecodePEM returns the contents of the one PEM block of text. It accepts a byte
// order mark, any line ending, indentation and blank lines.
func DecodePEM(text []byte, blockType string) ([]byte, error) {
	switch {
	case len(text) > maxKeyFileSize:
		return nil, fmt.Errorf("the file is larger than %d bytes, so it is not a key file", maxKeyFileSize)
	case len(bytes.TrimSpace(text)) == 0:
		return nil, errors.New("the file is empty")
	case bytes.HasPrefix(text, []byte{0xff, 0xfe}), bytes.HasPrefix(text, []byte{0xfe, 0xff}):
		return nil, errors.New("the file is UTF-16; save it as UTF-8")
	}
	var normalized []byte
	isLineBreak := func(character rune) bool { return character == '\r' || character == '\n' }
	for line := range bytes.FieldsFuncSeq(bytes.TrimPrefix(text, []byte("\ufeff")), isLineBreak) {
		normalized = append(append(normalized, bytes.TrimSpace(line)...), '\n')
	}
	block, rest := pem.Decode(normalized)
	if block == nil {
		return nil, fmt.Errorf("no complete PEM block; expected -----BEGIN %s-----", blockType)
	}
	if block.Type != blockType {
		return nil, fmt.Errorf("%w: the PEM block has type %.64q, expected %q", ErrOtherBlockType, block.Type, blockType)
	}
	if second, _ := pem.Decode(rest); second != nil {
		return nil, errors.New("the file has more than one PEM block, expected one key")
	}
	return block.Bytes, nil
}
