package bid

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Target is a round with the epoch that will open it, or a closing round of an auction.
type Target struct {
	NetworkID network.Hash
	Round     network.Round
	Epoch     network.Epoch
	EpochHash network.Hash
	PublicKey network.G1
	// IsAuction makes Epoch the auction's number, EpochHash its identity and PublicKey its long-term key.
	IsAuction bool
}

// NewAuctionTarget returns the target for one closing round of the auction that has number, identity and publicKey.
func NewAuctionTarget(networkID network.Hash, number uint64, identity network.Hash, publicKey network.G1, closingRound network.Round) Target {
	return Target{NetworkID: networkID, Round: closingRound, Epoch: network.Epoch(number), EpochHash: identity, PublicKey: publicKey, IsAuction: true}
}

// hashMessage returns the message whose signature opens the target's bids.
func (t *Target) hashMessage() *threshold.Message {
	if t.IsAuction {
		return threshold.HashAll(threshold.NewAuctionPreimage(t.EpochHash))[0]
	}
	return threshold.HashRound(t.Round)
}

func describeTarget(isAuction bool, round network.Round, epoch network.Epoch) string {
	if isAuction {
		return fmt.Sprintf("closing round %d of auction %d", round, epoch)
	}
	return fmt.Sprintf("round %d in epoch %d", round, epoch)
}

// NewTarget returns the target for round. The schedule must assign round to epoch.
func NewTarget(networkID network.Hash, epoch *network.VerifiedEpoch, round network.Round) Target {
	return Target{NetworkID: networkID, Round: round, Epoch: epoch.Record.Epoch, EpochHash: epoch.Hash, PublicKey: epoch.Record.PublicKey}
}

// Key is the AES-256 key of the bids that share a trader and an encapsulation.
type Key [32]byte

func newRandomKey() (key Key) {
	_, _ = rand.Read(key[:]) // Read never returns an error.
	return key
}

// DeriveKey returns the key that follows from pairingValue, which is e(point, round key).
// It binds the trader, so a copied encapsulation gives another trader another key.
func (t *Target) DeriveKey(pairingValue *bls12381.GT, trader network.Identity, point network.G1) Key {
	secret := pairingValue.Bytes()
	return t.DeriveKeyFromBytes(&secret, trader, point)
}

var encodedOne = new(bls12381.GT).SetOne().Bytes()

// DeriveKeyFromBytes is DeriveKey for the result of pairingValue.Bytes.
func (t *Target) DeriveKeyFromBytes(secret *[bls12381.SizeOfGT]byte, trader network.Identity, point network.G1) Key {
	if *secret == encodedOne {
		// Only an invalid point has this value. A trader could encrypt under any predictable key.
		return newRandomKey()
	}
	input := append(append(digest.AppendDomain(make([]byte, 0, 192), "tuvalo/bid-key/v1"), t.NetworkID[:]...), t.EpochHash[:]...)
	info := sha256.Sum256(append(append(binary.BigEndian.AppendUint64(input, uint64(t.Round)), trader[:]...), point[:]...))
	// This is HKDF without a salt, for one block. Package hkdf would allocate 2 kB for each bid after the trigger.
	extracted := computeHMAC([sha256.Size]byte{}, secret[:])
	expansion := [len(info) + 1]byte{len(info): 1}
	copy(expansion[:], info[:])
	return computeHMAC(extracted, expansion[:])
}

// computeHMAC returns HMAC-SHA256 (RFC 2104). It does not allocate for a message up to the size of a pairing value.
func computeHMAC(key [sha256.Size]byte, message []byte) (sum [sha256.Size]byte) {
	var buffer [sha256.BlockSize + bls12381.SizeOfGT]byte
	for _, pad := range [...]uint64{0x3636363636363636, 0x5c5c5c5c5c5c5c5c} {
		input := buffer[:sha256.BlockSize]
		for i := 0; i < len(key); i += 8 {
			binary.LittleEndian.PutUint64(input[i:], binary.LittleEndian.Uint64(key[i:])^pad)
			binary.LittleEndian.PutUint64(input[len(key)+i:], pad)
		}
		sum = sha256.Sum256(append(input, message...))
		message = sum[:]
	}
	return sum
}

func (k *Key) newCipher() cipher.AEAD {
	block, err := aes.NewCipher(k[:])
	if err != nil {
		panic(err) // 32 bytes are a valid key size.
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(err) // AES has the block size of GCM.
	}
	return aead
}

var zeroPadding [MaxPayloadSize]byte

// Decrypt returns the payload, or ErrInvalid if the bid does not authenticate
// under key or is not padded exactly as Seal pads.
func (s *Sealed) Decrypt(key Key) ([]byte, error) { return decryptInto(nil, s.data, key) }

// decryptInto writes the plaintext of the sealed bid data to the empty slice destination, and returns the payload in it.
func decryptInto(destination, data []byte, key Key) ([]byte, error) {
	header := data[:headerSize]
	plaintext, err := key.newCipher().Open(destination, header[nonceOffset:], data[headerSize:len(data)-signatureSize], header)
	if err != nil {
		return nil, ErrInvalid
	}
	length, padded := int(binary.BigEndian.Uint16(plaintext)), plaintext[lengthSize:]
	if getSizeClass(length) != len(padded) || !bytes.Equal(padded[length:], zeroPadding[length:len(padded)]) {
		return nil, ErrInvalid
	}
	return padded[:length:length], nil
}
