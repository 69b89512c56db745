package network

import (
	"crypto/ed25519"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/eddsa"
)

// Validate refuses a point of small order. RFC 8032 allows such a public key, but
// anyone can sign for it.
func (i Identity) Validate() error {
	if eddsa.HasSmallOrder(i) {
		return fmt.Errorf("identity %s is a point of small order, for which anyone can sign", i)
	}
	return nil
}

// Verify reports whether signature is the identity's signature on digest. The rule is that of ZIP 215, except
// that an identity of small order signs nothing.
func (i Identity) Verify(digest Hash, signature Signature) bool {
	return (&eddsa.Claim{PublicKey: i, Digest: digest, Signature: signature}).Verify()
}

// VerifyCofactorless is Verify, and also demands the equation of crypto/ed25519, which every honest signer meets.
// A node uses it before it admits a signature to the registry. Replicas of earlier versions apply the log
// under this rule, so a lying keyper could otherwise make them diverge.
func (i Identity) VerifyCofactorless(digest Hash, signature Signature) bool {
	return !eddsa.HasSmallOrder(i) && ed25519.Verify(i[:], digest[:], signature[:])
}
