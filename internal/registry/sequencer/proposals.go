package sequencer

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/quorum"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// maxBallotNumber keeps a false ballot from using up the numbers.
const maxBallotNumber = 1 << 62

type (
	ballot   = peerpb.AuctionBallot
	proposal = peerpb.AuctionProposal
)

// proposals is the leader's side of Paxos. Reading the register with a fence is phase 1, and writing a record is phase 2.
// The ballots come from the register, since a restore can lower Raft's terms. It is not safe for concurrent use.
type proposals struct {
	Config
	register *quorum.Register[*proposal]
	ballot   *ballot
	// voted is the record after the head that a keyper has reported to claimBallot, and decided that of a registry node. Either may be nil.
	voted, decided *auction.Certificate
}

func newProposals(config Config) *proposals {
	return &proposals{Config: config, register: quorum.NewRegister(config.Keypers, quorum.Config[*proposal]{
		Group: quorum.RegistryGroup, Name: "auction-proposal", Merge: mergeProposals, NeedsThreshold: true,
		Check: func(value *proposal) error { return checkProposal(config.Follower.GetChain(), value) },
	})}
}

func compareBallots(a, b *ballot) int {
	return cmp.Or(cmp.Compare(a.GetNumber(), b.GetNumber()), cmp.Compare(a.GetNonce(), b.GetNonce()))
}

func mergeProposals(a, b *proposal) *proposal {
	fence := a.GetFence()
	if compareBallots(fence, b.GetFence()) < 0 {
		fence = b.GetFence()
	}
	if cmp.Or(compareBallots(a.GetBallot(), b.GetBallot()), cmp.Compare(a.GetIndex(), b.GetIndex()), bytes.Compare(a.GetRecord(), b.GetRecord())) < 0 {
		a = b
	}
	return &proposal{Fence: fence, Index: a.GetIndex(), Ballot: a.GetBallot(), Record: a.GetRecord()}
}

func checkProposal(chain *network.Chain, value *proposal) error {
	if fence := value.GetFence(); fence.GetNumber() > maxBallotNumber || compareBallots(value.GetBallot(), fence) > 0 {
		return fmt.Errorf("auction proposal has ballot %d and fence %d, expected no decrease up to %d", value.GetBallot().GetNumber(), fence.GetNumber(), maxBallotNumber)
	} else if value.GetIndex() == 0 && len(value.GetRecord()) == 0 {
		return nil
	}
	record, err := auction.ParseCertificate(value.GetRecord())
	if err != nil {
		return err
	} else if record.Index != value.GetIndex() {
		return fmt.Errorf("auction proposal %d holds record %d", value.GetIndex(), record.Index)
	}
	return record.VerifyProbed(chain)
}

// claimBallot fetches the log, and stops the proposals of every earlier leader.
func (p *proposals) claimBallot(ctx context.Context) (err error) {
	if p.voted, err = p.Auctions.Survey(ctx, network.RoleKeyper); err != nil {
		return err
	}
	if p.decided, err = p.Auctions.Survey(ctx, network.RoleRegistry); err != nil {
		return err
	}
	held, err := p.register.Fetch(ctx)
	if err != nil {
		return fmt.Errorf("read the auction proposal: %w", err)
	}
	p.ballot = &ballot{Number: held.GetFence().GetNumber() + 1, Nonce: rand.Uint64()}
	if err := p.checkFence(p.register.Read(ctx, &proposal{Fence: p.ballot})); err != nil {
		return err
	}
	if unfinished, err := p.findUnfinished(); unfinished != nil || err != nil {
		return err
	}
	// A keyper that has not answered may hold an older proposal. No later leader may finish it, since this one may refuse its commands.
	return p.checkFence(p.register.Write(ctx, &proposal{Fence: p.ballot, Ballot: p.ballot}, quorum.Synced))
}

func (p *proposals) checkFence(held *proposal, err error) error {
	if err != nil {
		return fmt.Errorf("write the auction proposal: %w", err)
	} else if compareBallots(held.GetFence(), p.ballot) != 0 {
		return fmt.Errorf("another leader has claimed ballot %d, and this one has %d", held.GetFence().GetNumber(), p.ballot.GetNumber())
	}
	return nil
}

// findUnfinished returns the probed record that must follow the head, or nil if the leader may draft one.
// The three sources agree unless more keypers have lost their disks than may be faulty.
func (p *proposals) findUnfinished() (next *auction.Certificate, err error) {
	held, chain := p.register.Get(), p.Follower.GetChain()
	proposed, _ := auction.ParseCertificate(held.GetRecord()) // It is nil for an empty record.
	p.Auctions.View(func(state *auction.State) {
		index, _ := state.GetHead()
		for _, candidate := range []*auction.Certificate{p.voted, p.decided, proposed} {
			if next == nil && candidate != nil && candidate.Index == index+1 && state.Check(chain, &candidate.Record) == nil {
				next = candidate
			}
		}
		if next == nil && held.GetIndex() > index+1 {
			err = fmt.Errorf("the keypers hold proposal %d, but this node has found final records only through %d", held.GetIndex(), index)
		}
	})
	return next, err
}

// propose returns nil once no leader can choose another record for the index.
func (p *proposals) propose(ctx context.Context, record *auction.Certificate) error {
	if p.register.Get().GetIndex() > record.Index {
		return nil // The record has been final, and the write would hide the proposal of its successor.
	}
	probed := auction.Certificate{Record: record.Record, ProbeVotes: record.ProbeVotes}
	return p.checkFence(p.register.Write(ctx, &proposal{Fence: p.ballot, Index: record.Index, Ballot: p.ballot, Record: probed.Encode()}, quorum.Synced))
}
