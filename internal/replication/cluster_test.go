package replication

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

var testLimits = limits{
	segmentSize: 4 << 10, retainedBytes: 16 << 10, retainedEntries: 40, snapshotChunkSize: 1 << 10,
	// Half of the commands of tryPropose are relayed. The two sizes have the ratio of defaultLimits.
	minRelayedSize: 200, minUncommittedBytes: 400,
}

type testNode struct {
	disk *faultfs.CrashFS
	// group is nil while the node is down.
	group     atomic.Pointer[Group]
	mesh      *testMesh
	directory *datadir.Directory
	cancel    context.CancelFunc
	// stopped is closed once Run has returned runError.
	stopped  chan struct{}
	runError error
	// stopServices, if set, runs after the group has closed.
	stopServices func() error
}

// cluster runs Groups on crashable disks, in a synctest bubble.
type cluster struct {
	wait.Waiter
	t         *testing.T
	network   *testNetwork
	nodes     []*testNode
	initial   []Member
	desired   []Member
	bootstrap bool
	// RosterVersion is the version of desired.
	rosterVersion uint64
	// beforeRun, if set, sees each Group between Open and Run.
	beforeRun func(index int, group *Group)
	// newMachine returns the state machine of a starting node.
	newMachine func() StateMachine
	// configure, if set, edits the configuration of a starting node.
	configure func(index int, config *Config)
	// wrapDisk, if set, returns the file system that a starting node uses.
	wrapDisk func(index int, disk vfs.FS) vfs.FS

	mutex sync.Mutex
	// acknowledged maps list positions to the commands that were given them.
	acknowledged map[uint64]string
	commandCount int
}

func listMembers(indexes ...int) (members []Member) {
	for _, index := range indexes {
		members = append(members, Member{Identity: getTestIdentity(index)})
	}
	return members
}

// runStoppedCluster runs test with voterCount initial members and two spare nodes.
func runStoppedCluster(t *testing.T, voterCount int, seed uint64, test func(c *cluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{t: t, network: newTestNetwork(seed), bootstrap: true, acknowledged: map[uint64]string{}}
		c.Waiter = wait.Waiter{Test: t, Timeout: time.Minute, DescribeState: c.describe}
		c.newMachine = func() StateMachine { return &listMachine{} }
		for index := range voterCount + 2 {
			c.nodes = append(c.nodes, &testNode{disk: faultfs.NewCrashFS(seed + uint64(index))})
			if index < voterCount {
				c.initial = append(c.initial, listMembers(index)...)
			}
		}
		c.desired = c.initial
		defer func() {
			for index := range c.nodes {
				c.kill(index)
			}
			close(c.network.closed)
			c.network.messages.Wait()
		}()
		test(c)
	})
}

// runCluster runs test on a group whose members all vote.
func runCluster(t *testing.T, voterCount int, test func(c *cluster)) {
	runStoppedCluster(t, voterCount, 1, func(c *cluster) {
		c.start(c.listDesired()...)
		c.waitHealthy()
		test(c)
	})
}

func (c *cluster) listDesired() (indexes []int) {
	for _, member := range c.desired {
		indexes = append(indexes, int(member.Identity[0]))
	}
	return indexes
}

func (c *cluster) listOthers(excluded ...int) []int {
	return slices.DeleteFunc(c.listDesired(), func(index int) bool { return slices.Contains(excluded, index) })
}

func (c *cluster) getGroup(index int) *Group { return c.nodes[index].group.Load() }

func (c *cluster) getStatus(index int) Status {
	if group := c.getGroup(index); group != nil {
		return group.GetStatus()
	}
	return Status{Waiting: "down"}
}

func (c *cluster) getRaftID(index int) uint64 { return c.getGroup(index).getReplica().view.RaftID }

func (c *cluster) start(indexes ...int) {
	c.t.Helper()
	for _, index := range indexes {
		if err := c.tryStart(index); err != nil {
			c.t.Fatalf("start node %d: %v", index, err)
		}
	}
}

func (c *cluster) tryStart(index int) (err error) {
	node, self := c.nodes[index], getTestIdentity(index)
	var disk vfs.FS = node.disk
	if c.wrapDisk != nil {
		disk = c.wrapDisk(index, disk)
	}
	if node.directory, err = datadir.Open(disk, "/data", network.Hash{1}, network.RoleGateway, self); err != nil {
		return err
	}
	log := slog.New(slog.DiscardHandler)
	if os.Getenv("REPLICATION_LOG") != "" {
		log = slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", index)
	}
	node.mesh = c.network.newMesh(index)
	config := Config{
		Name: "test", Directory: node.directory, Mesh: node.mesh, Self: self, InitialMembers: c.initial,
		Bootstrap: c.bootstrap, Machine: c.newMachine(), Log: log, Metrics: prometheus.NewRegistry(),
	}
	if c.configure != nil {
		c.configure(index, &config)
	}
	group, err := openWithLimits(config, testLimits)
	if err != nil {
		return errors.Join(err, node.directory.Close())
	}
	group.SetMembers(c.rosterVersion, c.desired)
	if c.beforeRun != nil {
		c.beforeRun(index, group)
	}
	node.mesh.connect()
	var ctx context.Context
	ctx, node.cancel = context.WithCancel(context.Background())
	node.stopped = make(chan struct{})
	node.group.Store(group)
	go func() {
		defer close(node.stopped)
		if node.runError = group.Run(ctx); node.runError != nil {
			// Pebble retries a failed flush until it is closed, which stops fake time.
			node.runError = errors.Join(node.runError, group.store.CloseFiles())
		}
		node.mesh.disconnect()
	}()
	return nil
}

// shutDown stops a node gracefully and returns the errors of Run and Close.
func (c *cluster) shutDown(index int) error {
	node := c.nodes[index]
	group := node.group.Swap(nil)
	if group == nil {
		return nil
	}
	node.cancel()
	<-node.stopped
	err := errors.Join(node.runError, group.Close())
	if node.stopServices != nil {
		err = errors.Join(err, node.stopServices())
	}
	return errors.Join(err, node.directory.Close())
}

// kill cuts the power of the nodes at one instant.
func (c *cluster) kill(indexes ...int) {
	c.t.Helper()
	indexes = slices.DeleteFunc(slices.Clone(indexes), func(index int) bool { return c.getGroup(index) == nil })
	disks := map[int]*faultfs.CrashFS{}
	// A replica stops before its power is cut, so that it acknowledges nothing afterwards. It must not flush meanwhile.
	powerCut := make(chan struct{})
	for _, index := range indexes {
		c.nodes[index].disk.SetHook(func(errorfs.Op) error { <-powerCut; return nil })
		c.nodes[index].mesh.disconnect()
		c.nodes[index].group.Load().getReplica().stopIfRunning()
	}
	for _, index := range indexes {
		disks[index] = c.nodes[index].disk.LosePower()
	}
	close(powerCut)
	for _, index := range indexes {
		if err := c.shutDown(index); err != nil {
			c.t.Errorf("node %d stopped with: %v", index, err)
		}
		c.nodes[index].disk = disks[index]
	}
}

// stopIfRunning stops r without a leadership transfer, and so without delay.
func (r *replica) stopIfRunning() {
	if r != nil {
		r.stop(errShutdown)
	}
}

func (c *cluster) wipe(index int) {
	c.kill(index)
	c.nodes[index].disk = faultfs.NewCrashFS(uint64(index))
}

func (c *cluster) backUp(index int) *faultfs.CrashFS {
	return c.nodes[index].disk.LosePowerKeeping(100)
}

func (c *cluster) restore(index int, backup *faultfs.CrashFS) {
	c.kill(index)
	c.nodes[index].disk = backup
}

func (c *cluster) setMembers(members []Member) {
	c.desired = members
	c.rosterVersion++
	for index := range c.nodes {
		if group := c.getGroup(index); group != nil {
			group.SetMembers(c.rosterVersion, members)
		}
	}
}

func (c *cluster) describe() (description string) {
	for index := range c.nodes {
		status := c.getStatus(index)
		description += fmt.Sprintf("\nnode %d: leader=%t voting=%t term=%d applied=%d waiting=%q", index, status.IsLeader, status.Voting, status.Term, status.AppliedIndex, status.Waiting)
	}
	return description
}

// pollCondition reports whether condition holds within timeout of fake time.
func pollCondition(timeout time.Duration, condition func() bool) bool {
	return wait.Poll(timeout, wait.NewCheck("the condition", condition)) == nil
}

// requireNever fails if condition holds within five seconds of fake time.
func (c *cluster) requireNever(description string, condition func() bool) {
	c.t.Helper()
	if pollCondition(5*time.Second, condition) {
		c.t.Fatalf("unexpected: %s%s", description, c.describe())
	}
}

// findLeader returns the leader among the given nodes, or -1.
func (c *cluster) findLeader(among ...int) int {
	for _, index := range among {
		if c.getStatus(index).IsLeader {
			return index
		}
	}
	return -1
}

func (c *cluster) waitLeader(among ...int) (leader int) {
	c.t.Helper()
	c.WaitUntil("a leader", func() bool { leader = c.findLeader(among...); return leader >= 0 })
	return leader
}

// waitHealthy waits until every desired member has its role and follows one leader.
func (c *cluster) waitHealthy() (leader int) {
	c.t.Helper()
	c.WaitUntil("all members caught up", func() bool {
		leader = c.findLeader(c.listDesired()...)
		return leader >= 0 && !slices.ContainsFunc(c.desired, func(member Member) bool {
			status := c.getStatus(int(member.Identity[0]))
			return !status.CaughtUp || status.Voting == member.NonVoting || status.Leader != getTestIdentity(leader)
		})
	})
	return leader
}

// tryPropose proposes a new command of some size and records an acknowledgement.
func (c *cluster) tryPropose(index int) (command string, position uint64, err error) {
	c.mutex.Lock()
	c.commandCount++
	command = fmt.Sprintf("%0*d", 10+c.commandCount%4*100, c.commandCount)
	c.mutex.Unlock()
	group := c.getGroup(index)
	if group == nil {
		return command, 0, ErrNoLeader
	}
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	result, err := group.Propose(ctx, []byte(command))
	if err != nil {
		return command, 0, err
	}
	position = binary.BigEndian.Uint64(result)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if other, isTaken := c.acknowledged[position]; isTaken {
		c.t.Errorf("position %d was acknowledged for %q and for %q", position, other, command)
	}
	c.acknowledged[position] = command
	return command, position, nil
}

func (c *cluster) propose(index, count int) {
	c.t.Helper()
	for range count {
		if _, _, err := c.tryPropose(index); err != nil {
			c.t.Fatalf("propose at node %d: %v%s", index, err, c.describe())
		}
	}
}

// readLinearizable returns a node's list after a read barrier.
func (c *cluster) readLinearizable(index int) (list []string, err error) {
	group := c.getGroup(index)
	if group == nil {
		return nil, ErrUnavailable
	}
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	if err := group.WaitReadIndex(ctx); err != nil {
		return nil, err
	}
	err = group.View(func(state pebble.Reader) error {
		list, err = readList(state)
		return err
	})
	return list, err
}

// countMissing returns how many acknowledged commands are not at their positions.
func (c *cluster) countMissing(list []string) (missingCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for position, command := range c.acknowledged {
		if position >= uint64(len(list)) || list[position] != command {
			missingCount++
		}
	}
	return missingCount
}

// checkConverged requires a healthy group whose members hold every acknowledged
// command and have one state hash. It returns their list.
func (c *cluster) checkConverged() (list []string) {
	c.t.Helper()
	c.waitHealthy()
	c.WaitUntil("a proposal to succeed", func() bool { _, _, err := c.tryPropose(c.listDesired()[0]); return err == nil })
	c.WaitUntil("equal applied indexes", func() bool {
		indexes, hashes := map[uint64]bool{}, map[network.Hash]bool{}
		for _, node := range c.listDesired() {
			var err error
			if list, err = c.readLinearizable(node); err != nil {
				return false
			}
			if missingCount := c.countMissing(list); missingCount > 0 {
				c.t.Fatalf("node %d lacks %d acknowledged commands", node, missingCount)
			}
			index, hash, err := c.getGroup(node).ComputeStateHash()
			if err != nil {
				return false
			}
			indexes[index], hashes[hash] = true, true
		}
		if len(indexes) == 1 && len(hashes) > 1 {
			c.t.Fatalf("state hashes differ at one index%s", c.describe())
		}
		return len(indexes) == 1
	})
	return list
}
