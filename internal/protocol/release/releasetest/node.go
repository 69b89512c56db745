package releasetest

import (
	"cmp"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release/rangesync"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The virtual durations of the model's operations, close to those on BLS12-381.
const (
	computeKeyShareCost = 600 * time.Microsecond
	signCost            = 600 * time.Microsecond
	combineCost         = 3 * time.Millisecond
	verifyCallCost      = 700 * time.Microsecond
	verifyValueCost     = 300 * time.Microsecond
)

// Node is one machine with its disk and its driver.
type Node struct {
	Index    int
	Identity network.Identity
	// Machine is nil while the node is down.
	Machine *release.Machine
	Model   Model
	// Disk is the round log and LoggedShares the share log.
	Disk         roundset.Set
	LoggedShares []release.LoggedShare
	ReleasedAt   map[network.Round]time.Time

	// PausedUntil delays the node's events and lets range requests to it time out.
	PausedUntil time.Time
	// OnOutput, if set, sees each output of the machine before the node acts on it.
	OnOutput func(*release.Output)
	// EditMessage, if set, replaces each outgoing message; nil drops it.
	EditMessage func(*release.Message) *release.Message
	// EditResponse, if set, replaces each response to a range request; nil lets it time out.
	EditResponse func([]network.Release) []network.Release

	// FetchCount counts range requests; SentShareCount, shares; LastKeyShare is the round of the newest one sent.
	FetchCount, SentShareCount int
	LastKeyShare               network.Round

	cluster   *Cluster
	trigger   network.Round
	knownKeys roundset.Set
	deadline  time.Time
}

// Start starts the node from its disk and connects it to the running nodes.
func (n *Node) Start() {
	c := n.cluster
	n.StartMachine(&n.Model, c.GetEntry, min(1, c.lastScheduled), c.lastScheduled)
	n.sendTrigger()
	for _, peer := range c.Nodes {
		if peer != n && peer.Machine != nil {
			n.After(c.GetDelay(peer, n), func() { n.Machine.HandleConnect(peer.Identity) })
			peer.After(c.GetDelay(n, peer), func() { peer.Machine.HandleConnect(n.Identity) })
		}
	}
}

// StartMachine starts the node from its disk, with the schedule first to last and without a trigger or a peer.
func (n *Node) StartMachine(backend release.Backend, getEntry func(network.Round) *network.ScheduleEntry, first, last network.Round) {
	c := n.cluster
	n.trigger, n.knownKeys, n.deadline = 0, nil, time.Time{}
	n.Machine = release.New(release.Config{
		Self: n.Identity, Genesis: c.genesis, Backend: backend, GetEntry: getEntry, Held: n.Disk,
		WorkerCount: cmp.Or(c.options.WorkerCount, 2), Seed: c.Random.Uint64(), IsLocks: c.options.IsLocks,
		IsGateway: func(identity network.Identity) bool {
			end := len(c.Nodes) - c.options.MarketGatewayCount
			return slices.Contains(c.Nodes[end-c.options.GatewayCount:end], c.nodesByIdentity[identity])
		},
		IsInNamedMarket: func(identity network.Identity) bool {
			return slices.Contains(c.Nodes[len(c.Nodes)-c.options.MarketGatewayCount:], c.nodesByIdentity[identity])
		},
	})
	n.SetSchedule(first, last)
	for _, share := range n.LoggedShares {
		n.Machine.HandleLoggedShare(share)
	}
}

// SetSchedule passes the scheduled rounds to the machine. first is 0 for an empty schedule.
func (n *Node) SetSchedule(first, last network.Round) {
	n.knownKeys = n.knownKeys.Union(roundset.New(1, max(first, 1)-1))
	n.Machine.HandleSchedule(first, last)
}

// SetErasure passes the last round of the erased epochs to the machine.
func (n *Node) SetErasure(lastRound network.Round) {
	n.knownKeys = n.knownKeys.Union(roundset.New(1, lastRound))
	n.Machine.HandleErasure(lastRound)
}

// SetTrigger passes a trigger to the machine.
func (n *Node) SetTrigger(round network.Round) {
	n.trigger = max(n.trigger, round)
	n.Machine.HandleTrigger(round, n.cluster.now)
}

// Stop kills the node. If noticed is false, its peers see only silence.
func (n *Node) Stop(noticed bool) {
	n.Machine = nil
	for _, peer := range n.cluster.Nodes {
		if noticed {
			peer.After(0, func() { peer.Machine.HandleDisconnect(n.Identity) })
		}
	}
}

// Wipe empties the data directory of a stopped node.
func (n *Node) Wipe() {
	n.Disk, n.LoggedShares = nil, nil
	clear(n.Model.SavedKeyShares)
}

// After applies an event and flushes the machine after delay, unless the node has stopped by then.
func (n *Node) After(delay time.Duration, apply func()) {
	if machine := n.Machine; machine != nil {
		n.cluster.Schedule(delay, func() {
			if pause := n.PausedUntil.Sub(n.cluster.now); n.Machine == machine && pause > 0 {
				n.After(pause, apply)
			} else if n.Machine == machine {
				apply()
				n.flush()
			}
		})
	}
}

// sendTrigger also saves the next key share, as a keyper does ahead of time.
func (n *Node) sendTrigger() {
	c, round := n.cluster, n.cluster.Trigger
	n.After(c.GetDelay(nil, n), func() {
		n.SetTrigger(round)
		if n.Model.hasSecret(c.GetEntry(round + 1).Assignment.Epoch) {
			n.Model.SavedKeyShares[round+1] = true
		}
	})
}

func (n *Node) flush() {
	c := n.cluster
	output := n.Machine.Flush(c.now)
	if n.OnOutput != nil {
		n.OnOutput(&output)
	}
	for _, key := range output.Keys {
		if key.Round > n.trigger || key.Key != c.GetRelease(key.Round).Key {
			c.t.Fatalf("node %d: key of round %d is wrong or precedes its trigger", n.Index, key.Round)
		}
		n.knownKeys = n.knownKeys.Union(roundset.New(key.Round, key.Round))
	}
	for _, record := range output.Records {
		round := record.Release.Round
		if round > n.trigger || record.Release != c.GetRelease(round) {
			c.t.Fatalf("node %d: record of round %d is wrong or precedes its trigger", n.Index, round)
		}
		n.Disk, n.ReleasedAt[round] = n.Disk.Union(roundset.New(round, round)), c.now
		n.knownKeys = n.knownKeys.Union(roundset.New(1, round))
	}
	n.LoggedShares = append(n.LoggedShares, output.Shares...)
	for _, job := range output.Jobs {
		n.runJob(job)
	}
	for _, envelope := range output.Messages {
		n.checkMessage(envelope.Message)
		n.send(c.nodesByIdentity[envelope.To], envelope.Message)
	}
	for _, request := range output.Fetches {
		n.fetch(request)
	}
	if deadline := output.Deadline; !deadline.IsZero() && (n.deadline.IsZero() || deadline.Before(n.deadline)) {
		n.deadline = deadline
		n.After(deadline.Sub(c.now), func() {
			if n.deadline.Equal(deadline) {
				n.deadline = time.Time{}
			}
		})
	}
}

func (n *Node) runJob(job *release.Job) {
	before := n.Model.Counts
	job.Run()
	after := n.Model.Counts
	cost := time.Duration(after.ComputeKeyShare-before.ComputeKeyShare)*computeKeyShareCost + time.Duration(after.Sign-before.Sign)*signCost +
		time.Duration(after.Combine-before.Combine)*combineCost + time.Duration(after.VerifyValue-before.VerifyValue)*verifyValueCost +
		time.Duration(after.VerifyCall+after.VerifyShare-before.VerifyCall-before.VerifyShare)*verifyCallCost
	n.After(cost, func() { n.Machine.HandleJob(n.cluster.now, job) })
}

func (n *Node) checkMessage(message *release.Message) {
	t := n.cluster.t
	for _, share := range message.Shares {
		n.SentShareCount++
		switch {
		case share.Round > n.trigger:
			t.Fatalf("node %d sent a share of round %d at trigger %d", n.Index, share.Round, n.trigger)
		case share.Stage == release.StageKey && !n.Model.SavedKeyShares[share.Round]:
			t.Fatalf("node %d sent an unsaved key share of round %d", n.Index, share.Round)
		case share.Stage == release.StageKey:
			n.LastKeyShare = max(n.LastKeyShare, share.Round)
		case len(roundset.New(n.Disk.GetHighest()+1, share.Round).Subtract(n.knownKeys)) > 0:
			t.Fatalf("node %d signed round %d without the keys of all earlier rounds", n.Index, share.Round)
		}
	}
	for _, value := range message.Values {
		if value.Round > n.trigger && !n.Disk.Contains(value.Round) {
			t.Fatalf("node %d sent the key of round %d at trigger %d", n.Index, value.Round, n.trigger)
		}
	}
}

func (n *Node) send(to *Node, message *release.Message) {
	c := n.cluster
	if n.EditMessage != nil {
		message = n.EditMessage(message)
	}
	if message == nil || (c.IsLost != nil && c.IsLost(n, to)) {
		return
	}
	parsed, err := release.ParseMessage(message.Encode())
	if err != nil {
		c.t.Fatalf("node %d sent a malformed message: %v", n.Index, err)
	}
	deliver := func() { to.Machine.HandleMessage(c.now, n.Identity, parsed) }
	to.After(c.GetDelay(n, to), deliver)
	if c.IsDuplicated != nil && c.IsDuplicated(n, to) {
		to.After(c.GetDelay(n, to), deliver)
	}
}

func (n *Node) fetch(request rangesync.Request) {
	c, server := n.cluster, n.cluster.nodesByIdentity[request.Peer]
	n.FetchCount++
	releases := []network.Release{}
	for round := request.First; round <= request.Last && server.Disk.Contains(round); round++ {
		releases = append(releases, c.GetRelease(round))
	}
	if server.EditResponse != nil {
		releases = server.EditResponse(releases)
	}
	delay := c.GetDelay(n, server) + c.GetDelay(server, n)
	if releases == nil || server.Machine == nil || server.PausedUntil.After(c.now) || delay > rangesync.RequestTimeout || (c.IsLost != nil && (c.IsLost(n, server) || c.IsLost(server, n))) {
		releases, delay = nil, rangesync.RequestTimeout
	}
	n.After(delay, func() { n.Machine.HandleFetch(c.now, request, releases) })
}
