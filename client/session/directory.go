package session

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/outputfile"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const recoveryAdvice = `find your stored bids with "tuvalo bid list", and use an empty directory with another path`

var errDamaged = errors.New("it is damaged, and may lack client IDs; " + recoveryAdvice)

// lockDirectory creates and locks the directory at path. The lock of datadir is not enough for
// a library, because a second attempt in the same process would release it.
func lockDirectory(path string) (io.Closer, error) {
	if err := outputfile.CreateDirectory(path); err != nil {
		return nil, err
	}
	lock := flock.New(path, flock.SetFlag(os.O_RDONLY))
	isLocked, err := lock.TryLock()
	if err == nil && !isLocked {
		err = errors.New("another session has locked it")
	}
	return lock, err
}

func openDirectory(fileSystem vfs.FS, path string, chain *network.Chain, trader network.Identity) (*datadir.Directory, error) {
	directory, err := datadir.Open(fileSystem, path, chain.MarketID, datadir.RoleTrader, trader)
	switch {
	case errors.Is(err, datadir.ErrWrongOwner):
		return nil, fmt.Errorf("it belongs to another network, market or trader than market %q of network %s and trader %s, or differs in its auction", chain.GetMarketName(), chain.ID, trader)
	case errors.Is(err, datadir.ErrForeign):
		return nil, errors.New("it contains other files and no journal; use an empty directory")
	}
	return directory, err
}

// newSessionID returns an ID below 2^48, for which the gateways keep no number after the close.
func newSessionID() uint64 {
	var id [8]byte
	_, _ = rand.Read(id[2:]) // Read never returns an error.
	return binary.BigEndian.Uint64(id[:])
}

// newJournalID returns a session ID whose high 32 bits are the result of computePathID.
func newJournalID(path string, chain *network.Chain, trader ed25519.PrivateKey) (uint64, error) {
	absolute, err := filepath.Abs(path)
	return uint64(computePathID(absolute, chain, trader))<<32 | newSessionID()&(1<<32-1), err
}

// computePathID returns the ID under which the gateways record every journal that the trader uses at the absolute path for the bids of chain.
func computePathID(absolute string, chain *network.Chain, trader ed25519.PrivateKey) uint32 {
	pathHash := computeShortHash([]byte(absolute))
	hash := digest.New("tuvalo/session-path/v1").AddFixed(trader.Seed()).AddFixed(chain.MarketID[:]).AddFixed(pathHash[:]).Sum()
	return 1<<31 | binary.BigEndian.Uint32(hash[:])
}

// findPathIDs returns the IDs of the existing path, with and without its symbolic links. A link may get another target, and a target another link.
func findPathIDs(path string, chain *network.Chain, trader ed25519.PrivateKey) (pathID, resolvedPathID uint32, _ error) {
	absolute, err := filepath.Abs(path)
	if err != nil {
		return 0, 0, err
	}
	resolved, err := filepath.EvalSymlinks(absolute)
	if err != nil {
		resolved = absolute // A relative path also works below a directory that the process may not search.
	}
	return computePathID(absolute, chain, trader), computePathID(resolved, chain, trader), nil
}

// A sealed bid is readable once its round key is public, and a payload's hash can be searched. So each commit is encrypted
// with its own key, which derives from the trader's private key: salt (32) | AES-256-GCM ciphertext, with a zero nonce.
const saltSize = 32

func newCommitCipher(trader ed25519.PrivateKey, salt []byte) (_ cipher.AEAD, nonce []byte) {
	key := digest.New("tuvalo/session-journal/v1").AddFixed(trader.Seed()).AddFixed(salt).Sum()
	block, _ := aes.NewCipher(key[:]) // The key's size is valid.
	aead, _ := cipher.NewGCM(block)   // AES has the required block size.
	return aead, make([]byte, aead.NonceSize())
}

func encryptCommit(trader ed25519.PrivateKey, plaintext []byte) []byte {
	salt := make([]byte, saltSize)
	_, _ = rand.Read(salt) // Read never returns an error.
	aead, nonce := newCommitCipher(trader, salt)
	return aead.Seal(salt, nonce, plaintext, nil)
}

func decryptCommit(trader ed25519.PrivateKey, commit []byte) ([]byte, error) {
	if len(commit) < saltSize {
		return nil, fmt.Errorf("commit has %d bytes, expected at least %d", len(commit), saltSize)
	}
	aead, nonce := newCommitCipher(trader, commit[:saltSize])
	return aead.Open(nil, nonce, commit[saltSize:], nil)
}
