package client_test

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"math/big"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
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

// craftTwoKeyBid returns a bid whose 256-byte payload starts with price under
// the true key of original, and with another price under the key that the result holds.
func (m *mockNetwork) craftTwoKeyBid(original mockBid, price byte) (crafted mockBid) {
	header := original.sealed.Bytes()[:sealedHeaderSize]
	ciphertext, _ := applyGCM(original.key, header, append([]byte{1, 0, price}, make([]byte, 255)...))
	for counter, prefix := uint64(0), []byte(nil); len(prefix) == 0 || prefix[0] != 1 || prefix[1] != 0 || prefix[2] == price; counter++ {
		binary.BigEndian.PutUint64(crafted.key[:], counter)
		prefix, _ = applyGCM(crafted.key, header, ciphertext[:3])
	}
	freeBlock := ciphertext[2*aes.BlockSize:][:aes.BlockSize]
	copy(freeBlock, findAffineRoot(func(block []byte) []byte {
		copy(freeBlock, block)
		difference := computeTag(original.key, header, ciphertext)
		subtle.XORBytes(difference, difference, computeTag(crafted.key, header, ciphertext))
		return difference
	}))
	unsigned := slices.Concat(header, ciphertext, computeTag(original.key, header, ciphertext))
	hash := sha256.Sum256(unsigned)
	signature := network.Sign(m.trader, digest.New("tuvalo/bid/v1").AddFixed(m.Chain.MarketID[:]).AddFixed(hash[:]).Sum())
	crafted.sealed = check(bid.Parse(append(unsigned, signature[:]...)))
	crafted.opened.Hash = crafted.sealed.ComputeHash()
	return crafted
}

func TestRecomputingTheRoundRestoresABidThatAWorkerMadeLose(t *testing.T) {
	t.Parallel()
	const craftedIndex, highestPrice = 300, 255
	ctx, m := devnettest.NewContext(t), startMockNetwork(t, nil, 0)
	crafted := m.craftTwoKeyBid(m.bids[0], highestPrice)
	m.replaceBids(t, m.getTarget(), 600, 1, []byte{1})
	m.bids[craftedIndex] = crafted
	opened := check(m.exchange.OpenRound(ctx, 2))
	require.Less(t, opened.Bids[craftedIndex].Payload[0], byte(highestPrice))

	cancelled, cancel := context.WithCancel(ctx)
	cancel()
	_, err := opened.RecomputeRound(cancelled)
	require.ErrorIs(t, err, context.Canceled)

	require.Equal(t, []int{craftedIndex}, check(opened.RecomputeRound(ctx)))
	require.EqualValues(t, highestPrice, opened.Bids[craftedIndex].Payload[0])
	require.Empty(t, check(opened.RecomputeRound(ctx)))
}
