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

// lies is the strategy that a run's liars share. A liar runs the real code and edits what it sends.
type lies struct {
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

func (s *simulation) drawLies() *lies {
	if s.drawChance(0.3) {
		// These liars claim every round and deliver nothing that is valid.
		return &lies{
			corruptionRate: 1, falseRanges: func(network.Round) roundset.Set { return roundset.New(1, roundset.MaxRound) },
			editResponse: func([]network.Release) []network.Release { return nil }, withholdsRepairs: true,
			isVictim: func(member *node) bool { return s.makeAbsent(member) || !member.isUp },
		}
	}
	return &lies{
		corruptionRate: drawElement(s.random, 0, 0.3, 1), silenceRate: drawElement(s.random, 0, 0, 0.5), floodRate: drawElement(s.random, 0, 0, 0.03),
		falseRanges: drawElement(s.random, nil,
			func(network.Round) roundset.Set { return nil },
			func(network.Round) roundset.Set { return roundset.New(1, roundset.MaxRound) },
			func(trigger network.Round) roundset.Set {
				return roundset.New(1, trigger-min(trigger, network.Round(s.random.IntN(3))))
			}),
		editResponse: drawElement(s.random,
			func([]network.Release) []network.Release { return nil },
			func(releases []network.Release) []network.Release { return releases[:len(releases)/2] },
			func(releases []network.Release) []network.Release {
				for index := range releases {
					releases[index].Signature = releases[index].Key
				}
				return releases
			}),
		isVictim: drawElement(s.random, nil,
			func(*node) bool { return s.drawChance(0.3) },
			func(member *node) bool { return !member.isUp || member.isPaused() },
			s.makeAbsent),
		complainsFalsely: s.drawChance(0.3), withholdsRepairs: s.drawChance(0.5), votesEarly: s.drawChance(0.5),
	}
}

// makeAbsent selects about one member of a dealing and cuts its power, so that
// it cannot complain in time. A healed member stays up.
func (s *simulation) makeAbsent(member *node) bool {
	if !s.drawChance(1 / float64(s.plan.KeyperCount)) {
		return false
	}
	if !member.isHealed {
		s.restartNodes([]*node{member}, func(*node) {})
	}
	return true
}

// setLies makes the keyper a liar or, with nil, honest.
func (n *node) setLies(strategy *lies) {
	n.lies, n.releaser.EditMessage, n.releaser.EditResponse = strategy, nil, nil
	if strategy != nil {
		n.releaser.EditMessage, n.releaser.EditResponse = n.editMessage, strategy.editResponse
	}
}

func (n *node) editMessage(message *release.Message) *release.Message {
	if n.drawChance(n.lies.silenceRate) {
		return nil
	}
	triggered := n.getTriggeredRound()
	if n.lies.falseRanges != nil {
		message.Held = n.lies.falseRanges(triggered)
	}
	if n.drawChance(n.lies.floodRate) {
		n.countEvent("flood")
		message = &release.Message{Held: message.Held}
		for offset := range network.Round(floodItemCount) {
			// Half of the rounds are the next ones, and half are far in the future.
			round, stage := triggered+1+offset/4+offset%2*network.Round(n.random.Uint32()), release.Stage(offset/2%2)
			message.Shares = append(message.Shares, release.RoundShare{Round: round, Stage: stage, Share: &release.Share{}})
			message.Requests = append(message.Requests, release.ShareRequest{Round: round, Stage: stage})
		}
	} else if n.drawChance(n.lies.corruptionRate) {
		// A liar also claims a release that nobody has combined.
		if len(message.Shares) > 0 && len(message.Values) == 0 && n.drawChance(0.3) {
			message = &release.Message{Held: message.Held, Values: []release.Value{{Round: message.Shares[0].Round, Stage: release.StageSignature}}}
		}
		message = releasetest.Lie(message)
	}
	return message
}

// sendForgeries sends one peer a trigger for a future round, signed with the liar's own key.
func (n *node) sendForgeries() {
	if n.lies == nil {
		return
	}
	tick, peer := trigger.SignTick(n.Key, n.view.chain.ID, n.getTriggeredRound()+100), drawElement(n.random, n.keypers...)
	ticks := []trigger.Tick{tick}
	for _, member := range n.view.chain.GetLatestRoster().Registries {
		tick.Node = member.Identity
		ticks = append(ticks, tick)
	}
	n.send(peer, func() { peer.receiveTicks(trigger.EncodeTicks(ticks...)) })
}

// editStep returns what the keyper posts instead of the entry of step, which may be nothing.
func (k *epochKeys) editStep(task epochkeys.Task, work *boardWork, step dkg.Step) dkg.Step {
	_, kind, _ := dkg.ParseHeader(step.Entry)
	if k.lies != nil && k.lies.complainsFalsely && (kind == dkg.KindReview || kind == dkg.KindEndorsement) {
		k.postFalseComplaint(task, kind == dkg.KindEndorsement)
	}
	if k.lies != nil && k.lies.withholdsRepairs && kind == dkg.KindRepair {
		return dkg.Step{}
	}
	if kind != dkg.KindDealing {
		return step
	}
	victims := filterNodes(k.getNodes(task.Roster.Keypers), func(member *node) bool {
		return k.lies != nil && k.lies.isVictim != nil && member.lies == nil && k.lies.isVictim(member)
	})
	if len(victims) == 0 {
		k.dealings.randomLabels[string(step.Entry)] = work.randomLabel
		return step
	}
	key := epochOfNode{task.Epoch, k.node}
	k.dealings.victims[key] = append(k.dealings.victims[key], victims...)
	bad := k.buildBadDealing(task, work.randomLabel, victims)
	if bad.CoverageProof != nil && k.drawChance(0.3) {
		// The victims could not decrypt the proof of another dealing.
		k.countEvent("false coverage proof")
		bad.CoverageProof = step.CoverageProof
	}
	return bad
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
		if !isForged && !k.checker.hasLied[dealer] {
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
