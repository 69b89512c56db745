package cli

import (
	"cmp"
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
	// auctions has the requirement for the closing rounds of each auction.
	auctions map[network.Hash]*anchorRequirement
}

const roundsPerBlock = 64

type roundBlock struct{ seen, anchored, denied uint64 }

func addRequireAnchorFlag(command *cobra.Command) *anchorRequirement {
	requirement := &anchorRequirement{blocks: map[network.Round]roundBlock{}, auctions: map[network.Hash]*anchorRequirement{}}
	command.Flags().BoolVar(&requirement.isEnabled, "require-anchor", false,
		"fail unless the evidence shows that each round's bids were fixed before its trigger time")
	return requirement
}

// addFinding ignores a finding that is about no bid set.
func (r *anchorRequirement) addFinding(finding proof.Finding) {
	identity, isCancelled := finding.AuctionIdentity, finding.Auction != nil && finding.Auction.Status == proof.AuctionCancelled
	if finding.Kind == proof.FindingUnsigned || finding.Kind == proof.FindingAuction || isCancelled {
		return
	} else if identity != (network.Hash{}) {
		r.auctions[identity] = cmp.Or(r.auctions[identity], &anchorRequirement{isEnabled: true, blocks: map[network.Round]roundBlock{}})
		r = r.auctions[identity]
	}
	r.addRound(finding.Round, finding.AnchorStatus)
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
	for identity, closingRounds := range r.auctions {
		if err := closingRounds.checkRounds(); err != nil {
			return fmt.Errorf("auction %s: %w", identity, err)
		}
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
