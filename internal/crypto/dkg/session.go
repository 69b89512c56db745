// Package dkg implements one epoch's distributed key generation: joint Feldman
// over a totally ordered board, with verifiable complaints and repair.
//
// A Session verifies entries without state. A Board applies them in log order,
// and its outcome is a pure function of the accepted entries. A Participant
// reads a Board and returns what its keyper posts next.
//
//	phase        keypers post                          ended by
//	dealing      dealing                               close_dealing, abort
//	complaints   review (zero or more complaints)      close_complaints, abort
//	endorsing    endorsement, late complaint, repair   activate, abort
//	active       late complaint, repair
//
// Whoever orders the entries can stall a DKG, but cannot learn a share: a
// Participant acts only on entries that its own Session has verified. No share
// of an honest dealer is ever published. The package performs no I/O and starts
// no goroutine. docs/design/cryptography.md has the byte formats.
package dkg

import (
	"crypto/sha512"
	"sync"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Session holds the parameters of one DKG. It is safe for concurrent use.
type Session struct {
	networkID  network.Hash
	epoch      network.Epoch
	roster     *network.Roster
	rosterHash network.Hash
	// id is part of every signature, proof and pad, so none is valid in another DKG.
	id             network.Hash
	encryptionKeys []func() (bls12381.G1Affine, error)
}

// NewSession returns the session in which the keypers of a validated roster generate the key of epoch.
func NewSession(networkID network.Hash, epoch network.Epoch, roster *network.Roster) *Session {
	s := &Session{networkID: networkID, epoch: epoch, roster: roster, rosterHash: roster.ComputeHash()}
	s.id = digest.New("tuvalo/dkg-session/v1").AddFixed(networkID[:]).AddUint64(uint64(epoch)).AddFixed(s.rosterHash[:]).Sum()
	for i := range roster.Keypers {
		s.encryptionKeys = append(s.encryptionKeys, sync.OnceValues(func() (bls12381.G1Affine, error) {
			return curve.ParseG1(roster.Keypers[i].EncryptionKey)
		}))
	}
	return s
}

// GetEpoch returns the epoch whose key is generated.
func (s *Session) GetEpoch() network.Epoch { return s.epoch }

// GetRoster returns the roster whose keypers are the committee.
func (s *Session) GetRoster() *network.Roster { return s.roster }

// startDigest starts a digest that is bound to the session and to one keyper.
func (s *Session) startDigest(domain string, keyper network.KeyperIndex) *digest.Builder {
	return digest.New(domain).AddFixed(s.id[:]).AddUint64(uint64(keyper))
}

// hashToScalar appends uncompressed points to builder and maps the digest to a uniform scalar.
func hashToScalar(builder *digest.Builder, points ...bls12381.G1Affine) fr.Element {
	sum := builder.AddFixed(appendPoints(nil, points...)).Sum()
	return curve.ReduceScalar(sha512.Sum512(sum[:]))
}

func deriveDecryptionKey(seed [32]byte) fr.Element {
	return hashToScalar(digest.New("tuvalo/dkg-decryption-key/v1").AddFixed(seed[:]))
}

// DeriveEncryptionKey returns the roster's encryption key for a keyper's decryption seed.
func DeriveEncryptionKey(seed [32]byte) network.G1 {
	key := deriveDecryptionKey(seed)
	point := curve.MultiplySecretGenerator(&key)
	return point.Bytes()
}
