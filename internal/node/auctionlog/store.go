package auctionlog

import (
	"fmt"
	"math"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/framelog"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Subdirectory holds a frame log. It does not exist in a network without auctions.
const Subdirectory = "auction-log"

const (
	// finalStream has one peerpb.AuctionRecords per frame, and is never pruned.
	finalStream framelog.Stream = iota
	// signedStream has the records that this node has signed. A record's index stands for the frame's round.
	signedStream
)

// store is the disk of a Copy. It is safe for concurrent use.
type store struct {
	openFrames func() (*framelog.Log, error)
	// damage and lastSigned are what openStore has found. lastSigned may be nil.
	damage     []datadir.Damage
	lastSigned *auction.Certificate
}

func openStore(data *datadir.Directory, visitRecord func(index uint64, record []byte)) (*store, error) {
	s := &store{}
	s.openFrames = sync.OnceValues(func() (*framelog.Log, error) { return framelog.Open(data, Subdirectory, s.newVisitor(visitRecord)) })
	if names, err := data.ListFiles(Subdirectory); err != nil || len(names) == 0 {
		return s, err
	}
	frames, err := s.openFrames()
	if err != nil {
		return nil, err
	}
	s.damage = frames.GetDamage()
	return s, nil
}

func (s *store) newVisitor(visitRecord func(index uint64, record []byte)) framelog.Visitor {
	return func(stream framelog.Stream, payload []byte) error {
		if stream == signedStream {
			signed, err := auction.ParseCertificate(payload)
			if err == nil {
				s.lastSigned = signed
			}
			return err
		}
		var batch peerpb.AuctionRecords
		if err := proto.Unmarshal(payload, &batch); err != nil {
			return fmt.Errorf("parse auction records: %w", err)
		}
		for offset, record := range batch.GetRecords() {
			visitRecord(batch.GetFirstIndex()+uint64(offset), record)
		}
		return nil
	}
}

func (s *store) commitRecords(batch *peerpb.AuctionRecords) error {
	payload, err := proto.Marshal(batch)
	if err != nil {
		return err
	}
	return s.commitFrame(finalStream, math.MaxUint64, payload)
}

func (s *store) commitSigned(signed *auction.Certificate) error {
	return s.commitFrame(signedStream, network.Round(signed.Index), signed.Encode())
}

func (s *store) commitFrame(stream framelog.Stream, lastRound network.Round, payload []byte) error {
	frames, err := s.openFrames()
	if err != nil {
		return err
	}
	if err := frames.Commit(stream, lastRound, payload); err != nil || stream != signedStream {
		return err
	}
	return frames.Prune(lastRound - 1)
}

// Verify returns the damage in a stopped node's copy.
func Verify(data *datadir.Directory) ([]datadir.Damage, error) {
	return framelog.Verify(data, Subdirectory, new(store).newVisitor(func(uint64, []byte) {}))
}
