package curve

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing/kernel"
)

// buildBatch returns hash inputs with gnark-crypto's points for them, and those points' encodings.
func buildBatch(t testing.TB, size int) (inputs []HashInput, points []bls12381.G2Affine, encodings [][96]byte) {
	for i := range size {
		input := HashInput{Message: fmt.Append(nil, i), Tag: fmt.Sprint("tag", i%2)}
		point, err := bls12381.HashToG2(input.Message, []byte(input.Tag))
		require.NoError(t, err)
		inputs, points, encodings = append(inputs, input), append(points, point), append(encodings, point.Bytes())
	}
	return inputs, points, encodings
}

func hashAllToG2(vector *kernel.Kernel, inputs []HashInput) ([]bls12381.G2Affine, error) {
	points, err := mapAllToCurve(vector, inputs)
	return clearCofactors(vector, points), err
}

func listKernels() []*kernel.Kernel { return append([]*kernel.Kernel{nil}, kernel.Supported...) }

func TestBatchesEqualTheLibrary(t *testing.T) {
	inputs, expected, encodings := buildBatch(t, 67)
	for _, vector := range listKernels() {
		hashed, err := hashAllToG2(vector, inputs)
		require.NoError(t, err)
		require.Equal(t, expected, hashed)
		parsed, err := parseAllG2(vector, encodings)
		require.NoError(t, err)
		require.Equal(t, expected, parsed)
	}
	for _, vector := range kernel.Supported {
		isValid := make([]bool, len(encodings))
		decompressPoints(vector, encodings, make([]bls12381.G2Affine, len(encodings)), isValid)
		require.NotContains(t, isValid, false, "a valid point needed the fallback")
	}
}

func TestSquareRootsOfRealValues(t *testing.T) {
	values := []bls12381.E2{{}, {A0: fp.NewElement(4)}, {A0: *new(fp.Element).SetInt64(-4)}}
	for _, vector := range kernel.Supported {
		for i, root := range computeSquareRoots(vector, values) {
			require.Equal(t, values[i], *root.Square(&root))
		}
	}
}

func FuzzParseAllG2(f *testing.F) {
	_, _, encodings := buildBatch(f, 3)
	// Half of the changed abscissas are off the curve, and the others outside the subgroup.
	for change := range 16 {
		changed := encodings[0]
		changed[95] ^= byte(change)
		f.Add(bytes.Clone(changed[:]))
		changed = encodings[0]
		changed[0] ^= byte(change << 4)
		f.Add(bytes.Clone(changed[:]))
		f.Add([]byte{byte(change << 4)})
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var encoded [96]byte
		copy(encoded[:], data)
		expected, expectedErr := ParseG2(encoded)
		for _, vector := range listKernels() {
			points, err := parseAllG2(vector, [][96]byte{encodings[1], encoded, encodings[2]})
			require.Equal(t, expectedErr, err)
			require.True(t, err != nil || points[1] == expected)
		}
	})
}

func BenchmarkBatchOf64(b *testing.B) {
	inputs, points, encodings := buildBatch(b, 64)
	digits := slices.Repeat([][4]wideDigit{blindDigits(new(DecomposeSecret(new(NewScalar()))), drawMasks())}, len(points))
	for _, vector := range listKernels() {
		name := "scalar"
		if vector != nil {
			name = vector.Name
		}
		b.Run("hash/"+name, func(b *testing.B) {
			for b.Loop() {
				_, _ = hashAllToG2(vector, inputs)
			}
		})
		b.Run("sign/"+name, func(b *testing.B) {
			for b.Loop() {
				multiplyAllDigits(vector, points, digits)
			}
		})
		b.Run("map/"+name, func(b *testing.B) {
			for b.Loop() {
				_, _ = mapAllToCurve(vector, inputs)
			}
		})
		b.Run("parse/"+name, func(b *testing.B) {
			for b.Loop() {
				_, _ = parseAllG2(vector, encodings)
			}
		})
	}
}
