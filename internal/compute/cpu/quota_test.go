package cpu

import (
	"math"
	"os"
	"testing"
	"testing/fstest"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestQuotaIsTheLowestOfTheCgroupAndItsAncestors(t *testing.T) {
	cgroups := []procfs.Cgroup{
		{HierarchyID: 0, Path: "/pod/node"},
		{HierarchyID: 1, Controllers: []string{"cpu", "cpuacct"}, Path: "/docker/node"},
	}
	version2 := procfs.MountInfo{FSType: "cgroup2", Root: "/"}
	version1 := procfs.MountInfo{FSType: "cgroup", Root: "/docker/node", SuperOptions: map[string]string{"cpu": ""}}
	for name, test := range map[string]struct {
		mount    procfs.MountInfo
		files    map[string]string
		expected float64
	}{
		"half a core":        {version2, map[string]string{"pod/node/cpu.max": "50000 100000\n", "pod/cpu.max": "max 100000\n"}, 0.5},
		"lower at a parent":  {version2, map[string]string{"pod/node/cpu.max": "400000 100000\n", "cpu.max": "125000 50000\n"}, 2.5},
		"none":               {version2, map[string]string{"pod/node/cpu.max": "max 100000\n"}, math.Inf(1)},
		"unrelated mount":    {procfs.MountInfo{FSType: "cgroup2", Root: "/other"}, map[string]string{"cpu.max": "50000 100000\n"}, math.Inf(1)},
		"version 1":          {version1, map[string]string{"cpu.cfs_quota_us": "150000\n", "cpu.cfs_period_us": "100000\n"}, 1.5},
		"none for version 1": {version1, map[string]string{"cpu.cfs_quota_us": "-1\n", "cpu.cfs_period_us": "100000\n"}, math.Inf(1)},
	} {
		files := fstest.MapFS{}
		for path, text := range test.files {
			files[path] = &fstest.MapFile{Data: []byte(text)}
		}
		test.mount.MountPoint = t.TempDir()
		require.NoError(t, os.CopyFS(test.mount.MountPoint, files))
		require.Equal(t, test.expected, readLowestQuota(listCgroupDirectories(cgroups, []*procfs.MountInfo{&test.mount})), name)
	}
}
