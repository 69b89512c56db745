package auction

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Erasure states that a sharing's locks cannot be released again, so no later lock waits for them. Each approval is the word
// of a keyper of the log's newest committee that no further lock can name the sharing, and that it has synced the releases of those that do.
type Erasure struct {
	Epoch     network.Epoch
	Approvals []network.Vote
}

// ComputeErasureDigest returns what an approval of an Erasure signs.
func ComputeErasureDigest(networkID network.Hash, sharing *network.VerifiedEpoch) network.Hash {
	return digest.New("tuvalo/auction-erasure/v1").AddFixed(networkID[:]).AddFixed(sharing.Hash[:]).Sum()
}

// IsErased reports whether an Erasure or a Takeover covers the sharing with epoch. No keyper may send a share of its locks.
func (s *State) IsErased(epoch network.Epoch) bool { return s.erased[epoch] }

// GetErasedEpochs returns a copy of the set for which IsErased is true.
func (s *State) GetErasedEpochs() map[network.Epoch]bool { return maps.Clone(s.erased) }

// HasErasure reports whether IsErased is true for any sharing.
func (s *State) HasErasure() bool { return len(s.erased) > 0 }

// ListErasable returns the sharings that await an Erasure: locks name them, and no further one can.
func (s *State) ListErasable() []*network.VerifiedEpoch {
	return slices.DeleteFunc(slices.Clone(s.sharings), func(sharing *network.VerifiedEpoch) bool {
		return s.lastLocks[sharing.Record.Epoch] == 0 || s.IsErased(sharing.Record.Epoch) || s.keyring.isLive(sharing)
	})
}

// AddErasure adds erasure as the record's only operation.
func (d *Draft) AddErasure(erasure *Erasure) error {
	if len(d.record.Operations) > 0 {
		return ErrRecordFull
	}
	// It accepts a sharing that is erased already, because substitute votes erase sharings only at the nodes that have them.
	sharing := d.state.FindSharing(erasure.Epoch)
	if sharing == nil || d.keyring.isLive(sharing) {
		return fmt.Errorf("erasure of sharing %d: it is unknown, or a further lock can name it", erasure.Epoch)
	}
	committee := d.keyring.getSuccessor()
	if err := network.VerifyVotes(committee.Keypers, erasure.Approvals, ComputeErasureDigest(d.chain.ID, sharing), committee.Threshold); err != nil {
		return fmt.Errorf("erasure of sharing %d: %w", erasure.Epoch, err)
	}
	d.isExclusive, d.record.Operations = true, []Operation{erasure}
	return nil
}

// eraseSharings applies what a final record, or the substitute for its votes, erases.
func (s *State) eraseSharings(chain *network.Chain, certificate *Certificate) {
	if erasure, isErasure := certificate.Operations[0].(*Erasure); isErasure {
		s.erased[erasure.Epoch] = true
	}
	takeover := certificate.GetTakeover()
	if takeover == nil {
		return
	}
	// A record with substitute votes may conflict with one that the lost committee has finished. So that committee must not release its locks.
	roster, _ := chain.GetRoster(takeover.RosterVersion) // The takeover has been verified.
	for _, sharing := range s.sharings {
		if !HasSameKeypers(sharing.Roster, roster) {
			s.erased[sharing.Record.Epoch] = true
		}
	}
}
