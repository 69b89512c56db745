package proof

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// ErrUnprovenAbsence marks evidence that is valid, except that only a gateway vouches for a bid's absence. Registry nodes
// countersign a root without its leaves, so a lying gateway can leave them unsorted, with the bid away from its two neighbours.
// Inclusion.BidHashes, or the round's export, rules that out.
//
// A verifier returns it only after every other check has passed, and together with its usual result.
var ErrUnprovenAbsence = errors.New("an absence is unproven without all bid hashes of the round, which show that they are sorted")

// AssumeSortedLeaves returns nil for ErrUnprovenAbsence, and otherwise err. The caller then trusts the gateway, or checks the leaves later.
func AssumeSortedLeaves(err error) error {
	if errors.Is(err, ErrUnprovenAbsence) {
		return nil
	}
	return err
}

func newUnprovenAbsenceError(round network.Round) error {
	return fmt.Errorf("round %d: %w", round, ErrUnprovenAbsence)
}

// absenceTracker has each round with an absence or with all its leaves, and whether any finding has those leaves.
// The findings of one round must agree on its root.
type absenceTracker map[network.Round]bool

func (t absenceTracker) addFinding(finding Finding) {
	if finding.AssumesSortedLeaves || finding.hasAllLeaves {
		t[finding.Round] = t[finding.Round] || finding.hasAllLeaves
	}
}

func (t absenceTracker) checkAbsences() error {
	for _, round := range slices.Sorted(maps.Keys(t)) {
		if !t[round] {
			return newUnprovenAbsenceError(round)
		}
	}
	return nil
}
