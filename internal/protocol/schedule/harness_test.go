package schedule_test

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

type command = peerpb.RegistryCommand

type memoryStore map[string][]byte

func (m memoryStore) Get(key string) ([]byte, error)     { return slices.Clone(m[key]), nil }
func (m memoryStore) Set(key string, value []byte) error { m[key] = value; return nil }
func (m memoryStore) Delete(key string) error            { delete(m, key); return nil }

// harness applies each command to two replicas. One stays in memory, and the
// other is loaded from its store before every command, as after a snapshot.
type harness struct {
	*networktest.Network
	t               *testing.T
	state           *schedule.State
	store, reloaded memoryStore
}

func newHarness(t *testing.T, options networktest.Options) *harness {
	h := &harness{Network: networktest.New(t, options), t: t, store: memoryStore{}, reloaded: memoryStore{}}
	h.state = h.load(h.store)
	return h
}

func (h *harness) load(store memoryStore) *schedule.State {
	state, err := schedule.Load(network.NewChain(h.Genesis), store)
	if err != nil {
		h.t.Fatal(err)
	}
	return state
}

// apply also requires that a repetition of the command changes nothing.
func (h *harness) apply(request *command) error {
	h.t.Helper()
	before, checkErr := maps.Clone(h.store), h.state.Check(request)
	refusal, err := h.state.Apply(h.store, proto.CloneOf(request))
	for range 2 {
		_, reloadedErr := h.load(h.reloaded).Apply(h.reloaded, proto.CloneOf(request))
		err = errors.Join(err, reloadedErr)
	}
	switch {
	case err != nil || (checkErr == nil) != (refusal == nil):
		h.t.Fatalf("error %v, refusal %v, check %v", err, refusal, checkErr)
	case !maps.EqualFunc(h.store, h.reloaded, slices.Equal):
		h.t.Fatalf("the replicas differ after %v", request)
	case refusal != nil && !maps.EqualFunc(h.store, before, slices.Equal):
		h.t.Fatalf("a refused command changed the state: %v", refusal)
	}
	return refusal
}

func (h *harness) accept(requests ...*command) {
	h.t.Helper()
	for _, request := range requests {
		if err := h.apply(request); err != nil {
			h.t.Fatal(err)
		}
	}
}

func (h *harness) refuse(requests ...*command) {
	h.t.Helper()
	for _, request := range requests {
		if h.apply(request) == nil {
			h.t.Fatalf("accepted %v", request)
		}
	}
}

func newStart(epoch network.Epoch) *command {
	return &command{Kind: &peerpb.RegistryCommand_StartDkg{StartDkg: uint64(epoch)}}
}

func newBoardEntry(entry *dkg.Entry) *command {
	return &command{Kind: &peerpb.RegistryCommand_BoardEntry{BoardEntry: entry.Bytes()}}
}

func newAssign(epoch network.Epoch, first, last network.Round) *command {
	return &command{Kind: &peerpb.RegistryCommand_Assign{Assign: &peerpb.RegistryAssign{Epoch: uint64(epoch), FirstRound: uint64(first), LastRound: uint64(last)}}}
}

// listDKG returns the commands of a whole DKG, from its start to its activation.
func (h *harness) listDKG(epoch network.Epoch) []*command {
	return append([]*command{newStart(epoch)}, convert.Map(h.GetEpoch(epoch).Board.GetEntries(), newBoardEntry)...)
}

func (h *harness) newAbort(epoch network.Epoch) *command {
	return newBoardEntry(h.GetEpoch(epoch).Board.GetSession().NewLeaderEntry(dkg.KindAbort))
}

func (h *harness) signPending() {
	h.t.Helper()
	for _, signer := range h.Registries {
		if vote := h.state.SignPending(signer.Key); vote != nil {
			h.accept(vote)
		}
	}
}

func (h *harness) scheduleEpoch(epoch network.Epoch, first, last network.Round) {
	h.t.Helper()
	h.accept(append(h.listDKG(epoch), newAssign(epoch, first, last))...)
	h.signPending()
}

func (h *harness) newErasureVote(keyper int, epoch network.Epoch, last network.Round) *command {
	signature := network.Sign(h.Keypers[keyper].Key, schedule.ComputeErasureDigest(h.Chain.ID, h.GetEpoch(epoch).Verified.Hash, last))
	return &command{Kind: &peerpb.RegistryCommand_ErasureVote{ErasureVote: &peerpb.RegistryErasureVote{
		Epoch: uint64(epoch), Vote: convert.EncodeVote(network.Vote{Index: uint16(keyper), Signature: signature}),
	}}}
}

func (h *harness) newProposal(signer networktest.Node, roster network.Roster) *command {
	identity, signature := network.GetIdentity(signer.Key), network.Sign(signer.Key, network.ComputeApprovalDigest(h.Chain.ID, &roster))
	return &command{Kind: &peerpb.RegistryCommand_ProposeRoster{ProposeRoster: &tuvalov1.ProposeRosterRequest{
		Roster: convert.EncodeRoster(roster), Approval: &tuvalov1.RosterApproval{Signer: identity[:], Signature: signature[:]},
	}}}
}

// buildRoster returns the next roster version, in which member is the first node of role.
func (h *harness) buildRoster(role network.Role, member network.Member) network.Roster {
	current := h.state.GetChain().GetLatestRoster()
	next := new(convert.Reader).ReadRoster(convert.EncodeRoster(*current))
	next.Version, next.Previous, next.GetMembers(role)[0] = current.Version+1, current.ComputeHash(), member
	return next
}

// listEntries returns the schedule as a client verifies it.
func (h *harness) listEntries() []*network.ScheduleEntry {
	messages, err := schedule.ReadEntries(h.store, 0, 1000)
	if err != nil {
		h.t.Fatal(err)
	}
	return convert.Map(messages, func(message *peerpb.ScheduleEntry) *network.ScheduleEntry {
		var reader convert.Reader
		epoch, err := h.state.GetChain().VerifyEpoch(reader.ReadEpoch(message.GetEpoch()))
		if err != nil {
			h.t.Fatal(err)
		}
		entry, err := h.state.GetChain().VerifyAssignment(reader.ReadAssignment(message.GetAssignment()), epoch)
		if err != nil {
			h.t.Fatal(err)
		}
		return entry
	})
}
