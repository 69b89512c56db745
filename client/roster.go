package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const rosterPollInterval = 5 * time.Second

// listScheduleNodes lists every node, since all of them serve rosters and the schedule.
func (c *Client) listScheduleNodes() []*endpoint {
	chain := c.GetChain()
	roster := chain.GetLatestRoster()
	// A market that is newer than the genesis is found through other nodes, of which a firewall may expose only the gateways.
	if chain.CheckMarket() != nil {
		return c.nodes.orderGroups([][]network.Member{roster.Gateways, roster.Registries, roster.Keypers})
	}
	return c.nodes.listCandidates(network.RoleGateway, network.RoleRegistry, network.RoleKeyper)
}

// resolveMarket binds the client to the ID that its market's name has now. If the name
// is reused later, the client does not move its traders or its settlement to the new market.
func (c *Client) resolveMarket(ctx context.Context) error {
	if c.GetChain().IsDefaultMarket() {
		return nil
	}
	chain, err := c.UpdateChain(ctx)
	if err != nil {
		return fmt.Errorf("look up market %.80q: %w", c.options.Market, err)
	}
	c.chain.Store(chain.SelectMarketID(chain.MarketID))
	return cmp.Or(chain.CheckMarket(), checkNotRetired(chain))
}

func checkNotRetired(chain *network.Chain) error {
	if len(chain.GetGateways()) == 0 {
		return fmt.Errorf("%w: roster version %d no longer lists %q", ErrMarketRetired, chain.GetLatestRoster().Version, chain.GetMarketName())
	}
	return nil
}

// UpdateChain fetches and verifies the roster changes beyond GetChain. It asks two
// nodes, because a removed one can withhold its own removal. The client also does
// this by itself, periodically and whenever an answer refers to a newer roster.
func (c *Client) UpdateChain(ctx context.Context) (*network.Chain, error) {
	var answered *endpoint
	plan := callPlan{refusalCount: scheduleRefusalCount, listNodes: func() []*endpoint {
		return slices.DeleteFunc(c.listScheduleNodes(), func(node *endpoint) bool { return node == answered })
	}}
	fetch := func(ctx context.Context, node *endpoint) (*endpoint, error) {
		return node, c.fetchRosterChanges(ctx, node)
	}
	answered, err := callNodes(ctx, c, plan, fetch)
	if err != nil {
		return nil, fmt.Errorf("get roster changes: %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, maxHedgeWait)
	defer cancel()
	_, _ = callNodes(ctx, c, plan, fetch) // The first node may be the only reachable one.
	return c.GetChain(), nil
}

func (c *Client) followRosters(ctx context.Context) {
	for {
		_, _ = c.UpdateChain(ctx) // The next poll retries; calls report their own errors.
		if !wakeup.Sleep(ctx, rosterPollInterval) {
			return
		}
	}
}

func (c *Client) fetchRosterChanges(ctx context.Context, node *endpoint) error {
	for {
		chain := c.GetChain()
		response, err := node.schedule.GetRosterChanges(ctx, connect.NewRequest(&tuvalov1.GetRosterChangesRequest{AfterVersion: chain.GetLatestRoster().Version}))
		if err != nil || len(response.Msg.GetChanges()) == 0 {
			return err
		}
		for _, message := range response.Msg.GetChanges() {
			change, err := decodeAnswer((*convert.Reader).ReadRosterChange, message)
			if err != nil {
				return err
			}
			extended, err := chain.Extend(change)
			if err != nil {
				return markInvalid(err)
			}
			if err := checkNotRetired(extended); err != nil && c.isBound {
				c.stop(err)
				return err
			}
			if !c.chain.CompareAndSwap(chain, extended) {
				break // A concurrent call got there first; continue from its version.
			}
			chain = extended
		}
	}
}

// verifyGatewayAnswer is verifyAnswer for a statement that a gateway has just signed.
// A removed gateway's old statements stay valid, but it cannot make new ones.
func (c *Client) verifyGatewayAnswer(ctx context.Context, node *endpoint, signer network.Identity, verify func(*network.Chain) error) error {
	return c.verifyAnswer(ctx, node, func(chain *network.Chain) error {
		if err := verify(chain); err != nil {
			return err
		}
		if _, found := chain.FindMember(chain.GetLatestRoster(), network.RoleGateway, signer); !found {
			return fmt.Errorf("signer %s is not a gateway of the latest roster", signer)
		}
		return nil
	})
}

// verifyAnswer runs verify on an answer of node. If the answer refers to an
// unknown roster version, it first fetches the missing changes from that node.
func (c *Client) verifyAnswer(ctx context.Context, node *endpoint, verify func(*network.Chain) error) error {
	err := verify(c.GetChain())
	if errors.Is(err, network.ErrUnknownRoster) {
		if err := c.fetchRosterChanges(ctx, node); err != nil {
			return err
		}
		err = verify(c.GetChain())
	}
	return markInvalid(err)
}
