package auction

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// ErrKeyLost ends a wait for the key of an auction that cannot open.
var ErrKeyLost = errors.New("the auction's key is lost")

// Takeover lets the keypers of the latest roster continue the log without a committee that has lost its keys.
// It gives up every sharing of another committee. Each approval needs the consent of that keyper's operator.
type Takeover struct {
	RosterVersion uint64
	Approvals     []network.Vote
}

// ComputeTakeoverDigest returns what an approval of a Takeover by roster signs.
func ComputeTakeoverDigest(networkID network.Hash, roster *network.Roster) network.Hash {
	hash := roster.ComputeHash()
	return digest.New("tuvalo/auction-takeover/v1").AddFixed(networkID[:]).AddFixed(hash[:]).Sum()
}

// FindLastVersion returns the last roster version through which the keypers have been those of roster.
func FindLastVersion(chain *network.Chain, roster *network.Roster) uint64 {
	for version := roster.Version; ; version++ {
		if next, err := chain.GetRoster(version + 1); err != nil || !HasSameKeypers(next, roster) {
			return version
		}
	}
}

// Verify returns the takeover's roster, whose keypers must still be those of currentVersion: the keys of replaced ones may be stolen.
// successorVersion is the log's newest committee.
func (t *Takeover) Verify(chain *network.Chain, successorVersion, currentVersion uint64) (*network.Roster, error) {
	roster, err := chain.GetRoster(t.RosterVersion)
	if err != nil {
		return nil, err
	}
	if roster.Version < successorVersion || roster.Version > currentVersion || FindLastVersion(chain, roster) < currentVersion {
		return nil, fmt.Errorf("takeover by roster version %d, expected one from %d on with the keypers of version %d", roster.Version, successorVersion, currentVersion)
	}
	return roster, verifyQuorum(chain, "takeover", network.RoleKeyper, roster.Version, t.Approvals, ComputeTakeoverDigest(chain.ID, roster))
}

// GetTakeover returns the record's operation or its substitute, or nil.
func (c *Certificate) GetTakeover() *Takeover {
	var operation *Takeover
	if len(c.Operations) > 0 {
		operation, _ = c.Operations[0].(*Takeover)
	}
	return cmp.Or(c.Substitute, operation)
}

// NeedsOtherKeypers reports whether a Takeover by roster would change anything.
func (s *State) NeedsOtherKeypers(roster *network.Roster) bool {
	return slices.ContainsFunc(s.GetSharings(0).ListCommittees(), func(committee *network.Roster) bool { return !HasSameKeypers(committee, roster) })
}

// IsKeyLost reports whether a Takeover has given up the key of a pending auction. It is locked as usual, but never opens.
func (s *State) IsKeyLost(pending *Auction) bool {
	return pending.IsPending() && s.keyring.findKey(pending.PublicKey).isDropped
}

// IsKeyErased reports whether the newest sharing of a pending auction's key is erased. Unlike IsKeyLost, that is not final:
// substitute votes erase it before the Takeover's record, and a resharing that was endorsed earlier can still precede that record.
func (s *State) IsKeyErased(pending *Auction) bool {
	return pending.IsPending() && s.IsErased(s.keyring.findKey(pending.PublicKey).Sharing.Record.Epoch)
}

// AddTakeover adds takeover as the record's only operation. Only its keypers vote on that record.
func (d *Draft) AddTakeover(takeover *Takeover) error {
	if len(d.record.Operations) > 0 {
		return ErrRecordFull
	} else if d.keyring.committee == nil {
		return fmt.Errorf("%w: an empty log has no committee to take over from", ErrMalformed)
	}
	roster, err := takeover.Verify(d.chain, d.keyring.getSuccessor().Version, d.record.RosterVersion)
	if err != nil {
		return err
	}
	d.keyring.replaceCommittee(roster)
	d.isExclusive, d.record.Operations = true, []Operation{takeover}
	return nil
}
