package threshold

import (
	"errors"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Verifier checks the signature on one message. Creating it hashes the message and computes
// one of the two pairings, which a caller can do while it waits for the signature.
type Verifier struct{ expected bls12381.GT }

// NewVerifier returns the verifier for the signature of publicKey on preimage.
func NewVerifier(publicKey network.G1, preimage Preimage) (*Verifier, error) {
	key, err := curve.ParseG1(publicKey)
	if err != nil {
		return nil, err
	}
	expected, err := bls12381.Pair([]bls12381.G1Affine{key}, []bls12381.G2Affine{HashAll(preimage)[0].GetPoint()})
	return &Verifier{expected}, err
}

// Verify returns nil for the one valid signature.
func (v *Verifier) Verify(signature network.G2) error {
	point, err := curve.ParseG2(signature)
	if err != nil {
		return err
	}
	_, _, generator, _ := bls12381.Generators()
	actual, err := bls12381.Pair([]bls12381.G1Affine{generator}, []bls12381.G2Affine{point})
	if err == nil && actual != v.expected {
		err = errors.New("signature is invalid")
	}
	return err
}
