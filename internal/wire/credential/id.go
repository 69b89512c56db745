package credential

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/network"
)

const checksumSize = 4

// ID is the public key of a credential. Credentials are issued offline, so no gateway can tell a wrong
// ID from a real one. The text form therefore ends with a checksum.
type ID network.Identity

func (id ID) computeChecksum() [checksumSize]byte {
	sum := sha256.Sum256(id[:])
	return [checksumSize]byte(sum[:])
}

// String returns the key and the first 4 bytes of its SHA-256, in hexadecimal.
func (id ID) String() string {
	checksum := id.computeChecksum()
	return hex.EncodeToString(append(id[:], checksum[:]...))
}

// MarshalText returns the result of String.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText parses the result of String, and verifies its checksum.
func (id *ID) UnmarshalText(text []byte) error {
	var decoded [len(ID{}) + checksumSize]byte
	if err := network.DecodeHex("credential ID", decoded[:], text); err != nil {
		return err
	}
	parsed := ID(decoded[:])
	if parsed.computeChecksum() != [checksumSize]byte(decoded[len(parsed):]) {
		return fmt.Errorf("credential ID %x is mistyped: its checksum does not match", decoded)
	}
	*id = parsed
	return nil
}
