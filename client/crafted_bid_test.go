package client_test

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"crypto/subtle"
	"math/big"
	"slices"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	sealedNonceOffset = 113
	sealedHeaderSize  = 125
)

// applyGCM returns text XOR the key stream of the bid with header, and the tag of that result.
func applyGCM(key bid.Key, header, text []byte) (result, tag []byte) {
	output := check(cipher.NewGCM(check(aes.NewCipher(key[:])))).Seal(nil, header[sealedNonceOffset:], text, header)
	return output[:len(text)], output[len(text):]
}

func computeTag(key bid.Key, header, ciphertext []byte) []byte {
	plaintext, _ := applyGCM(key, header, ciphertext)
	_, tag := applyGCM(key, header, plaintext)
	return tag
}

// findAffineRoot returns a block that the GF(2)-affine function maps to zero, by Gaussian elimination.
func findAffineRoot(evaluate func(block []byte) []byte) []byte {
	// A row holds an output above the input that causes it.
	pivots, constant := map[int]*big.Int{}, evaluate(make([]byte, aes.BlockSize))
	reduceRow := func(output, input []byte) *big.Int {
		row := new(big.Int).SetBytes(slices.Concat(output, input))
		for pivots[row.BitLen()] != nil {
			row.Xor(row, pivots[row.BitLen()])
		}
		return row
	}
	for bit := range 8 * aes.BlockSize {
		input := make([]byte, aes.BlockSize)
		input[bit/8] = 1 << (bit % 8)
		output := evaluate(input)
		subtle.XORBytes(output, output, constant)
		row := reduceRow(output, input)
		pivots[row.BitLen()] = row
	}
	return reduceRow(constant, make([]byte, aes.BlockSize)).FillBytes(make([]byte, aes.BlockSize))
}

// signBid completes a bid from its header, ciphertext and tag.
func (m *mockNetwork) signBid(parts ...[]byte) mockBid {
	unsigned := slices.Concat(parts...)
	hash := sha256.Sum256(unsigned)
	signature := network.Sign(m.trader, digest.New("tuvalo/bid/v1").AddFixed(m.Chain.MarketID[:]).AddFixed(hash[:]).Sum())
	sealed := check(bid.Parse(append(unsigned, signature[:]...)))
	return mockBid{sealed: sealed, opened: client.OpenedBid{Trader: sealed.Trader, ID: sealed.ID, Hash: sealed.ComputeHash()}}
}

func (m *mockNetwork) deriveKey(value *bls12381.GT, point network.G1) bid.Key {
	return new(m.getTarget()).DeriveKey(value, network.GetIdentity(m.trader), point)
}

// sealUnderValue returns an invalid bid with point, which decrypts under the key that follows from value.
func (m *mockNetwork) sealUnderValue(point network.G1, value []byte) mockBid {
	header, key := slices.Clone(m.bids[0].sealed.Bytes()[:sealedHeaderSize]), m.deriveKey(decodeValue(value), point)
	copy(header[sealedNonceOffset-len(point):], point[:])
	ciphertext, tag := applyGCM(key, header, make([]byte, 2+256))
	crafted := m.signBid(header, ciphertext, tag)
	check(crafted.sealed.Decrypt(key))
	crafted.value, crafted.opened.Invalid = value, true
	return crafted
}

// craftTwoOutcomeBid returns a bid that has one payload of 256 bytes under the
// true value of original, and another under the wrong value that the result holds.
func (m *mockNetwork) craftTwoOutcomeBid(t *testing.T, original mockBid) mockBid {
	header, target, trueValue := original.sealed.Bytes()[:sealedHeaderSize], m.getTarget(), decodeValue(original.value)
	trueKey, lengthPrefix := m.deriveKey(trueValue, original.sealed.Point), []byte{1, 0}
	ciphertext, _ := applyGCM(trueKey, header, slices.Concat(lengthPrefix, make([]byte, 256)))
	wrongValue, wrongKey := *trueValue, bid.Key{}
	for prefix := []byte(nil); !slices.Equal(prefix, lengthPrefix); prefix, _ = applyGCM(wrongKey, header, ciphertext[:2]) {
		wrongKey = target.DeriveKey(wrongValue.Mul(&wrongValue, trueValue), original.sealed.Trader, original.sealed.Point)
	}
	freeBlock := ciphertext[2*aes.BlockSize:][:aes.BlockSize]
	copy(freeBlock, findAffineRoot(func(block []byte) []byte {
		copy(freeBlock, block)
		difference := computeTag(trueKey, header, ciphertext)
		subtle.XORBytes(difference, difference, computeTag(wrongKey, header, ciphertext))
		return difference
	}))
	crafted := m.signBid(header, ciphertext, computeTag(trueKey, header, ciphertext))
	crafted.value, crafted.opened.Payload = encodeValue(&wrongValue), check(crafted.sealed.Decrypt(trueKey))
	require.NotEqual(t, crafted.opened.Payload, check(crafted.sealed.Decrypt(wrongKey)))
	return crafted
}
