package anchor

import (
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// Collector assembles the anchor of one round. It keeps one countersignature per
// registry node, so a liar can neither displace a correct node nor use up memory.
type Collector struct {
	networkID network.Hash
	roster    *network.Roster
	// received is indexed by the roster's registry nodes.
	received []*Countersignature
	// leading is the bid set that has the most countersignatures.
	leading proof.Anchor
}

// NewCollector returns the collector of a round whose epoch record names roster.
func NewCollector(networkID network.Hash, roster *network.Roster) *Collector {
	return &Collector{networkID: networkID, roster: roster, received: make([]*Countersignature, len(roster.Registries))}
}

// GetAnchor returns the verified anchor, or nil while it is incomplete.
func (c *Collector) GetAnchor() *proof.Anchor {
	if len(c.leading.Signatures) < proof.GetAnchorThreshold(c.roster) {
		return nil
	}
	return &c.leading
}

// GetLeadingSet returns the bid set that has the most countersignatures, which may be too few for an anchor.
func (c *Collector) GetLeadingSet() proof.Anchor { return c.leading }

// AddCountersignature records the first valid countersignature of node, unless node is outside the roster.
func (c *Collector) AddCountersignature(node network.Identity, signed Countersignature) error {
	index, isMember := c.roster.FindMember(network.RoleRegistry, node)
	if !isMember || c.received[index] != nil || c.GetAnchor() != nil {
		return nil
	}
	candidate := &proof.Anchor{BidSet: signed.Offer.BidSet}
	if !node.Verify(candidate.ComputeAnchorDigest(c.networkID), signed.Signature) {
		return fmt.Errorf("round %d: invalid countersignature of %s", candidate.Round, c.roster.Registries[index].Name)
	}
	c.received[index] = &signed
	for index, other := range c.received {
		if other != nil && other.Offer.BidSet == candidate.BidSet {
			candidate.Signatures = append(candidate.Signatures, network.Vote{Index: uint16(index), Signature: other.Signature})
		}
	}
	if len(candidate.Signatures) > len(c.leading.Signatures) {
		c.leading = *candidate
	}
	return nil
}
