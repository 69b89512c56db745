package descriptor

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// DeriveRoster returns the checked successor of the chain's latest roster,
// without the members named in removed and with those of added. Threshold 0
// keeps the threshold, or selects the default if the keyper count changes.
func DeriveRoster(chain *network.Chain, removed []string, added []Descriptor, threshold int) (*network.Roster, error) {
	current := chain.GetLatestRoster()
	members := listMembers(current)
	for _, name := range removed {
		if !slices.ContainsFunc(members, func(member Descriptor) bool { return member.Name == name }) {
			return nil, fmt.Errorf("roster version %d has no node named %q", current.Version, name)
		}
	}
	next := &network.Roster{
		Version: current.Version + 1, Previous: current.ComputeHash(),
		Threshold: current.Threshold, Exchange: current.Exchange, ProofVersion: current.ProofVersion,
	}
	for _, market := range current.Markets {
		market.Gateways = nil
		next.Markets = append(next.Markets, market)
	}
	for _, member := range members {
		if !slices.Contains(removed, member.Name) {
			member.addTo(next)
		}
	}
	for _, member := range added {
		// The old and the new process run side by side until the old one's last epoch ends.
		for _, old := range members {
			if old.Identity != member.Identity && old.PeerAddress == member.PeerAddress && old.Role == network.RoleKeyper {
				return nil, fmt.Errorf("%s %q has the peer address %s of keyper %q, which has to keep running until its last epoch ends", member.Role, member.Name, member.PeerAddress, old.Name)
			}
		}
		member.addTo(next)
	}
	if len(next.Keypers) != len(current.Keypers) {
		next.Threshold = GetDefaultThreshold(len(next.Keypers))
	}
	next.Threshold = cmp.Or(threshold, next.Threshold)
	if err := chain.CheckSuccessor(next); err != nil {
		return nil, err
	}
	if next.Threshold == current.Threshold && len(ListMissing(current, next))+len(ListMissing(next, current)) == 0 {
		return nil, errors.New("the proposal changes no node and not the threshold")
	}
	return next, CheckAddresses(current, next)
}

// DeriveRetirement returns the checked successor of the chain's latest roster that marks a running market as retiring,
// or with isRemoval removes a retiring one. The caller selects the step, so that a repetition never takes the next one.
func DeriveRetirement(chain *network.Chain, name string, isRemoval bool) (*network.Roster, error) {
	current := chain.GetLatestRoster()
	next := *current
	next.Version, next.Previous, next.Markets = current.Version+1, current.ComputeHash(), slices.Clone(current.Markets)
	switch index := slices.IndexFunc(next.Markets, func(market network.Market) bool { return market.Name == name }); {
	case index < 0:
		return nil, fmt.Errorf("roster version %d has no named market %.80q", current.Version, name)
	case next.Markets[index].Retiring && !isRemoval:
		return nil, fmt.Errorf("market %q is already retiring; to remove it, save its anchors and pass --remove", name)
	case !next.Markets[index].Retiring && isRemoval:
		return nil, fmt.Errorf("market %q still admits bids; retire it without --remove first", name)
	case isRemoval:
		next.Markets = slices.Delete(next.Markets, index, index+1)
	default:
		next.Markets[index].Retiring = true
	}
	return &next, chain.CheckSuccessor(&next)
}

// DeriveProofVersion returns the checked successor of the chain's latest roster that selects version, which is 1 or 2.
func DeriveProofVersion(chain *network.Chain, version uint32) (*network.Roster, error) {
	current := chain.GetLatestRoster()
	next := *current
	next.Version, next.Previous = current.Version+1, current.ComputeHash()
	switch version {
	case max(current.ProofVersion, 1):
		return nil, fmt.Errorf("roster version %d already has proof version %d", current.Version, version)
	case 1:
		next.ProofVersion = 0
	case network.BatchedProofVersion:
		if chain.Genesis.GetBatchSize() == 1 {
			return nil, fmt.Errorf("proof version %d would only stop older clients: at a period of %s, each batch has one round", version, chain.Genesis.GetPeriod())
		}
		next.ProofVersion = version
	default:
		return nil, fmt.Errorf("proof version is %d, expected 1 or %d", version, network.BatchedProofVersion)
	}
	return &next, chain.CheckSuccessor(&next)
}

// ListMissing returns the members of roster that other does not list identically.
func ListMissing(roster, other *network.Roster) []Descriptor {
	others := listMembers(other)
	return slices.DeleteFunc(listMembers(roster), func(member Descriptor) bool { return slices.Contains(others, member) })
}

func listMembers(roster *network.Roster) (members []Descriptor) {
	for _, role := range network.Roles {
		for _, member := range roster.GetMembers(role) {
			members = append(members, Descriptor{FormatVersion: FormatVersion, Role: role, Member: member})
		}
	}
	for _, market := range roster.Markets {
		for _, member := range market.Gateways {
			members = append(members, Descriptor{FormatVersion, network.RoleGateway, member, market.Name})
		}
	}
	return members
}
