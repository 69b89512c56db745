package simulation

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// maxTickerSleep bounds how long a clock step or a new sample goes unnoticed.
	maxTickerSleep = 50 * time.Millisecond
	planInterval   = 50 * time.Millisecond
	sampleTimeout  = time.Second
)

// registryNode is the memory of a running registry node.
type registryNode struct {
	*node
	ticker        *trigger.Ticker
	countersigner *anchor.Countersigner
	// lastTick is the encoded tick for the round ticked.
	ticked   network.Round
	lastTick []byte

	state   *schedule.State
	planner schedule.Planner
	head    *peerpb.BoardHead
	// nextVoteAt spaces the retries of the vote on a pending assignment.
	nextVoteAt time.Time
}

func startRegistryNode(n *node) *registryNode {
	state, err := schedule.Load(n.log.genesisView.chain, n.disk.replica)
	n.checker.requireNoError("load the registry state", err)
	r := &registryNode{node: n, ticker: trigger.NewTicker(n.view.chain, n.Member.Identity), state: state, head: state.GetBoardHead()}
	r.countersigner = anchor.NewCountersigner(n.Key, r.ticker)
	r.ticker.SetSettledVersion(n.disk.settledVersion)
	r.runEvery(trigger.SampleInterval, r.sampleClocks)
	r.runAfter(0, r.runTicker)
	r.runEvery(registrysync.AnnounceInterval, r.announce)
	r.runEvery(planInterval, func() {
		r.voteOnAssignment()
		r.runPlanner()
	})
	return r
}

// readClocks also brings the ticker to the node's latest roster.
func (r *registryNode) readClocks() trigger.Reading {
	r.ticker.SetChain(r.view.chain)
	if successor := r.view.getEntry(r.view.erasure.LastRound + 1); successor != nil && r.view.erasure.Epoch > 0 {
		r.ticker.SetSettledVersion(successor.Epoch.Roster.Version)
	}
	return trigger.Reading{Wall: r.getNow().Add(r.clockOffset), Uptime: r.getNow().Sub(r.startedAt)}
}

func (r *registryNode) sampleClocks() {
	r.disk.settledVersion = r.ticker.GetSettledVersion()
	for _, peer := range r.registries {
		r.sampleClock(peer)
	}
}

func (r *registryNode) sampleClock(peer *node) {
	if peer == r.node || peer.role != network.RoleRegistry {
		return
	}
	sent, sentWall := r.readClocks().Uptime, r.readClocks().Wall
	r.call(peer, func(respond func(func())) {
		sample := trigger.Sample{Wall: peer.registry.readClocks().Wall, Sent: sent, RosterVersion: peer.view.chain.GetLatestRoster().Version}
		sample.SentWall = sentWall
		if !peer.registry.ticker.MaySample(r.Member.Identity) {
			return
		}
		respond(func() {
			if sample.Received = r.readClocks().Uptime; sample.Received-sent <= sampleTimeout {
				r.ticker.AddSample(peer.Member.Identity, sample)
			}
		})
	})
}

func (r *registryNode) runTicker() {
	round, wait := r.ticker.Advance(r.readClocks())
	if round > r.ticked {
		r.ticked, r.lastTick = round, trigger.EncodeTicks(trigger.SignTick(r.Key, r.view.chain.ID, round))
		r.checker.recordTick(r.node, round, r.lastTick)
		for _, peer := range r.nodes {
			r.sendTick(peer)
		}
	}
	r.runAfter(min(wait, maxTickerSleep), r.runTicker)
}

func (r *registryNode) sendTick(peer *node) {
	if tick := r.lastTick; tick != nil && peer.releaser != nil {
		r.send(peer, func() { peer.receiveTicks(tick) })
	}
}

func (r *registryNode) answerProbe(probe trigger.Probe) (trigger.Answer, bool) {
	round, ok := r.ticker.AnswerProbe(r.readClocks())
	return trigger.Answer{Probe: probe, Round: round, RosterVersion: r.view.chain.GetLatestRoster().Version}, ok
}

func (r *registryNode) sendStateToPeer(peer *node) {
	r.sampleClock(peer)
	r.sendTick(peer)
	r.sendHeads(peer)
}

func (r *registryNode) announce() {
	for _, peer := range r.nodes {
		r.sendHeads(peer)
	}
}

func (r *registryNode) sendHeads(peer *node) {
	current, head := r.view, r.head
	r.send(peer, func() {
		peer.receiveView(current)
		if peer.keys != nil {
			peer.keys.receiveHead(r.node, head)
		}
	})
}

// applyLog applies the log up to count commands and announces what has changed.
func (r *registryNode) applyLog(count int) {
	if count <= r.disk.appliedCount {
		return
	}
	for ; r.disk.appliedCount < count; r.disk.appliedCount++ {
		_, err := r.state.Apply(r.disk.replica, r.log.records[r.disk.appliedCount].command)
		r.checker.requireNoError("apply a command", err)
	}
	record := r.log.records[count-1]
	r.checker.checkReplica(r.node, record.storeHash)
	previous, isNewer := r.head, record.view.sequence > r.view.sequence
	r.head = r.state.GetBoardHead()
	r.receiveView(record.view)
	if isNewer || !slices.EqualFunc(r.head.GetBoards(), previous.GetBoards(), func(a, b *peerpb.BoardSummary) bool { return proto.Equal(a, b) }) {
		r.announce()
	}
	r.voteOnAssignment()
}

func (r *registryNode) voteOnAssignment() {
	if r.nextVoteAt.After(r.getNow()) {
		return
	}
	if vote := r.state.SignPending(r.Key); vote != nil {
		r.nextVoteAt = r.getNow().Add(100*time.Millisecond + 4*r.plan.MaxDelay)
		r.log.propose(r.node, vote, func() {})
	}
}

func (r *registryNode) runPlanner() {
	if r.log.leader != r.node || r.plan.Cryptography == ModelOnly {
		r.planner = schedule.Planner{}
		return
	}
	reading := r.readClocks()
	now, ok := r.ticker.GetAgreedTime(reading)
	if !ok {
		r.planner = schedule.Planner{}
		return
	}
	r.planner.EpochsAhead = schedule.DefaultEpochsAhead
	observation := schedule.Observation{
		Now: now, Uptime: reading.Uptime,
		IsConnected: func(keyper network.Identity) bool { return r.isConnected(r.node, r.nodesByIdentity[keyper]) },
	}
	for _, command := range r.planner.Plan(r.state, observation) {
		isOldBoard := r.plan.UpgradeDelay > 0 && r.getNow().Before(r.genesis.Time.Add(r.plan.UpgradeDelay))
		if start := command.GetCoveredStart(); start != nil && isOldBoard {
			command.Kind = &peerpb.RegistryCommand_StartDkg{StartDkg: start.GetEpoch()}
		}
		r.log.propose(r.node, command, func() {})
	}
}

// servePost calls done with nil once a keyper's command is committed or redundant.
func (r *registryNode) servePost(command *peerpb.RegistryCommand, done func(error)) {
	err := r.state.Check(command)
	if data, _ := schedule.GetPostedEntry(command); err == nil && data != nil {
		epoch, _, _ := dkg.ParseHeader(data)
		board, _ := r.state.GetBoard(epoch)
		err = r.dealings.verifyPost(board.GetSession(), command)
	}
	switch {
	case errors.Is(err, schedule.ErrRedundant):
		done(nil)
	case err != nil:
		done(err)
	default:
		r.log.propose(r.node, command, func() { done(nil) })
	}
}
