package scenario

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// The nodes are polled only while a release is overdue by minPolledDelay, so a healthy run has no such load.
	minPolledDelay       = time.Second
	unservedPollInterval = 200 * time.Millisecond
)

// servedBound is the highest round that a node can have served.
type servedBound struct {
	round  network.Round
	isDown bool
}

// update takes the outcome of a poll that ended while dueRound was due. A node that refuses connections serves no further round.
func (b *servedBound) update(releasedRound, dueRound network.Round, err error) {
	isDown := errors.Is(err, syscall.ECONNREFUSED)
	if err == nil {
		b.round = releasedRound
	} else if !isDown || !b.isDown {
		b.round = dueRound
	}
	b.isDown = isDown
}

// recordUnservedRounds records which overdue rounds no keyper or gateway serves yet, until ctx ends.
func (r *recorder) recordUnservedRounds(ctx context.Context) {
	bounds := map[network.Identity]*servedBound{}
	for sleepUntil(ctx, checker.Now().Add(unservedPollInterval)) {
		seenRound := max(network.Round(r.seenRound.Load()), r.history.FirstRound-1)
		if seenRound >= min(r.genesis.GetDueRound(time.Now().Add(-minPolledDelay)), r.history.LastRound) {
			clear(bounds)
			continue
		}
		roster := r.client.GetChain().GetLatestRoster()
		members, unserved := slices.Concat(roster.Keypers, roster.ListAllMembers(network.RoleGateway)), checker.UnservedRound{Round: seenRound + 1, At: checker.Now()}
		var polls sync.WaitGroup
		for _, member := range members {
			if bounds[member.Identity] == nil {
				bounds[member.Identity] = new(servedBound)
			}
			bound := bounds[member.Identity]
			polls.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, queryTimeout)
				defer cancel()
				var releasedRound network.Round
				response, err := tuvalov1connect.NewNodeServiceClient(r.http, member.URL).GetStatus(ctx, connect.NewRequest(&tuvalov1.GetStatusRequest{}))
				if err == nil {
					releasedRound = network.Round(response.Msg.GetStatus().GetReleasedRound())
				}
				bound.update(releasedRound, r.genesis.GetDueRound(time.Now().Add(r.history.ClockTolerance)), err)
			})
		}
		polls.Wait()
		for _, member := range members {
			unserved.Round = max(unserved.Round, bounds[member.Identity].round+1)
		}
		r.record(func(history *checker.History) { history.UnservedRounds = append(history.UnservedRounds, unserved) })
	}
}
