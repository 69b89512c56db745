package auction

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Certificate is a record with the signatures that it has gathered so far, in the order of the fields.
type Certificate struct {
	Record
	// ProbeVotes are those of the registry nodes of RosterVersion. Without them a leader alone could backdate the record.
	ProbeVotes []network.Vote
	// RegistryVersion names the roster of RegistryVotes. It is outside the record, so that
	// new registry nodes can finish a record for which keypers have already voted.
	RegistryVersion uint64
	RegistryVotes   []network.Vote
	// SuccessorVotes is empty except during a handover. A keyper of both committees has one signature in both lists.
	CommitteeVotes, SuccessorVotes []network.Vote
	// Substitute is nil unless CommitteeVotes are those of its roster, in place of both committees'. That finishes
	// a record which the registry has signed for a committee that is lost, since no other record may take its index.
	Substitute *Takeover
}

// ComputeProbeDigest returns what a registry node signs if it has ticked no round after that of the record with hash.
func ComputeProbeDigest(hash network.Hash) network.Hash {
	return digest.New("tuvalo/auction-probe/v1").AddFixed(hash[:]).Sum()
}

// ComputeDecisionDigest returns what a registry node signs once the record with hash is the only one of its index.
func ComputeDecisionDigest(hash network.Hash, registryVersion uint64) network.Hash {
	return digest.New("tuvalo/auction-decision/v1").AddFixed(hash[:]).AddUint64(registryVersion).Sum()
}

// VerifyProbed checks that a registry majority vouches for the record's round.
func (c *Certificate) VerifyProbed(chain *network.Chain) error {
	return c.wrapError(c.verifyProbeVotes(chain, c.ComputeHash(chain.ID)))
}

// VerifySigned is VerifyProbed, and also checks that a registry majority has decided on the record.
func (c *Certificate) VerifySigned(chain *network.Chain) error {
	return c.wrapError(c.verifyRegistryVotes(chain, c.ComputeHash(chain.ID)))
}

// VerifyFinal is VerifySigned, and also checks the votes of the committees that the header names.
func (c *Certificate) VerifyFinal(chain *network.Chain) error {
	hash := c.ComputeHash(chain.ID)
	return c.wrapError(cmp.Or(c.verifyRegistryVotes(chain, hash), c.verifyKeyperVotes(chain, hash)))
}

func (c *Certificate) verifyProbeVotes(chain *network.Chain, hash network.Hash) error {
	return verifyQuorum(chain, "probe", network.RoleRegistry, c.RosterVersion, c.ProbeVotes, ComputeProbeDigest(hash))
}

func (c *Certificate) verifyRegistryVotes(chain *network.Chain, hash network.Hash) error {
	if c.CommitteeVersion > c.SuccessorVersion || c.SuccessorVersion > c.RosterVersion || c.RosterVersion > c.RegistryVersion {
		return fmt.Errorf("committee, successor, record and registry have the roster versions %d, %d, %d and %d, expected no decrease",
			c.CommitteeVersion, c.SuccessorVersion, c.RosterVersion, c.RegistryVersion)
	}
	return cmp.Or(c.verifyProbeVotes(chain, hash),
		verifyQuorum(chain, "registry", network.RoleRegistry, c.RegistryVersion, c.RegistryVotes, ComputeDecisionDigest(hash, c.RegistryVersion)))
}

func (c *Certificate) verifyKeyperVotes(chain *network.Chain, hash network.Hash) error {
	version := c.CommitteeVersion
	if c.Substitute != nil {
		if _, err := c.Substitute.Verify(chain, c.SuccessorVersion, c.RegistryVersion); err != nil {
			return err
		}
		version = c.Substitute.RosterVersion
	}
	err := verifyQuorum(chain, "committee", network.RoleKeyper, version, c.CommitteeVotes, hash)
	if c.SuccessorVersion != c.CommitteeVersion && c.Substitute == nil {
		return cmp.Or(err, verifyQuorum(chain, "successor", network.RoleKeyper, c.SuccessorVersion, c.SuccessorVotes, hash))
	}
	if len(c.SuccessorVotes) > 0 {
		return errors.New("successor votes outside a handover")
	}
	return err
}

// GetQuorumSize returns how many registry nodes, or keypers, of roster must sign a record.
func GetQuorumSize(roster *network.Roster, role network.Role) int {
	if role == network.RoleRegistry {
		return roster.GetRegistryMajority()
	}
	return roster.Threshold
}

func verifyQuorum(chain *network.Chain, name string, role network.Role, version uint64, votes []network.Vote, message network.Hash) error {
	roster, err := chain.GetRoster(version)
	if err != nil {
		return err
	}
	if err := network.VerifyVotes(roster.GetMembers(role), votes, message, GetQuorumSize(roster, role)); err != nil {
		return fmt.Errorf("%s votes: %w", name, err)
	}
	return nil
}

// wrapError returns nil for nil.
func (h *Header) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("auction record %d: %w", h.Index, err)
}
