package nodesim

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/descriptor"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keystore"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/nodesim/simdisk"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/nodesim/simnet"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const peerPort, publicPort, adminPort = 7400, 7401, 7402

// cluster is the machines of one network.
type cluster struct {
	genesis     *network.Genesis
	exchangeKey ed25519.PrivateKey
	network     *simnet.Network
	clientHost  *simnet.Host

	machines                   machines
	keypers, registry, openers *group
	// markets starts with the default market.
	markets []*group

	// events receives the nodes that log an event, while a step waits for one.
	events chan *machine

	// The other fields configure each new machine.
	syncDelay, bidRetention time.Duration
	log                     io.Writer
	onExit                  func(*machine, error)
}

// group is the keypers, the registry, the openers or one market's gateways.
type group struct {
	name string
	role network.Role
	// market is empty except for the gateways of a named market.
	market string
	// rosters holds the members in each roster that may still be in use, oldest first.
	rosters []machines
	// quorum is the threshold or the majority.
	quorum int
	recoveryLog
	// operatorBids holds the bids that the scenario has not sent.
	operatorBids []checker.Bid
	auctions     []*checker.Auction
}

// listMembers returns the members of all rosters in use.
func (g *group) listMembers() (members machines) {
	for _, member := range slices.Concat(g.rosters...) {
		if !slices.Contains(members, member) {
			members = append(members, member)
		}
	}
	return members
}

func (g *group) hasMember(member *machine) bool {
	return slices.ContainsFunc(g.rosters, func(members machines) bool { return slices.Contains(members, member) })
}

// countTolerated returns how many voters may fail.
func (g *group) countTolerated() int { return len(g.rosters[0].filter((*machine).isVoter)) - g.quorum }

// countQuorums returns the number of rosters in which a quorum of the voters satisfies isCounted.
func (g *group) countQuorums(isCounted func(*machine) bool) (count int) {
	for _, members := range g.rosters {
		if len(members.filter((*machine).isVoter).filter(isCounted)) >= g.quorum {
			count++
		}
	}
	return count
}

// hasQuorum reports whether a quorum of the voters of each roster satisfies isCounted.
func (g *group) hasQuorum(isCounted func(*machine) bool) bool {
	return g.countQuorums(isCounted) == len(g.rosters)
}

// newCluster writes the keys and the genesis, and starts nothing. onExit is called when a process ends by itself.
func newCluster(p *plan, trace, log io.Writer, onExit func(*machine, error)) (c *cluster, err error) {
	c = &cluster{network: simnet.New(trace), events: make(chan *machine), bidRetention: p.bidRetention, syncDelay: p.syncDelay, log: log, onExit: onExit}
	c.network.AddRule(func(_, _ *simnet.Host, link *simnet.Link) { link.Latency, link.Jitter = p.latency, p.latency/4 })
	c.clientHost = c.network.AddHost()
	size := &p.scenario.Network
	c.keypers = &group{name: "keypers", role: network.RoleKeyper, quorum: descriptor.GetDefaultThreshold(size.Keypers)}
	c.registry = &group{name: "registry", role: network.RoleRegistry, quorum: size.Registries/2 + 1}
	c.openers = &group{name: "openers", role: devnet.RoleOpener}
	for _, market := range append([]string{""}, size.Markets...) {
		c.markets = append(c.markets, &group{name: addMarketPrefix(market, "gateways"), role: network.RoleGateway, market: market, quorum: size.Gateways/2 + 1})
	}
	counts := map[network.Role]int{
		network.RoleKeyper: size.Keypers, network.RoleRegistry: size.Registries,
		network.RoleGateway: size.Gateways + size.NonVotingGateways, devnet.RoleOpener: size.Openers,
	}
	for _, founded := range append([]*group{c.keypers, c.registry, c.openers}, c.markets...) {
		founded.rosters = make([]machines, 1)
		for index := range counts[founded.role] {
			member, err := c.addMachine(founded, founded.role == network.RoleGateway && index >= size.Gateways)
			if err != nil {
				return nil, err
			}
			member.config.Bootstrap = founded.role != network.RoleKeyper
			founded.rosters[0] = append(founded.rosters[0], member)
		}
	}
	return c, c.writeGenesis(size.Period.Duration, size.EpochDuration.Duration)
}

func addMarketPrefix(market, name string) string { return strings.TrimPrefix(market+"-"+name, "-") }

func (c *cluster) writeGenesis(period, epochDuration time.Duration) (err error) {
	if _, c.exchangeKey, err = ed25519.GenerateKey(nil); err != nil {
		return err
	}
	var descriptors []descriptor.Descriptor
	for _, member := range c.machines {
		if member.group != c.openers {
			descriptors = append(descriptors, member.Descriptor)
		}
	}
	parameters := descriptor.Parameters{Time: startTime, Period: period, EpochDuration: epochDuration, Exchange: network.GetIdentity(c.exchangeKey)}
	if c.genesis, err = descriptor.AssembleGenesis(parameters, descriptors); err != nil {
		return err
	}
	data, err := json.Marshal(c.genesis)
	if err != nil {
		return err
	}
	return os.WriteFile(devnet.NetworkFileName, data, 0o600)
}

// addMachine returns a stopped machine with new keys and an empty disk, which is in none of the group's rosters yet.
func (c *cluster) addMachine(owner *group, isNonVoting bool) (*machine, error) {
	index := len(c.machines.filter(func(other *machine) bool { return other.group == owner }))
	name, host := addMarketPrefix(owner.market, fmt.Sprintf("%s-%d", owner.role, index)), c.network.AddHost()
	formatAddress := func(port uint16) string { return netip.AddrPortFrom(host.Address, port).String() }
	m := &machine{
		group: owner, host: host, disk: simdisk.New(), syncDelay: c.syncDelay, onExit: c.onExit,
		config: node.Config{
			NetworkFile: devnet.NetworkFileName, KeyDirectory: name, DataDirectory: "data", LogLevel: slog.LevelDebug,
			PeerListen: formatAddress(peerPort), PublicListen: formatAddress(publicPort), AdminListen: formatAddress(adminPort),
		},
	}
	m.log, m.config.Gateway.BidRetention.Duration = eventWatcher{prefixWriter{c.log, name}, m, c.events}, c.bidRetention
	keys, err := keystore.Generate(m.config.KeyDirectory)
	if err != nil {
		return nil, err
	}
	if m.key = keys.Identity; owner == c.openers {
		m.Role, m.Member = owner.role, network.Member{Name: name, Identity: network.GetIdentity(m.key), URL: "https://" + m.config.PublicListen}
	} else {
		member := network.Member{Name: name, PeerAddress: m.config.PeerListen, URL: "http://" + m.config.PublicListen, NonVoting: isNonVoting}
		m.Descriptor, err = descriptor.New(owner.role, member, keys)
	}
	m.Market, c.machines = owner.market, append(c.machines, m)
	return m, err
}

// listActive returns the machines that the operator has not retired.
func (c *cluster) listActive() machines {
	return c.machines.filter(func(member *machine) bool { return !member.isRetired })
}

// findMarket takes the empty name for the default market.
func (c *cluster) findMarket(name string) *group {
	return c.markets[slices.IndexFunc(c.markets, func(gateways *group) bool { return gateways.market == name })]
}

func (c *cluster) listOpeners() (openers []client.Opener) {
	for _, member := range c.openers.listMembers() {
		openers = append(openers, client.Opener{URL: member.URL, Identity: member.Identity})
	}
	return openers
}
