// Package datadirtest holds the fixtures that the tests of the stores share.
package datadirtest

import (
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Path is the data directory on an in-memory file system.
const Path = "node/data"

// TryOpen opens Path as the directory of one fixed keyper.
func TryOpen(fileSystem vfs.FS) (*datadir.Directory, error) {
	return datadir.Open(fileSystem, Path, network.Hash{1}, network.RoleKeyper, network.Identity{2})
}

// T is the part of testing.TB that rapid.T also has.
type T interface {
	require.TestingT
	Helper()
	Fatal(arguments ...any)
}

// Open is TryOpen, but stops the test on an error.
func Open(t T, fileSystem vfs.FS) *datadir.Directory {
	t.Helper()
	directory, err := TryOpen(fileSystem)
	require.NoError(t, err)
	return directory
}

// RequireNoDamage stops the test if verify reports damage or fails.
func RequireNoDamage(t T, directory *datadir.Directory, verify func(*datadir.Directory) ([]datadir.Damage, error)) {
	t.Helper()
	if damage, err := verify(directory); err != nil || len(damage) > 0 {
		t.Fatal("Verify returned", damage, err, "- expected no damage")
	}
}

// RunDuringSync starts commit, blocks its first fsync, and calls concurrent
// meanwhile. The test deadlocks if concurrent waits for that fsync.
func RunDuringSync(t testing.TB, fileSystem *faultfs.CrashFS, commit func() error, concurrent func()) {
	blocked, resume, done := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	blockOnce := sync.OnceFunc(func() { close(blocked); <-resume })
	fileSystem.SetHook(func(operation errorfs.Op) error {
		if faultfs.IsSync(operation) {
			blockOnce()
		}
		return nil
	})
	go func() { done <- commit() }()
	<-blocked
	defer func() { close(resume); require.NoError(t, <-done) }()
	concurrent()
}

// RunFaults runs workload with a power loss before every write, and then with a
// failure of every write. workload returns at its first error and keeps track of
// what was acknowledged. check compares a recovered disk with that.
func RunFaults(t testing.TB, seedCount uint64, workload func(vfs.FS) error, check func(recovered vfs.FS)) {
	crashCount := 0
	for seed := range seedCount {
		crashCount += faultfs.LosePowerAtEveryWrite(seed, func(fileSystem vfs.FS) { require.NoError(t, workload(fileSystem)) }, check)
	}
	var lastError error
	failureCount := faultfs.FailEveryWrite(0, func(fileSystem vfs.FS) { lastError = workload(fileSystem) }, func(recovered vfs.FS) {
		if lastError == nil {
			t.Fatal("the workload did not see an injected failure")
		}
		check(recovered)
	})
	require.NoError(t, lastError)
	t.Logf("%d power losses, %d failed operations", crashCount, failureCount)
}
