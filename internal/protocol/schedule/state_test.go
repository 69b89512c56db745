package schedule_test

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestAbandonedEpochIsNeverScheduled(t *testing.T) {
	h := newHarness(t, networktest.Options{})
	commands := h.listDKG(1)
	activate := commands[len(commands)-1]
	// A threshold has endorsed the record, so a bid could already be sealed to it.
	h.accept(commands[:len(commands)-1]...)
	h.refuse(newAssign(1, 1, 10), newStart(2))
	h.accept(h.newAbort(1))
	h.refuse(activate, newAssign(1, 1, 10), newStart(1))
	h.scheduleEpoch(2, 1, 10)
	h.refuse(newAssign(1, 11, 20), h.newAbort(2))
	if entries := h.listEntries(); len(entries) != 1 || entries[0].Assignment.Epoch != 2 {
		t.Fatalf("schedule %+v, expected only epoch 2", entries)
	}
}

func TestAssignmentsAreContiguousAndNeedAMajority(t *testing.T) {
	h := newHarness(t, networktest.Options{})
	h.accept(h.listDKG(1)...)
	h.refuse(newAssign(1, 0, 5), newAssign(1, 6, 5), newAssign(1, 5, 1<<63), newAssign(1, 5, math.MaxUint64))
	if h.state.SignPending(h.Registries[0].Key) != nil {
		t.Fatal("a node signed without a committed assignment")
	}
	h.accept(newAssign(1, 5, 10))
	vote := h.state.SignPending(h.Registries[0].Key)
	forged := proto.CloneOf(vote)
	forged.GetAssignmentVote().Index = 1
	h.accept(vote)
	h.refuse(vote, forged, newAssign(1, 11, 20))
	if len(h.listEntries()) != 0 || h.state.GetAssignmentCount() != 1 {
		t.Fatal("one vote of three published the assignment")
	}
	h.signPending()
	h.refuse(newAssign(1, 10, 20), newAssign(1, 12, 20))
	h.scheduleEpoch(2, 11, 20)
	h.refuse(newAssign(1, 21, 30))
}

func TestErasureRacingAnExtension(t *testing.T) {
	h := newHarness(t, networktest.Options{})
	h.scheduleEpoch(1, 1, 10)
	early := []*command{h.newErasureVote(0, 1, 10), h.newErasureVote(1, 1, 10), h.newErasureVote(2, 1, 10)}
	h.refuse(early...)
	h.accept(h.listDKG(2)...)
	h.refuse(early...)
	h.accept(newAssign(1, 11, 12))
	h.signPending()
	h.accept(newAssign(2, 13, 22))
	h.refuse(h.newErasureVote(0, 1, 12))
	h.signPending()
	h.refuse(early...)

	h.accept(h.newErasureVote(0, 1, 12), h.newErasureVote(1, 1, 12))
	h.refuse(h.newErasureVote(1, 1, 12))
	if _, err := h.state.GetBoard(1); err != nil || h.state.GetErasure() != nil {
		t.Fatalf("2 votes erased the epoch, threshold 3: %v", err)
	}
	h.accept(h.newErasureVote(3, 1, 12))
	erasure, entries := schedule.ReadErasure(new(convert.Reader), h.state.GetErasure()), h.listEntries()
	if err := erasure.Verify(h.Chain.ID, entries[1], entries[2]); err != nil {
		t.Fatal(err)
	}

	premature := schedule.Erasure{Epoch: 1, LastRound: 10, Votes: networktest.SignVotes(h.Keypers, 3, schedule.ComputeErasureDigest(h.Chain.ID, entries[0].Epoch.Hash, 10))}
	erasure.Votes = erasure.Votes[:2]
	if premature.Verify(h.Chain.ID, entries[0], entries[1]) == nil || premature.Verify(h.Chain.ID, entries[0], entries[2]) == nil || erasure.Verify(h.Chain.ID, entries[1], entries[2]) == nil {
		t.Fatal("an erasure without a successor or below the threshold is valid")
	}
}

func TestErasureCoversEarlierEpochsAndBoundsTheState(t *testing.T) {
	h := newHarness(t, networktest.Options{})
	for epoch := range network.Epoch(3) {
		h.scheduleEpoch(epoch+1, network.Round(epoch)*10+1, network.Round(epoch)*10+10)
	}
	h.accept(h.newErasureVote(0, 2, 20), h.newErasureVote(1, 2, 20), h.newErasureVote(2, 2, 20))
	for key := range h.store {
		if key != "header" && !strings.HasPrefix(key, "entry/") && !strings.HasPrefix(key, "board/0000000000000003/") {
			t.Errorf("key %s outlived the erasure", key)
		}
	}
}

func TestGoodProposalWorksAfterBadOnes(t *testing.T) {
	h := newHarness(t, networktest.Options{})
	newcomer := h.NewNode(network.RoleKeyper, 9)
	good := h.buildRoster(network.RoleKeyper, newcomer.Member)
	identityKey, changedRole, stale := newcomer.Member, newcomer.Member, good
	identityKey.EncryptionKey, changedRole.Identity, stale.Version = network.G1{0xc0}, h.Gateways[0].Member.Identity, 2
	reused := h.buildRoster(network.RoleKeyper, changedRole)
	reused.Gateways = reused.Gateways[1:]
	for _, bad := range []network.Roster{h.buildRoster(network.RoleKeyper, identityKey), reused, stale, {}} {
		h.refuse(h.newProposal(h.Keypers[0], bad))
	}
	if err := h.apply(h.newProposal(newcomer, good)); !errors.Is(err, schedule.ErrUnauthorized) {
		t.Fatalf("a stranger's proposal gave %v", err)
	}

	h.accept(h.newProposal(h.Keypers[0], good), h.newProposal(h.Keypers[1], good))
	for index := range 3 * schedule.MaxProposalsPerProposer {
		h.accept(h.newProposal(h.Keypers[0], h.buildRoster(network.RoleKeyper, h.NewNode(network.RoleKeyper, 10+index).Member)))
	}
	if count := len(h.state.ListProposals()); count != schedule.MaxProposalsPerProposer {
		t.Fatalf("%d pending proposals of one proposer", count)
	}
	h.refuse(h.newProposal(h.Keypers[1], good))
	h.accept(h.newProposal(h.Keypers[2], good))
	if h.state.GetChain().GetLatestRoster().ComputeHash() != good.ComputeHash() || len(h.state.ListProposals()) != 0 || len(h.store) != 2 {
		t.Fatalf("3 approvals did not commit the roster and drop the other proposals: %d keys", len(h.store))
	}
}

func TestGatewayChangeNeedsOnlyTheExchange(t *testing.T) {
	h := newHarness(t, networktest.Options{})
	roster := h.buildRoster(network.RoleGateway, h.NewNode(network.RoleGateway, 9).Member)
	for _, keyper := range h.Keypers {
		h.accept(h.newProposal(keyper, roster))
	}
	before := h.state.GetChain().GetLatestRoster().Version
	h.accept(h.newProposal(networktest.Node{Key: h.ExchangeKey}, roster))
	if after := h.state.GetChain().GetLatestRoster().Version; before != 0 || after != 1 {
		t.Fatalf("roster version %d before and %d after the exchange's approval", before, after)
	}
}

func TestPendingAssignmentIsSignedByTheNewRegistry(t *testing.T) {
	h := newHarness(t, networktest.Options{})
	h.accept(append(h.listDKG(1), newAssign(1, 1, 10))...)
	h.accept(h.state.SignPending(h.Registries[0].Key))
	late := h.state.SignPending(h.Registries[1].Key)
	h.Registries[0] = h.NewNode(network.RoleRegistry, 9)
	roster := h.buildRoster(network.RoleRegistry, h.Registries[0].Member)
	for _, keyper := range h.Keypers[:3] {
		h.accept(h.newProposal(keyper, roster))
	}
	h.refuse(late)
	h.signPending()
	if entries := h.listEntries(); len(entries) != 1 || entries[0].Assignment.RosterVersion != 1 {
		t.Fatalf("schedule %+v, expected one entry under roster version 1", entries)
	}
}

func TestOlderRosterSignsNeitherTheSameEntryNorALaterOne(t *testing.T) {
	for _, role := range []network.Role{network.RoleKeyper, network.RoleRegistry} {
		h := newHarness(t, networktest.Options{})
		h.scheduleEpoch(1, 1, 10)
		h.scheduleEpoch(2, 11, 20)
		roster := h.buildRoster(role, h.NewNode(role, 9).Member)
		for _, keyper := range h.Keypers[:3] {
			h.accept(h.newProposal(keyper, roster))
		}
		require.EqualValues(t, 1, h.state.GetChain().GetLatestRoster().Version)
		known := *h.listEntries()[0]
		known.Assignment.RosterVersion = 1
		for _, entry := range h.listEntries() {
			require.Error(t, schedule.CheckEntryOrder(&known, entry), "replaced %s, index %d", role, entry.Assignment.Index)
		}
	}
}

// The harness compares the replicas after each command. This test supplies reordered and repeated ones.
func TestReplicasAgreeAcrossReplayAndSnapshot(t *testing.T) {
	h := newHarness(t, networktest.Options{})
	var script []*command
	for epoch := range network.Epoch(3) {
		last := network.Round(epoch) * 10
		script = slices.Concat(script, h.listDKG(epoch+1), []*command{newAssign(epoch+1, last+1, last+10)})
		for keyper := range 3 {
			script = append(script, h.newErasureVote(keyper, max(epoch, 1), last))
		}
	}
	random := rand.New(h.NewRandom("order"))
	for index, request := range script {
		// Refusals are expected: the command may be early, or may have been applied early.
		_ = h.apply(script[random.IntN(index+1)])
		_ = h.apply(request)
		h.signPending()
	}
	if len(h.listEntries()) != 3 || h.state.GetErasure().GetEpoch() != 2 {
		t.Fatalf("%d entries and erasure %v, expected 3 and epoch 2", len(h.listEntries()), h.state.GetErasure())
	}
}

func FuzzApply(f *testing.F) {
	h := &harness{Network: networktest.New(f, networktest.Options{})}
	h.state, _ = schedule.Load(h.Chain, memoryStore{})
	setup := h.listDKG(1)[:3]
	for _, seed := range append(h.listDKG(1), newAssign(1, 1, 2), h.newErasureVote(0, 1, 2), h.newProposal(h.Keypers[0], h.buildRoster(network.RoleKeyper, h.Keypers[0].Member))) {
		encoded, err := proto.Marshal(seed)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var request command
		if proto.Unmarshal(data, &request) == nil {
			h.t, h.store, h.reloaded = t, memoryStore{}, memoryStore{}
			h.state = h.load(h.store)
			h.accept(setup...)
			// Any verdict is valid; apply checks that the replicas agree and load.
			_ = h.apply(&request)
		}
	})
}
