package cli

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// anchorRequirement implements --require-anchor. Evidence can be stripped of its anchor, so any one piece per round is enough.
type anchorRequirement struct {
	isEnabled bool
	// blocks is indexed by round / roundsPerBlock. With a bit per round, it has room for a year of proofs.
	blocks map[network.Round]roundBlock
	// hasSortedLeaves has each round with a proof of absence or an export, and whether any evidence shows all its leaves.
	hasSortedLeaves map[network.Round]bool
	// fetchedRoots has the bid sets whose hashes completeAbsence has requested.
	fetchedRoots sync.Map
}

const roundsPerBlock = 64

type roundBlock struct{ seen, anchored uint64 }

func addRequireAnchorFlag(command *cobra.Command) *anchorRequirement {
	requirement := &anchorRequirement{blocks: map[network.Round]roundBlock{}, hasSortedLeaves: map[network.Round]bool{}}
	command.Flags().BoolVar(&requirement.isEnabled, "require-anchor", false,
		"fail unless the evidence shows that each round's bids were fixed before its trigger time")
	return requirement
}

func (r *anchorRequirement) addRound(round network.Round, isAnchored bool) {
	block, bit := r.blocks[round/roundsPerBlock], uint64(1)<<(round%roundsPerBlock)
	if block.seen |= bit; isAnchored {
		block.anchored |= bit
	}
	r.blocks[round/roundsPerBlock] = block
}

// addFinding is addRound, and also notes whether an absence rests on the anchor.
func (r *anchorRequirement) addFinding(finding proof.Finding) {
	r.addRound(finding.Round, finding.Anchored)
	if finding.Kind == proof.FindingExport || (finding.Included != nil && !*finding.Included) {
		r.hasSortedLeaves[finding.Round] = r.hasSortedLeaves[finding.Round] || !finding.AssumesSortedLeaves
	}
}

// checkRounds fails if the flag is set and an added round has never been added as anchored, or an absence assumes sorted leaves.
func (r *anchorRequirement) checkRounds() error {
	first, count := network.Round(math.MaxUint64), 0
	for index, block := range r.blocks {
		if unanchored := block.seen &^ block.anchored; unanchored != 0 {
			first = min(first, index*roundsPerBlock+network.Round(bits.TrailingZeros64(unanchored)))
			count += bits.OnesCount64(unanchored)
		}
	}
	switch {
	case !r.isEnabled:
		return nil
	case count == 0:
		return r.checkAbsences()
	case count == 1:
		return fmt.Errorf("--require-anchor: round %d is not anchored in this evidence", first)
	}
	return fmt.Errorf("--require-anchor: %d rounds, the first of them %d, are not anchored in this evidence", count, first)
}

func (r *anchorRequirement) checkAbsences() error {
	for _, round := range slices.Sorted(maps.Keys(r.hasSortedLeaves)) {
		if !r.hasSortedLeaves[round] {
			return fmt.Errorf("--require-anchor: an absence from round %d assumes that its bids are sorted; "+
				`add the round's export, or save the proof with --require-anchor`, round)
		}
	}
	return nil
}

// completeAbsence adds the round's bid hashes to one proof of absence, if the flag is set. It is safe for concurrent use.
func (r *anchorRequirement) completeAbsence(ctx context.Context, connection *client.Client, inclusion *proof.Inclusion) error {
	if !r.isEnabled {
		return nil
	}
	if _, isFetched := r.fetchedRoots.LoadOrStore(inclusion.Anchor.BidSet, true); isFetched {
		return nil
	}
	return connection.AddBidHashes(ctx, inclusion)
}
