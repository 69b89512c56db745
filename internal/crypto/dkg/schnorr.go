package dkg

import (
	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
)

// The proofs of dealings and complaints are Schnorr proofs, made non-interactive
// by hashing. Each is sent as its challenge and its responses.

// computeResponse returns nonce + challenge·secret.
func computeResponse(nonce, challenge, secret *fr.Element) (response fr.Element) {
	response.Mul(challenge, secret).Add(&response, nonce)
	return response
}

// recoverNoncePoint returns responsePoint − challenge·public, which is nonce·base
// in a valid proof when responsePoint is response·base.
func recoverNoncePoint(
	responsePoint bls12381.G1Affine,
	challenge *fr.Element,
	public *bls12381.G1Affine,
) (point bls12381.G1Affine) {
	var sum bls12381.G1Jac
	sum.FromAffine(public).ScalarMultiplication(&sum, curve.ToInteger(challenge)).Neg(&sum).AddMixed(&responsePoint)
	point.FromJacobian(&sum)
	return point
}
