package faultfs

import (
	"errors"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestLosePowerAtEveryWriteExposesMissingSync(t *testing.T) {
	for _, isSynced := range []bool{true, false} {
		var acknowledgedSize, violationCount int64
		crashCount := LosePowerAtEveryWrite(1, func(fileSystem vfs.FS) {
			for range 20 {
				writeAt(t, fileSystem, "file", acknowledgedSize, []byte("x"), isSynced)
				syncDirectory(t, fileSystem, "/")
				acknowledgedSize++
			}
		}, func(recovered vfs.FS) {
			if info, err := recovered.Stat("file"); acknowledgedSize > 0 && (err != nil || info.Size() < acknowledgedSize) {
				violationCount++
			}
		})
		if crashCount <= 40 || isSynced != (violationCount == 0) {
			t.Errorf("isSynced=%t: %d violations in %d power losses", isSynced, violationCount, crashCount)
		}
	}
}

func TestFailEveryWriteFailsEachOperationOnce(t *testing.T) {
	var failures []error
	failureCount := FailEveryWrite(1, func(fileSystem vfs.FS) {
		file, err := fileSystem.Create("file", vfs.WriteCategoryUnspecified)
		if err == nil {
			_, err = file.Write([]byte("x"))
			err = errors.Join(err, file.Sync(), file.Close())
		}
		failures = append(failures, err)
	}, func(vfs.FS) {})
	expected := []error{syscall.ENOSPC, syscall.ENOSPC, syscall.EIO, nil}
	if failureCount != 3 || len(failures) != len(expected) {
		t.Fatalf("%d failures were injected: %v", failureCount, failures)
	}
	for index, err := range failures {
		if !errors.Is(err, expected[index]) {
			t.Errorf("run %d: error %v, expected %v", index, err, expected[index])
		}
	}
}

// Without memoryFS, each of these operations deadlocks with a concurrent power loss.
func TestPowerLossDuringNestedOperations(t *testing.T) {
	operations := map[string]func(fileSystem vfs.FS) error{
		"Link": func(fileSystem vfs.FS) error {
			return errors.Join(fileSystem.Link("file", "link"), fileSystem.Remove("link"))
		},
		"Lock": func(fileSystem vfs.FS) error {
			lock, err := fileSystem.Lock("lock")
			if err != nil {
				return err
			}
			return lock.Close()
		},
		"ReuseForWrite": func(fileSystem vfs.FS) error {
			file, err := fileSystem.ReuseForWrite("file", "reused", vfs.WriteCategoryUnspecified)
			if err != nil {
				return err
			}
			return errors.Join(file.Close(), fileSystem.Rename("reused", "file"))
		},
	}
	for name, operation := range operations {
		t.Run(name, func(t *testing.T) {
			fileSystem := NewCrashFS(1)
			writeAt(t, fileSystem, "file", 0, []byte("x"), true)
			syncDirectory(t, fileSystem, "/")
			var workers sync.WaitGroup
			workers.Go(func() {
				for range 20_000 {
					if err := operation(fileSystem); err != nil {
						t.Error(err)
						return
					}
				}
			})
			for range 20_000 {
				if _, err := fileSystem.LosePower().Stat("file"); err != nil {
					t.Errorf("the power loss dropped a synced file: %v", err)
					break
				}
			}
			workers.Wait()
		})
	}
}
