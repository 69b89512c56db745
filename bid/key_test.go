package bid

import (
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/stretchr/testify/require"
)

func TestHKDFEqualsTheStandardLibrarys(t *testing.T) {
	var secret [bls12381.SizeOfGT]byte
	var info [sha256.Size]byte
	for range 1000 {
		expected, err := hkdf.Key(sha256.New, secret[:], nil, string(info[:]), len(Key{}))
		require.NoError(t, err)
		require.Equal(t, Key(expected), computeHKDF(&secret, info))
		rand.Read(secret[:])
		rand.Read(info[:])
	}
}
