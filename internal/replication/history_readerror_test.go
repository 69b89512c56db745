package replication_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// readErrors makes the last block of some segments unreadable for a while, at any number of gateways at once.
// A buffered read then fails for the block's whole folio, and so does an append to the block.
type readErrors struct {
	*historyTest
	// disks has the models of each running node: one for the archive, one for the pack, and one for each round that was open at its start.
	disks  map[int]map[string]*faultfs.PageCacheFS
	endsAt time.Time
}

func (r *readErrors) wrapDisk(index int, disk vfs.FS) vfs.FS {
	r.disks[index] = map[string]*faultfs.PageCacheFS{}
	names := []string{segment.GetArchiveID(1).String(), "history/bids/000000000001-000000001024.pack"}
	for offset := range network.Round(3) {
		names = append(names, segment.GetBidsID(r.closedThrough+1+offset).String())
	}
	for _, name := range names {
		r.disks[index][name] = faultfs.NewPageCacheFS(disk, name)
		disk = r.disks[index][name]
	}
	return disk
}

func (r *readErrors) setUnreadableDuration(duration time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.unreadableUntil = time.Now().Add(duration)
}

func (r *readErrors) endErrors() {
	if r.endsAt.IsZero() {
		return
	}
	const repairDuration = 3 * time.Second
	r.endsAt = time.Time{}
	r.setUnreadableDuration(repairDuration)
	for _, models := range r.disks {
		for _, model := range models {
			model.HealBlocks()
		}
	}
}

func (r *readErrors) injectFault() {
	members := r.ListDesired()
	switch choice := r.random.IntN(8); {
	case time.Now().Before(r.endsAt):
	case choice == 0:
		// The restart empties the page cache.
		failing := members[:max(1, len(members)-r.random.IntN(3))]
		r.setUnreadableDuration(time.Hour)
		r.killGateways(failing...)
		for _, index := range failing {
			r.mutex.Lock()
			r.mayLackHistory[index] = true
			r.mutex.Unlock()
			r.Start(index)
			for name, model := range r.disks[index] {
				if info, err := r.GetDisk(index).Stat("/data/" + name); err == nil && info.Size() > 0 {
					model.BreakBlock(info.Size() - 1)
				}
			}
		}
		r.endsAt = time.Now().Add(time.Second << r.random.IntN(6))
		return
	default:
		r.endErrors()
	}
	r.historyTest.injectFault()
}

// No byte of the archive is damaged, so nothing may be salvaged.
func TestHistoryUnderTransientReadErrors(t *testing.T) {
	for seed := range *historySeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runHistoryTest(t, seed, func(h *historyTest) {
				r := &readErrors{historyTest: h, disks: map[int]map[string]*faultfs.PageCacheFS{}}
				h.SetDiskWrapper(r.wrapDisk)
				h.runSteps(100, r.injectFault)
				r.endErrors()
				h.checkRecovery()
				for _, g := range h.gateways {
					if g != nil {
						require.Empty(h, g.store.GetSalvagedRounds())
					}
				}
			})
		})
	}
}
