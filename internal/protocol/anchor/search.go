package anchor

import (
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// MaxSearchRoundCount bounds the rounds of one request for countersignatures.
const MaxSearchRoundCount = 256

// Search finds out from the registry nodes' answers whether a closed round has had an anchor.
type Search struct {
	*Collector
	// nonSigners holds the indexes of the nodes that know that they have countersigned no set of the round.
	nonSigners map[int]bool
}

// NewSearch has the parameters of NewCollector.
func NewSearch(networkID network.Hash, roster *network.Roster) *Search {
	return &Search{NewCollector(networkID, roster), map[int]bool{}}
}

// AddNonSigner records that node remembers the round, and has no countersignature of it.
func (s *Search) AddNonSigner(node network.Identity) {
	if index, isMember := s.roster.FindMember(network.RoleRegistry, node); isMember {
		s.nonSigners[index] = true
	}
}

// IsUndecided reports whether the answers neither contain an anchor nor rule one out.
func (s *Search) IsUndecided() bool {
	return s.GetAnchor() == nil && len(s.roster.Registries)-len(s.nonSigners) >= proof.GetAnchorThreshold(s.roster)
}
