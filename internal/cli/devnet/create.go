package devnet

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/renameio/v2"
	"github.com/pelletier/go-toml/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/descriptor"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keyfile"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keystore"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	nodesDirectoryName = "nodes"
	configFileName     = "config.toml"
	descriptorFileName = "descriptor.json"
)

// create writes a new devnet. It can be repeated after a crash, because existing keys are kept.
func (c *Cluster) create() error {
	options, err := c.options.applyDefaults()
	if err != nil {
		return err
	}
	if used, _ := filepath.Glob(c.Join(nodesDirectoryName, "*", "data")); len(used) > 0 {
		return fmt.Errorf("%s is missing, but %s holds a node's data; restore the file or use a new directory", c.Join(NetworkFileName), used[0])
	}
	if c.ExchangeKey, err = loadOrGenerateKey(c.Join(ExchangeKeyFileName)); err != nil {
		return err
	}
	if c.TraderKey, err = loadOrGenerateKey(c.Join(TraderKeyFileName)); err != nil {
		return err
	}
	// Descriptors of an interrupted creation with other counts must not be resumed.
	stale, _ := filepath.Glob(c.Join(nodesDirectoryName, "*", descriptorFileName))
	for _, path := range stale {
		if err := os.Remove(path); err != nil {
			return err
		}
	}
	counts := map[network.Role]int{
		network.RoleRegistry: options.RegistryCount,
		network.RoleKeyper:   options.KeyperCount,
		network.RoleGateway:  options.GatewayCount + options.NonVotingGatewayCount,
	}
	var descriptors []descriptor.Descriptor
	writeNodes := func(role network.Role, market string) error {
		for index := range counts[role] {
			name := strings.TrimPrefix(fmt.Sprintf("%s-%s-%0*d", market, role, len(strconv.Itoa(counts[role]-1)), index), "-")
			described, err := c.writeNode(role, market, name, role == network.RoleGateway && index >= options.GatewayCount)
			if err != nil {
				return err
			}
			descriptors = append(descriptors, described)
		}
		return nil
	}
	for _, role := range network.Roles {
		if err := writeNodes(role, ""); err != nil {
			return err
		}
	}
	for _, market := range options.Markets {
		if err := writeNodes(network.RoleGateway, market); err != nil {
			return err
		}
	}
	c.Genesis, err = descriptor.AssembleGenesis(descriptor.Parameters{
		Time: time.Now().Add(-options.Age).Truncate(time.Second), Period: options.Period, EpochDuration: options.EpochDuration,
		Exchange: network.GetIdentity(c.ExchangeKey), Threshold: options.Threshold,
	}, descriptors)
	if err != nil {
		return err
	}
	if err := writeJSON(c.Join(NetworkFileName), c.Genesis); err != nil {
		return err
	}
	return c.loadNodes()
}

// AddNode writes the files of a further node and returns it stopped. It becomes
// a member only through a roster change.
func (c *Cluster) AddNode(role network.Role, name string, nonVoting bool) (*Node, error) {
	return c.addNode(role, "", name, nonVoting)
}

// AddGateway is AddNode for a voting gateway of a named market, which need not exist yet.
func (c *Cluster) AddGateway(market, name string) (*Node, error) {
	return c.addNode(network.RoleGateway, market, name, false)
}

func (c *Cluster) addNode(role network.Role, market, name string, nonVoting bool) (*Node, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if slices.ContainsFunc(c.nodes, func(node *Node) bool { return node.Name == name }) {
		return nil, fmt.Errorf("the devnet already has a node named %q", name)
	}
	if _, err := c.writeNode(role, market, name, nonVoting); err != nil {
		return nil, err
	}
	added, err := c.loadNode(c.Join(nodesDirectoryName, name))
	if err == nil {
		c.nodes = append(c.nodes, added)
	}
	return added, err
}

func (c *Cluster) writeNode(role network.Role, market, name string, nonVoting bool) (described descriptor.Descriptor, err error) {
	directory := c.Join(nodesDirectoryName, name)
	config := node.Config{NetworkFile: filepath.Join("..", "..", NetworkFileName), KeyDirectory: "keys", DataDirectory: "data"}
	for _, address := range []*string{&config.PeerListen, &config.PublicListen, &config.AdminListen} {
		if *address, err = c.ports.allocateAddress(); err != nil {
			return described, err
		}
	}
	keys, err := keystore.Generate(filepath.Join(directory, config.KeyDirectory))
	if errors.Is(err, fs.ErrExist) {
		keys, err = keystore.Load(filepath.Join(directory, config.KeyDirectory))
	}
	if err != nil {
		return described, err
	}
	member := network.Member{Name: name, PeerAddress: config.PeerListen, URL: "http://" + config.PublicListen, NonVoting: nonVoting}
	if described, err = descriptor.New(role, member, keys); err != nil {
		return described, err
	}
	described.Market = market
	config.Gateway.ServeDrand = role == network.RoleGateway
	if c.options.Configure != nil {
		c.options.Configure(name, role, &config)
	}
	text, err := toml.Marshal(config)
	if err != nil {
		return described, err
	}
	if err := renameio.WriteFile(filepath.Join(directory, configFileName), text, 0o644); err != nil {
		return described, err
	}
	return described, writeJSON(filepath.Join(directory, descriptorFileName), described)
}

// loadNodes loads every node that has a descriptor and reserves its ports.
func (c *Cluster) loadNodes() error {
	entries, err := os.ReadDir(c.Join(nodesDirectoryName))
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if !entry.IsDir() {
			continue
		}
		loaded, err := c.loadNode(c.Join(nodesDirectoryName, entry.Name()))
		if errors.Is(err, errNoDescriptor) {
			continue
		}
		if err != nil {
			return err
		}
		c.nodes = append(c.nodes, loaded)
	}
	slices.SortStableFunc(c.nodes, func(a, b *Node) int {
		roleOrder := cmp.Compare(slices.Index(network.Roles, a.Role), slices.Index(network.Roles, b.Role))
		return cmp.Or(roleOrder, cmp.Compare(a.Market, b.Market))
	})
	return nil
}

var errNoDescriptor = errors.New("no descriptor")

func (c *Cluster) loadNode(directory string) (*Node, error) {
	loaded := &Node{cluster: c, DescriptorFile: filepath.Join(directory, descriptorFileName), LogFile: filepath.Join(directory, "node.log")}
	var err error
	if loaded.Descriptor, err = descriptor.Load(loaded.DescriptorFile); errors.Is(err, fs.ErrNotExist) {
		return nil, errNoDescriptor
	} else if err != nil {
		return nil, err
	}
	configFile := filepath.Join(directory, configFileName)
	if loaded.Config, err = node.LoadConfig(configFile); err != nil {
		return nil, err
	}
	for _, address := range []string{loaded.Config.PeerListen, loaded.Config.PublicListen, loaded.Config.AdminListen} {
		if err := c.ports.reclaimAddress(address); err != nil {
			return nil, fmt.Errorf("%s: %w", loaded.Name, err)
		}
	}
	loaded.AdminURL = "http://" + loaded.Config.AdminListen
	loaded.Command = slices.Concat(c.options.Command, []string{string(loaded.Role), "run", "--config", configFile})
	_, isInGenesis := c.Genesis.Roster.FindMember(loaded.Role, loaded.Identity)
	if (isInGenesis || loaded.Market != "") && loaded.Role != network.RoleKeyper && !loaded.NonVoting {
		loaded.Command = append(loaded.Command, "--bootstrap")
	}
	return loaded, nil
}

func loadOrGenerateKey(path string) (ed25519.PrivateKey, error) {
	if err := keyfile.RemoveIfEmpty(path); err != nil {
		return nil, err
	}
	key, err := keyfile.Generate(path)
	if errors.Is(err, fs.ErrExist) {
		return keyfile.Load(path)
	}
	return key, err
}
