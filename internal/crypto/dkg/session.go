package dkg

import (
	"crypto/sha512"
	"fmt"
	"slices"
	"sync"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/curve"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The versions of a board.
const (
	// VersionRepair boards are no longer started. Stored ones are still replayed, finished and repaired.
	VersionRepair   = 1
	VersionCoverage = 2
)

// Session holds the parameters of one DKG or resharing. It is safe for concurrent use.
type Session struct {
	networkID  network.Hash
	epoch      network.Epoch
	roster     *network.Roster
	rosterHash network.Hash
	// id is part of every signature, proof and pad, so none is valid in another DKG.
	id             network.Hash
	encryptionKeys []func() (bls12381.G1Affine, error)

	version       int
	covered       []network.KeyperIndex
	getRecipients func() []recipient

	// previous is the epoch whose secret is reshared, or nil in a DKG.
	previous *network.VerifiedEpoch
}

// NewSession returns the session of VersionRepair in which the keypers of a validated roster generate the key of epoch.
func NewSession(networkID network.Hash, epoch network.Epoch, roster *network.Roster) *Session {
	s := &Session{networkID: networkID, epoch: epoch, roster: roster, rosterHash: roster.ComputeHash()}
	s.id = digest.New("tuvalo/dkg-session/v1").AddFixed(networkID[:]).AddUint64(uint64(epoch)).AddFixed(s.rosterHash[:]).Sum()
	s.version, s.getRecipients = VersionRepair, func() []recipient { return nil }
	for i := range roster.Keypers {
		s.encryptionKeys = append(s.encryptionKeys, sync.OnceValues(func() (bls12381.G1Affine, error) {
			return curve.ParseG1(roster.Keypers[i].EncryptionKey)
		}))
	}
	return s
}

// NewCoverageSession returns a session of VersionCoverage. covered must be ascending, and may be empty.
func NewCoverageSession(
	networkID network.Hash, epoch network.Epoch, roster *network.Roster, covered []network.KeyperIndex,
) (*Session, error) {
	keys := make([]network.G1, len(covered))
	for i, index := range covered {
		if int(index) >= len(roster.Keypers) || (i > 0 && index <= covered[i-1]) {
			return nil, fmt.Errorf(
				"epoch %d: covered keyper %d: expected ascending indexes below %d",
				epoch,
				index,
				len(roster.Keypers),
			)
		}
		keys[i] = roster.Keypers[index].EncryptionKey
	}
	s := NewSession(networkID, epoch, roster)
	s.version, s.covered = VersionCoverage, slices.Clone(covered)
	s.getRecipients = sync.OnceValue(func() (recipients []recipient) {
		for i, index := range s.covered {
			// A member with an invalid key gets no share, and must not block the others.
			if key, err := curve.ParseG1(keys[i]); err == nil {
				recipients = append(recipients, recipient{index, key})
			}
		}
		return recipients
	})
	return s, nil
}

// GetVersion returns VersionRepair or VersionCoverage.
func (s *Session) GetVersion() int { return s.version }

// GetCoveredCount returns the number of covered members. Dealings have coverage proofs unless it is 0.
func (s *Session) GetCoveredCount() int { return len(s.covered) }

// IsCovered reports whether the coverage proofs hold the shares of member.
func (s *Session) IsCovered(member network.KeyperIndex) bool {
	_, found := slices.BinarySearch(s.covered, member)
	return found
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
