package pairing_test

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math/big"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestVectors(t *testing.T) {
	n := networktest.New(t, networktest.Options{})
	roundKey := n.ComputeRelease(2).Key
	key, err := curve.ParseG2(roundKey)
	require.NoError(t, err)
	fixed, point := pairing.NewFixed(&key), new(bls12381.G1Affine).ScalarMultiplicationBase(big.NewInt(5))
	compressed, values := fixed.AppendValues(nil, []bls12381.G1Affine{*point}), make([]bls12381.GT, 1)

	refused := map[string]string{}
	addRefused := func(name string, encoded []byte) {
		pairing.DecompressValues(values, encoded)
		require.True(t, values[0].IsOne(), name)
		refused[name] = hex.EncodeToString(encoded)
	}
	addRefused("zeros", make([]byte, pairing.ValueSize))
	addRefused("b1 is 0", append(bytes.Clone(compressed[:2*fp.Bytes]), make([]byte, 2*fp.Bytes)...))
	for i := range 4 {
		encoded := bytes.Clone(compressed)
		coordinate := encoded[i*fp.Bytes:][:fp.Bytes]
		new(big.Int).Add(new(big.Int).SetBytes(coordinate), fp.Modulus()).FillBytes(coordinate)
		addRefused(fmt.Sprintf("coordinate %d plus p", i), encoded)
	}

	pairing.DecompressValues(values, compressed)
	require.Equal(t, fixed.PairReference(point), values[0])
	n.CheckVectors("../../../testdata/vectors/pairing_value.json", map[string]any{
		"round_key": roundKey, "point": network.G1(point.Bytes()), "pairing_value": hex.EncodeToString(values[0].Marshal()),
		"compressed": hex.EncodeToString(compressed), "refused": refused,
	})
}
