package store

import (
	"errors"
	"log/slog"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
)

func openTestState(disk vfs.FS) (*State, error) {
	return openState("/state", 1, &pebble.Options{FS: disk}, NoHistory{}, slog.New(slog.DiscardHandler))
}

func flushValue(t *testing.T, state *State, value byte) error {
	batch := state.db.NewBatch()
	defer batch.Close()
	// All tables overlap, so a compaction rewrites them.
	if err := errors.Join(batch.Set([]byte("key"), []byte{value}, nil), state.commitBatch(t.Context(), batch)); err != nil {
		return err
	}
	return state.Flush()
}

func TestUnreadableSectorIsDamage(t *testing.T) {
	disk := faultfs.NewCrashFS(1)
	state, err := openTestState(disk)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(flushValue(t, state, 1), state.Close()); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{".sst", "MANIFEST"} {
		state, err := openTestState(errorfs.Wrap(disk.LosePowerKeeping(100), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if (operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt) && strings.Contains(operation.Path, name) {
				return syscall.EIO
			}
			return nil
		})))
		if err == nil {
			_, err = readValues(state)
			_ = state.Close() // The read has failed the database.
		}
		if !IsDamage(markDamage(err)) {
			t.Errorf("unreadable %s: got %v, expected damage", name, err)
		}
	}
}

func TestFailedWriteInFlushOrCompactionLosesNoFlushedData(t *testing.T) {
	var flushedValue byte
	var compactionCount int64
	failureCount := faultfs.FailEveryWrite(1, func(disk vfs.FS) {
		flushedValue = 0
		state, err := openTestState(disk)
		if err != nil {
			return
		}
		for flushedValue < 3 && flushValue(t, state, flushedValue+1) == nil {
			flushedValue++
		}
		_ = state.db.Compact(state.failure, []byte("a"), []byte("z"), false) // It may meet the injected error.
		compactionCount = state.db.Metrics().Compact.Count
		_ = state.Close()
	}, func(disk vfs.FS) {
		state, err := openTestState(disk)
		if err != nil {
			t.Fatal(err)
		}
		list, err := readValues(state)
		if err = errors.Join(err, state.Close()); err != nil || flushedValue > 0 && (len(list) != 1 || list[0][0] < flushedValue) {
			t.Fatalf("got %q and error %v, expected a value of at least %d", list, err, flushedValue)
		}
	})
	if compactionCount == 0 {
		t.Fatal("the workload compacted nothing")
	}
	t.Logf("%d failures injected", failureCount)
}

func readValues(state *State) (values []string, err error) {
	err = ScanRange(state, nil, nil, func(_, value []byte) (bool, error) {
		values = append(values, string(value))
		return true, nil
	})
	return values, err
}
