package witness

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A restore of both groups can be detected only by what the keypers have heard. So each confirmation also goes to a
// threshold of them, which they answer from memory. Bids are accepted during an outage of the keypers too, so a
// confirmation does not wait for a keyper that is down, or whose last call has timed out.

// listCommittees returns the newest committee and the serving one. Either may be down while the other works.
func listCommittees(follower *registrysync.Follower) []*network.Roster {
	committees := []*network.Roster{follower.GetNewestCommittee()}
	latest, _ := follower.GetTrigger()
	if serving, err := follower.GetEntry(latest.GetRound()); err == nil && serving.Epoch.Roster.Version != committees[0].Version {
		committees = append(committees, serving.Epoch.Roster)
	}
	return committees
}

// listKeypers returns the keypers whose last call has timed out, or the others.
func (c *Client) listKeypers(hasTimedOut bool) []network.Identity {
	return slices.DeleteFunc(c.follower.ListPeers(network.RoleKeyper), func(keyper network.Identity) bool {
		_, isListed := c.timedOutKeypers.Load(keyper)
		return isListed != hasTimedOut
	})
}

// copyToKeypers returns once a threshold of each committee has the record, or every call to keypers has ended.
// It returns the median of the spacings that they ask for, which the liars among a threshold cannot choose.
func (c *Client) copyToKeypers(ctx context.Context, keypers []network.Identity) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, keyperTimeout)
	defer cancel()
	copied := mergeRecords(c.getRecord(), nil)
	// The keypers have the earlier term starts from the registry's copies.
	copied.TermStarts = copied.GetTermStarts()[max(0, len(copied.GetTermStarts())-1):]
	copied.Synced, copied.NonVoterIndexes = nil, nil
	committees, remainingCounts := listCommittees(c.follower), map[*network.Roster]int{}
	for _, committee := range committees {
		remainingCounts[committee] = committee.Threshold
	}
	var spacings []time.Duration
	send := transport.NewCall[durationpb.Duration](c.runtime.Mesh, transport.KindGatewayRecordCopy, copied)
	for result := range transport.CallAll(ctx, keypers, send) {
		if errors.Is(result.Err, context.DeadlineExceeded) {
			c.timedOutKeypers.Store(result.Peer, true)
			continue
		}
		c.timedOutKeypers.Delete(result.Peer)
		if result.Err == nil {
			spacings = append(spacings, result.Value.AsDuration())
		}
		for committee := range remainingCounts {
			if _, isMember := committee.FindMember(network.RoleKeyper, result.Peer); isMember && result.Err == nil {
				if remainingCounts[committee]--; remainingCounts[committee] == 0 {
					delete(remainingCounts, committee)
				}
			}
		}
		if len(remainingCounts) == 0 {
			slices.Sort(spacings)
			return spacings[len(spacings)/2]
		}
	}
	if len(spacings) == 0 {
		return 0
	}
	// Too few keypers have answered to outvote the liars, and they may be the only ones.
	return min(slices.Min(spacings), keyperTimeout)
}

// runKeyperRetries keeps one call to each keyper that has timed out, so that confirmations reach it again once it answers.
func (c *Client) runKeyperRetries(ctx context.Context) error {
	for wakeup.Sleep(ctx, reservationRetryInterval) {
		if keypers := c.listKeypers(true); len(keypers) > 0 {
			c.copyToKeypers(ctx, keypers)
		}
	}
	return nil
}

func (c *Client) runKeyperCalls(ctx context.Context) error {
	return c.keyperPacer.run(ctx, func() time.Duration { return c.copyToKeypers(ctx, c.listKeypers(false)) })
}

// waitForKeyperCopy takes a result of keyperPacer.requestCopy.
func waitForKeyperCopy(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("copy the bid log's position to the keypers: %w", ctx.Err())
	}
}

// AnnounceToKeypers is the keypers' part of Announce. It fails only if ctx ends.
func (c *Client) AnnounceToKeypers(ctx context.Context, position Position) error {
	c.learnRecord(position.record)
	return waitForKeyperCopy(ctx, c.keyperPacer.requestCopy())
}
