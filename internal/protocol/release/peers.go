package release

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// While triggers arrive, heartbeats go out about every heartbeatInterval, and
	// otherwise every idleHeartbeatInterval.
	heartbeatInterval     = time.Second
	idleHeartbeatInterval = 1200 * time.Millisecond
	// No keyper waits for a named market's gateway, and each hears from up to hundreds of them.
	marketHeartbeatInterval = 2 * heartbeatInterval
	// livenessTimeout is the silence after which a peer counts as down.
	livenessTimeout = 4 * time.Second
	// maxLiveLag is the number of triggered rounds that a node in step with the network may lack.
	maxLiveLag = 1
	// stalledPeerMargin keeps the first few peers, which may have restarted too, from suggesting an outage.
	stalledPeerMargin = 8

	// A peer's messages are dropped beyond this many items per second. A whole
	// backlog window needs six items per round.
	itemsPerSecond = 16 * backlogWindow
	// messageCost is what a message counts in addition to its items.
	messageCost = 32
)

// peer is another keyper or gateway, or the node itself as a committee member.
type peer struct {
	identity network.Identity
	// isKeyper is set once the peer has appeared in a committee.
	isKeyper        bool
	isInNamedMarket bool
	// connected is set if messages to the peer may arrive; live, if its messages do.
	connected, live bool
	heardAt, sentAt time.Time
	// heardTrigger is the node's trigger at heardAt.
	heardTrigger network.Round
	advertised   roundset.Set
	budget       *rate.Limiter
	// suspect is set if the peer's last share that was checked singly was invalid.
	suspect     bool
	nextCheckAt time.Time
	// ignoreClaimsUntil is set after an invalid combined value.
	ignoreClaimsUntil time.Time
	// deferredRequests wait for their rounds' schedule entries.
	deferredRequests []ShareRequest
	outbox           []*Message
}

// committee is the keypers of one roster version.
type committee struct {
	threshold int
	members   []*peer
	indexes   map[network.Identity]network.KeyperIndex
	self      network.KeyperIndex
	isMember  bool
	// firstRound is the first round of any of its epochs; 0 until it is needed.
	firstRound network.Round
}

func (m *Machine) getCommittee(entry *network.ScheduleEntry) *committee {
	roster := entry.Epoch.Roster
	result := m.committees[roster.Version]
	if result == nil {
		result = &committee{threshold: roster.Threshold, indexes: map[network.Identity]network.KeyperIndex{}}
		for index, member := range roster.Keypers {
			result.members = append(result.members, m.getPeer(member.Identity))
			result.members[index].isKeyper = true
			result.indexes[member.Identity] = network.KeyperIndex(index)
		}
		result.self, result.isMember = result.indexes[m.config.Self]
		m.committees[roster.Version] = result
	}
	return result
}

func (c *committee) countLive() (count int) {
	for _, member := range c.members {
		if member.live {
			count++
		}
	}
	return count
}

func (m *Machine) getPeer(identity network.Identity) *peer {
	result := m.peersByIdentity[identity]
	if result == nil {
		result = &peer{identity: identity, live: identity == m.config.Self, budget: rate.NewLimiter(itemsPerSecond, itemsPerSecond)}
		m.peersByIdentity[identity] = result
		if identity != m.config.Self {
			m.peers = append(m.peers, result)
		}
	}
	return result
}

// HandleConnect reports that messages to a keyper or gateway can be delivered
// and that earlier ones may have been lost.
func (m *Machine) HandleConnect(identity network.Identity) {
	if identity == m.config.Self {
		return
	}
	target := m.getPeer(identity)
	target.connected, target.isInNamedMarket = true, m.config.IsInNamedMarket(identity)
	target.getOutbox()
	m.repeatLostItems(target)
}

// HandleDisconnect reports that the connection to a peer has failed.
func (m *Machine) HandleDisconnect(identity network.Identity) {
	if target := m.peersByIdentity[identity]; target != nil && identity != m.config.Self {
		target.connected = false
		m.markDown(target)
	}
}

func (m *Machine) markDown(target *peer) {
	target.live, target.advertised, target.deferredRequests = false, nil, nil
	m.sync.syncer.SetAdvertised(target.identity, nil)
}

func (m *Machine) updatePeer(now time.Time, sender *peer, advertised roundset.Set) {
	sender.heardAt, sender.heardTrigger = now, m.trigger
	if sender.live && slices.Equal(advertised, sender.advertised) {
		return
	}
	if !sender.live {
		// The peer may have restarted, so it needs this node's ranges at once.
		sender.live = true
		sender.getOutbox()
	}
	sender.advertised = advertised
	m.sync.syncer.SetAdvertised(sender.identity, advertised)
	m.requestScan()
}

func isBehind(held roundset.Set, trigger network.Round) bool {
	return held.GetHighest()+maxLiveLag < trigger
}

// countPeersByLag counts the live peers that held the latest rounds in their last message, and the others.
// A gateway counts twice: it is heard first, and does not restart together with keypers.
func (m *Machine) countPeersByLag() (currentCount, behindCount int) {
	for _, source := range m.peers {
		weight := 1
		if m.config.IsGateway(source.identity) {
			weight = 2
		}
		if source.live && isBehind(source.advertised, cmp.Or(source.heardTrigger, m.trigger)) {
			behindCount += weight
		} else if source.live {
			currentCount += weight
		}
	}
	return currentCount, behindCount
}

// IsNetworkStalled reports whether the node and a clear majority of the peers that it hears from lack the latest rounds.
func (m *Machine) IsNetworkStalled() bool {
	currentCount, behindCount := m.countPeersByLag()
	return behindCount >= currentCount+stalledPeerMargin && isBehind(m.held, m.trigger)
}

// getOutbox returns the message to which the next item for the peer is added.
func (p *peer) getOutbox() *Message {
	if len(p.outbox) == 0 || p.outbox[len(p.outbox)-1].countItems() == maxMessageItems {
		p.outbox = append(p.outbox, &Message{})
	}
	return p.outbox[len(p.outbox)-1]
}

func (p *peer) sendValue(value Value) {
	outbox := p.getOutbox()
	outbox.Values = append(outbox.Values, value)
}

func (p *peer) sendRequest(request ShareRequest) {
	outbox := p.getOutbox()
	outbox.Requests = append(outbox.Requests, request)
}

// alignHeartbeats moves the next heartbeat to the middle of a period that all
// nodes agree on. It then competes with no round, and a node wakes once for the
// heartbeats of all its peers instead of once for each.
func (m *Machine) alignHeartbeats(previousTrigger network.Round) {
	period := m.config.Genesis.GetPeriod()
	if step := network.Round(heartbeatInterval / period); step > 0 && m.trigger/step > previousTrigger/step {
		m.heartbeatAt = m.triggerReceivedAt.Add(period / 2)
	}
}

func (m *Machine) getHeartbeatInterval(target *peer) time.Duration {
	if target.isKeyper && m.config.IsInNamedMarket(m.config.Self) {
		return marketHeartbeatInterval
	}
	return heartbeatInterval
}

// needsHeartbeats is false once both nodes hold every lock. They then count each other
// as down, until either learns of another lock: a node answers the first message of a peer at once.
func (m *Machine) needsHeartbeats(target *peer) bool {
	return !m.config.IsLocks || len(m.scheduled.Subtract(m.held)) > 0 || target.live && len(m.scheduled.Subtract(target.advertised)) > 0
}

// flushHeartbeats expires silent peers and addresses those that are due a message.
func (m *Machine) flushHeartbeats(now time.Time) {
	if !m.isDue(now, m.heartbeatAt) {
		return
	}
	for _, target := range m.peers {
		if target.live && now.Sub(target.heardAt) >= livenessTimeout {
			m.markDown(target)
		}
		// A peer that gets every round's shares needs no heartbeat.
		if target.connected && m.needsHeartbeats(target) && now.Sub(target.sentAt) >= m.getHeartbeatInterval(target)-heartbeatInterval/4 {
			target.getOutbox()
		}
	}
	m.heartbeatAt = now.Add(idleHeartbeatInterval)
	m.isDue(now, m.heartbeatAt)
}

// The default market's gateways come first, because they relay keys. The gateways of named
// markets can be hundreds, so they follow the combiners, for which every market's signature waits.
const (
	sendToDefaultMarket = iota
	sendToKeypers
	sendToNamedMarkets
	sendOrderCount
)

func (p *peer) getSendOrder() int {
	switch {
	case p.isKeyper:
		return sendToKeypers
	case p.isInNamedMarket:
		return sendToNamedMarkets
	}
	return sendToDefaultMarket
}

func (m *Machine) flushOutboxes(now time.Time) {
	advertised := m.held
	if excess := len(advertised) - maxAdvertisedRanges; excess > 0 {
		advertised = slices.Concat(advertised[:maxAdvertisedRanges/2], advertised[maxAdvertisedRanges/2+excess:])
	}
	for sendOrder := range sendOrderCount {
		for _, target := range m.peers {
			if len(target.outbox) == 0 || target.getSendOrder() != sendOrder {
				continue
			}
			if target.connected {
				target.sentAt = now
				for _, message := range target.outbox {
					message.Held = advertised
					m.output.Messages = append(m.output.Messages, Envelope{To: target.identity, Message: message})
				}
			}
			clear(target.outbox)
			target.outbox = target.outbox[:0]
		}
	}
}
