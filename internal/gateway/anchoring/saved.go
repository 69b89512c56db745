package anchoring

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	// savedFileName holds a peerpb.Countersignatures with encoded anchors, and with one savedDenial per vote.
	// store verify checks this subdirectory in every role.
	savedFileName = "anchors/unstored"
	// saveDelay exceeds the time of a commit, so that a healthy market writes no file.
	saveDelay = 250 * time.Millisecond
	// maxSavedCount bounds the file to the newest decisions, about 1 MB. The registry still has the others.
	maxSavedCount = 4096
)

// savedDenial is stored with its fields in order, big-endian.
type savedDenial struct {
	Round network.Round
	Vote  network.Vote
}

// saver writes the decisions that the log is late to take, or cannot take during an upgrade, to a file, from which the next process commits them.
// That copy outlasts the loss of every registry disk. No answer waits for it.
type saver struct {
	replica
	decisions *decisionCache
	// savedData is the payload of the file.
	savedData []byte
}

func registerSaver(gateway replica, decisions *decisionCache) {
	s := &saver{replica: gateway, decisions: decisions}
	if err := s.loadDecisions(); err != nil && !errors.Is(err, datadir.ErrNotFound) {
		s.runtime.Log.Warn("ignoring the saved anchors", "error", err)
		s.savedData = []byte("damaged")
	}
	s.runtime.Go("anchor writer", func(ctx context.Context) error {
		for wakeup.Sleep(ctx, saveDelay) {
			if err := s.saveDecisions(); err != nil && ctx.Err() == nil { // The end of ctx fails a write that waits for space.
				return err
			}
		}
		return nil
	})
}

func (s *saver) loadDecisions() (err error) {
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
	denials := map[network.Round]proof.Denials{}
	for _, encoded := range file.GetDenials() {
		var saved savedDenial
		if _, err := binary.Decode(encoded, binary.BigEndian, &saved); err != nil {
			return err
		}
		denials[saved.Round] = append(denials[saved.Round], saved.Vote)
	}
	for round, votes := range denials {
		s.decisions.add(round, anchor.Decision{Denials: votes}, true)
	}
	return nil
}

func (s *saver) saveDecisions() error {
	file := &peerpb.Countersignatures{}
	unstored := s.decisions.listUnstored()
	for _, cached := range unstored[max(len(unstored)-maxSavedCount, 0):] {
		if !s.needsSaving(cached) {
			continue
		} else if cached.Anchor != nil {
			file.Countersignatures = append(file.Countersignatures, proof.EncodeAnchor(cached.Anchor))
		}
		for _, vote := range cached.Denials {
			encoded := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(nil, uint64(cached.round)), vote.Index)
			file.Denials = append(file.Denials, append(encoded, vote.Signature[:]...))
		}
	}
	data, err := proto.Marshal(file)
	if err != nil || bytes.Equal(data, s.savedData) || s.runtime.Data.IsFull() {
		return err
	}
	s.savedData = data
	return s.runtime.Data.WriteFile(savedFileName, data)
}

func (s *saver) needsSaving(cached *cachedDecision) bool {
	age := time.Since(cached.addedAt)
	if !cached.isDurable || age < saveDelay {
		return false
	} else if age > followerDelay+commitTimeout {
		return true // The committer has looked for it in the log by now.
	}
	stored, err := s.readWithoutRepair(cached.round, 1)
	return err != nil || stored[0].GetStatus() != cached.GetStatus()
}
