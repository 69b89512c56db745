package auction

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/mutationtest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

var seedCount = flag.Uint64("seed-count", 20, "the number of seeds of TestNoAuctionIsBothCancelledAndLocked")

const violationText = "is both cancelled and locked"

type simulatedKeyper struct {
	networktest.Node
	state State
	saved *Certificate
	// A liar signs everything. A keyper with rollbacks follows the rules, but restarts with an old disk.
	isLiar, hasRollbacks bool
}

// proposal is a record with every signature that any keyper has ever given it.
type proposal struct {
	*Certificate
	base       *State
	signatures map[network.Identity]network.Signature
	isFinal    bool
}

// simulation lets the exchange sign any command at any time, during the replacement of the whole committee.
//
// A faulty registry signs anything, on top of any final record, which includes all that a restored one can do. Each
// committee then has 2t − n − 1 faulty keypers. An honest registry has one lying node, and each committee t − 1 faulty keypers.
type simulation struct {
	*fixture
	random           *rand.Rand
	isRegistryHonest bool
	decidedIndex     uint64
	keypers          []*simulatedKeyper
	sharings         []network.EndorsedEpoch
	proposals        []*proposal
	// states holds the result of each valid final record, of all forks.
	states            []*State
	cancelled, locked map[network.Hash]bool
}

func cloneState(s *State) *State {
	clone := *s
	clone.auctions, clone.locks, clone.pending, clone.sharings = slices.Clone(s.auctions), slices.Clone(s.locks), slices.Clone(s.pending), slices.Clone(s.sharings)
	clone.numbers, clone.eventCounts, clone.quotaCounts = maps.Clone(s.numbers), maps.Clone(s.eventCounts), maps.Clone(s.quotaCounts)
	return &clone
}

func newSimulation(t *testing.T, seed uint64) *simulation {
	s := &simulation{
		fixture: newFixture(t), random: rand.New(rand.NewPCG(seed, 0)), isRegistryHonest: seed%3 == 0,
		cancelled: map[network.Hash]bool{}, locked: map[network.Hash]bool{},
	}
	for i := range 8 {
		require.NoError(t, s.commitCommand(1, s.newCreate(fmt.Sprint(i), 50, network.Round(100+100*i))))
	}
	s.states = []*State{&s.state}
	s.addKeypers()
	s.replaceCommittee(10)
	s.addKeypers()
	s.sharings = []network.EndorsedEpoch{s.newSharing(FirstEpoch+1, 2), s.newSharing(FirstEpoch+2, 1)}
	return s
}

func (s *simulation) addKeypers() {
	for i, rank := range s.random.Perm(len(s.Keypers)) {
		isFaulty, isLiar := rank == 0 || rank == 1 && s.isRegistryHonest, s.random.IntN(2) == 0
		s.keypers = append(s.keypers, &simulatedKeyper{s.Keypers[i], *cloneState(&s.state), nil, isFaulty && isLiar, isFaulty && !isLiar})
	}
}

func pickRecent[T any](random *rand.Rand, items []T) T {
	return items[max(0, len(items)-1-int(random.ExpFloat64()))]
}

func (s *simulation) proposeRecord() {
	base := pickRecent(s.random, s.states)
	if len(base.pending) == 0 {
		return
	}
	target, kind := base.pending[0], s.random.IntN(6)
	draft, err := base.NewDraft(s.Chain, 1, max(base.head.Round, GetChangeDeadline(s.Genesis, target.GetOpeningRound())-network.Round(min(kind/2, 1))))
	require.NoError(s, err)
	switch {
	case kind < 2:
		err = draft.AddLock()
	case kind == 2 && len(base.sharings) <= len(s.sharings):
		err = draft.AddSharing(s.sharings[len(base.sharings)-1])
	default:
		err = draft.AddCommand(s.signCancellation(target))
	}
	if err != nil {
		return
	}
	record := draft.GetRecord()
	if kind == 5 {
		// This operation contradicts the log if the auction has ended.
		other := base.GetAuction(max(1, target.Number-1))
		record.Operations = []Operation{&Lock{Auction: other.Number, Identity: other.Identity, Version: other.Version}}
		if other.Status == StatusLocked {
			record.Operations = []Operation{&Change{other.Number, s.signCancellation(other)}}
		}
	}
	signed := s.signRecord(record)
	if s.isRegistryHonest && (record.Index <= s.decidedIndex || base.Check(s.Chain, record) != nil) {
		signed.RegistryVotes = signed.RegistryVotes[:1]
	} else {
		s.decidedIndex = record.Index
	}
	s.proposals = append(s.proposals, &proposal{signed, base, map[network.Identity]network.Signature{}, false})
	s.collectVotes(s.proposals[len(s.proposals)-1])
}

func (s *simulation) signCancellation(target *Auction) SignedCommand {
	return s.signCommand(Command{target.Definition, target.Version + 1, ActionCancel, 0, 0, 2000}, credential.Credential{Key: s.ExchangeKey})
}

func (s *simulation) collectVotes(p *proposal) {
	for _, keyper := range s.keypers {
		if keyper.isLiar {
			p.signatures[keyper.Member.Identity] = network.Sign(keyper.Key, p.ComputeHash(s.Chain.ID))
		} else if s.random.IntN(5) > 0 {
			s.deliverRecords(keyper, p.Index-1)
			// Each call has a new Voter, as after a crash.
			voter := NewVoter(keyper.Key, &keyper.state, keyper.saved, func(signed *Certificate) error { keyper.saved = signed; return nil })
			if signature, err := voter.Vote(s.Chain, p.Certificate, p.Round); err == nil {
				p.signatures[keyper.Member.Identity] = signature
			}
		}
	}
	if p.isFinal {
		return
	}
	if p.CommitteeVotes = s.listVotes(p, p.CommitteeVersion); p.SuccessorVersion != p.CommitteeVersion {
		p.SuccessorVotes = s.listVotes(p, p.SuccessorVersion)
	}
	if p.isFinal = p.VerifyFinal(s.Chain) == nil; p.isFinal {
		s.recordFinal(p)
	}
}

func (s *simulation) listVotes(p *proposal, rosterVersion uint64) (votes []network.Vote) {
	for i, node := range s.committees[rosterVersion] {
		if signature, found := p.signatures[node.Member.Identity]; found {
			votes = append(votes, network.Vote{Index: uint16(i), Signature: signature})
		}
	}
	return votes
}

// deliverRecords withholds the final records above lastIndex.
func (s *simulation) deliverRecords(keyper *simulatedKeyper, lastIndex uint64) {
	for _, final := range s.records {
		if final.Index <= lastIndex && final.Previous == keyper.state.hash {
			_ = keyper.state.Apply(s.Chain, final) // A refused record leaves the keyper behind.
		}
	}
}

func (s *simulation) recordFinal(p *proposal) {
	s.records = append(s.records, p.Certificate)
	if next := cloneState(p.base); next.Apply(s.Chain, p.Certificate) == nil {
		s.states = append(s.states, next)
	}
	switch operation := p.Operations[0].(type) {
	case *Change:
		s.cancelled[operation.ComputeIdentity(s.Chain.ID)] = true
	case *Lock:
		s.locked[operation.Identity] = true
	}
}

func (s *simulation) runStep() {
	for _, keyper := range s.keypers {
		if keyper.hasRollbacks && s.random.IntN(2) == 0 {
			keyper.state, keyper.saved = *cloneState(pickRecent(s.random, s.states)), nil
		}
	}
	undecided := slices.DeleteFunc(slices.Clone(s.proposals), func(p *proposal) bool { return p.isFinal || len(p.RegistryVotes) < 2 })
	if len(undecided) > 0 && s.random.IntN(2) == 0 {
		s.collectVotes(pickRecent(s.random, undecided))
	} else {
		s.proposeRecord()
	}
}

func TestNoAuctionIsBothCancelledAndLocked(t *testing.T) {
	t.Parallel()
	var cancelledCount, lockedCount, handoverCount int
	for seed := range *seedCount {
		s := newSimulation(t, seed)
		for range 50 {
			s.runStep()
		}
		for identity := range s.cancelled {
			require.False(t, s.locked[identity], "seed %d: auction %s %s", seed, identity, violationText)
		}
		cancelledCount, lockedCount = cancelledCount+len(s.cancelled), lockedCount+len(s.locked)
		handoverCount += int(s.states[len(s.states)-1].head.CommitteeVersion)
	}
	t.Logf("%d cancellations, %d locks, %d handovers", cancelledCount, lockedCount, handoverCount)
	require.Positive(t, min(cancelledCount, lockedCount, handoverCount))
}

func TestMutationsAreFound(t *testing.T) {
	mutationtest.Run(t, ".", []string{"test", "-c", "-vet=off"}, func(t *testing.T, binary, _ string) {
		output, err := exec.CommandContext(t.Context(), binary, "-test.run=TestNoAuctionIsBothCancelledAndLocked").CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), violationText)
		_, message, _ := strings.Cut(string(output), "Messages:")
		t.Log(message)
	})
}

func TestMutationEditsApply(t *testing.T) { mutationtest.RequireEditsApply(t, ".") }
