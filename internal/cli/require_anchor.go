package cli

import (
	"fmt"
	"math"
	"math/bits"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// anchorRequirement implements --require-anchor. Evidence can be stripped of its anchor, so any one piece per round is enough.
type anchorRequirement struct {
	isEnabled bool
	// blocks is indexed by round / roundsPerBlock. With a bit per round, it has room for a year of proofs.
	blocks map[network.Round]roundBlock
}

const roundsPerBlock = 64

type roundBlock struct{ seen, anchored uint64 }

func addRequireAnchorFlag(command *cobra.Command) *anchorRequirement {
	requirement := &anchorRequirement{blocks: map[network.Round]roundBlock{}}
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

// checkRounds fails if the flag is set and an added round has never been added as anchored.
func (r *anchorRequirement) checkRounds() error {
	first, count := network.Round(math.MaxUint64), 0
	for index, block := range r.blocks {
		if unanchored := block.seen &^ block.anchored; unanchored != 0 {
			first = min(first, index*roundsPerBlock+network.Round(bits.TrailingZeros64(unanchored)))
			count += bits.OnesCount64(unanchored)
		}
	}
	switch {
	case !r.isEnabled || count == 0:
		return nil
	case count == 1:
		return fmt.Errorf("--require-anchor: round %d is not anchored in this evidence", first)
	}
	return fmt.Errorf("--require-anchor: %d rounds, the first of them %d, are not anchored in this evidence", count, first)
}
