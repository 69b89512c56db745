package simulation

import (
	"crypto/ed25519"
	"hash/fnv"
	"slices"
	"time"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// electionInterval is how often a lost leader is replaced and lagging replicas are updated.
	electionInterval = 300 * time.Millisecond
	// modelEpochCount is the length of the fixed schedule under ModelOnly.
	modelEpochCount = 64
)

// memoryStore implements schedule.Reader and schedule.Writer.
type memoryStore map[string][]byte

func (m memoryStore) Get(key string) ([]byte, error)     { return m[key], nil }
func (m memoryStore) Set(key string, value []byte) error { m[key] = value; return nil }
func (m memoryStore) Delete(key string) error            { delete(m, key); return nil }

// computeHash covers the state's header, which every accepted command rewrites.
func (m memoryStore) computeHash() uint64 {
	hash := fnv.New64a()
	hash.Write(m["header"])
	return hash.Sum64() + uint64(len(m))
}

type logRecord struct {
	command *peerpb.RegistryCommand
	// view and storeHash describe the state after the command.
	view      *view
	storeHash uint64
}

// registryLog models Raft: one ordered log that is never lost, and that grows
// only through a leader that reaches a majority. Replicas apply it late.
type registryLog struct {
	*simulation
	leader  *node
	records []logRecord
	// state, store and view are the result of the whole log.
	state             *schedule.State
	store             memoryStore
	genesisView, view *view
}

func newRegistryLog(s *simulation) *registryLog {
	l := &registryLog{simulation: s, store: memoryStore{}, genesisView: &view{chain: s.fixture.Chain}}
	var err error
	l.state, err = schedule.Load(s.fixture.Chain, l.store)
	s.checker.requireNoError("load an empty registry state", err)
	l.view = l.genesisView
	if s.plan.Cryptography == ModelOnly {
		l.view = &view{sequence: 1, chain: s.fixture.Chain}
		for epoch := range network.Round(modelEpochCount) {
			l.view.entries = append(l.view.entries, s.cluster.GetEntry(epoch*s.plan.EpochRounds+1))
		}
		// A command without a kind is refused, but makes each replica publish the view.
		l.appendCommand(&peerpb.RegistryCommand{})
		for _, n := range s.keypers {
			n.isSpare = false
		}
	}
	return l
}

func (l *registryLog) listVoters() []*node {
	return l.getNodes(l.view.chain.GetLatestRoster().Registries)
}

func (l *registryLog) hasQuorum(candidate *node) bool {
	voters := l.listVoters()
	reachable := filterNodes(voters, func(voter *node) bool { return l.canExchange(candidate, voter) && !voter.isPaused() })
	return slices.Contains(reachable, candidate) && len(reachable) > len(voters)/2
}

// runElections repeats itself. After the healing only a healed node leads, because
// Raft promises nothing while a faulty leader holds a flapping majority.
func (l *registryLog) runElections() {
	l.cluster.Schedule(electionInterval, l.runElections)
	isEligible := func(candidate *node) bool {
		return l.hasQuorum(candidate) && (candidate.isHealed || l.healedAt.IsZero())
	}
	if l.leader != nil && !isEligible(l.leader) {
		// The next call elects, so a failover takes one to two intervals.
		l.leader = nil
		return
	}
	if candidates := filterNodes(l.listVoters(), isEligible); l.leader == nil && len(candidates) > 0 {
		l.leader = sampleElement(l.random, candidates...)
		l.countEvent("election")
	}
	l.replicate()
}

func (l *registryLog) replicate() {
	count := len(l.records)
	for _, replica := range l.registries {
		if l.leader != nil && l.leader.isUp && replica.disk.appliedCount < count {
			l.leader.send(replica, func() { replica.registry.applyLog(count) })
		}
	}
}

// propose calls committed at proposer, or never. A command can commit late, out
// of order, twice, or without the proposer learning of it.
func (l *registryLog) propose(proposer *node, command *peerpb.RegistryCommand, committed func()) {
	leader := l.leader
	if leader == nil {
		return
	}
	proposer.call(leader, func(respond func(func())) {
		follower := sampleElement(l.random, l.listVoters()...)
		if leader.isHealed {
			follower = leader
		}
		leader.runAfter(l.sampleDelay(leader, follower)+leader.fsyncDelay, func() {
			if l.leader == leader && l.hasQuorum(leader) {
				l.appendCommand(command)
				respond(committed)
			}
		})
	})
}

func (l *registryLog) appendCommand(command *peerpb.RegistryCommand) {
	refusal, err := l.state.Apply(l.store, command)
	l.checker.requireNoError("apply a command", err)
	if refusal == nil {
		l.updateView()
		l.checker.checkCommand(command)
	}
	l.records = append(l.records, logRecord{command, l.view, l.store.computeHash()})
	l.replicate()
}

// updateView verifies what the last command has published, as a follower would.
func (l *registryLog) updateView() {
	next := *l.view
	next.chain = l.state.GetChain()
	var reader convert.Reader
	messages, err := schedule.ReadEntries(l.store, uint64(len(next.entries)), 1)
	l.checker.requireNoError("read the schedule", err)
	for _, message := range messages {
		entry, err := schedule.VerifyEntry(next.chain, message)
		l.checker.requireNoError("verify a schedule entry", err)
		l.checker.checkScheduleEntry(entry)
		for _, known := range next.entries {
			l.checker.requireNoError("check the order of a schedule entry", schedule.CheckEntryOrder(known, entry))
		}
		next.entries = append(slices.Clip(next.entries), entry)
	}
	if message := l.state.GetErasure(); network.Epoch(message.GetEpoch()) != next.erasure.Epoch {
		next.erasure = schedule.ReadErasure(&reader, message)
		l.checker.checkErasable(next.erasure.Epoch)
		l.checker.requireNoError("verify an erasure", next.erasure.Verify(next.chain.ID, next.getEntry(next.erasure.LastRound), next.getEntry(next.erasure.LastRound+1)))
		l.countEvent("erasure")
	}
	l.checker.requireNoError("decode the schedule", reader.Err)
	if len(messages) > 0 || next.chain != l.view.chain || next.erasure.Epoch != l.view.erasure.Epoch {
		next.sequence++
		l.view = &next
	}
}

// changeRoster commits the latest roster as edited, with the approvals of a threshold.
func (l *registryLog) changeRoster(edit func(*network.Roster)) {
	current := l.view.chain.GetLatestRoster()
	next := *current
	next.Version, next.Previous = current.Version+1, current.ComputeHash()
	edit(&next)
	var keys []ed25519.PrivateKey
	for _, approver := range l.shuffleNodes(l.getNodes(current.Keypers))[:current.Threshold] {
		keys = append(keys, approver.Key)
	}
	if _, needsExchange := current.GetRequiredApprovals(&next); needsExchange {
		keys = append(keys, l.fixture.ExchangeKey)
	}
	for _, key := range keys {
		signer := network.GetIdentity(key)
		signature := network.Sign(key, network.ComputeApprovalDigest(l.view.chain.ID, &next))
		l.appendCommand(&peerpb.RegistryCommand{Kind: &peerpb.RegistryCommand_ProposeRoster{ProposeRoster: &tuvalov1.ProposeRosterRequest{
			Roster: convert.EncodeRoster(next), Approval: &tuvalov1.RosterApproval{Signer: signer[:], Signature: signature[:]},
		}}})
	}
	if l.view.chain.GetLatestRoster().Version != next.Version {
		l.checker.fail(checkProgress, "roster version %d has a threshold of approvals and is not committed", next.Version)
	}
}
