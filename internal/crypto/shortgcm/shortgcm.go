// Package shortgcm decrypts a short AES-256-GCM message under a key that is used once. Package cipher
// allocates 1.3 kB for each key, and takes twice as long for a bid of the smallest size class.
//
// It needs GOEXPERIMENT=simd, amd64, Go 1.26 or 1.27 and a CPU with AVX, AES and CLMUL. It is for keys that are already public.
package shortgcm

// Sizes, in bytes.
const (
	KeySize   = 32
	NonceSize = 12
	TagSize   = 16
	// maxSize is about the size of a ciphertext from which package cipher is faster.
	maxSize = 1100
)

// isSupported is set during initialization.
var isSupported bool

// TryOpen writes the plaintext of sealed, which ends with its tag, to the start of destination. The two must not overlap.
// It returns false if the tag is wrong, and also for any message that it cannot handle. So only package cipher can refuse a message.
func TryOpen(destination []byte, key *[KeySize]byte, nonce *[NonceSize]byte, sealed, additionalData []byte) bool {
	size := len(sealed) - TagSize
	return isSupported && size >= 0 && size <= maxSize && open(destination[:size], key, nonce, sealed, additionalData)
}
