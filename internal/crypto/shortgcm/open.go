//go:build goexperiment.simd && amd64 && !go1.28

package shortgcm

import (
	"encoding/binary"
	"simd/archsimd"
	"unsafe"

	"github.com/klauspost/cpuid/v2"
)

const blockSize = 16

type (
	block  = archsimd.Uint8x16
	halves = archsimd.Uint64x2
)

func init() { isSupported = archsimd.X86.AVXAES() && cpuid.CPU.Has(cpuid.CLMUL) }

// asBlock replaces the loads and stores of package archsimd, whose names differ between Go releases.
func asBlock(x []byte) *block { return (*block)(unsafe.Pointer((*[blockSize]byte)(x))) }

// These are the indexes of shuffle, for which 0x80 gives a zero.
var (
	reversal        = [blockSize]byte{15, 14, 13, 12, 11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1, 0}
	lastWord        = [blockSize]byte{12, 13, 14, 15, 12, 13, 14, 15, 12, 13, 14, 15, 12, 13, 14, 15}
	lastWordRotated = [blockSize]byte{13, 14, 15, 12, 13, 14, 15, 12, 13, 14, 15, 12, 13, 14, 15, 12}
	oneWordUp       = [blockSize]byte{0x80, 0x80, 0x80, 0x80, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}
	twoWordsUp      = [blockSize]byte{0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0, 1, 2, 3, 4, 5, 6, 7}
)

func shuffle(x block, indexes *[blockSize]byte) block {
	return x.PermuteOrZero(asBlock(indexes[:]).AsInt8x16())
}

func swapHalves(x halves) halves { return x.AsUint32x4().PermuteScalars(2, 3, 0, 1).AsUint64x2() }

// roundKeys is the key schedule of AES-256 (FIPS 197).
type roundKeys [15]archsimd.Uint32x4

func (k *roundKeys) expand(key *[KeySize]byte) {
	previous, last := *asBlock(key[:]), *asBlock(key[blockSize:])
	k[0], k[1] = previous.AsUint32x4(), last.AsUint32x4()
	var zero archsimd.Uint32x4
	constant := zero.SetElem(0, 1).PermuteScalars(0, 0, 0, 0)
	for i := 2; i < len(k); i++ {
		// With four equal columns, ShiftRows changes nothing, so the last round is SubWord and the addition of its key.
		var substituted block
		if i%2 == 0 {
			substituted, constant = shuffle(last, &lastWordRotated).AESEncryptLastRound(constant), constant.Add(constant)
		} else {
			substituted = shuffle(last, &lastWord).AESEncryptLastRound(zero)
		}
		prefixSums := previous.Xor(shuffle(previous, &oneWordUp))
		previous, last = last, prefixSums.Xor(shuffle(prefixSums, &twoWordsUp)).Xor(substituted)
		k[i] = last.AsUint32x4()
	}
}

func (k *roundKeys) encrypt(x block) block {
	x = x.Xor(k[0].AsUint8x16())
	x = x.AESEncryptOneRound(k[1]).AESEncryptOneRound(k[2]).AESEncryptOneRound(k[3]).AESEncryptOneRound(k[4]).AESEncryptOneRound(k[5])
	x = x.AESEncryptOneRound(k[6]).AESEncryptOneRound(k[7]).AESEncryptOneRound(k[8]).AESEncryptOneRound(k[9]).AESEncryptOneRound(k[10])
	return x.AESEncryptOneRound(k[11]).AESEncryptOneRound(k[12]).AESEncryptOneRound(k[13]).AESEncryptLastRound(k[14])
}

// GHASH is computed as POLYVAL of the reversed blocks, under the reversed key times x (RFC 8452, appendix A).

// polynomialHigh is the upper half of x¹²⁷ + x¹²⁶ + x¹²¹ + 1.
const polynomialHigh = 0xc2 << 56

func convertHashKey(key block) halves {
	h := shuffle(key, &reversal).AsUint64x2()
	low, high := h.GetElem(0), h.GetElem(1)
	carry := high >> 63
	return h.SetElem(0, low<<1^carry).SetElem(1, (high<<1|low>>63)^-carry&polynomialHigh)
}

// absorb adds data to the hash, padded with zeros to whole blocks.
func absorb(hash, key halves, data []byte) halves {
	var zero halves
	var tail [blockSize]byte
	copy(tail[:], data[len(data)&^(blockSize-1):])
	polynomial, swappedKey := zero.SetElem(0, polynomialHigh), swapHalves(key)
	for offset := 0; offset < len(data); offset += blockSize {
		input := data[offset:]
		if len(input) < blockSize {
			input = tail[:]
		}
		x := hash.Xor(shuffle(*asBlock(input), &reversal).AsUint64x2())
		low, middle, high := multiplyLow(x, key), multiplyLow(x, swappedKey).Xor(multiplyHigh(x, swappedKey)), multiplyHigh(x, key)
		// Two steps of Montgomery's reduction divide the product by x¹²⁸.
		middle = middle.Xor(swapHalves(low)).Xor(multiplyLow(low, polynomial))
		hash = high.Xor(swapHalves(middle)).Xor(multiplyLow(middle, polynomial))
	}
	return hash
}

// open follows NIST SP 800-38D.
func open(plaintext []byte, key *[KeySize]byte, nonce *[NonceSize]byte, sealed, additionalData []byte) bool {
	var k roundKeys
	k.expand(key)
	ciphertext, tag := sealed[:len(plaintext)], *asBlock(sealed[len(plaintext):])
	var buffer [blockSize]byte
	binary.BigEndian.PutUint64(buffer[:], 8*uint64(len(additionalData)))
	binary.BigEndian.PutUint64(buffer[8:], 8*uint64(len(ciphertext)))
	hashKey := convertHashKey(k.encrypt(block{}))
	hash := absorb(absorb(absorb(halves{}, hashKey, additionalData), hashKey, ciphertext), hashKey, buffer[:])

	// maxSize keeps the counter within its last byte.
	copy(buffer[:], nonce[:])
	binary.BigEndian.PutUint32(buffer[NonceSize:], 1)
	counter, one := *asBlock(buffer[:]), block{}.SetElem(blockSize-1, 1)
	if !k.encrypt(counter).Xor(shuffle(hash.AsUint8x16(), &reversal)).Xor(tag).IsZero() {
		return false
	}
	for offset := 0; offset < len(plaintext); offset += blockSize {
		// The last block may include a part of the tag, which the copy drops.
		counter = counter.Add(one)
		if result := k.encrypt(counter).Xor(*asBlock(sealed[offset:])); len(plaintext)-offset >= blockSize {
			*asBlock(plaintext[offset:]) = result
		} else {
			*asBlock(buffer[:]) = result
			copy(plaintext[offset:], buffer[:])
		}
	}
	return true
}
