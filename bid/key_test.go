package bid

import (
	"crypto/hmac"
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/network"
)

func FuzzComputeHMAC(f *testing.F) {
	for _, size := range []int{0, 33, 576, 577} {
		f.Add(make([]byte, size))
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		key := sha256.Sum256(message)
		expected := hmac.New(sha256.New, key[:])
		expected.Write(message)
		require.Equal(t, [sha256.Size]byte(expected.Sum(nil)), computeHMAC(key, message))
	})
}

func TestDerivingAKeyAllocatesNothing(t *testing.T) {
	var target Target
	secret := [576]byte{1}
	require.Zero(t, testing.AllocsPerRun(10, func() { target.DeriveKeyFromBytes(&secret, network.Identity{}, network.G1{}) }))
}
