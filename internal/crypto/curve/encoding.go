// Package curve adds to gnark-crypto's BLS12-381 what the protocols share: strict
// encodings, multiplications by secret scalars, a faster hash of public values,
// and a sum of multiples that runs on the calling goroutine.
//
// No parser accepts the identity, a point off the curve or a second encoding of
// a value. The parsers of uncompressed points leave the subgroup check to the caller.
package curve

import (
	"errors"
	"fmt"
	"io"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// Sizes of the encodings, in bytes.
const (
	ScalarSize         = fr.Bytes
	UncompressedG1Size = bls12381.SizeOfG1AffineUncompressed
	UncompressedG2Size = bls12381.SizeOfG2AffineUncompressed
)

var (
	errIdentity = errors.New("point is the identity")
	errOffCurve = errors.New("point is not on the curve")
)

// ParseG1 parses a compressed point of the G1 subgroup.
func ParseG1(encoded [48]byte) (point bls12381.G1Affine, err error) {
	if _, err = point.SetBytes(encoded[:]); err == nil && point.IsInfinity() {
		err = errIdentity
	}
	return point, err
}

// ParseG2 parses a compressed point of the G2 subgroup.
func ParseG2(encoded [96]byte) (point bls12381.G2Affine, err error) {
	if _, err = point.SetBytes(encoded[:]); err == nil && point.IsInfinity() {
		err = errIdentity
	}
	return point, err
}

// ParseUncompressedG1 parses the output of RawBytes without a subgroup check.
func ParseUncompressedG1(encoded *[UncompressedG1Size]byte) (point bls12381.G1Affine, err error) {
	err = parseCoordinates(encoded[:], &point, &point.X, &point.Y)
	return point, err
}

// ParseUncompressedG2 parses the output of RawBytes without a subgroup check.
func ParseUncompressedG2(encoded *[UncompressedG2Size]byte) (point bls12381.G2Affine, err error) {
	err = parseCoordinates(encoded[:], &point, &point.X.A1, &point.X.A0, &point.Y.A1, &point.Y.A0)
	return point, err
}

type affinePoint interface {
	IsInfinity() bool
	IsOnCurve() bool
}

// parseCoordinates fills the coordinates of point. A flag bit makes the first
// coordinate exceed the modulus, so flags need no check of their own.
func parseCoordinates(encoded []byte, point affinePoint, coordinates ...*fp.Element) error {
	for i, coordinate := range coordinates {
		if err := coordinate.SetBytesCanonical(encoded[i*fp.Bytes:][:fp.Bytes]); err != nil {
			return err
		}
	}
	if point.IsInfinity() {
		return errIdentity
	}
	if !point.IsOnCurve() {
		return errOffCurve
	}
	return nil
}

// ReduceScalar maps 64 uniform bytes, read as a big-endian integer, to a uniform scalar.
func ReduceScalar(wide [64]byte) (scalar fr.Element) {
	scalar.SetBytes(wide[:])
	return scalar
}

// ReadScalar draws a uniform scalar from random.
func ReadScalar(random io.Reader) (fr.Element, error) {
	var wide [64]byte
	if _, err := io.ReadFull(random, wide[:]); err != nil {
		return fr.Element{}, fmt.Errorf("read random bytes: %w", err)
	}
	return ReduceScalar(wide), nil
}
