package simulation

import (
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release/releasetest"
)

// links is the state of the network. No fault affects a link between two healed nodes.
type links struct {
	// blocked and connected are indexed by sender, then receiver. connected is
	// what the sender believes, which lags behind a silent failure.
	blocked, connected        [][]bool
	lossRate, duplicationRate float64
	// maxJitter is added to a part of the messages, which reorders them.
	maxJitter time.Duration
}

func (s *simulation) connectLinks() {
	for range s.nodes {
		s.links.blocked = append(s.links.blocked, make([]bool, len(s.nodes)))
		s.links.connected = append(s.links.connected, make([]bool, len(s.nodes)))
	}
	s.cluster.GetDelay = func(from, to *releasetest.Node) time.Duration {
		return s.sampleDelay(s.nodes[from.Index], s.nodes[to.Index])
	}
	s.cluster.IsLost = func(from, to *releasetest.Node) bool { return s.drawLoss(s.nodes[from.Index], s.nodes[to.Index]) }
	s.cluster.IsDuplicated = func(from, to *releasetest.Node) bool {
		return s.drawDuplication(s.nodes[from.Index], s.nodes[to.Index])
	}
}

func isReliable(from, to *node) bool { return from == to || (from.isHealed && to.isHealed) }

func (s *simulation) isBlocked(from, to *node) bool {
	return areInDifferentMarkets(from, to) || !isReliable(from, to) && s.links.blocked[from.index][to.index]
}

func (s *simulation) isConnected(from, to *node) bool {
	return from == to || s.links.connected[from.index][to.index]
}

// canExchange reports whether two nodes are running and hear each other.
func (s *simulation) canExchange(a, b *node) bool {
	return a.isUp && b.isUp && !s.isBlocked(a, b) && !s.isBlocked(b, a)
}

func (s *simulation) drawLoss(from, to *node) bool {
	return s.isBlocked(from, to) || (!isReliable(from, to) && s.sampleBernoulli(s.links.lossRate))
}

func (s *simulation) drawDuplication(from, to *node) bool {
	return !isReliable(from, to) && s.sampleBernoulli(s.links.duplicationRate)
}

func (s *simulation) sampleDelay(from, to *node) time.Duration {
	delay := s.sampleDuration(s.plan.MaxDelay/4, s.plan.MaxDelay)
	if s.links.maxJitter > 0 && !isReliable(from, to) && s.sampleBernoulli(0.3) {
		delay += s.sampleDuration(0, s.links.maxJitter)
	}
	return delay
}

// send runs receive at to, zero or more times.
func (n *node) send(to *node, receive func()) {
	if !n.isConnected(n, to) || n.drawLoss(n, to) {
		return
	}
	to.runAfter(n.sampleDelay(n, to), receive)
	if n.drawDuplication(n, to) {
		to.runAfter(n.sampleDelay(n, to), receive)
	}
}

// call runs serve at server. The function that serve passes to respond runs at n,
// unless n has restarted meanwhile.
func (n *node) call(server *node, serve func(respond func(receive func()))) {
	generation := n.generation
	n.send(server, func() {
		serve(func(receive func()) {
			if n.generation == generation {
				server.send(n, receive)
			}
		})
	})
}

// updateConnections tells the nodes of new connections and, with noticesFailures,
// of failed ones. Until then a failure is only silence.
func (s *simulation) updateConnections(noticesFailures bool) {
	for _, from := range s.nodes {
		for _, to := range s.nodes {
			isConnected, known := s.canExchange(from, to), &s.links.connected[from.index][to.index]
			if from != to && from.isUp && isConnected != *known && (isConnected || noticesFailures) {
				*known = isConnected
				from.handleConnection(to, isConnected)
			}
		}
	}
}

// resetConnections makes the connections of a starting node new ones.
func (s *simulation) resetConnections(n *node) {
	for _, peer := range s.nodes {
		if s.links.connected[peer.index][n.index] && peer.isUp {
			peer.handleConnection(n, false)
		}
		s.links.connected[n.index][peer.index], s.links.connected[peer.index][n.index] = false, false
	}
}
