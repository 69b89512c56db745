package auction

import (
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The release of a lock is a network.Release with the lock's number as its round, and the lock's sharing as its epoch.

// NewPreimage returns the message whose threshold signature is the auction's key or, if key is not nil, the signature of its release.
func (l *Lock) NewPreimage(networkID network.Hash, key *network.G2) threshold.Preimage {
	if key == nil {
		return threshold.NewAuctionPreimage(l.Identity)
	}
	return threshold.NewReleasePreimage(digest.New("tuvalo/auction-release/v1").AddFixed(networkID[:]).AddVariable(encode(l)).AddFixed(key[:]).Sum())
}

// NewEntry returns the schedule entry that assigns the locks from first through l to sharing, which is that of l.
// The final locks prove it, so it has no signatures.
func (l *Lock) NewEntry(first LockNumber, sharing *network.VerifiedEpoch) *network.ScheduleEntry {
	assignment := network.Assignment{FirstRound: network.Round(first), LastRound: network.Round(l.Number), Epoch: l.Epoch, EpochHash: l.EpochHash}
	return &network.ScheduleEntry{Assignment: network.SignedAssignment{Assignment: assignment}, Epoch: sharing}
}

// ComputeAttestationID returns what replaces the network ID in an attestation of a lock's release.
func ComputeAttestationID(networkID network.Hash) network.Hash {
	return digest.New("tuvalo/auction-attestation/v1").AddFixed(networkID[:]).Sum()
}
