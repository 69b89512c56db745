package curve

import (
	"math/rand/v2"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/hash_to_curve"
)

func FuzzHashToG2(f *testing.F) {
	random := rand.NewChaCha8([32]byte{})
	for length := range 200 {
		message := make([]byte, length)
		_, _ = random.Read(message)
		f.Add(message, "tag")
	}
	f.Add([]byte{}, string(make([]byte, 256)))
	f.Fuzz(func(t *testing.T, message []byte, tag string) {
		actual, err := hashAllToG2(nil, []HashInput{{message, tag}})
		expected, expectedErr := bls12381.HashToG2(message, []byte(tag))
		if (err == nil) != (expectedErr == nil) || err == nil && actual[0] != expected {
			t.Fatalf("got %v, %v; expected %v, %v", actual, err, expected, expectedErr)
		}
	})
}

// Zero takes the exceptional branch, and a zero real part takes the other branch of the sign.
func TestMapMatchesTheReferenceOnSmallElements(t *testing.T) {
	for realPart := int64(-4); realPart <= 4; realPart++ {
		for imaginaryPart := int64(-4); imaginaryPart <= 4; imaginaryPart++ {
			var u bls12381.E2
			u.A0.SetInt64(realPart)
			u.A1.SetInt64(imaginaryPart)
			expected := bls12381.MapToCurve2(&u)
			hash_to_curve.G2Isogeny(&expected.X, &expected.Y)
			for _, vector := range listKernels() {
				image := applyIsogeny(&mapToIsogenousCurve(vector, []bls12381.E2{u})[0])
				if actual := new(bls12381.G2Affine).FromJacobian(&image); *actual != expected {
					t.Errorf("u = %v: got %v, expected %v", &u, actual, &expected)
				}
			}
		}
	}
}
