package anchoring

import (
	"bytes"
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	// savedFileName holds a peerpb.Countersignatures whose elements are encoded anchors.
	// store verify checks this subdirectory in every role.
	savedFileName = "anchors/unstored"
	// saveDelay exceeds the time of a commit, so that a healthy market writes no file.
	saveDelay = 250 * time.Millisecond
)

// saver writes the anchors that the log is late to take to a file, from which the next process commits them.
// That copy outlasts the loss of every registry disk. No answer waits for it.
type saver struct {
	replica
	decisions *decisionCache
	// savedData is the payload of the file.
	savedData []byte
}

func registerSaver(gateway replica, decisions *decisionCache) {
	s := &saver{replica: gateway, decisions: decisions}
	if err := s.loadAnchors(); err != nil && !errors.Is(err, datadir.ErrNotFound) {
		s.runtime.Log.Warn("ignoring the saved anchors", "error", err)
		s.savedData = []byte("damaged")
	}
	s.runtime.Go("anchor writer", func(ctx context.Context) error {
		for wakeup.Sleep(ctx, saveDelay) {
			if err := s.saveAnchors(); err != nil && ctx.Err() == nil { // The end of ctx fails a write that waits for space.
				return err
			}
		}
		return nil
	})
}

func (s *saver) loadAnchors() (err error) {
	s.savedData, err = s.runtime.Data.ReadFileAtStart(savedFileName)
	file := &peerpb.Countersignatures{}
	if err := errors.Join(err, proto.Unmarshal(s.savedData, file)); err != nil {
		return err
	}
	for _, encoded := range file.GetCountersignatures() {
		parsed, err := proof.ParseAnchor(encoded)
		if err != nil {
			return err
		}
		s.decisions.add(parsed.Round, anchor.Decision{Anchor: parsed}, true)
	}
	return nil
}

func (s *saver) saveAnchors() error {
	file := &peerpb.Countersignatures{}
	for _, cached := range s.decisions.listUnstored() {
		if cached.Anchor == nil || !cached.isDurable || time.Since(cached.addedAt) < saveDelay || len(file.GetCountersignatures()) == maxCommitCount {
			continue
		}
		if stored, err := s.readWithoutRepair(cached.round, 1); err != nil || stored[0].Anchor == nil {
			file.Countersignatures = append(file.Countersignatures, proof.EncodeAnchor(cached.Anchor))
		}
	}
	data, err := proto.Marshal(file)
	if err != nil || bytes.Equal(data, s.savedData) || s.runtime.Data.IsFull() {
		return err
	}
	s.savedData = data
	return s.runtime.Data.WriteFile(savedFileName, data)
}
