package witness

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// reportInterval is the age below which a copy of all the gateways' disks can pass for current.
	reportInterval = time.Second
	// reportSpacing combines the reports that a burst of connections or status changes causes.
	reportSpacing = 10 * time.Millisecond
	callTimeout   = 5 * time.Second
)

// ErrSuperseded means that a concurrent recovery has claimed a higher generation.
var ErrSuperseded = errors.New("another recovery has superseded this one")

// Client is a gateway's side. It passes the registry's record to the group, and the group's progress to the registry.
type Client struct {
	runtime        *node.Runtime
	follower       *registrysync.Follower
	group          *replication.Group
	getClosedRound func() network.Round

	mutex            sync.Mutex
	known            *record
	hasHeardMajority bool
}

// NewClient fences group until a registry majority has answered. Call it before the group runs.
func NewClient(
	runtime *node.Runtime, follower *registrysync.Follower, group *replication.Group, getClosedRound func() network.Round,
) *Client {
	c := &Client{runtime: runtime, follower: follower, group: group, getClosedRound: getClosedRound}
	group.RequireWitness()
	statusChanges, connections := group.Subscribe(), make(chan struct{}, 1)
	runtime.Mesh.HandleConnect(func(peer network.Identity) {
		if _, isRegistry := follower.GetChain().GetLatestRoster().FindMember(network.RoleRegistry, peer); isRegistry {
			wakeup.Signal(connections)
		}
	})
	runtime.Go("generation reports", func(ctx context.Context) error {
		// Each report has its own goroutine, so that a paused registry node delays no later one.
		var reports sync.WaitGroup
		defer reports.Wait()
		for wakeup.Sleep(ctx, reportSpacing) {
			reports.Go(func() { _ = c.exchangeRecords(ctx, nil, false) }) // The next report repeats a failed one.
			select {
			case <-ctx.Done():
			case <-statusChanges:
			case <-connections:
			case <-time.After(reportInterval):
			}
		}
		return nil
	})
	return c
}

// GetClosedRound returns the last round that the current generation has reported as closed, or 0.
func (c *Client) GetClosedRound() network.Round {
	return network.Round(c.learnRecord(nil, false).GetClosedRound())
}

// learnRecord merges other into what the gateway knows, and returns the result.
func (c *Client) learnRecord(other *record, completesMajority bool) *record {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.known = mergeRecords(c.known, other)
	if c.hasHeardMajority = c.hasHeardMajority || completesMajority; c.hasHeardMajority {
		c.group.SetWitnessed(getCheckpoint(c.known))
	}
	return c.known
}

func (c *Client) newRequest(ctx context.Context) *peerpb.GenerationRequest {
	closedRound, isLeader := c.getClosedRound(), c.group.IsLeader()
	applied, err := c.group.GetCheckpoint(ctx)
	// Only the leader reports progress, which costs each registry node a write.
	own := newRecord(replication.Checkpoint{Generation: applied.Generation})
	if isLeader && err == nil {
		own = newRecord(applied)
		own.ClosedRound = uint64(closedRound)
	}
	known, generation := c.learnRecord(own, false), applied.Generation
	if err == nil && generation.GroupID == 0 {
		generation = getCheckpoint(known).Generation // An empty replica joins no older one.
	}
	return &peerpb.GenerationRequest{Record: known, ReplicaNumber: generation.Number, ReplicaGroupId: generation.GroupID}
}

// exchangeRecords sends what the gateway knows, and claim unless that is nil, to every registry node. It fails unless
// a majority answers. With isSynchronous that majority has synced the record, and the others are not waited for.
func (c *Client) exchangeRecords(ctx context.Context, claim *record, isSynchronous bool) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request, roster := c.newRequest(ctx), c.follower.GetChain().GetLatestRoster()
	request.Record, request.WaitForSync = mergeRecords(request.GetRecord(), claim), isSynchronous
	registries := convert.Map(roster.Registries, func(member network.Member) network.Identity { return member.Identity })
	call := transport.NewCall[peerpb.GenerationResponse](c.runtime.Mesh, transport.KindGeneration, request)
	answerCount, majority := 0, roster.GetRegistryMajority()
	for result := range transport.CallAll(ctx, registries, call) {
		// A majority of roster need not intersect one of a later version.
		isAnswer := result.Err == nil && result.Value.GetRosterVersion() <= roster.Version
		// A node of the previous version is known to hold no record, but it cannot store one.
		if isAnswer || !isSynchronous && errors.Is(result.Err, transport.ErrUnsupportedKind) {
			answerCount++
		}
		if c.learnRecord(result.Value.GetRecord(), answerCount >= majority); answerCount >= majority && isSynchronous {
			break
		}
	}
	if answerCount < majority {
		return fmt.Errorf("%d upgraded registry nodes answered for the gateways' generation, expected %d", answerCount, majority)
	}
	return nil
}

// Claim is a generation that is to be rebuilt from this gateway's replica.
type Claim struct {
	Generation replication.Generation
	// FirstUncertainRound is the first round for which the replica may lack an acknowledged bid.
	FirstUncertainRound network.Round
}

// PrepareClaim returns a claim above every generation that a registry majority knows, and changes nothing.
// firstOpen is the first round whose close the replica does not know to be committed.
func (c *Client) PrepareClaim(ctx context.Context, firstOpen network.Round) (Claim, error) {
	if err := c.exchangeRecords(ctx, nil, true); err != nil {
		return Claim{}, err
	}
	applied, err := c.group.GetCheckpoint(ctx)
	known := c.learnRecord(nil, false)
	return Claim{
		Generation:          replication.NewGeneration(known.GetNumber()),
		FirstUncertainRound: findFirstUncertainRound(known, applied.Generation.Number, firstOpen),
	}, err
}

// CommitClaim returns nil once a registry majority has synced claim and knows no higher generation. From then on no
// older generation acknowledges a bid. It may be repeated, and may have that effect after an error too.
func (c *Client) CommitClaim(ctx context.Context, claim Claim) error {
	claimed := newRecord(replication.Checkpoint{Generation: claim.Generation})
	claimed.Starts = []*peerpb.GenerationStart{{Number: claim.Generation.Number, FirstRound: uint64(claim.FirstUncertainRound)}}
	if err := c.exchangeRecords(ctx, claimed, true); err != nil {
		return err
	}
	if getCheckpoint(c.learnRecord(nil, false)).Generation != claim.Generation {
		return ErrSuperseded
	}
	return nil
}
