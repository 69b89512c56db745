package anchor

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// Decision is what is known about the anchor of one round. With neither field set, the round is undecided.
type Decision struct {
	Anchor  *proof.Anchor
	Denials proof.Denials
}

// GetStatus returns the status that the decision shows.
func (d Decision) GetStatus() proof.AnchorStatus { return proof.GetAnchorStatus(d.Anchor, d.Denials) }

// GetStatusOf is GetStatus for the bids of root. A round whose anchor states other bids, which a recovery has lost, is neither anchored nor unanchored.
func (d Decision) GetStatusOf(root proof.BidRoot) proof.AnchorStatus {
	if d.Anchor != nil && !d.Anchor.HasRoot(root) {
		return proof.Undecided
	}
	return d.GetStatus()
}

// GetSignedForm returns the decision as a client verifies it; see setkey.GetSignedForm.
func (d Decision) GetSignedForm() Decision {
	if d.Anchor != nil {
		d.Anchor = &proof.Anchor{BidSet: setkey.GetSignedForm(d.Anchor.BidSet), Signatures: d.Anchor.Signatures}
	}
	return d
}

// IsFinal reports whether the round is anchored or unanchored.
func (d Decision) IsFinal() bool { return d.GetStatus() != proof.Undecided }

// Collector assembles the Decision of one round. It keeps one countersignature and one denial per
// registry node, so a liar can neither displace a correct node nor use up memory.
type Collector struct {
	signingID network.Hash
	roster    *network.Roster
	// received is indexed by the roster's registry nodes.
	received []*Countersignature
	// leading is the bid set that has the most countersignatures.
	leading proof.Anchor
	denials proof.Denials
}

// NewCollector returns the collector of a round whose epoch record names roster. signingID is that of setkey.FindSigningID.
func NewCollector(signingID network.Hash, roster *network.Roster) *Collector {
	return &Collector{signingID: signingID, roster: roster, received: make([]*Countersignature, len(roster.Registries))}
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
	if !node.Verify(setkey.GetSignedForm(candidate.BidSet).ComputeAnchorDigest(c.signingID), signed.Signature) {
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

// AddDenial records the first valid denial of node, unless node is outside the roster. denial must be of the collector's round.
func (c *Collector) AddDenial(node network.Identity, denial Denial) error {
	index, isMember := c.roster.FindMember(network.RoleRegistry, node)
	position, isKnown := slices.BinarySearchFunc(c.denials, index, func(vote network.Vote, index int) int { return cmp.Compare(int(vote.Index), index) })
	if !isMember || isKnown || c.GetDecision().IsFinal() {
		return nil
	}
	if !node.Verify(proof.ComputeDenialDigest(c.signingID, setkey.GetRound(denial.Round)), denial.Signature) {
		return fmt.Errorf("round %d: invalid denial of %s", denial.Round, c.roster.Registries[index].Name)
	}
	c.denials = slices.Insert(c.denials, position, network.Vote{Index: uint16(index), Signature: denial.Signature})
	return nil
}

// GetDecision returns what the recorded signatures show. The denial of a node that has also countersigned does not count.
func (c *Collector) GetDecision() Decision {
	if complete := c.GetAnchor(); complete != nil {
		return Decision{Anchor: complete}
	}
	denials := slices.DeleteFunc(slices.Clone(c.denials), func(vote network.Vote) bool { return c.received[vote.Index] != nil })
	if len(denials) < proof.GetDenialThreshold(c.roster) {
		return Decision{}
	}
	return Decision{Denials: denials}
}
