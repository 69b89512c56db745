package cpu

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/prometheus/procfs"
)

// GOMAXPROCS does not tell the quota: Go rounds it up to at least 2, and an operator can set it.

var listOwnCgroups = sync.OnceValue(func() []string {
	// Without /proc, the lists are empty.
	self, _ := procfs.Self()
	cgroups, _ := self.Cgroups()
	mounts, _ := self.MountInfo()
	return listCgroupDirectories(cgroups, mounts)
})

// ReadQuota implements Meter. It reads the files on each call, because a running container can be resized.
func (System) ReadQuota() float64 { return readLowestQuota(listOwnCgroups()) }

// listCgroupDirectories returns the directories of a process's CPU cgroup and of its visible ancestors, whose quotas apply too.
func listCgroupDirectories(cgroups []procfs.Cgroup, mounts []*procfs.MountInfo) (directories []string) {
	for _, mount := range mounts {
		for _, cgroup := range cgroups {
			_, hasController := mount.SuperOptions["cpu"]
			isVersion1 := mount.FSType == "cgroup" && hasController && slices.Contains(cgroup.Controllers, "cpu")
			isVersion2 := mount.FSType == "cgroup2" && cgroup.HierarchyID == 0
			relative, err := filepath.Rel(mount.Root, cgroup.Path)
			if !isVersion1 && !isVersion2 || err != nil || !filepath.IsLocal(relative) {
				continue
			}
			for ; relative != "."; relative = filepath.Dir(relative) {
				directories = append(directories, filepath.Join(mount.MountPoint, relative))
			}
			directories = append(directories, mount.MountPoint)
		}
	}
	return directories
}

func readLowestQuota(directories []string) float64 {
	lowest := math.Inf(1)
	for _, directory := range directories {
		readText := func(name string) string {
			data, _ := os.ReadFile(filepath.Join(directory, name)) // A cgroup without the file has no quota.
			return string(data)
		}
		text := readText("cpu.max")
		if text == "" {
			text = readText("cpu.cfs_quota_us") + readText("cpu.cfs_period_us")
		}
		// No quota is "max" in version 2, and -1 in version 1.
		var quota, period float64
		if _, err := fmt.Sscan(text, &quota, &period); err == nil && quota > 0 {
			lowest = min(lowest, quota/period)
		}
	}
	return lowest
}
