// Package keystore stores a node's secrets: its long-term keys in the key
// directory, and its secret shares and future key shares, encrypted under those
// keys, in the data directory.
//
// Invariants:
//   - A key file is never overwritten, and only its owner may read it.
//   - No secret reaches the data directory unencrypted, or an error message.
//   - A stored key share is returned only for a round that a trigger covers.
//
// Secret shares and key shares are encrypted with AES-256-GCM. Each store's key is the HKDF-SHA-256 of the
// decryption seed, with the network ID as salt and the domain of `stored-secret-share` or `stored-key-share` as info.
// A secret share's associated data is the digest D(stored-secret-share; epoch, epoch hash), and a key share's binds
// its epoch and round.
package keystore

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keyfile"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The files of a key directory.
const (
	IdentityFileName   = "identity.key"
	decryptionFileName = "decryption.key"
)

const (
	decryptionBlockType     = "TUVALO DECRYPTION SEED"
	decryptionFormatVersion = 1
	seedChecksumSize        = 4
)

// Keys are the long-term secrets of one node.
type Keys struct {
	// Identity authenticates the node's connections and signs its messages.
	Identity ed25519.PrivateKey
	// DecryptionSeed derives the key that receives DKG shares and the keys that
	// encrypt the data directory's secrets.
	DecryptionSeed [32]byte
}

// Format prints only the public identity, for every verb.
func (k Keys) Format(state fmt.State, _ rune) {
	if len(k.Identity) != ed25519.PrivateKeySize {
		fmt.Fprint(state, "keys without an identity")
		return
	}
	fmt.Fprintf(state, "keys of %s", network.GetIdentity(k.Identity))
}

// MarshalText keeps the secrets out of structured logs.
func (k Keys) MarshalText() ([]byte, error) { return fmt.Append(nil, k), nil }

// Generate creates new keys in directory, creating it if necessary. If the identity key exists, it changes
// nothing and the error wraps fs.ErrExist. That key is written last, so Generate completes an interrupted call.
func Generate(directory string) (*Keys, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create key directory: %w", err)
	}
	identityPath, decryptionPath := filepath.Join(directory, IdentityFileName), filepath.Join(directory, decryptionFileName)
	if err := keyfile.RemoveIfEmpty(identityPath); err != nil {
		return nil, err
	}
	if _, err := os.Lstat(identityPath); err == nil {
		return nil, fmt.Errorf("create key file %s: %w, and a key is never overwritten", identityPath, fs.ErrExist)
	}
	if err := keyfile.RemoveIfEmpty(decryptionPath); err != nil {
		return nil, err
	}
	keys := new(Keys)
	rand.Read(keys.DecryptionSeed[:])
	err := keyfile.CreatePEM(decryptionPath, decryptionBlockType, encodeSeed(keys.DecryptionSeed))
	if errors.Is(err, fs.ErrExist) {
		keys.DecryptionSeed, err = keyfile.LoadPEM(decryptionPath, decryptionBlockType, parseSeed)
	}
	if err == nil {
		keys.Identity, err = keyfile.Generate(identityPath)
	}
	if err != nil {
		return nil, err
	}
	// The parent may be searchable but not readable, and then cannot be synced.
	if err := datadir.SyncDirectory(vfs.Default, filepath.Join(directory, "..")); err != nil && !errors.Is(err, fs.ErrPermission) {
		return nil, fmt.Errorf("create key directory: %w", err)
	}
	return keys, nil
}

// Load reads the keys that Generate wrote.
func Load(directory string) (*Keys, error) {
	identity, err := keyfile.Load(filepath.Join(directory, IdentityFileName))
	if err != nil {
		return nil, err
	}
	seed, err := keyfile.LoadPEM(filepath.Join(directory, decryptionFileName), decryptionBlockType, parseSeed)
	if err != nil {
		return nil, err
	}
	return &Keys{Identity: identity, DecryptionSeed: seed}, nil
}

// encodeSeed returns: format version (1) | seed (32) | first 4 bytes of their SHA-256.
func encodeSeed(seed [32]byte) []byte {
	body := slices.Concat([]byte{decryptionFormatVersion}, seed[:])
	checksum := sha256.Sum256(body)
	return append(body, checksum[:seedChecksumSize]...)
}

func parseSeed(data []byte) (seed [32]byte, err error) {
	if len(data) > 0 && data[0] != decryptionFormatVersion {
		return seed, fmt.Errorf("format version is %d, expected %d", data[0], decryptionFormatVersion)
	}
	if expectedSize := 1 + len(seed) + seedChecksumSize; len(data) != expectedSize {
		return seed, fmt.Errorf("the key has %d bytes, expected %d; restore the file from a backup", len(data), expectedSize)
	}
	if !bytes.Equal(data, encodeSeed([32]byte(data[1:]))) {
		return seed, errors.New("checksum mismatch; restore the file from a backup")
	}
	return [32]byte(data[1:]), nil
}
