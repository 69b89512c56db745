package cli

import (
	"errors"
	"fmt"
	"math"
	"math/bits"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// anchorRequirement implements --require-anchor. Evidence can be stripped of its anchor, so any one piece per round is enough.
type anchorRequirement struct {
	isEnabled bool
	// blocks is indexed by round / roundsPerBlock. With three bits per round, it has room for a year of proofs.
	blocks map[network.Round]roundBlock
}

const roundsPerBlock = 64

type roundBlock struct{ seen, anchored, denied uint64 }

func addRequireAnchorFlag(command *cobra.Command) *anchorRequirement {
	requirement := &anchorRequirement{blocks: map[network.Round]roundBlock{}}
	command.Flags().BoolVar(&requirement.isEnabled, "require-anchor", false,
		"fail unless the evidence shows that each round's bids were fixed before its trigger time")
	return requirement
}

func (r *anchorRequirement) addRound(round network.Round, status proof.AnchorStatus) {
	block, bit := r.blocks[round/roundsPerBlock], uint64(1)<<(round%roundsPerBlock)
	if block.seen |= bit; status == proof.Anchored {
		block.anchored |= bit
	} else if status == proof.Unanchored {
		block.denied |= bit
	}
	r.blocks[round/roundsPerBlock] = block
}

// checkRounds fails if the flag is set and an added round has never been added as anchored.
func (r *anchorRequirement) checkRounds() error {
	if !r.isEnabled {
		return nil
	}
	return errors.Join(
		r.refuseRounds(func(block roundBlock) uint64 { return block.denied &^ block.anchored }, ", and never will be"),
		r.refuseRounds(func(block roundBlock) uint64 { return block.seen &^ block.denied &^ block.anchored },
			" in this evidence, but undecided: other or later evidence may show an anchor"))
}

// refuseRounds fails if selectRounds returns any round. reason ends the message.
func (r *anchorRequirement) refuseRounds(selectRounds func(roundBlock) uint64, reason string) error {
	first, count := network.Round(math.MaxUint64), 0
	for index, block := range r.blocks {
		if selected := selectRounds(block); selected != 0 {
			first = min(first, index*roundsPerBlock+network.Round(bits.TrailingZeros64(selected)))
			count += bits.OnesCount64(selected)
		}
	}
	switch count {
	case 0:
		return nil
	case 1:
		return fmt.Errorf("--require-anchor: round %d is not anchored%s", first, reason)
	}
	return fmt.Errorf("--require-anchor: %d rounds, the first of them %d, are not anchored%s", count, first, reason)
}
