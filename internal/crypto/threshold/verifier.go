package threshold

import (
	"errors"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Verifier checks the signature on one message. Creating it hashes the message and computes
// one of the two Miller loops, which a caller can do while it waits for the signature.
type Verifier struct {
	key     bls12381.G1Affine
	message *Message
}

// NewVerifier returns the verifier for the signature of publicKey on preimage.
func NewVerifier(publicKey network.G1, preimage Preimage) (*Verifier, error) {
	key, err := curve.ParseG1(publicKey)
	if err != nil {
		return nil, err
	}
	message := HashAll(preimage)[0]
	message.Prepare(&key)
	return &Verifier{key, message}, nil
}

// Verify returns nil for the one valid signature.
func (v *Verifier) Verify(signature network.G2) error {
	point, err := curve.ParseG2(signature)
	if err == nil && !VerifyPoint(&v.key, v.message, &point) {
		err = errors.New("signature is invalid")
	}
	return err
}
