package witness

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// reportInterval is the age below which a copy of all the gateways' disks can pass for current.
	reportInterval = time.Second
	// reportSpacing combines the reports that a burst of connections, status changes or reservations causes.
	reportSpacing = 10 * time.Millisecond
	// reservingFormat is the first in which every gateway reserves the rounds of its bids.
	reservingFormat = 3
)

// Log is the gateway's state machine.
type Log struct {
	GetClosedRound func() network.Round
	// ListRoundsAtRisk returns the rounds that a recovery from an older replica would have to mark, besides the closed ones.
	ListRoundsAtRisk func() (roundset.Set, error)
}

// Client is a gateway's side. It passes the registry's record to the group, and the group's progress to the registry.
type Client struct {
	runtime  *node.Runtime
	follower *registrysync.Follower
	group    *replication.Group
	log      Log
	reserver *reserver
	// isFullReportDue is set when a registry node lacks the reservations from before its start.
	isFullReportDue  atomic.Bool
	hasHeardMajority atomic.Bool
	witnessedRound   prometheus.Gauge

	mutex sync.Mutex
	known *record
}

// NewClient fences group until a registry majority has answered. Call it before the group runs.
func NewClient(runtime *node.Runtime, follower *registrysync.Follower, group *replication.Group, log Log) *Client {
	c := &Client{runtime: runtime, follower: follower, group: group, log: log, reserver: newReserver(runtime.Chain.Genesis.GetPeriod())}
	c.witnessedRound = promauto.With(runtime.Metrics).NewGauge(prometheus.GaugeOpts{
		Name: "tuvalo_gateway_witnessed_round", Help: "The last closed round that a registry majority has confirmed to this gateway.",
	})
	group.RequireWitness()
	handleConnectionChange := func(peer network.Identity) {
		if _, isRegistry := follower.GetChain().GetLatestRoster().FindMember(network.RoleRegistry, peer); isRegistry {
			c.reserver.forgetConfirmations()
		}
	}
	runtime.Mesh.HandleConnect(handleConnectionChange)
	runtime.Mesh.HandleDisconnect(handleConnectionChange)
	statusChanges := group.Subscribe()
	runtime.Go("generation reports", func(ctx context.Context) error {
		// Each report has its own goroutine, so that a paused registry node delays no later one.
		var reports sync.WaitGroup
		defer reports.Wait()
		for ctx.Err() == nil {
			reports.Go(func() { c.sendReport(ctx) })
			wakeup.Sleep(ctx, reportSpacing)
			select {
			case <-ctx.Done():
			case <-statusChanges:
			case <-c.reserver.reportDue:
			case <-time.After(reportInterval - reportSpacing):
			}
		}
		return nil
	})
	return c
}

// GetClosedRound returns the last round that the current generation has reported as closed, or 0.
func (c *Client) GetClosedRound() network.Round { return network.Round(c.getRecord().GetClosedRound()) }

func (c *Client) getRecord() *record {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.known
}

func (c *Client) isSuperseded(generation replication.Generation) bool {
	return getCheckpoint(c.getRecord()).Generation.Compare(generation) > 0
}

// learnRecord merges other, which may be nil, into what the gateway knows.
func (c *Client) learnRecord(other *record) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.known = mergeRecords(c.known, other); c.hasHeardMajority.Load() {
		c.group.SetWitnessed(getCheckpoint(c.known))
	}
}

// learnFromReplica returns the generation for which this gateway takes bids.
func (c *Client) learnFromReplica(ctx context.Context) replication.Generation {
	closedRound, isLeader := c.log.GetClosedRound(), c.group.IsLeader()
	applied, err := c.group.GetCheckpoint(ctx)
	if err == nil && applied.Generation.GroupID == 0 {
		return getCheckpoint(c.getRecord()).Generation // An empty replica joins no older one.
	}
	// Only the leader reports progress, which costs each registry node a write.
	own := newRecord(replication.Checkpoint{Generation: applied.Generation})
	if isLeader && err == nil {
		own = newRecord(applied)
		own.ClosedRound = uint64(closedRound)
	}
	c.learnRecord(own)
	return applied.Generation
}

// listRoundsAtRisk reports false unless this gateway leads and a registry node has asked for the result.
func (c *Client) listRoundsAtRisk(ctx context.Context) (roundset.Set, bool) {
	if status := c.group.GetStatus(); !status.IsLeader || status.ActiveFormat < reservingFormat || !c.isFullReportDue.Swap(false) {
		return nil, false
	}
	if err := c.group.WaitReadIndex(ctx); err != nil {
		return nil, false
	}
	rounds, err := c.log.ListRoundsAtRisk()
	return rounds, err == nil
}

// sendReport returns no error, because the next report repeats a failed one.
func (c *Client) sendReport(ctx context.Context) {
	generation, requested := c.learnFromReplica(ctx), c.reserver.requestThrough(c.log.GetClosedRound())
	atRisk, isFull := c.listRoundsAtRisk(ctx)
	request := &peerpb.GenerationRequest{
		Record: c.getRecord(), ReplicaNumber: generation.Number, ReplicaGroupId: generation.GroupID,
		ReservedRounds: encodeRounds(uniteRounds(requested, atRisk)), HasAllReservations: isFull,
	}
	roster, answerCount := c.follower.GetChain().GetLatestRoster(), 0
	for answer := range c.callRegistry(ctx, roster, transport.KindGeneration, request, true) {
		if answer != nil && !answer.GetHasAllReservations() {
			c.isFullReportDue.Store(true)
		}
		if answerCount++; answerCount != roster.GetRegistryMajority() {
			continue
		}
		c.hasHeardMajority.Store(true)
		c.witnessedRound.Set(float64(request.GetRecord().GetClosedRound()))
		if c.learnRecord(nil); !c.isSuperseded(generation) {
			c.reserver.confirmRounds(requested)
		}
	}
}
