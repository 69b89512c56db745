package network

import (
	"crypto/ed25519"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/eddsa"
)

// Release is a round key with its threshold signature. Package proof verifies it.
type Release struct {
	Round     Round `json:"round"`
	Epoch     Epoch `json:"epoch"`
	Key       G2    `json:"key"`
	Signature G2    `json:"signature"`
}

// ComputeReleaseDigest returns the message of a release's threshold signature.
func (c *Chain) ComputeReleaseDigest(epoch Epoch, round Round, key G2) Hash {
	return digest.New("tuvalo/release/v1").AddFixed(c.ID[:]).AddUint64(uint64(epoch)).AddUint64(uint64(round)).
		AddUint64(uint64(c.Genesis.GetTriggerTime(round).UnixMilli())).AddFixed(key[:]).Sum()
}

// Attestation is one keyper's own signature on a release and on the time at
// which it first held that release.
type Attestation struct {
	Keyper KeyperIndex `json:"keyper"`
	// HeldAtMillis is a Unix time in milliseconds.
	HeldAtMillis uint64    `json:"held_at_ms"`
	Signature    Signature `json:"signature"`
	// Batch is empty unless Signature also covers other rounds, as with BatchedProofVersion.
	Batch BatchWitness `json:"batch,omitzero"`
}

// GetHeldAt returns HeldAtMillis as a time, clamped to the range of trigger times.
func (a *Attestation) GetHeldAt() time.Time {
	return time.UnixMilli(int64(min(a.HeldAtMillis, maxUnixMilli))).UTC()
}

func computeAttestationDigest(networkID Hash, release *Release, heldAtMillis uint64) Hash {
	return digest.New("tuvalo/attestation/v1").AddFixed(networkID[:]).AddUint64(uint64(release.Epoch)).AddUint64(uint64(release.Round)).
		AddFixed(release.Key[:]).AddFixed(release.Signature[:]).AddUint64(heldAtMillis).Sum()
}

// Attest signs release as the committee member keyper.
func Attest(key ed25519.PrivateKey, keyper KeyperIndex, networkID Hash, release *Release, heldAtMillis uint64) Attestation {
	return Attestation{Keyper: keyper, HeldAtMillis: heldAtMillis, Signature: Sign(key, computeAttestationDigest(networkID, release, heldAtMillis))}
}

// Verify reports whether a keyper of committee made the attestation for release.
func (a *Attestation) Verify(networkID Hash, committee *Roster, release *Release) bool {
	message, ok := a.computeDigest(networkID, release)
	return ok && int(a.Keyper) < len(committee.Keypers) && committee.Keypers[a.Keyper].Identity.Verify(message, a.Signature)
}

// VerifyAttestations returns the result of Verify for each attestations[i] of releases[i].
// If all are valid, it takes half of the time for one release, and a quarter for several.
func VerifyAttestations(networkID Hash, committee *Roster, releases []*Release, attestations []Attestation) []bool {
	claims := make([]eddsa.Claim, len(attestations))
	for i, a := range attestations {
		message, ok := a.computeDigest(networkID, releases[i])
		claims[i] = eddsa.Claim{Digest: message, Signature: a.Signature}
		if ok && int(a.Keyper) < len(committee.Keypers) { // No signature is valid under the zero key.
			claims[i].PublicKey = committee.Keypers[a.Keyper].Identity
		}
	}
	return eddsa.VerifyBatch(claims)
}
