package shortgcm

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

type message struct {
	key                               [KeySize]byte
	nonce                             [NonceSize]byte
	plaintext, additionalData, sealed []byte
}

func newMessage(seed uint64, size, additionalSize int) *message {
	m, random := &message{plaintext: make([]byte, size), additionalData: make([]byte, additionalSize)}, rand.New(rand.NewPCG(seed, 0))
	for _, field := range [][]byte{m.key[:], m.nonce[:], m.plaintext, m.additionalData} {
		for i := range field {
			field[i] = byte(random.Uint32())
		}
	}
	m.sealed = m.newCipher().Seal(nil, m.nonce[:], m.plaintext, m.additionalData)
	return m
}

func (m *message) newCipher() cipher.AEAD {
	block, _ := aes.NewCipher(m.key[:]) // The key size is valid.
	aead, _ := cipher.NewGCM(block)     // AES has the block size of GCM.
	return aead
}

func (m *message) tryOpen(destination []byte) bool {
	return TryOpen(destination, &m.key, &m.nonce, m.sealed, m.additionalData)
}

func FuzzTryOpen(f *testing.F) {
	f.Add(uint64(0), uint16(258), uint8(125))
	f.Add(uint64(1), uint16(1<<16-1), uint8(0))
	f.Fuzz(func(t *testing.T, seed uint64, size uint16, additionalSize uint8) {
		requireOpening(t, newMessage(seed, int(size), int(additionalSize)))
	})
}

func requireOpening(t *testing.T, m *message) {
	destination := make([]byte, len(m.plaintext)+1)
	isOpened := m.tryOpen(destination)
	require.Equal(t, isSupported && len(m.plaintext) <= maxSize, isOpened, "%d bytes", len(m.plaintext))
	require.True(t, !isOpened || bytes.Equal(append(m.plaintext, 0), destination), "%d bytes", len(m.plaintext))
}

func TestEverySizeOpensAsPackageCipherSeals(t *testing.T) {
	for size := range maxSize + 2 {
		requireOpening(t, newMessage(uint64(size), size, size%131))
	}
}

func TestEveryChangedBitAndLengthIsRefused(t *testing.T) {
	m := newMessage(1, 258, 125)
	destination := make([]byte, len(m.sealed))
	for name, field := range map[string][]byte{"key": m.key[:], "nonce": m.nonce[:], "additionalData": m.additionalData, "sealed": m.sealed} {
		for bit := range 8 * len(field) {
			field[bit/8] ^= 1 << (bit % 8)
			require.False(t, m.tryOpen(destination), "bit %d of %s", bit, name)
			field[bit/8] ^= 1 << (bit % 8)
		}
	}
	require.False(t, TryOpen(destination, &m.key, &m.nonce, m.sealed, append(m.additionalData, 0)))
	for size := range len(m.sealed) {
		require.False(t, TryOpen(destination, &m.key, &m.nonce, m.sealed[:size], m.additionalData), "%d bytes", size)
	}
	require.Equal(t, make([]byte, len(destination)), destination)
}

func BenchmarkOpen(b *testing.B) {
	for _, size := range []int{258, 1026} {
		m, destination := newMessage(1, size, 125), make([]byte, size)
		b.Run(fmt.Sprint("TryOpen/", size), func(b *testing.B) {
			for b.Loop() {
				m.tryOpen(destination)
			}
		})
		b.Run(fmt.Sprint("cipher/", size), func(b *testing.B) {
			for b.Loop() {
				_, _ = m.newCipher().Open(destination[:0], m.nonce[:], m.sealed, m.additionalData) // Only the time matters.
			}
		})
	}
}
