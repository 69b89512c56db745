package proof

import (
	"fmt"
	"strings"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// AnchorStatus says what the registry's signatures show about the anchor of a round.
type AnchorStatus string

const (
	// Anchored is final. An Anchor shows it.
	Anchored AnchorStatus = "anchored"
	// Unanchored is final: the round has no anchor and can never get one. Denials show it.
	Unanchored AnchorStatus = "unanchored"
	// Undecided means that neither is shown. A later answer, or another file, can show either.
	Undecided AnchorStatus = "undecided"
)

// GetAnchorStatus returns the status that a verified anchor and verified denials show. Either may be nil.
// Both exist only if a registry node has lied, and the anchor then prevails.
func GetAnchorStatus(anchor *Anchor, denials Denials) AnchorStatus {
	switch {
	case anchor != nil:
		return Anchored
	case len(denials) > 0:
		return Unanchored
	}
	return Undecided
}

// Combine returns the status of two bid sets together.
func (s AnchorStatus) Combine(other AnchorStatus) AnchorStatus {
	if s == Anchored || other == Unanchored {
		return other
	}
	return s
}

// Denials are the statements of registry nodes that they have countersigned no bid set of a
// market's round, and never will. They are indexed like the signatures of an Anchor.
type Denials []network.Vote

// ComputeDenialDigest returns what a registry node signs to deny round.
func ComputeDenialDigest(marketID network.Hash, round network.Round) network.Hash {
	return digest.New("tuvalo/anchor-denial/v1").AddFixed(marketID[:]).AddUint64(uint64(round)).Sum()
}

// GetDenialThreshold returns the number of denials that leave too few nodes for an anchor: 2 of 5, or 1 of 3.
func GetDenialThreshold(roster *network.Roster) int {
	return len(roster.Registries) - GetAnchorThreshold(roster) + 1
}

// Verify checks that the denials rule out an anchor of round, which entry covers.
func (d Denials) Verify(chain *network.Chain, entry *network.ScheduleEntry, round network.Round) error {
	if assignment := &entry.Assignment; !assignment.Contains(round) {
		return fmt.Errorf("denials of round %d: the assignment covers only the rounds %d to %d", round, assignment.FirstRound, assignment.LastRound)
	}
	return d.verifySignatures(chain, entry.Epoch.Roster, round)
}

func (d Denials) verifySignatures(chain *network.Chain, roster *network.Roster, round network.Round) error {
	if err := chain.CheckMarket(); err != nil {
		return fmt.Errorf("denials of round %d: %w", round, err)
	}
	if err := network.VerifyVotes(roster.Registries, d, ComputeDenialDigest(chain.MarketID, round), GetDenialThreshold(roster)); err != nil {
		return fmt.Errorf("denials of round %d: %w (the expected market is %q)", round, err, chain.GetMarketName())
	}
	return nil
}

// removeAnchorStatus deletes the field anchor_status, in the spelling of an SDK or of the HTTP API, from a result of
// parseObject. Nobody signs that field, so it must agree with the signatures beside it, which the caller verifies.
func removeAnchorStatus(object map[string]any) error {
	holder, isNested := object["inclusion"].(map[string]any)
	if !isNested {
		holder = object
	} else if err := removeAnchorStatus(holder); err != nil {
		return err
	}
	claim := object["anchor_status"]
	if delete(object, "anchor_status"); claim == nil {
		return nil
	}
	shown := Undecided
	if holder["anchor"] != nil {
		shown = Anchored
	} else if len(listObjects(holder["denials"])) > 0 {
		shown = Unanchored
	}
	return checkClaim("anchor_status", new(AnchorStatus(strings.ToLower(strings.TrimPrefix(fmt.Sprint(claim), "ROUND_ANCHOR_STATUS_")))), &shown)
}
