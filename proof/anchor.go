package proof

import (
	"encoding/binary"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// Anchor shows that a bid set was fixed before its round's trigger time, and that no other set
// of that round has an anchor. It holds against the exchange, all gateways and a registry minority.
type Anchor struct {
	BidSet
	// Signatures are indexed by the registry nodes of the roster in the round's epoch record.
	Signatures []network.Vote `json:"signatures"`
}

// ComputeAnchorDigest returns what a registry node signs to countersign the set.
func (s BidSet) ComputeAnchorDigest(marketID network.Hash) network.Hash {
	return s.buildStatement("tuvalo/anchor/v1", marketID).Sum()
}

// GetAnchorThreshold returns the number of registry signatures in an anchor: 4 of 5, or 3 of 3.
//
// Only a majority of the nodes is known to be correct. Whatever the others sign, this
// many signatures include more than half of that majority, so two anchors share a correct signer.
func GetAnchorThreshold(roster *network.Roster) int {
	majority := roster.GetRegistryMajority()
	return len(roster.Registries) - majority + majority/2 + 1
}

// Verify checks the anchor of a round that entry covers.
func (a *Anchor) Verify(chain *network.Chain, entry *network.ScheduleEntry) error {
	return a.verifySignatures(chain, entry, GetAnchorThreshold(entry.Epoch.Roster))
}

// VerifyLost checks that a registry majority has countersigned other bids than those of root, which must be marked as
// incomplete. A majority is too few for an anchor, but includes a correct node, so a gateway did offer that set in time.
func (a *Anchor) VerifyLost(chain *network.Chain, entry *network.ScheduleEntry, root BidRoot) error {
	switch {
	case a.Round != root.Round:
		return fmt.Errorf("round %d: the lost anchor is for round %d", root.Round, a.Round)
	case a.HasRoot(root):
		return fmt.Errorf("round %d: the lost anchor states the bids that the round has", root.Round)
	case !root.MayBeIncomplete:
		return fmt.Errorf("round %d has %d bids with the root %s, but %d registry nodes have countersigned %d bids with the root %s",
			root.Round, root.BidCount, root.Root, len(a.Signatures), a.BidCount, a.Root)
	}
	return a.verifySignatures(chain, entry, entry.Epoch.Roster.GetRegistryMajority())
}

func (a *Anchor) verifySignatures(chain *network.Chain, entry *network.ScheduleEntry, minimum int) error {
	if assignment := &entry.Assignment; !assignment.Contains(a.Round) {
		return fmt.Errorf("anchor of round %d: the assignment covers only the rounds %d to %d",
			a.Round, assignment.FirstRound, assignment.LastRound)
	}
	if err := chain.CheckMarket(); err != nil {
		return fmt.Errorf("anchor of round %d: %w", a.Round, err)
	}
	err := network.VerifyVotes(entry.Epoch.Roster.Registries, a.Signatures, a.ComputeAnchorDigest(chain.MarketID), minimum)
	if err != nil {
		return fmt.Errorf("anchor of round %d: %w (the expected market is %q)", a.Round, err, chain.GetMarketName())
	}
	return nil
}

// VerifyBidSet is Verify, and also checks that the anchor is for exactly set.
func (a *Anchor) VerifyBidSet(chain *network.Chain, entry *network.ScheduleEntry, set BidSet) error {
	if err := a.Verify(chain, entry); err != nil {
		return err
	}
	return set.checkEqual(a.BidSet, "the anchor")
}

// checkEqual describes how s differs from expected, which source states.
func (s BidSet) checkEqual(expected BidSet, source string) error {
	switch {
	case s.Round != expected.Round:
		return fmt.Errorf("round %d: %s is for round %d", s.Round, source, expected.Round)
	case s.BidCount != expected.BidCount:
		return fmt.Errorf("round %d has %d bids, but %s states %d", s.Round, s.BidCount, source, expected.BidCount)
	case s.Root != expected.Root:
		return fmt.Errorf("round %d has the bid root %s, but %s states %s", s.Round, s.Root, source, expected.Root)
	case s.OrderHash != expected.OrderHash:
		return fmt.Errorf("the bids of round %d are not in the order that %s states", s.Round, source)
	}
	return nil
}

// EncodeAnchor returns the stored form: the fields of the bid set (80 bytes), then each vote (66 bytes), big-endian.
func EncodeAnchor(anchor *Anchor) []byte {
	data := requireValue(binary.Append(nil, binary.BigEndian, anchor.BidSet))
	return requireValue(binary.Append(data, binary.BigEndian, anchor.Signatures))
}

// ParseAnchor parses the result of EncodeAnchor. It verifies no signature.
func ParseAnchor(data []byte) (*Anchor, error) {
	setSize, voteSize := binary.Size(BidSet{}), binary.Size(network.Vote{})
	voteCount := (len(data) - setSize) / voteSize
	if voteCount < 1 || voteCount > network.MaxRegistries || len(data) != setSize+voteCount*voteSize {
		return nil, fmt.Errorf("anchor has %d bytes, expected %d and 1 to %d signatures of %d",
			len(data), setSize, network.MaxRegistries, voteSize)
	}
	anchor := &Anchor{Signatures: make([]network.Vote, voteCount)}
	requireValue(binary.Decode(data, binary.BigEndian, &anchor.BidSet))
	requireValue(binary.Decode(data[setSize:], binary.BigEndian, anchor.Signatures))
	return anchor, nil
}
