package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keystore"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultnode"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// replayedTriggerCount different old triggers are replayed in turn.
const replayedTriggerCount = 100

func forEachNode(nodes []*devnet.Node, action func(*devnet.Node) error) error {
	var group errgroup.Group
	for _, target := range nodes {
		group.Go(func() error { return action(target) })
	}
	return group.Wait()
}

func (t *timeline) apply(fault *Fault, nodes []*devnet.Node) error {
	err := forEachNode(nodes, func(target *devnet.Node) error {
		switch fault.Action {
		case actionKill, actionPowerLoss:
			target.Kill()
		case actionStop:
			target.Stop()
		case actionPause:
			return target.Pause()
		case actionBackup:
			return backUp(target)
		}
		return nil
	})
	if err != nil || fault.Action == actionBackup {
		return err
	}
	if err := t.setActive(fault, nodes); err != nil {
		return err
	}
	return forEachNode(nodes, func(target *devnet.Node) error { return t.changeDisk(fault, target) })
}

func (t *timeline) undo(fault *Fault, nodes []*devnet.Node) error {
	if err := t.setActive(fault, nil); err != nil {
		return err
	}
	return forEachNode(nodes, func(target *devnet.Node) error {
		t.mutex.Lock()
		stillStopped := t.isAffected(target, stoppingActions...)
		t.mutex.Unlock()
		switch {
		case stillStopped:
		case fault.Action == actionPause && target.IsRunning():
			return target.Resume()
		case fault.Action == actionFullDisk:
			// The node has stopped itself, or is about to.
			target.Kill()
			return t.restartNode(target)
		case slices.Contains(stoppingActions, fault.Action):
			return t.restartNode(target)
		}
		return nil
	})
}

func (t *timeline) restartNode(target *devnet.Node) error {
	err := target.Start()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.outages.restarts[target.Identity] = append(t.outages.restarts[target.Identity], checker.Now())
	return err
}

// setActive puts fault in force on nodes, or ends it if nodes is empty.
func (t *timeline) setActive(fault *Fault, nodes []*devnet.Node) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.active[fault] = nodes
	t.updateOutage()
	if fault.Action == actionPause || slices.Contains(stoppingActions, fault.Action) {
		return nil
	}
	return t.publishFaults()
}

// publishFaults gives every node the faults that act within its process.
func (t *timeline) publishFaults() error {
	wrapDisk := slices.ContainsFunc(t.scenario.Faults, func(fault Fault) bool {
		return slices.Contains([]string{actionPowerLoss, actionSlowDisk, actionFullDisk}, fault.Action)
	})
	return forEachNode(t.cluster.GetNodes(), func(member *devnet.Node) error {
		faults := faultnode.Faults{WrapDisk: wrapDisk}
		for fault, targets := range t.active {
			if err := t.addFault(&faults, member, fault, targets); err != nil {
				return err
			}
		}
		if err := faultnode.WriteFaults(member.Config, faults); err != nil {
			return err
		}
		_ = member.Signal(faultnode.ReloadSignal) // A stopped node reads the file when it starts.
		return nil
	})
}

func (t *timeline) addFault(faults *faultnode.Faults, member *devnet.Node, fault *Fault, targets []*devnet.Node) (err error) {
	isTarget := slices.Contains(targets, member)
	switch {
	case fault.Action == actionPartition && (isTarget || !fault.OneWay):
		for _, other := range t.cluster.GetNodes() {
			if slices.Contains(targets, other) != isTarget {
				faults.Unreachable = append(faults.Unreachable, other.PeerAddress)
			}
		}
	case fault.Action == actionReplay && len(targets) > 0 && member == t.cluster.GetNodes(network.RoleKeyper)[0]:
		faults.Replay.PerSecond = fault.TriggersPerSecond
		for _, target := range targets {
			faults.Replay.Targets = append(faults.Replay.Targets, target.Identity)
		}
		faults.Replay.Triggers, err = t.signOldTriggers()
	case isTarget:
		faults.SyncDelay += fault.SyncDelay.Duration
		faults.Link.Delay += fault.Delay.Duration
		if limit := fault.BytesPerSecond; limit > 0 {
			faults.Link.BytesPerSecond = min(limit, cmp.Or(faults.Link.BytesPerSecond, limit))
		}
		faults.ClockOffset += fault.clockOffset
		faults.DiskFull = faults.DiskFull || fault.Action == actionFullDisk
		faults.CheatsAbsentKeypers = faults.CheatsAbsentKeypers || fault.Action == actionBadDealer
	}
	return err
}

// signOldTriggers recreates past triggers. Ed25519 is deterministic, so these
// are the very bytes that the registry sent.
func (t *timeline) signOldTriggers() ([][]byte, error) {
	genesis := t.cluster.Genesis
	newest := max(genesis.GetDueRound(time.Now()), 2) - 1
	triggers := make([][]byte, min(newest, replayedTriggerCount))
	for _, registry := range t.cluster.GetNodes(network.RoleRegistry)[:genesis.Roster.GetRegistryMajority()] {
		keys, err := keystore.Load(registry.Config.KeyDirectory)
		if err != nil {
			return nil, err
		}
		for age := range triggers {
			triggers[age] = append(triggers[age], trigger.EncodeTicks(trigger.SignTick(keys.Identity, t.recorder.history.NetworkID, newest-network.Round(age)))...)
		}
	}
	return triggers, nil
}

func getBackupPath(target *devnet.Node) string { return target.Config.DataDirectory + ".backup" }

// backUp copies the data directory as a file system snapshot would see it.
func backUp(target *devnet.Node) error {
	if err := errors.Join(os.RemoveAll(getBackupPath(target)), target.Pause()); err != nil {
		return err
	}
	return errors.Join(os.CopyFS(getBackupPath(target), os.DirFS(target.Config.DataDirectory)), target.Resume())
}

func (t *timeline) changeDisk(fault *Fault, target *devnet.Node) error {
	directory := target.Config.DataDirectory
	random := rand.New(rand.NewPCG(t.scenario.Seed, uint64(fault.At.Duration)+uint64(slices.Index(t.cluster.GetNodes(), target))))
	if fault.Action == actionPowerLoss {
		if _, err := faultfs.ApplyPowerLoss(directory, random.Uint64()); err != nil {
			return err
		}
	}
	switch fault.Disk {
	case diskEmpty:
		return os.RemoveAll(directory)
	case diskStale:
		if err := errors.Join(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(getBackupPath(target)))); err != nil {
			return fmt.Errorf("restore %s, which needs an earlier %s fault: %w", target.Name, actionBackup, err)
		}
	case diskDamaged:
		// One flipped bit in about every second file.
		return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || random.IntN(2) == 0 {
				return err
			}
			return faultfs.FlipBit(vfs.Default, path, random.Int64())
		})
	}
	return nil
}

// recordExit notes a node that ended by itself, unless its disk is full.
func (t *timeline) recordExit(target *devnet.Node, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isAffected(target, actionFullDisk) {
		t.crashes = append(t.crashes, fmt.Sprintf("%s exited: %v\n%s", target.Name, err, target.ReadLogTail(20)))
	}
}
