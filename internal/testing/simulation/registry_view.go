package simulation

import (
	"sort"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const probeInterval = 230 * time.Millisecond

// view is the verified rosters, schedule and erasure at one point of the log. It
// stands for what package registrysync fetches, and is immutable.
type view struct {
	sequence int
	chain    *network.Chain
	entries  []*network.ScheduleEntry
	erasure  schedule.Erasure
}

// getRange returns 0, 0 while the schedule is empty.
func (v *view) getRange() (first, last network.Round) {
	if len(v.entries) == 0 {
		return 0, 0
	}
	return v.entries[0].Assignment.FirstRound, v.entries[len(v.entries)-1].Assignment.LastRound
}

func (v *view) getEntry(round network.Round) *network.ScheduleEntry {
	index := sort.Search(len(v.entries), func(index int) bool { return v.entries[index].Assignment.LastRound >= round })
	if index == len(v.entries) || !v.entries[index].Assignment.Contains(round) {
		return nil
	}
	return v.entries[index]
}

func (n *node) receiveView(received *view) {
	if received.sequence <= n.view.sequence {
		return
	}
	n.view = received
	n.runAfter(n.fsyncDelay, func() { n.disk.view = received })
	n.tracker.SetChain(received.chain)
	n.updateReleaser()
}

func (n *node) receiveTicks(encoded []byte) {
	if ticks, err := trigger.ParseTicks(encoded); err == nil {
		if advanced, _ := n.tracker.Add(ticks...); advanced {
			n.updateReleaser()
		}
	}
}

func (n *node) getTriggeredRound() network.Round { return n.tracker.GetTrigger().GetRound() }

// updateReleaser passes on the node's view and trigger.
func (n *node) updateReleaser() {
	n.checker.checkTrigger(n)
	if n.keys != nil {
		n.keys.readSchedule()
	}
	if n.releaser != nil {
		n.releaser.After(0, func() {
			n.releaser.SetSchedule(n.view.getRange())
			n.releaser.SetErasure(n.view.erasure.LastRound)
			n.releaser.SetTrigger(n.getTriggeredRound())
		})
	}
}

// relayTrigger sends the node's view and trigger to peer.
func (n *node) relayTrigger(peer *node) {
	current, encoded := n.view, n.tracker.GetTrigger().Encode()
	n.send(peer, func() {
		peer.receiveView(current)
		peer.receiveTicks(encoded)
	})
}

// startProbes makes a gateway ask again and again which rounds are not due.
func (n *node) startProbes() {
	prober := trigger.NewProber(n.random.Uint64())
	n.runEvery(probeInterval, func() {
		probe, triggered, isAnswered := prober.StartProbe(), n.checker.getHighestTrigger(), false
		for _, server := range n.getNodes(n.view.chain.GetLatestRoster().Registries) {
			n.call(server, func(respond func(func())) {
				answer, ok := server.registry.answerProbe(probe)
				if !ok {
					return
				}
				respond(func() {
					prober.AddAnswer(server.Member.Identity, answer)
					if result, ok := prober.GetResult(n.view.chain.GetLatestRoster(), probe.Sequence); ok && !isAnswered {
						isAnswered = true
						n.checker.checkProbe(n, result.Round, triggered)
					}
				})
			})
		}
	})
}
