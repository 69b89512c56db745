package replication

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
)

// Cluster opens the test cluster to the tests that run the gateways' state machine, which imports this package.
type Cluster struct{ *cluster }

// Services starts what a node runs beside its group, and returns the function that stops it.
type Services = func(*Group) (stop func() error)

// RunCluster runs test on stopped nodes: voterCount initial members, and two spare ones.
func RunCluster(t *testing.T, voterCount int, seed uint64, test func(*testing.T, Cluster)) {
	runStoppedCluster(t, voterCount, seed, func(c *cluster) { test(c.t, Cluster{c}) })
}

// SetSetup sets the function that edits the configuration of each starting node.
func (c Cluster) SetSetup(setup func(index int, config *Config) Services) {
	var startServices Services
	c.configure = func(index int, config *Config) { startServices = setup(index, config) }
	c.beforeRun = func(index int, group *Group) { c.nodes[index].stopServices = startServices(group) }
}

func (c Cluster) Start(indexes ...int)               { c.start(indexes...) }
func (c Cluster) Kill(indexes ...int)                { c.kill(indexes...) }
func (c Cluster) Wipe(index int)                     { c.wipe(index) }
func (c Cluster) WaitHealthy() (leader int)          { return c.waitHealthy() }
func (c Cluster) ListDesired() []int                 { return c.listDesired() }
func (c Cluster) SetDesired(indexes ...int)          { c.setMembers(listMembers(indexes...)) }
func (c Cluster) GetDisk(index int) *faultfs.CrashFS { return c.nodes[index].disk }

// SetDiskWrapper sets the function that wraps the disk of each starting node.
func (c Cluster) SetDiskWrapper(wrap func(index int, disk vfs.FS) vfs.FS) { c.wrapDisk = wrap }

func (c Cluster) ListFiles(index int, suffix string) []string {
	return c.listFilesWithSuffix(index, suffix)
}

// HoldMessages holds each message for as long as isHeld says so. A later call offers them again.
func (c Cluster) HoldMessages(isHeld func(from, to int, kind transport.Kind, payload []byte) bool) {
	c.network.setFilter(func(from, to int, kind transport.Kind, payload []byte) verdict {
		if isHeld(from, to, kind, payload) {
			return holdMessage
		}
		return deliverMessage
	})
}

// ListVoters returns the nodes that are voters in the applied membership, and that membership's version.
func (g *Group) ListVoters() (indexes []int, version uint64) {
	current := g.access.GetAccess().Current
	for _, identity := range membership.ListVoterIdentities(current, 0) {
		indexes = append(indexes, int(identity[0]))
	}
	slices.Sort(indexes)
	return indexes, current.GetVersion()
}

// ReadAppliedIndex returns the index of a state, or 0 if it is unreadable.
func ReadAppliedIndex(state pebble.Reader) uint64 {
	applied, _ := store.ReadAppliedState(state)
	return applied.GetIndex()
}
