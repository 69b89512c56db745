package bid

import (
	"bytes"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// maxCopiedPayloadSize is the largest payload that Decrypt copies. A buffer is usually
	// part of a far larger allocation, which a price that outlives its round should not keep alive.
	maxCopiedPayloadSize = minSizeClass
	// copyBlockSize is what one copied payload of a Decrypter can keep alive.
	copyBlockSize = 4 << 10
)

var plaintextBuffers = sync.Pool{New: func() any { return new([lengthSize + MaxPayloadSize]byte) }}

// Buffer holds the encoding of a bid that Parse has accepted, and is decrypted
// in place, so that a round and its payloads are in memory only once.
type Buffer []byte

// GetTrader returns the trader. Like the other getters it may run concurrently with Decrypt.
func (b Buffer) GetTrader() network.Identity { return network.Identity(b[traderOffset:]) }

// GetID returns the bid ID.
func (b Buffer) GetID() ID { return ID(b[idOffset:]) }

// GetPoint returns the encapsulation U.
func (b Buffer) GetPoint() network.G1 { return network.G1(b[pointOffset:]) }

// Decrypt is Sealed.Decrypt, but on success it overwrites the ciphertext with the
// plaintext. A payload above 256 bytes is a part of b. After an error b is unchanged.
func (b Buffer) Decrypt(key Key) ([]byte, error) {
	payload, err := b.decryptInPlace(key)
	if len(payload) <= maxCopiedPayloadSize {
		payload = bytes.Clone(payload)
	}
	return payload, err
}

// Decrypter decrypts many Buffers on one goroutine. Its copied payloads share blocks, because
// a million small objects would slow every garbage collection. Its zero value is ready for use.
type Decrypter struct{ block []byte }

// Decrypt is b.Decrypt.
func (d *Decrypter) Decrypt(b Buffer, key Key) ([]byte, error) {
	payload, err := b.decryptInPlace(key)
	if err != nil || len(payload) > maxCopiedPayloadSize {
		return payload, err
	}
	if len(d.block) <= len(payload) {
		d.block = make([]byte, copyBlockSize)
	}
	size := copy(d.block, payload)
	payload, d.block = d.block[:size:size], d.block[size:]
	return payload, nil
}

// decryptInPlace returns the payload as a part of b.
func (b Buffer) decryptInPlace(key Key) ([]byte, error) {
	// GCM clears its destination if the tag is wrong, so it cannot write to b itself.
	plaintext := plaintextBuffers.Get().(*[lengthSize + MaxPayloadSize]byte)
	defer plaintextBuffers.Put(plaintext)
	payload, err := decryptInto(plaintext[:0], b, key)
	if err != nil {
		return nil, err
	}
	copy(b[headerSize:len(b)-tagSize-signatureSize], plaintext[:])
	return b[headerSize+lengthSize:][:len(payload):len(payload)], nil
}

// Restore returns a copy of the encoding as it was before a successful Decrypt with key.
func (b Buffer) Restore(key Key) Buffer {
	header, signatureOffset := b[:headerSize], len(b)-signatureSize
	data := append(make([]byte, 0, len(b)), header...)
	data = key.newCipher().Seal(data, header[nonceOffset:], b[headerSize:signatureOffset-tagSize], header)
	return append(data, b[signatureOffset:]...)
}
