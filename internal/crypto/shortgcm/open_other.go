//go:build !(goexperiment.simd && amd64 && !go1.28)

package shortgcm

func open([]byte, *[KeySize]byte, *[NonceSize]byte, []byte, []byte) bool { return false }
