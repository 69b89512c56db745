package replication

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func listFiles(t *testing.T, disk vfs.FS, path string) (paths []string) {
	t.Helper()
	names, err := disk.List(path)
	if err != nil {
		t.Fatal(err)
	}
	slices.Sort(names)
	for _, name := range names {
		child := disk.PathJoin(path, name)
		if info, err := disk.Stat(child); err == nil && info.IsDir() {
			paths = append(paths, listFiles(t, disk, child)...)
		} else if err == nil && info.Size() > 0 {
			paths = append(paths, child)
		}
	}
	return paths
}

func verifyDisk(t *testing.T, disk vfs.FS) []datadir.Damage {
	t.Helper()
	directory, err := datadir.OpenStopped(disk, "/data")
	if err != nil {
		t.Fatal(err)
	}
	defer directory.Close()
	findings, err := Verify(directory)
	if err != nil {
		t.Fatal(err)
	}
	return findings
}

func (c *cluster) hasDamagedFiles(index int) bool {
	names, err := c.nodes[index].disk.List("/data/replication")
	return err == nil && slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, store.DamagedPrefix) })
}

// proposeThroughCompaction spreads proposals over several maintenance passes.
func (c *cluster) proposeThroughCompaction(index int) {
	for range 3 {
		for range 30 {
			if _, _, err := c.tryPropose(index); err != nil {
				return
			}
		}
		<-time.After(maintenanceInterval)
	}
}

type crashImage struct {
	disk         *faultfs.CrashFS
	acknowledged map[uint64]string
}

// recordCrashes keeps what a power loss would leave before each write of a node.
// The returned function ends the recording.
func (c *cluster) recordCrashes(index int) (finish func() []crashImage) {
	var mutex sync.Mutex
	var images []crashImage
	disk := c.nodes[index].disk
	disk.SetHook(func(errorfs.Op) error {
		c.mutex.Lock()
		acknowledged := maps.Clone(c.acknowledged)
		c.mutex.Unlock()
		mutex.Lock()
		defer mutex.Unlock()
		images = append(images, crashImage{disk.LosePower(), acknowledged})
		return nil
	})
	return func() []crashImage {
		disk.SetHook(nil)
		mutex.Lock()
		defer mutex.Unlock()
		return images
	}
}

// A single node has no peer to hide a loss.
func TestPowerLossAtEveryWrite(t *testing.T) {
	runStoppedCluster(t, 1, 1, func(c *cluster) {
		finish := c.recordCrashes(0)
		c.start(0)
		c.proposeThroughCompaction(0)
		if err := c.shutDown(0); err != nil || len(c.acknowledged) != 90 {
			c.t.Fatalf("error %v, %d acknowledgements", err, len(c.acknowledged))
		}
		images := finish()
		for _, image := range images {
			c.restore(0, image.disk)
			c.acknowledged = image.acknowledged
			c.start(0)
			c.checkConverged()
		}
		c.t.Logf("%d power losses", len(images))
	})
}

func TestPowerLossAtEveryWriteOfSnapshot(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		leader := c.waitHealthy()
		follower := c.listOthers(leader)[0]
		c.kill(follower)
		c.proposeThroughCompaction(leader)
		finish := c.recordCrashes(follower)
		c.start(follower)
		c.checkConverged()
		images := finish()
		if getCount(c.getGroup(follower).metrics.snapshots) == 0 {
			c.t.Fatal("the follower installed no snapshot")
		}
		for number, image := range images {
			if findings := verifyDisk(c.t, image.disk); len(findings) > 0 {
				c.t.Fatalf("power loss %d: %v", number, findings)
			}
			c.restore(follower, image.disk)
			c.start(follower)
			c.checkConverged()
		}
		c.t.Logf("%d power losses", len(images))
	})
}

// synctest fails the test if a failed Open leaves a goroutine behind.
func TestFailedWriteInOpen(t *testing.T) { synctest.Test(t, failEveryWriteInOpen) }

func failEveryWriteInOpen(t *testing.T) {
	openAndClose := func(disk vfs.FS) error {
		directory, err := datadir.Open(disk, "/data", network.Hash{}, network.RoleGateway, getTestIdentity(0))
		if err != nil {
			return err
		}
		defer directory.Close()
		group, err := Open(Config{Directory: directory, Mesh: newTestNetwork(1).newMesh(0), InitialMembers: listMembers(0), Machine: &listMachine{}, Log: slog.New(slog.DiscardHandler)})
		if err != nil {
			return err
		}
		if group.openDamage != nil {
			t.Error("a failed write was taken for damage")
		}
		return group.Close()
	}
	faultfs.FailEveryWrite(1, func(disk vfs.FS) {
		err := openAndClose(disk)
		if err == nil {
			err = openAndClose(disk)
		}
		if err != nil && !errors.Is(err, syscall.EIO) && !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("got %v, expected the injected error", err)
		}
	}, func(disk vfs.FS) {
		if err := openAndClose(disk); err != nil {
			t.Error(err)
		}
	})
}

func TestFailedWriteStopsNode(t *testing.T) {
	for _, isPersistent := range []bool{false, true} {
		hasFailed := true
		for failing := int64(1); hasFailed; failing++ {
			runStoppedCluster(t, 1, uint64(failing), func(c *cluster) {
				var count atomic.Int64
				var injected atomic.Pointer[errorfs.Op]
				hook := func(operation errorfs.Op) error {
					// Appends are all alike, so most of them are skipped.
					if isLogFile(operation.Path) && injected.Load() == nil && c.getStatus(0).AppliedIndex%16 > 2 {
						return nil
					}
					if number := count.Add(1); number < failing || number > failing && !isPersistent {
						return nil
					}
					injected.CompareAndSwap(nil, &operation)
					if faultfs.IsSync(operation) {
						return syscall.EIO
					}
					return syscall.ENOSPC
				}
				c.beforeRun = func(int, *Group) { c.nodes[0].disk.SetHook(hook) }
				c.start(0)
				c.proposeThroughCompaction(0)
				err := c.shutDown(0)
				c.beforeRun = nil
				operation := injected.Load()
				if hasFailed = operation != nil; !hasFailed {
					c.t.Logf("%d failures injected", failing-1)
					return
				}
				// Pebble retries or ignores the removal of an obsolete file.
				mayIgnore := operation.Kind == errorfs.OpRemove || operation.Kind == errorfs.OpFileClose
				if !errors.Is(err, syscall.EIO) && !errors.Is(err, syscall.ENOSPC) && !mayIgnore {
					c.t.Errorf("failure %d (operation %v on %s): got %v", failing, operation.Kind, operation.Path, err)
				}
				c.restore(0, c.nodes[0].disk.LosePower())
				c.start(0)
				c.checkConverged()
			})
		}
	}
}

func TestDamageInEveryFileIsRepaired(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		leader := c.waitHealthy()
		faulty := c.listOthers(leader)[0]
		c.proposeThroughCompaction(leader)
		c.checkConverged()
		if err := c.shutDown(faulty); err != nil {
			c.t.Fatal(err)
		}
		intact := c.backUp(faulty)
		if findings := verifyDisk(c.t, intact); len(findings) > 0 {
			c.t.Fatalf("intact disk: %v", findings)
		}
		damages := map[string]func(disk vfs.FS, path string) error{
			"removed": vfs.FS.Remove,
			"halved": func(disk vfs.FS, path string) error {
				return faultfs.RewriteFile(disk, path, func(data []byte) []byte { return data[:len(data)/2] })
			},
		}
		for _, offset := range []int64{9, 100, 1001, 70_001} {
			damages[fmt.Sprint("bit ", offset)] = func(disk vfs.FS, path string) error { return faultfs.FlipBit(disk, path, offset) }
		}
		for _, path := range listFiles(c.t, intact, "/data/replication") {
			for name, damage := range damages {
				disk := intact.LosePowerKeeping(100)
				if err := damage(disk, path); err != nil {
					c.t.Fatal(err)
				}
				findings := verifyDisk(c.t, disk)
				if strings.HasSuffix(path, ".sst") && (name == "removed" || name == "bit 9") && len(findings) == 0 {
					c.t.Errorf("%s, %s: Verify found nothing", path, name)
				}
				c.restore(faulty, disk)
				c.start(faulty)
				c.checkConverged()
				c.WaitUntil("the removal of damaged files", func() bool { return !c.hasDamagedFiles(faulty) })
			}
		}
	})
}

// The leader first reads the damaged table for a snapshot.
func TestDamageFoundAtRunTime(t *testing.T) {
	runCluster(t, 5, func(c *cluster) {
		leader := c.waitHealthy()
		c.proposeThroughCompaction(leader)
		disk := c.nodes[leader].disk
		for _, path := range listFiles(c.t, disk, "/data/replication/current") {
			if strings.HasSuffix(path, ".sst") {
				if err := overwriteTable(disk, path); err != nil {
					c.t.Fatal(err)
				}
			}
		}
		follower := c.listOthers(leader)[0]
		c.wipe(follower)
		c.start(follower)
		c.checkConverged()
		if c.countRejoins(leader) != 0 || c.countRepairs(store.RepairFromParity, leader)+c.countRepairs(store.RepairStateFromPeers, leader) == 0 {
			c.t.Fatal("expected the leader to repair its state and to keep its Raft ID")
		}
	})
}
