package keystore

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
)

// errAuthentication marks a ciphertext whose checksum is valid but whose tag is not.
var errAuthentication = fmt.Errorf("%w: not encrypted under this node's %s", datadir.ErrCorrupt, decryptionFileName)

// newCipher returns AES-256-GCM with random nonces, under a key that is
// specific to the node, the network and domain.
func newCipher(directory *datadir.Directory, keys *Keys, domain string) (cipher.AEAD, error) {
	key, err := hkdf.Key(sha256.New, keys.DecryptionSeed[:], directory.NetworkID[:], domain, 32)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}
