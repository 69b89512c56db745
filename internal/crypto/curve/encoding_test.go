package curve

import (
	"bytes"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// parseAndEncode runs the parser for the length of data, and returns the canonical encoding of what it accepted.
func parseAndEncode(data []byte, compressed bool) (encoded []byte, accepted bool) {
	switch {
	case compressed && len(data) == 48:
		point, err := ParseG1([48]byte(data))
		output := point.Bytes()
		return output[:], err == nil
	case compressed && len(data) == 96:
		point, err := ParseG2([96]byte(data))
		output := point.Bytes()
		return output[:], err == nil
	case !compressed && len(data) == UncompressedG1Size:
		point, err := ParseUncompressedG1((*[UncompressedG1Size]byte)(data))
		return point.Marshal(), err == nil
	case !compressed && len(data) == UncompressedG2Size:
		point, err := ParseUncompressedG2((*[UncompressedG2Size]byte)(data))
		return point.Marshal(), err == nil
	}
	return nil, false
}

func TestParsersRefuseInvalidPoints(t *testing.T) {
	_, _, g1, g2 := bls12381.Generators()
	outside1, outside2 := bls12381.GeneratePointNotInG1(fp.NewElement(5)), bls12381.GeneratePointNotInG2(bls12381.E2{A0: fp.NewElement(5)})
	compressed1, compressed2 := new(bls12381.G1Affine).FromJacobian(&outside1).Bytes(), new(bls12381.G2Affine).FromJacobian(&outside2).Bytes()
	invalid := [][]byte{compressed1[:], compressed2[:]}
	for _, size := range []int{48, 96, 192} {
		for _, flags := range []byte{0, 0x40, 0xc0, 0xe0} {
			invalid = append(invalid, append([]byte{flags}, make([]byte, size-1)...))
		}
		invalid = append(invalid, append([]byte{0x9f}, bytes.Repeat([]byte{0xff}, size-1)...))
	}
	for _, offCurve := range [][]byte{g1.Marshal(), g2.Marshal()} {
		offCurve[len(offCurve)-1] ^= 1
		invalid = append(invalid, offCurve)
	}
	for _, data := range invalid {
		for _, compressed := range []bool{true, false} {
			if _, accepted := parseAndEncode(data, compressed); accepted {
				t.Errorf("accepted %x", data)
			}
		}
	}
}

func FuzzParsePoint(f *testing.F) {
	_, _, g1, g2 := bls12381.Generators()
	compressed1, compressed2 := g1.Bytes(), g2.Bytes()
	f.Add(compressed1[:], true)
	f.Add(compressed2[:], true)
	f.Add(g1.Marshal(), false)
	f.Add(g2.Marshal(), false)
	f.Fuzz(func(t *testing.T, data []byte, compressed bool) {
		if encoded, accepted := parseAndEncode(data, compressed); accepted && !bytes.Equal(encoded, data) {
			t.Fatalf("accepted %x as a second encoding of %x", data, encoded)
		}
	})
}
