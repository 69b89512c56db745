package network

import (
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
)

// EpochRecord is the public outcome of one DKG.
type EpochRecord struct {
	Epoch Epoch `json:"epoch"`
	// RosterVersion and RosterHash name the roster whose keypers are the committee.
	RosterVersion uint64 `json:"roster_version"`
	RosterHash    Hash   `json:"roster_hash"`
	PublicKey     G1     `json:"public_key"`
	// VerificationKeys holds the public key of each keyper's secret share.
	VerificationKeys []G1 `json:"verification_keys"`
}

// ComputeHash returns the epoch hash. Keypers endorse a record by signing it.
func (r *EpochRecord) ComputeHash(networkID Hash) Hash {
	builder := digest.New("tuvalo/epoch/v1").AddFixed(networkID[:]).AddUint64(uint64(r.Epoch)).AddUint64(r.RosterVersion).
		AddFixed(r.RosterHash[:]).AddFixed(r.PublicKey[:]).AddUint64(uint64(len(r.VerificationKeys)))
	for _, key := range r.VerificationKeys {
		builder.AddFixed(key[:])
	}
	return builder.Sum()
}

// EndorsedEpoch is an epoch record with a threshold of its committee's endorsements.
type EndorsedEpoch struct {
	Record       EpochRecord `json:"record"`
	Endorsements []Vote      `json:"endorsements"`
}

// VerifiedEpoch is an epoch whose endorsements Chain.VerifyEpoch has checked.
type VerifiedEpoch struct {
	EndorsedEpoch
	Hash Hash
	// Roster supplies the committee and the threshold.
	Roster *Roster
}

// VerifyEpoch checks that a threshold of the committee endorsed the record.
func (c *Chain) VerifyEpoch(endorsed EndorsedEpoch) (*VerifiedEpoch, error) {
	record := &endorsed.Record
	roster, err := c.GetRoster(record.RosterVersion)
	if err != nil {
		return nil, fmt.Errorf("epoch %d: %w", record.Epoch, err)
	}
	if record.RosterHash != c.hashes[record.RosterVersion] {
		return nil, fmt.Errorf("epoch %d: roster hash %s is not that of version %d", record.Epoch, record.RosterHash, record.RosterVersion)
	}
	if len(record.VerificationKeys) != len(roster.Keypers) {
		return nil, fmt.Errorf("epoch %d: %d verification keys for %d keypers", record.Epoch, len(record.VerificationKeys), len(roster.Keypers))
	}
	hash := record.ComputeHash(c.ID)
	if known := c.epochs.findEpoch(hash, endorsed.Endorsements); known != nil {
		return known, nil
	}
	if err := VerifyVotes(roster.Keypers, endorsed.Endorsements, hash, roster.Threshold); err != nil {
		return nil, fmt.Errorf("epoch %d: endorsements: %w", record.Epoch, err)
	}
	verified := &VerifiedEpoch{EndorsedEpoch: endorsed, Hash: hash, Roster: roster}
	c.epochs.addEpoch(verified)
	return verified, nil
}

// Assignment is one entry of the schedule. It maps the rounds FirstRound to
// LastRound, inclusive, to an epoch and never changes.
type Assignment struct {
	// Index counts entries from 0. Each entry starts after its predecessor's
	// LastRound. Rounds before entry 0 do not exist.
	Index      uint64 `json:"index"`
	FirstRound Round  `json:"first_round"`
	LastRound  Round  `json:"last_round"`
	Epoch      Epoch  `json:"epoch"`
	EpochHash  Hash   `json:"epoch_hash"`
	// RosterVersion names the roster whose registry nodes sign the entry.
	RosterVersion uint64 `json:"roster_version"`
}

// Contains reports whether the assignment covers round.
func (a *Assignment) Contains(round Round) bool { return a.FirstRound <= round && round <= a.LastRound }

// ComputeDigest returns what a registry node signs.
func (a *Assignment) ComputeDigest(networkID Hash) Hash {
	return digest.New("tuvalo/assignment/v1").AddFixed(networkID[:]).AddUint64(a.Index).AddUint64(uint64(a.FirstRound)).
		AddUint64(uint64(a.LastRound)).AddUint64(uint64(a.Epoch)).AddFixed(a.EpochHash[:]).AddUint64(a.RosterVersion).Sum()
}

// SignedAssignment is an assignment with the signatures of a registry majority.
type SignedAssignment struct {
	Assignment
	Signatures []Vote `json:"signatures"`
}

// ScheduleEntry is a verified assignment with its verified epoch.
type ScheduleEntry struct {
	Assignment SignedAssignment
	Epoch      *VerifiedEpoch
}

// VerifyAssignment checks that a registry majority assigned the rounds to epoch.
func (c *Chain) VerifyAssignment(signed SignedAssignment, epoch *VerifiedEpoch) (*ScheduleEntry, error) {
	roster, err := c.GetRoster(signed.RosterVersion)
	switch {
	case err != nil:
	case signed.FirstRound > signed.LastRound || c.Genesis.CheckRound(signed.FirstRound) != nil || c.Genesis.CheckRound(signed.LastRound) != nil:
		err = fmt.Errorf("invalid round range %d to %d", signed.FirstRound, signed.LastRound)
	case signed.Epoch != epoch.Record.Epoch || signed.EpochHash != epoch.Hash:
		err = fmt.Errorf("names epoch %d with hash %s, but the record is epoch %d with hash %s", signed.Epoch, signed.EpochHash, epoch.Record.Epoch, epoch.Hash)
	default:
		err = VerifyVotes(roster.Registries, signed.Signatures, signed.ComputeDigest(c.ID), roster.GetRegistryMajority())
	}
	if err != nil {
		return nil, fmt.Errorf("assignment %d: %w", signed.Index, err)
	}
	return &ScheduleEntry{Assignment: signed, Epoch: epoch}, nil
}
