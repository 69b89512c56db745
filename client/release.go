package client

import (
	"context"
	"fmt"
	"math"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// releaseWidth nodes are asked for each release at once, so that one dying
// node adds no latency.
const releaseWidth = 2

// recentRosterCount rosters may have keypers that still release rounds.
const recentRosterCount = 4

// listReleaseNodes lists the gateways, then the committee of round if it is known, then all other recent keypers.
// Removed keypers go on releasing their scheduled rounds, which their successors may not hold.
func (c *Client) listReleaseNodes(round network.Round) []*endpoint {
	if c.pinned != nil {
		return []*endpoint{c.pinned}
	}
	chain := c.GetChain()
	latest := chain.GetLatestRoster()
	groups := [][]network.Member{chain.GetGateways()}
	if entry := c.schedule.FindEntry(round); entry != nil && entry.Epoch.Roster.Version != latest.Version {
		groups = append(groups, entry.Epoch.Roster.Keypers)
	}
	for age := range min(latest.Version+1, recentRosterCount) {
		if roster, err := chain.GetRoster(latest.Version - age); err == nil {
			groups = append(groups, roster.Keypers)
		}
	}
	return putNearFirst(c.nodes.orderGroups(groups), c.nodes.getMembers(network.RoleGateway))
}

// GetRelease waits until round has been released and returns its verified key and signature.
func (c *Client) GetRelease(ctx context.Context, round network.Round) (network.Release, error) {
	entry, err := c.waitScheduleEntry(ctx, round)
	if err != nil {
		return network.Release{}, err
	}
	if c.pinned == nil && time.Until(c.genesis.GetTriggerTime(round)) > 2*distanceTimeout {
		c.distances.waitForNearest(ctx)
	}
	return c.pollRelease(ctx, entry, round, c.genesis.GetTriggerTime(round))
}

// pollRelease asks ever more nodes for the release of round once dueAt has passed.
func (c *Client) pollRelease(ctx context.Context, entry *network.ScheduleEntry, round network.Round, dueAt time.Time,
) (network.Release, error) {
	// The verified assignment shows that the round exists, so no subset of nodes may deny it.
	listNodes := func() []*endpoint { return c.listReleaseNodes(round) }
	plan := callPlan{listNodes: listNodes, width: releaseWidth, dueAt: dueAt, refusalCount: math.MaxInt}
	release, err := callNodes(ctx, c, plan, func(ctx context.Context, node *endpoint) (network.Release, error) {
		release, err := fetchRelease(ctx, node, &tuvalov1.GetRoundRequest{Selector: &tuvalov1.GetRoundRequest_Round{Round: uint64(round)}})
		if err != nil {
			return release, err
		}
		return release, c.verifyRelease(entry, round, &release)
	})
	if err != nil {
		return release, fmt.Errorf("get the release of round %d: %w", round, err)
	}
	return release, nil
}

// GetLatestRelease returns the newest release, verified. It waits if there is none yet.
func (c *Client) GetLatestRelease(ctx context.Context) (network.Release, error) {
	listNodes := func() []*endpoint { return c.listReleaseNodes(c.genesis.GetDueRound(time.Now())) }
	release, err := callForHighest(ctx, c, listNodes, func(ctx context.Context, node *endpoint) (network.Release, network.Round, error) {
		release, err := fetchRelease(ctx, node, &tuvalov1.GetRoundRequest{Selector: &tuvalov1.GetRoundRequest_Latest{Latest: true}})
		if err != nil {
			return release, 0, err
		}
		entry, err := c.fetchScheduleEntry(ctx, release.Round)
		if err != nil {
			return release, 0, markInvalid(err)
		}
		return release, release.Round, c.verifyRelease(entry, release.Round, &release)
	})
	if err != nil {
		return release, fmt.Errorf("get the latest release: %w", err)
	}
	return release, nil
}

// fetchRelease returns a release that has not been verified.
func fetchRelease(ctx context.Context, node *endpoint, request *tuvalov1.GetRoundRequest) (network.Release, error) {
	response, err := node.rounds.GetRound(ctx, connect.NewRequest(request))
	if err != nil {
		return network.Release{}, err
	}
	return decodeAnswer((*convert.Reader).ReadRelease, response.Msg.GetRelease())
}

func (c *Client) verifyRelease(entry *network.ScheduleEntry, round network.Round, release *network.Release) error {
	if release.Round != round {
		return markInvalid(fmt.Errorf("release is for round %d, expected %d", release.Round, round))
	}
	if err := proof.VerifyRelease(c.GetChain(), entry, release); err != nil {
		return markInvalid(err)
	}
	c.triggers.recordRelease(round)
	return nil
}
