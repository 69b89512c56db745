package anchoring

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// A gateway syncs an anchor that is not committed yet to a file before it serves it, and commits it after a restart.
// That copy outlasts the loss of every registry disk, and covers an upgrade, during which the registry keeps no copies.

const (
	// savedFileName holds a peerpb.Countersignatures whose elements are encoded anchors.
	// store verify checks this subdirectory in every role.
	savedFileName = "anchors/unstored"
	// maxSaveDelay is how long a slow disk can delay an anchor, which is then served from memory.
	maxSaveDelay = 250 * time.Millisecond
	// loadedCommitInterval leaves a commit most of durabilityTimeout.
	loadedCommitInterval = durabilityTimeout / 4
)

// loadSaved reads the anchors that an earlier process may have served. It may be called only during setup.
func (s *Service) loadSaved() error {
	data, err := s.runtime.Data.ReadFileAtStart(savedFileName)
	saved := &peerpb.Countersignatures{}
	if err := errors.Join(err, proto.Unmarshal(data, saved)); err != nil {
		return err
	}
	for _, encoded := range saved.GetCountersignatures() {
		parsed, err := proof.ParseAnchor(encoded)
		if err != nil {
			return err
		}
		s.loaded[parsed.Round] = parsed
		s.unstoredLoaded = append(s.unstoredLoaded, completedAnchor{Anchor: parsed})
	}
	return nil
}

// runLoadedCommitter stores the loaded anchors one by one, so that an unreadable round holds up no other anchor.
func (s *Service) runLoadedCommitter(ctx context.Context) error {
	for {
		s.mutex.Lock()
		remaining := slices.Clone(s.unstoredLoaded)
		s.mutex.Unlock()
		if len(remaining) == 0 || !wakeup.Sleep(ctx, loadedCommitInterval) {
			return nil
		}
		remaining = slices.DeleteFunc(remaining, func(item completedAnchor) bool { return s.storeAnchors(ctx, []completedAnchor{item}) == nil })
		s.mutex.Lock()
		s.unstoredLoaded = remaining
		s.mutex.Unlock()
	}
}

// runSaver writes the unstored anchors after each new one. Those that complete during a write share the next.
func (s *Service) runSaver(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.saveDue:
		}
		s.mutex.Lock()
		items, added := slices.Concat(s.unstoredLoaded, s.unstored), slices.Clone(s.unsaved)
		s.mutex.Unlock()
		file := &peerpb.Countersignatures{}
		for _, item := range items[max(len(items)-keptRoundCount, 0):] {
			file.Countersignatures = append(file.Countersignatures, proof.EncodeAnchor(item.Anchor))
		}
		data, err := proto.Marshal(file)
		if err == nil && !s.runtime.Data.IsFull() {
			err = s.write.RunWrite(func() error { return s.runtime.Data.WriteFile(savedFileName, data) })
		}
		if err != nil && ctx.Err() != nil {
			return nil // The write has stopped waiting for space.
		} else if err != nil {
			return err
		}
		s.mutex.Lock()
		s.unsaved = slices.DeleteFunc(s.unsaved, func(item completedAnchor) bool { return slices.Contains(added, item) })
		s.mutex.Unlock()
		s.saved.Notify()
	}
}

// waitCollected is findCollected for an anchor that a client will see. It waits until that anchor is synced.
func (s *Service) waitCollected(round network.Round) *proof.Anchor {
	for collected := s.findCollected(round); ; {
		saved, timeout := s.saved.GetChannel(), time.Duration(0)
		s.mutex.Lock()
		if index := slices.IndexFunc(s.unsaved, func(item completedAnchor) bool { return item.Anchor == collected }); index >= 0 {
			timeout = maxSaveDelay - max(time.Since(s.unsaved[index].completedAt), s.write.GetDuration())
		}
		s.mutex.Unlock()
		if timeout <= 0 {
			return collected
		}
		wakeup.Wait(context.Background(), saved, timeout)
	}
}

func registerSaver(s *Service) {
	s.loaded, s.saveDue = map[network.Round]*proof.Anchor{}, make(chan struct{}, 1)
	if err := s.loadSaved(); err != nil && !errors.Is(err, datadir.ErrNotFound) {
		s.runtime.Log.Warn("ignoring the saved anchors", "error", err)
		wakeup.Signal(s.saveDue)
	}
	s.runtime.Go("anchor writer", s.runSaver)
	s.runtime.Go("saved anchor commits", s.runLoadedCommitter)
}
