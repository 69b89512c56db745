package network

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
)

// Vote is a signature by the member at Index of a list that the context defines.
type Vote struct {
	Index     uint16    `json:"index"`
	Signature Signature `json:"signature"`
}

// VerifyVotes requires at least minimum votes on message, all valid and by distinct members.
func VerifyVotes(members []Member, votes []Vote, message Hash, minimum int) error {
	if len(votes) < minimum {
		return fmt.Errorf("%d signatures, expected at least %d", len(votes), minimum)
	}
	seen := make([]bool, len(members))
	for _, vote := range votes {
		switch {
		case int(vote.Index) >= len(members):
			return fmt.Errorf("signer index %d is not below the member count %d", vote.Index, len(members))
		case seen[vote.Index]:
			return fmt.Errorf("%s signed twice", members[vote.Index].Name)
		case !members[vote.Index].Identity.Verify(message, vote.Signature):
			return fmt.Errorf("invalid signature of %s", members[vote.Index].Name)
		}
		seen[vote.Index] = true
	}
	return nil
}

// RosterChange is a roster with the approvals that make it the next version.
//
// A change of the gateways alone, or a market's retirement, needs the exchange's approval.
// Any other change needs a threshold of the preceding roster's keypers, and the
// exchange's approval too if it includes gateways or creates a market. The exchange's key is
// replaced in a change of its own, by that key or by a threshold of the keypers.
type RosterChange struct {
	Roster Roster `json:"roster"`
	// Approvals are indexed by the preceding roster's keypers.
	Approvals        []Vote    `json:"approvals,omitempty"`
	ExchangeApproval Signature `json:"exchange_approval,omitzero"`
}

// ComputeApprovalDigest returns what an approver of roster signs.
func ComputeApprovalDigest(networkID Hash, roster *Roster) Hash {
	hash := roster.ComputeHash()
	return digest.New("tuvalo/roster-approval/v1").AddFixed(networkID[:]).AddFixed(hash[:]).Sum()
}

// GetRequiredApprovals returns who must approve next as the successor of r.
func (r *Roster) GetRequiredApprovals(next *Roster) (keyperCount int, exchange bool) {
	exchange = !r.hasSameMarkets(next)
	changesCommittee := r.Threshold != next.Threshold || !slices.Equal(r.Keypers, next.Keypers) || r.ProofVersion != next.ProofVersion
	if !exchange || changesCommittee || !slices.Equal(r.Registries, next.Registries) || len(next.ListCreatedMarkets()) > 0 {
		keyperCount = r.Threshold
	}
	return keyperCount, exchange
}

// GetRequiredApprovals is that of current, except that the exchange's key needs no keyper to replace itself.
func (c *RosterChange) GetRequiredApprovals(current *Roster) (keyperCount int, exchange bool) {
	if c.Roster.Exchange != current.Exchange && c.ExchangeApproval != (Signature{}) {
		return 0, true
	}
	return current.GetRequiredApprovals(&c.Roster)
}

// Chain is a genesis with its verified roster versions. It is immutable and
// therefore safe for concurrent use; Extend returns a new value.
type Chain struct {
	Genesis *Genesis
	// ID is the network ID.
	ID Hash
	// MarketID is the ID of the selected market: the network ID unless SelectMarket has chosen
	// another. It is zero while the chain does not know a selected name.
	MarketID Hash
	changes  []RosterChange // changes[v] holds roster version v.
	hashes   []Hash
	epochs   *epochCache
	markets  marketHistory
	selector string
	// selected is nil while no roster lists the market that selector names.
	selected *marketRecord
}

// NewChain returns the chain that holds only the roster of a validated genesis.
func NewChain(genesis *Genesis) *Chain {
	chain := &Chain{
		Genesis: genesis,
		ID:      genesis.ComputeID(),
		changes: []RosterChange{{Roster: genesis.Roster}},
		hashes:  []Hash{genesis.Roster.ComputeHash()},
		epochs:  &epochCache{},
	}
	chain.markets = chain.markets.addRoster(chain.ID, &genesis.Roster)
	return chain.SelectMarket("")
}

// ErrUnknownRoster marks a reference to a roster version that the chain lacks.
// The caller fetches the missing changes and tries again.
var ErrUnknownRoster = errors.New("unknown roster version")

// GetRoster returns the roster that has version.
func (c *Chain) GetRoster(version uint64) (*Roster, error) {
	if version >= uint64(len(c.changes)) {
		return nil, fmt.Errorf("%w %d", ErrUnknownRoster, version)
	}
	return &c.changes[version].Roster, nil
}

// GetRosterHash returns the hash of the roster that has version, without computing it again.
func (c *Chain) GetRosterHash(version uint64) (Hash, error) {
	if _, err := c.GetRoster(version); err != nil {
		return Hash{}, err
	}
	return c.hashes[version], nil
}

// GetLatestRoster returns the roster with the highest version.
func (c *Chain) GetLatestRoster() *Roster { return &c.changes[len(c.changes)-1].Roster }

// GetExchange returns the exchange's current root key.
func (c *Chain) GetExchange() Identity {
	return cmp.Or(c.GetLatestRoster().Exchange, c.Genesis.Exchange)
}

// GetChangesAfter returns the changes that follow roster version.
func (c *Chain) GetChangesAfter(version uint64) []RosterChange {
	return c.changes[min(version, uint64(len(c.changes)-1))+1:]
}

// CheckSuccessor checks everything about a proposed roster except its approvals.
func (c *Chain) CheckSuccessor(next *Roster) error {
	current := c.GetLatestRoster()
	if next.Version != current.Version+1 || next.Previous != c.hashes[current.Version] {
		return fmt.Errorf("roster version %d does not follow the current version %d with hash %s", next.Version, current.Version, c.hashes[current.Version])
	}
	if err := next.Validate(); err != nil {
		return fmt.Errorf("roster version %d: %w", next.Version, err)
	}
	if next.Exchange != current.Exchange {
		return c.checkExchangeReplacement(next)
	}
	err := cmp.Or(checkVoterChange(current.Registries, next.Registries, RoleRegistry),
		checkMarketChanges(current, next), c.checkGatewayMarkets(next))
	if err != nil {
		return fmt.Errorf("roster version %d %w", next.Version, err)
	}
	return nil
}

func (c *Chain) checkExchangeReplacement(next *Roster) error {
	expected := *c.GetLatestRoster()
	expected.Version, expected.Previous, expected.Exchange = next.Version, next.Previous, next.Exchange
	// A former key may have leaked, and its credentials would be valid again.
	isFormer := next.Exchange == c.Genesis.Exchange ||
		slices.ContainsFunc(c.changes, func(change RosterChange) bool { return change.Roster.Exchange == next.Exchange })
	switch {
	case isFormer:
		return fmt.Errorf("roster version %d returns to a former key of the exchange", next.Version)
	case expected.ComputeHash() != next.ComputeHash():
		return fmt.Errorf("roster version %d replaces the exchange's key, so it must change nothing else", next.Version)
	}
	return next.Exchange.Validate()
}

// checkVoterChange keeps a change small. Raft passes through the union of the two voter sets,
// and an added registry node waits before it ticks (internal/protocol/trigger). Both need that.
func checkVoterChange(before, after []Member, role Role) error {
	added, removed := countNewVoters(before, after), countNewVoters(after, before)
	if added > 1 || removed > 1 {
		return fmt.Errorf("adds %d and removes %d voting %s nodes, expected at most 1 of each per change", added, removed, role)
	}
	return nil
}

func countNewVoters(before, after []Member) (count int) {
	for _, member := range after {
		wasVoter := func(earlier Member) bool { return earlier.Identity == member.Identity && isVoter(earlier) }
		if isVoter(member) && !slices.ContainsFunc(before, wasVoter) {
			count++
		}
	}
	return count
}

// Extend verifies change and returns the chain that ends with it.
func (c *Chain) Extend(change RosterChange) (*Chain, error) {
	current, next := c.GetLatestRoster(), &change.Roster
	if err := c.CheckSuccessor(next); err != nil {
		return nil, err
	}
	message := ComputeApprovalDigest(c.ID, next)
	keyperCount, exchange := change.GetRequiredApprovals(current)
	if err := VerifyVotes(current.Keypers, change.Approvals, message, keyperCount); err != nil {
		return nil, fmt.Errorf("roster version %d: keyper approvals: %w", next.Version, err)
	}
	// An approval that is not required would otherwise be an unchecked field of saved evidence.
	if (exchange || change.ExchangeApproval != Signature{}) && !c.GetExchange().Verify(message, change.ExchangeApproval) {
		return nil, fmt.Errorf("roster version %d lacks a valid approval of the exchange", next.Version)
	}
	extended := *c
	extended.changes = append(slices.Clip(c.changes), change)
	extended.hashes = append(slices.Clip(c.hashes), next.ComputeHash())
	extended.markets = c.markets.addRoster(c.ID, next)
	return extended.SelectMarket(c.selector), nil
}
