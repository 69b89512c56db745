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
	gateways := roster.Gateways
	if chain.CheckMarket() == nil {
		gateways = chain.GetGateways()
	}
	return c.nodes.orderGroups([][]network.Member{gateways, roster.Registries, roster.Keypers, roster.ListAllMembers(network.RoleGateway)})
}

// resolveMarket binds the client to the ID that its market's name has now. If the name
// is reused later, the client does not move its traders or its settlement to the new market.
func (c *Client) resolveMarket(ctx context.Context) error {
	if c.GetChain().IsDefaultMarket() {
		return nil
	}
	checkMarket := func() error { return cmp.Or(c.GetChain().CheckMarket(), checkNotRetired(c.GetChain())) }
	_, err := c.UpdateChain(ctx)
	if err == nil && checkMarket() != nil {
		// Only a roster that is known to be current can deny a market.
		if _, err = c.askForRosters(ctx, nil, true); err != nil && checkMarket() != nil {
			err = fmt.Errorf("roster version %d lacks it, but may be outdated: %w", c.GetChain().GetLatestRoster().Version, err)
		}
	}
	if err != nil {
		return fmt.Errorf("look up market %.80q: %w", c.options.Market, err)
	}
	if err := checkMarket(); err != nil {
		return err
	}
	chain := c.GetChain()
	c.chain.Store(chain.SelectMarketID(chain.MarketID))
	return nil
}

func checkNotRetired(chain *network.Chain) error {
	if len(chain.GetGateways()) == 0 {
		return fmt.Errorf("%w: roster version %d no longer lists %q", ErrMarketRetired, chain.GetLatestRoster().Version, chain.GetMarketName())
	}
	return nil
}

// UpdateChain fetches and verifies the roster changes beyond GetChain. It asks two nodes, because a removed one can withhold
// its own removal. The second must confirm with the registry that it is up to date, and if none can within 2 s, the result may be outdated.
// The client also follows the roster by itself, periodically and whenever an answer refers to a newer one.
func (c *Client) UpdateChain(ctx context.Context) (*network.Chain, error) {
	return c.updateChain(ctx, true)
}

func (c *Client) updateChain(ctx context.Context, requireCurrent bool) (*network.Chain, error) {
	answered, err := c.askForRosters(ctx, nil, false)
	if err != nil {
		return nil, fmt.Errorf("get roster changes: %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, limitToHalfOfDeadline(ctx, maxHedgeWait))
	defer cancel()
	_, _ = c.askForRosters(ctx, answered, requireCurrent) // The first node may be the only reachable one.
	return c.GetChain(), nil
}

// askForRosters fetches the roster changes from any node but excluded, and returns that node.
func (c *Client) askForRosters(ctx context.Context, excluded *endpoint, requireCurrent bool) (*endpoint, error) {
	plan := callPlan{refusalCount: scheduleRefusalCount, listNodes: func() []*endpoint {
		return slices.DeleteFunc(c.listScheduleNodes(), func(node *endpoint) bool { return node == excluded })
	}}
	return callNodes(ctx, c, plan, func(ctx context.Context, node *endpoint) (*endpoint, error) {
		return node, c.fetchRosterChanges(ctx, node, requireCurrent)
	})
}

// followRosters requires no confirmation, for which every client would ask every node throughout an outage of the registry.
func (c *Client) followRosters(ctx context.Context) {
	for {
		_, _ = c.updateChain(ctx, false) // The next poll retries; calls report their own errors.
		if !wakeup.Sleep(ctx, rosterPollInterval) {
			return
		}
	}
}

func (c *Client) fetchRosterChanges(ctx context.Context, node *endpoint, requireCurrent bool) error {
	for {
		chain := c.GetChain()
		request := &tuvalov1.GetRosterChangesRequest{AfterVersion: chain.GetLatestRoster().Version, RequireCurrent: requireCurrent}
		response, err := node.schedule.GetRosterChanges(ctx, connect.NewRequest(request))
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
		if err := c.fetchRosterChanges(ctx, node, false); err != nil {
			return err
		}
		err = verify(c.GetChain())
	}
	return markInvalid(err)
}
