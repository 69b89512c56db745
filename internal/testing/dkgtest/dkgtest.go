// Package dkgtest builds the entries of a lying dealer. Production code must not import it.
package dkgtest

import (
	"crypto/ed25519"
	"io"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Dealer is one member of one DKG.
type Dealer struct {
	NetworkID      network.Hash
	Epoch          network.Epoch
	Roster         *network.Roster
	Coverage       *peerpb.BoardCoverage
	Identity       ed25519.PrivateKey
	DecryptionSeed [32]byte
}

// BuildBadDealing returns a dealing whose ciphertexts for the victims are wrong. Its proof of
// knowledge and its coverage proof are valid, so a registry accepts it.
func (d Dealer) BuildBadDealing(random io.Reader, isVictim func(network.Identity) bool) (dkg.Step, error) {
	roster := *d.Roster
	roster.Keypers = slices.Clone(roster.Keypers)
	session, err := schedule.NewSession(d.NetworkID, d.Epoch, &roster, d.Coverage, nil)
	if err != nil {
		return dkg.Step{}, err
	}
	// A session hashes its roster and copies the covered members' keys at once, but reads the keys for a
	// dealing's ciphertexts on first use. Replacing them in between needs no fault switch in package dkg.
	wrongKey := dkg.DeriveEncryptionKey([32]byte{1})
	for index, member := range roster.Keypers {
		if isVictim(member.Identity) {
			roster.Keypers[index].EncryptionKey = wrongKey
		}
	}
	participant, err := dkg.NewParticipant(dkg.NewBoard(session), d.Identity, d.DecryptionSeed, random)
	if err != nil {
		return dkg.Step{}, err
	}
	return participant.ComputeStep()
}
