package recoverytest

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Each fault returns once all gateways are ready again.
var faults = []struct {
	name   string
	inject func(*run)
}{
	{"a majority is wiped or returns with old disks", (*run).loseMajority},
	{"all gateways are restored", (*run).restoreAllGateways},
	{"a lagging survivor is recovered while a current gateway is paused", (*run).recoverBesidePausedGateway},
	{"the gateways crash during a recovery", (*run).interruptRecovery},
	{"the registry is restored, and then all gateways", (*run).restoreRegistry},
}

func (r *run) shuffleGateways() []*devnet.Node {
	nodes := slices.Clone(r.gateways)
	r.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

// restartNodes kills all of nodes before it changes any disk, so that none can rejoin from another.
func (r *run) restartNodes(nodes []*devnet.Node, changeDisk func(*devnet.Node)) {
	for _, node := range nodes {
		node.Kill()
	}
	for _, node := range nodes {
		changeDisk(node)
	}
	for _, node := range nodes {
		require.NoError(r, node.Start())
	}
}

func keepDisk(*devnet.Node) {}

func (r *run) wipeDisk(node *devnet.Node) {
	require.NoError(r, os.RemoveAll(node.Config.DataDirectory))
}

func (r *run) deleteRecords(registry *devnet.Node) {
	require.NoError(r, os.RemoveAll(filepath.Join(registry.Config.DataDirectory, witness.Subdirectory)))
}

// copyDisk leaves a hole for the zeros at the end of a file, because each Raft log has 32 MiB of them.
func copyDisk(target, source string) error {
	return fs.WalkDir(os.DirFS(source), ".", func(name string, entry fs.DirEntry, err error) error {
		path := filepath.Join(target, name)
		if err != nil || entry.IsDir() {
			return errors.Join(err, os.Mkdir(path, 0o700))
		}
		data, err := os.ReadFile(filepath.Join(source, name))
		return errors.Join(err, os.WriteFile(path, bytes.TrimRight(data, "\x00"), 0o600), os.Truncate(path, int64(len(data))))
	})
}

func (r *run) restoreDisk(node *devnet.Node, backup string) {
	r.wipeDisk(node)
	require.NoError(r, copyDisk(node.Config.DataDirectory, filepath.Join(backup, node.Name)))
}

func (r *run) drawBackup() string { return r.backups[r.random.IntN(len(r.backups))] }

func (r *run) backUpDisks() {
	backup, nodes := r.TempDir(), r.gateways
	if len(r.backups) == 0 {
		nodes = append(r.GetNodes(network.RoleRegistry), nodes...)
	}
	r.restartNodes(nodes, func(node *devnet.Node) {
		require.NoError(r, copyDisk(filepath.Join(backup, node.Name), node.Config.DataDirectory))
	})
	r.backups = append(r.backups, backup)
	wait.Until(r, func() error { return r.checkReady(nodes) })
	r.waitUntilCurrent(r.gateways)
}

func (r *run) checkReady(nodes []*devnet.Node) (err error) {
	for _, node := range nodes {
		_, nodeErr := devnettest.FetchAdminPage(r.ctx, node, "/readyz")
		err = errors.Join(err, nodeErr)
	}
	return err
}

// startOperators requests a recovery at all of nodes at once, and again and again, whatever their status advises.
func (r *run) startOperators(nodes []*devnet.Node, ignoreUnreachable bool) (stop func()) {
	var operators sync.WaitGroup
	ctx, cancel := context.WithCancel(r.ctx)
	for _, node := range nodes {
		service := tuvalov1connect.NewRecoveryServiceClient(devnettest.NewAdminClient(), node.AdminURL)
		random := r.splitRandom()
		operators.Go(func() {
			for wakeup.Sleep(ctx, time.Duration(random.Int64N(int64(time.Second)))) {
				request := connect.NewRequest(&tuvalov1.RecoverGroupRequest{IgnoreUnreachable: ignoreUnreachable})
				if _, err := service.RecoverGroup(ctx, request); err == nil {
					r.Log("recovered at", node.Name)
				}
			}
		})
	}
	return func() {
		cancel()
		operators.Wait()
	}
}

// recoverGroup returns once nodes are ready and serve a linearizable read.
func (r *run) recoverGroup(nodes []*devnet.Node, ignoreUnreachable bool) {
	defer r.startOperators(nodes, ignoreUnreachable)()
	r.waitUntilCurrent(nodes)
}

// damageMajority leaves a minority running, which holds every bid that the group held before.
func (r *run) damageMajority() {
	nodes := r.shuffleGateways()
	r.waitForReport()
	r.recordHeldBids(nodes[0])
	survivorCount := 1 + r.random.IntN(len(nodes)/2)
	r.restartNodes(nodes[survivorCount:], func(node *devnet.Node) {
		if r.random.IntN(3) == 0 {
			r.wipeDisk(node)
		} else {
			r.restoreDisk(node, r.drawBackup())
		}
	})
}

func (r *run) loseMajority() {
	r.damageMajority()
	r.recoverGroup(r.gateways, false)
}

func (r *run) interruptRecovery() {
	r.damageMajority()
	stopOperators := r.startOperators(r.gateways, false)
	wakeup.Sleep(r.ctx, time.Second+time.Duration(r.random.Int64N(int64(2*time.Second))))
	r.restartNodes(r.gateways, keepDisk)
	stopOperators()
	r.recoverGroup(r.gateways, false)
}

// restoreAllGateways leaves replicas with equal logs, at each of which a recovery is allowed.
func (r *run) restoreAllGateways() {
	r.waitForReport()
	backup := r.drawBackup()
	r.restartNodes(r.gateways, func(node *devnet.Node) { r.restoreDisk(node, backup) })
	r.recoverGroup(r.gateways, false)
}

func (r *run) restoreRegistry() {
	r.restartNodes(r.GetNodes(network.RoleRegistry), func(node *devnet.Node) { r.restoreDisk(node, r.backups[0]) })
	r.restoreAllGateways()
}

func (r *run) recoverBesidePausedGateway() {
	nodes := r.shuffleGateways()
	paused, survivor := nodes[0], nodes[1]
	revoke := r.grantAccess()
	r.waitUntilCurrent(nodes)
	r.recordHeldBids(survivor)
	survivor.Kill()
	revoke()
	// The paused gateway's sequences reach beyond those that the next generation gives to other bids.
	for range 10 {
		r.submitBids()
	}
	pauseAndWait(r.T, paused)
	r.restartNodes(nodes[2:], r.wipeDisk)
	require.NoError(r, survivor.Start())
	// An operator who ignores the unreachable must go to the survivor, which the others may not have heard yet.
	stopOperator := r.startOperators(nodes[1:2], true)
	r.waitUntilCurrent(nodes[1:])
	stopOperator()
	r.submitBids()
	require.NoError(r, paused.Resume())
	r.waitUntilCurrent(nodes)
}
