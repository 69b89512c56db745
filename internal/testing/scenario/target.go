package scenario

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/network"
)

var targetPattern = regexp.MustCompile(`^(?:([^/]+)/)?(registry|keyper|gateway|opener):(?:all|(leader|follower)|(\d{1,4})(?:-(\d{1,4}))?)$`)

// target selects nodes of one role, separately in each of its markets.
type target struct {
	text    string
	markets []string
	role    network.Role
	// raftState selects one node. Otherwise indexes holds the first and last index, or is nil for all nodes.
	raftState string
	indexes   *[2]int
}

func parseTarget(text string, size *Network) (target, error) {
	match := targetPattern.FindStringSubmatch(text)
	if match == nil {
		return target{}, fmt.Errorf("target %q is not a role followed by :all, :leader, :follower, :N or :N-M", text)
	}
	market := cmp.Or(match[1], network.DefaultMarketName)
	parsed := target{text: text, markets: []string{market}, role: network.Role(match[2]), raftState: match[3]}
	if match[1] != "" && parsed.role != network.RoleGateway {
		return target{}, fmt.Errorf("target %q: only a gateway belongs to a market", text)
	}
	if market == "*" {
		parsed.markets = size.listMarkets()
	} else if err := size.checkMarket(market); err != nil {
		return target{}, fmt.Errorf("target %q: %w", text, err)
	}
	if match[4] != "" {
		// targetPattern admits only short digit strings.
		first, _ := strconv.Atoi(match[4])
		last, _ := strconv.Atoi(match[5])
		parsed.indexes = &[2]int{first, max(first, last)}
	}
	return parsed, nil
}

// getMarketName returns the default market's name for a node that is no gateway.
func getMarketName(member *devnet.Node) string {
	return cmp.Or(member.Market, network.DefaultMarketName)
}

func (t *timeline) findTargets(ctx context.Context, targets []target) (nodes []*devnet.Node, err error) {
	for _, target := range targets {
		for _, market := range target.markets {
			found, err := t.findMarketTargets(ctx, target, market)
			if err != nil {
				return nil, fmt.Errorf("target %s: %w", target.text, err)
			}
			nodes = append(nodes, found...)
		}
	}
	return nodes, nil
}

func (t *timeline) findMarketTargets(ctx context.Context, target target, market string) ([]*devnet.Node, error) {
	nodes := slices.DeleteFunc(t.cluster.GetNodes(target.role), func(member *devnet.Node) bool { return getMarketName(member) != market })
	switch {
	case target.raftState != "":
		found, err := t.waitForStatus(ctx, nodes, func(status *nodeStatus) bool { return status.GetRaftState() == target.raftState })
		return []*devnet.Node{found}, err
	case target.indexes == nil:
		return nodes, nil
	case target.indexes[1] >= len(nodes):
		return nil, fmt.Errorf("index %d is not below the node count %d", target.indexes[1], len(nodes))
	}
	return nodes[target.indexes[0] : target.indexes[1]+1], nil
}
