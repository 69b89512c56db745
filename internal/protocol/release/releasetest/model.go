// Package releasetest runs release machines in virtual time from a seed, with a
// model of the cryptography in which any threshold of right shares yields the
// right value. Production code must not import it.
package releasetest

import (
	"encoding/binary"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Model is a release.Backend without curve operations. It is not safe for concurrent use.
type Model struct {
	Self network.Identity
	// HasSecret reports whether the node holds its secret share of an epoch. nil means always.
	HasSecret func(network.Epoch) bool
	// SavedKeyShares is the node's key share store.
	SavedKeyShares map[network.Round]bool
	// Counts accumulates the operations.
	Counts OperationCounts
}

// OperationCounts counts the calls that would be curve operations.
type OperationCounts struct{ ComputeKeyShare, Sign, Combine, VerifyShare, VerifyValue, VerifyCall int }

// ComputeValue returns the model's key or signature of a round.
func ComputeValue(epoch network.Epoch, round network.Round, stage release.Stage) (value network.G2) {
	binary.BigEndian.PutUint64(value[:], uint64(epoch))
	binary.BigEndian.PutUint64(value[8:], uint64(round))
	value[16] = byte(stage)
	return value
}

// ComputeRelease returns the model's release of a round.
func ComputeRelease(epoch network.Epoch, round network.Round) network.Release {
	return network.Release{Round: round, Epoch: epoch, Key: ComputeValue(epoch, round, release.StageKey), Signature: ComputeValue(epoch, round, release.StageSignature)}
}

func computeShare(value network.G2, keyper network.Identity) *release.Share {
	var share release.Share
	copy(share[copy(share[:], value[:]):], keyper[:])
	return &share
}

type statement struct {
	model  *Model
	epoch  *network.VerifiedEpoch
	result network.G2
}

// NewStatement implements release.Backend.
func (m *Model) NewStatement(epoch *network.VerifiedEpoch, round network.Round, key *network.G2) release.Statement {
	expected := ComputeRelease(epoch.Record.Epoch, round)
	switch {
	case key == nil:
		return &statement{m, epoch, expected.Key}
	case *key != expected.Key:
		// A wrong key is another message with another signature.
		expected.Signature[17]++
	}
	return &statement{m, epoch, expected.Signature}
}

// Verify implements release.Backend.
func (m *Model) Verify(statements []release.Statement, values []network.G2) bool {
	m.Counts.VerifyCall++
	m.Counts.VerifyValue += len(values)
	for index, value := range values {
		if statements[index].(*statement).result != value {
			return false
		}
	}
	return true
}

// LoadKeyShares implements release.Backend.
func (m *Model) LoadKeyShares(entries []*network.ScheduleEntry, first network.Round, statements []release.Statement, compute bool) []*release.Share {
	shares, epoch := make([]*release.Share, len(statements)), entries[0].Assignment.Epoch
	for index := range shares {
		round := first + network.Round(index)
		if compute && !m.SavedKeyShares[round] && m.hasSecret(epoch) {
			m.Counts.ComputeKeyShare++
			m.SavedKeyShares[round] = true
		}
		if m.SavedKeyShares[round] {
			shares[index] = computeShare(ComputeValue(epoch, round, release.StageKey), m.Self)
		}
	}
	return shares
}

func (m *Model) hasSecret(epoch network.Epoch) bool { return m.HasSecret == nil || m.HasSecret(epoch) }

// Prepare implements release.Backend.
func (m *Model) Prepare(release.Statement) {}

// Sign implements release.Backend.
func (m *Model) Sign(statements []release.Statement) []*release.Share {
	shares, epoch := make([]*release.Share, len(statements)), statements[0].(*statement).epoch.Record.Epoch
	for index := range statements {
		if signed := statements[index].(*statement); signed.epoch.Record.Epoch == epoch && m.hasSecret(epoch) {
			m.Counts.Sign++
			shares[index] = computeShare(signed.result, m.Self)
		}
	}
	return shares
}

func (s *statement) isShareOf(index network.KeyperIndex, share *release.Share) bool {
	return *share == *computeShare(s.result, s.epoch.Roster.Keypers[index].Identity)
}

func (s *statement) VerifyShare(index network.KeyperIndex, share *release.Share) bool {
	s.model.Counts.VerifyShare++
	return s.isShareOf(index, share)
}

// Combine implements release.Backend.
func (m *Model) Combine(statements []release.Statement, indexes []network.KeyperIndex, shares [][]*release.Share,
) (values []network.G2, valid bool) {
	m.Counts.Combine += len(statements)
	signers := map[network.KeyperIndex]bool{}
	for i := range statements {
		combined := statements[i].(*statement)
		for position, index := range indexes {
			if !combined.isShareOf(index, shares[i][position]) {
				return nil, false
			}
			signers[index] = true
		}
		values = append(values, combined.result)
	}
	return values, len(signers) == statements[0].(*statement).epoch.Roster.Threshold
}
