package registrysync

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// SetCatchUpSource makes a gateway report whether it has caught up since its start, for which the registry must have
// read the keypers. It may be called only during setup.
func (f *Follower) SetCatchUpSource(hasCaughtUp func() bool) { f.hasCaughtUp = hasCaughtUp }

// SyncRoster returns once this gateway has every roster that a registry majority held at the call.
// A registry that is not current may have lost a roster in a restore, and cannot become current without the keypers.
// So unless a current majority answers, the gateway also needs the rosters of a majority of its market's voting gateways.
func (f *Follower) SyncRoster(ctx context.Context) error {
	batch, err := f.probes.run(ctx)
	if err != nil || batch.result.AssignmentCount != trigger.UnknownAssignmentCount {
		return err
	}
	// The batch has only the fastest majority's answers, so a current majority may still exist. Either success cancels the other call.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	probeResult := make(chan error, 1)
	go func() {
		_, err := f.probes.probeCurrentMajority(ctx)
		if err == nil {
			cancel()
		}
		probeResult <- err
	}()
	err = f.fetchGatewayRosters(ctx)
	cancel()
	if <-probeResult == nil || err == nil {
		return nil
	}
	return fmt.Errorf("%w, and %w", err, ErrRegistryNotCurrent)
}

// countUpToMajority calls the voters among gateways until a majority of them has succeeded, or every call has ended.
func countUpToMajority(ctx context.Context, gateways []network.Member, call transport.CallFunc[struct{}]) (successCount, majority int) {
	var voters []network.Identity
	for _, gateway := range gateways {
		if !gateway.NonVoting {
			voters = append(voters, gateway.Identity)
		}
	}
	majority = len(voters)/2 + 1
	for result := range transport.CallAll(ctx, voters, call) {
		if result.Err == nil {
			if successCount++; successCount == majority {
				break
			}
		}
	}
	return successCount, majority
}

// fetchGatewayRosters imports the rosters of a majority of the latest roster's voting gateways, of which this node may be one.
func (f *Follower) fetchGatewayRosters(ctx context.Context) error {
	for {
		chain := f.GetChain()
		if answerCount, majority := countUpToMajority(ctx, chain.GetGateways(), f.fetchRosters); answerCount < majority {
			return fmt.Errorf("%d voting gateways supplied their rosters, expected at least %d", answerCount, majority)
		}
		// An imported roster may list other gateways.
		if f.GetChain() == chain {
			return nil
		}
	}
}

// fetchRosters returns once this node has the newest roster of peer, or ctx ends.
// A gateway counts only once it has caught up, because it may have been restored too.
func (f *Follower) fetchRosters(ctx context.Context, peer network.Identity) (struct{}, error) {
	if peer == f.config.Self && !f.hasCaughtUp() {
		return struct{}{}, errors.New("this gateway has not caught up")
	} else if peer == f.config.Self {
		return struct{}{}, nil
	}
	for {
		// The request selects no entry and has no hashes, so that a peer with a lost extension of the schedule answers too.
		request := &peerpb.ScheduleRequest{
			Head:     &peerpb.ScheduleHead{RosterVersion: f.GetChain().GetLatestRoster().Version},
			Selector: &peerpb.ScheduleRequest_FirstIndex{FirstIndex: math.MaxUint64},
		}
		update, err := transport.NewCall[peerpb.ScheduleUpdate](f.config.Mesh, transport.KindScheduleFetch, request)(ctx, peer)
		if err == nil {
			_, err = f.importResponse(peer, &peerpb.ScheduleUpdate{RosterChanges: update.GetRosterChanges()})
			if update.GetIsCurrent() && update.GetHead().GetRosterVersion() <= f.GetChain().GetLatestRoster().Version {
				return struct{}{}, nil
			}
		}
		if !wakeup.Sleep(ctx, retryDelay) {
			return struct{}{}, errors.Join(err, ctx.Err())
		}
	}
}
