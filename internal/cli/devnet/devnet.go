// Package devnet runs a whole network on one machine: one process per node, on
// loopback, with a real DKG. Its directory holds
//
//	network.json     the genesis; written last, so it marks a complete devnet
//	exchange.key     the exchange's key
//	trader.key       an enrolled trader's key
//	openers.json     the list of openers, for --openers
//	devnet.json      the running nodes; exists only while bids are accepted
//	nodes/NAME/      config.toml, descriptor.json, keys/, data/, node.log
//
// A node that dies is not restarted. On Linux the nodes die with their parent.
package devnet

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/keyfile"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The files of a devnet directory.
const (
	NetworkFileName     = "network.json"
	ExchangeKeyFileName = "exchange.key"
	TraderKeyFileName   = "trader.key"
	OpenersFileName     = "openers.json"
	ManifestFileName    = "devnet.json"
)

// Cluster is a running devnet. Its methods are safe for concurrent use.
type Cluster struct {
	// Directory is absolute.
	Directory   string
	Genesis     *network.Genesis
	ExchangeKey ed25519.PrivateKey
	TraderKey   ed25519.PrivateKey
	// Resumed is set if the directory held a devnet already.
	Resumed bool

	options Options
	lock    io.Closer
	mutex   sync.Mutex
	ports   portReservation
	nodes   []*Node
	// openers is fixed once Open has returned.
	openers []*Node
}

// Start creates the devnet that options describe, or resumes the one in their
// directory. It returns once bids are accepted. ctx bounds only the start; the
// nodes run until Stop.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	cluster, err := Open(options)
	if err != nil {
		return nil, err
	}
	if err := cluster.StartNodes(ctx); err != nil {
		return nil, errors.Join(err, cluster.Stop())
	}
	return cluster, nil
}

// Open is the first half of Start: it locks the directory and the ports and
// writes or loads every file, but starts no process. The caller calls Stop.
func Open(options Options) (*Cluster, error) {
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	if len(options.Command) == 0 {
		executable, err := os.Executable()
		if err != nil {
			return nil, err
		}
		options.Command = []string{executable}
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	cluster := &Cluster{Directory: directory, options: options}
	if cluster.lock, err = vfs.Default.Lock(cluster.Join("devnet.lock")); err != nil {
		return nil, fmt.Errorf("lock %s (is another devnet running in it?): %w", directory, err)
	}
	if err = cluster.loadOrCreate(); err == nil {
		err = cluster.prepareOpeners()
	}
	if err != nil {
		return nil, errors.Join(err, cluster.Stop())
	}
	return cluster, nil
}

func (c *Cluster) loadOrCreate() (err error) {
	if err := c.removeManifest(); err != nil {
		return err
	}
	c.Genesis, err = network.LoadGenesis(c.Join(NetworkFileName))
	if c.Resumed = !errors.Is(err, fs.ErrNotExist); !c.Resumed {
		return c.create()
	}
	if err != nil {
		return err
	}
	if err := c.options.checkResume(c.Genesis); err != nil {
		return fmt.Errorf("resume the devnet in %s: %w", c.Directory, err)
	}
	if c.ExchangeKey, err = keyfile.Load(c.Join(ExchangeKeyFileName)); err != nil {
		return err
	}
	if c.TraderKey, err = keyfile.Load(c.Join(TraderKeyFileName)); err != nil {
		return err
	}
	return c.loadNodes()
}

// StartNodes is the second half of Start.
func (c *Cluster) StartNodes(ctx context.Context) error {
	for _, node := range c.listProcesses() {
		if err := node.Start(); err != nil {
			return err
		}
	}
	if err := c.waitUntilReady(ctx); err != nil {
		return err
	}
	return c.WriteManifest()
}

// Stop ends all nodes, gracefully if they comply in time, and unlocks the directory.
func (c *Cluster) Stop() error {
	var stopping sync.WaitGroup
	for _, node := range c.listProcesses() {
		stopping.Go(node.Stop)
	}
	stopping.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.ports.release()
	if c.lock == nil {
		return nil
	}
	err := errors.Join(c.removeManifest(), c.lock.Close())
	c.lock = nil
	return err
}

// Join returns the path of a file in the devnet's directory.
func (c *Cluster) Join(names ...string) string {
	return filepath.Join(append([]string{c.Directory}, names...)...)
}

// GetNodes returns the nodes that have one of roles, or all but the openers if roles is empty.
func (c *Cluster) GetNodes(roles ...network.Role) []*Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(roles) == 0 {
		return slices.Clone(c.nodes)
	}
	return slices.DeleteFunc(slices.Concat(c.nodes, c.openers), func(node *Node) bool { return !slices.Contains(roles, node.Role) })
}

// GetGateways returns the gateways of one market. The default market has the empty name.
func (c *Cluster) GetGateways(market string) []*Node {
	return slices.DeleteFunc(c.GetNodes(network.RoleGateway), func(node *Node) bool { return node.Market != market })
}

// WriteManifest atomically writes devnet.json with the current process IDs.
func (c *Cluster) WriteManifest() error {
	type entry struct {
		Name          string       `json:"name"`
		Role          network.Role `json:"role"`
		Market        string       `json:"market,omitempty"`
		PID           int          `json:"pid"`
		URL           string       `json:"url"`
		AdminURL      string       `json:"admin_url"`
		DataDirectory string       `json:"data_dir"`
		KeyDirectory  string       `json:"key_dir"`
		LogFile       string       `json:"log_file"`
		Command       []string     `json:"command"`
	}
	var entries []entry
	for _, node := range c.listProcesses() {
		entries = append(entries, entry{
			node.Name, node.Role, node.Market, node.GetPID(), node.URL, node.AdminURL,
			node.Config.DataDirectory, node.Config.KeyDirectory, node.LogFile, node.Command,
		})
	}
	return writeJSON(c.Join(ManifestFileName), map[string]any{"nodes": entries})
}

func (c *Cluster) removeManifest() error { return os.RemoveAll(c.Join(ManifestFileName)) }

func writeJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(data, '\n'), 0o644)
}
