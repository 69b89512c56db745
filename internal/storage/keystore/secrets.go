package keystore

import (
	"crypto/cipher"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/framelog"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	secretSubdirectory = "secret-shares"
	secretSuffix       = ".share"
	boardSubdirectory  = "boards"
	secretDomain       = "tuvalo/stored-secret-share/v1"
)

// ErrNotFound marks a secret share or a key share that is absent or damaged.
// Both can be derived again.
var ErrNotFound = errors.New("not stored")

// SecretStore holds the keyper's secret share of each epoch, one small file
// each: epoch hash (32) | nonce (12) | ciphertext | tag (16). It is safe for
// concurrent use.
type SecretStore struct {
	BoardStore
	cipher cipher.AEAD
}

// BoardStore holds a node's copies of DKG boards, one file each. It is safe for concurrent use.
type BoardStore struct{ directory *datadir.Directory }

// NewBoardStore returns the board store of directory. The first SaveBoard creates its subdirectory.
func NewBoardStore(directory *datadir.Directory) BoardStore { return BoardStore{directory} }

// OpenSecretStore opens or creates the secret share store of directory.
func OpenSecretStore(directory *datadir.Directory, keys *Keys) (*SecretStore, error) {
	aead, err := newCipher(directory, keys, secretDomain)
	if err == nil {
		err = directory.MakeDirectory(secretSubdirectory)
	}
	if err == nil {
		err = directory.MakeDirectory(boardSubdirectory)
	}
	if err != nil {
		return nil, fmt.Errorf("open secret share store: %w", err)
	}
	return &SecretStore{BoardStore: NewBoardStore(directory), cipher: aead}, nil
}

func getSecretName(epoch network.Epoch) string {
	return fmt.Sprintf("%s/%d%s", secretSubdirectory, epoch, secretSuffix)
}

func computeSecretContext(epoch network.Epoch, epochHash network.Hash) []byte {
	context := digest.New(secretDomain).AddUint64(uint64(epoch)).AddFixed(epochHash[:]).Sum()
	return context[:]
}

// Save encrypts and syncs the secret share of the epoch record with epochHash.
func (s *SecretStore) Save(epoch network.Epoch, epochHash network.Hash, secret []byte) error {
	payload := s.cipher.Seal(epochHash[:], nil, secret, computeSecretContext(epoch, epochHash))
	return s.directory.WriteFile(getSecretName(epoch), payload)
}

// Load returns what Save stored. The error wraps ErrNotFound if the share is
// absent or damaged, and in the second case also datadir.ErrCorrupt.
func (s *SecretStore) Load(epoch network.Epoch) (epochHash network.Hash, secret []byte, err error) {
	if err := s.directory.GetFailure(); err != nil {
		return network.Hash{}, nil, err
	}
	payload, err := s.directory.ReadFile(getSecretName(epoch))
	if err == nil {
		epochHash, secret, err = s.decryptSecret(epoch, payload)
	}
	if datadir.IsLost(err) {
		err = fmt.Errorf("secret share of epoch %d: %w: %w", epoch, ErrNotFound, err)
	}
	return epochHash, secret, err
}

func (s *SecretStore) decryptSecret(epoch network.Epoch, payload []byte) (network.Hash, []byte, error) {
	var epochHash network.Hash
	sealed := payload[copy(epochHash[:], payload):]
	secret, err := s.cipher.Open(nil, nil, sealed, computeSecretContext(epoch, epochHash))
	if err != nil {
		return network.Hash{}, nil, errAuthentication
	}
	return epochHash, secret, nil
}

func getBoardName(epoch network.Epoch) string {
	return fmt.Sprintf("%s/%d", boardSubdirectory, epoch)
}

// SaveBoard syncs the DKG entries of epoch. They are encrypted to each keyper, and are erased with the secret share.
func (s BoardStore) SaveBoard(epoch network.Epoch, board []byte) error {
	return s.directory.WriteFile(getBoardName(epoch), board)
}

// LoadBoard returns what SaveBoard stored, with the errors of datadir.Directory.ReadFile.
func (s BoardStore) LoadBoard(epoch network.Epoch) ([]byte, error) {
	return s.directory.ReadFile(getBoardName(epoch))
}

// EraseBoard durably removes what SaveBoard stored, if anything.
func (s BoardStore) EraseBoard(epoch network.Epoch) error {
	if err := s.directory.RemoveFile(getBoardName(epoch)); err != nil {
		return err
	}
	return s.directory.SyncDirectory(boardSubdirectory)
}

// ListBoards returns the epochs that have a board file, damaged or not, in ascending order.
func (s BoardStore) ListBoards() ([]network.Epoch, error) {
	return s.listEpochs(boardSubdirectory, getBoardName)
}

// Erase durably removes the secret share and the stored key shares of epoch. An
// open KeyShareStore keeps its encrypted copies in memory until Prune.
func (s *SecretStore) Erase(epoch network.Epoch) error {
	// The key shares go first, so that after a crash List still shows the epoch.
	if err := framelog.RemoveStream(s.directory, keyShareSubdirectory, framelog.Stream(epoch)); err != nil {
		return err
	}
	if err := s.directory.RemoveFile(getSecretName(epoch)); err != nil {
		return err
	}
	return s.directory.SyncDirectory(secretSubdirectory)
}

// List returns the epochs that have a file, damaged or not, in ascending order.
func (s *SecretStore) List() ([]network.Epoch, error) {
	return s.listEpochs(secretSubdirectory, getSecretName)
}

func (s BoardStore) listEpochs(subdirectory string, getName func(network.Epoch) string) ([]network.Epoch, error) {
	names, err := s.directory.ListFiles(subdirectory)
	var epochs []network.Epoch
	for _, name := range names {
		number, parseErr := strconv.ParseUint(strings.TrimSuffix(name, path.Ext(name)), 10, 64)
		if epoch := network.Epoch(number); parseErr == nil && getName(epoch) == subdirectory+"/"+name {
			epochs = append(epochs, epoch)
		}
	}
	slices.Sort(epochs)
	return epochs, err
}

// Verify returns the damage in a stopped keyper's secret shares, boards and key shares.
// It checks checksums and layout, needs no keys and decrypts nothing.
func Verify(directory *datadir.Directory) ([]datadir.Damage, error) {
	damage, err := datadir.VerifyFiles(directory, secretSubdirectory)
	if err != nil {
		return damage, err
	}
	boardDamage, err := datadir.VerifyFiles(directory, boardSubdirectory)
	if damage = append(damage, boardDamage...); err != nil {
		return damage, err
	}
	keyShareDamage, err := verifyKeyShares(directory)
	return append(damage, keyShareDamage...), err
}
