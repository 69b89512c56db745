package simulation

import (
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/keyper/epochkeys"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release/releasetest"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/dkgtest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// floodItemCount is the number of shares, and of requests, in one flood message.
const floodItemCount = 100

// byzantineFaults is the strategy that a run's liars share. A liar runs the real code and edits what it sends.
type byzantineFaults struct {
	// Each rate is the probability for one message.
	corruptionRate, silenceRate, floodRate float64
	// falseRanges is nil, or returns the rounds that the liar advertises.
	falseRanges func(trigger network.Round) roundset.Set
	// editResponse replaces the response to a range request.
	editResponse func([]network.Release) []network.Release
	// isVictim is nil, or selects the members that get a bad share.
	isVictim                                       func(member *node) bool
	complainsFalsely, withholdsRepairs, votesEarly bool
}

func (s *simulation) sampleByzantineFaults() *byzantineFaults {
	if s.sampleBernoulli(0.3) {
		// These liars claim every round and deliver nothing that is valid.
		return &byzantineFaults{
			corruptionRate: 1, falseRanges: func(network.Round) roundset.Set { return roundset.New(1, roundset.MaxRound) },
			editResponse: func([]network.Release) []network.Release { return nil }, withholdsRepairs: true,
			isVictim: func(member *node) bool { return s.makeAbsent(member) || !member.isUp },
		}
	}
	return &byzantineFaults{
		corruptionRate: sampleElement(s.random, 0, 0.3, 1), silenceRate: sampleElement(s.random, 0, 0, 0.5), floodRate: sampleElement(s.random, 0, 0, 0.03),
		falseRanges: sampleElement(s.random, nil,
			func(network.Round) roundset.Set { return nil },
			func(network.Round) roundset.Set { return roundset.New(1, roundset.MaxRound) },
			func(trigger network.Round) roundset.Set {
				return roundset.New(1, trigger-min(trigger, network.Round(s.random.IntN(3))))
			}),
		editResponse: sampleElement(s.random,
			func([]network.Release) []network.Release { return nil },
			func(releases []network.Release) []network.Release { return releases[:len(releases)/2] },
			func(releases []network.Release) []network.Release {
				for index := range releases {
					releases[index].Signature = releases[index].Key
				}
				return releases
			}),
		isVictim: sampleElement(s.random, nil,
			func(*node) bool { return s.sampleBernoulli(0.3) },
			func(member *node) bool { return !member.isUp || member.isPaused() },
			s.makeAbsent),
		complainsFalsely: s.sampleBernoulli(0.3), withholdsRepairs: s.sampleBernoulli(0.5), votesEarly: s.sampleBernoulli(0.5),
	}
}

// makeAbsent selects about one member of a dealing and cuts its power, so that
// it cannot complain in time. A healed member stays up.
func (s *simulation) makeAbsent(member *node) bool {
	if !s.sampleBernoulli(1 / float64(s.plan.KeyperCount)) {
		return false
	}
	if !member.isHealed {
		s.restartNodes([]*node{member}, func(*node) {})
	}
	return true
}

// setByzantineFaults makes the keyper a liar or, with nil, honest.
func (n *node) setByzantineFaults(strategy *byzantineFaults) {
	n.byzantine, n.releaser.EditMessage, n.releaser.EditResponse = strategy, nil, nil
	if strategy != nil {
		n.releaser.EditMessage, n.releaser.EditResponse = n.editMessage, strategy.editResponse
	}
}

func (n *node) editMessage(message *release.Message) *release.Message {
	if n.sampleBernoulli(n.byzantine.silenceRate) {
		return nil
	}
	triggered := n.getTriggeredRound()
	if n.byzantine.falseRanges != nil {
		message.Held = n.byzantine.falseRanges(triggered)
	}
	if n.sampleBernoulli(n.byzantine.floodRate) {
		n.countEvent("flood")
		message = &release.Message{Held: message.Held}
		for offset := range network.Round(floodItemCount) {
			// Half of the rounds are the next ones, and half are far in the future.
			round, stage := triggered+1+offset/4+offset%2*network.Round(n.random.Uint32()), release.Stage(offset/2%2)
			message.Shares = append(message.Shares, release.RoundShare{Round: round, Stage: stage, Share: &release.Share{}})
			message.Requests = append(message.Requests, release.ShareRequest{Round: round, Stage: stage})
		}
	} else if n.sampleBernoulli(n.byzantine.corruptionRate) {
		// A liar also claims a release that nobody has combined.
		if len(message.Shares) > 0 && len(message.Values) == 0 && n.sampleBernoulli(0.3) {
			message = &release.Message{Held: message.Held, Values: []release.Value{{Round: message.Shares[0].Round, Stage: release.StageSignature}}}
		}
		message = releasetest.Lie(message)
	}
	return message
}

// sendForgeries sends one peer a trigger for a future round, signed with the liar's own key.
func (n *node) sendForgeries() {
	if n.byzantine == nil {
		return
	}
	tick, peer := trigger.SignTick(n.Key, n.view.chain.ID, n.getTriggeredRound()+100), sampleElement(n.random, n.keypers...)
	ticks := []trigger.Tick{tick}
	for _, member := range n.view.chain.GetLatestRoster().Registries {
		tick.Node = member.Identity
		ticks = append(ticks, tick)
	}
	n.send(peer, func() { peer.receiveTicks(trigger.EncodeTicks(ticks...)) })
}

// editPost returns what the keyper posts instead of post, which may be nothing.
func (k *epochKeys) editPost(task epochkeys.Task, work *boardWork, post epochkeys.PostEntry) epochkeys.PostEntry {
	_, kind, _ := dkg.ParseHeader(post.Entry)
	if k.byzantine != nil && k.byzantine.complainsFalsely && (kind == dkg.KindReview || kind == dkg.KindEndorsement) {
		k.postFalseComplaint(task, kind == dkg.KindEndorsement)
	}
	if k.byzantine != nil && k.byzantine.withholdsRepairs && kind == dkg.KindRepair {
		return epochkeys.PostEntry{}
	}
	if kind != dkg.KindDealing {
		return post
	}
	victims := filterNodes(k.getNodes(task.Roster.Keypers), func(member *node) bool {
		return k.byzantine != nil && k.byzantine.isVictim != nil && member.byzantine == nil && k.byzantine.isVictim(member)
	})
	if len(victims) == 0 {
		k.dealings.randomLabels[string(post.Entry)] = work.randomLabel
		return post
	}
	key := epochOfNode{task.Epoch, k.node}
	k.dealings.victims[key] = append(k.dealings.victims[key], victims...)
	bad := k.buildBadDealing(task, work.randomLabel, victims)
	if bad.CoverageProof != nil && k.sampleBernoulli(0.3) {
		// The victims could not decrypt the proof of another dealing.
		k.countEvent("false coverage proof")
		bad.CoverageProof = post.CoverageProof
	}
	return epochkeys.PostEntry{Entry: bad.Entry, CoverageProof: bad.CoverageProof}
}

func (n *node) buildBadDealing(task epochkeys.Task, randomLabel string, victims []*node) dkg.Step {
	step, err := dkgtest.Dealer{
		NetworkID: n.fixture.Chain.ID, Epoch: task.Epoch, Roster: task.Roster, Coverage: task.Coverage,
		Identity: n.Key, DecryptionSeed: n.DecryptionSeed,
	}.BuildBadDealing(n.fixture.NewRandom(randomLabel), func(member network.Identity) bool {
		return slices.Contains(victims, n.nodesByIdentity[member])
	})
	n.checker.requireNoError("build a bad dealing", err)
	return step
}

// postFalseComplaint complains, with a valid proof, about a valid share. It runs a
// Participant on a private board, on which one honest dealing has been rebuilt from
// the same randomness with a bad share for the liar.
func (k *epochKeys) postFalseComplaint(task epochkeys.Task, isLate bool) {
	source, err := k.log.state.GetBoard(task.Epoch)
	if err != nil {
		return
	}
	// A board without coverage has the same entries, and closes without reviews.
	task.Coverage = nil
	session := dkg.NewSession(k.fixture.Chain.ID, task.Epoch, task.Roster)
	board, isForged := dkg.NewBoard(session), false
	for _, entry := range source.GetEntries() {
		if entry.Kind != dkg.KindDealing {
			break
		}
		data, dealer := entry.Bytes(), k.nodesByIdentity[task.Roster.Keypers[entry.Author].Identity]
		if !isForged && !k.checker.wasByzantine[dealer] {
			data, isForged = dealer.buildBadDealing(task, k.dealings.randomLabels[string(data)], []*node{k.node}).Entry, true
		}
		verified, err := k.dealings.verifyEntry(session.Verify, data)
		k.checker.requireNoError("verify a dealing", err)
		k.checker.requireNoError("apply a dealing", board.Apply(verified))
	}
	k.checker.requireNoError("close the dealings", board.Apply(board.GetClosingEntry()))
	if isLate {
		k.checker.requireNoError("close the complaints", board.Apply(board.GetClosingEntry()))
	}
	k.countEvent("false complaint")
	participant, err := dkg.NewParticipant(board, k.Key, k.DecryptionSeed, nil)
	k.checker.requireNoError("create a participant", err)
	step, err := participant.ComputeStep()
	k.checker.requireNoError("compute a false complaint", err)
	k.postCommand(schedule.NewEntryCommand(step.Entry, nil), func(bool) {})
}
