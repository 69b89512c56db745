package sequencer

import (
	"context"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/auctionlog"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// unfinishedTracker is a registry node's side of auctionlog.Log.WaitDecided. It is safe for concurrent use.
//
// Paxos finishes a probed record at any later time, also after the last round of its commands. So a reader must learn of it.
type unfinishedTracker struct {
	Config

	mutex sync.Mutex
	// probedIndex is the highest index of a probe that this process has signed, and probedVersion its roster version.
	// They are 0 before the first, when an earlier process may have signed any.
	probedIndex, probedVersion uint64
	// record is the only one that can follow the head, or nil. That is known only while the node leads in leaderTerm.
	record     *auction.Record
	leaderTerm uint64
}

func newUnfinishedTracker(config Config) *unfinishedTracker {
	t := &unfinishedTracker{Config: config}
	config.Mesh.HandleCall(transport.KindAuctionUnfinished, t.serveUnfinished)
	return t
}

// recordProbe must precede the reading of the clock that permits the signature.
func (t *unfinishedTracker) recordProbe(header *auction.Header) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.probedIndex, t.probedVersion = max(t.probedIndex, header.Index), max(t.probedVersion, header.RosterVersion)
}

// setRecord requires a ballot of term, and must precede the probe of record.
func (t *unfinishedTracker) setRecord(term uint64, record *auction.Record) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.leaderTerm, t.record = term, record
}

func (t *unfinishedTracker) serveUnfinished(context.Context, network.Identity, []byte) ([]byte, error) {
	status, version := t.Group.GetStatus(), t.Follower.GetChain().GetLatestRoster().Version
	t.mutex.Lock()
	defer t.mutex.Unlock()
	head := t.Auctions.GetIndex()
	answer := &peerpb.AuctionUnfinished{
		HeadIndex: head, RosterVersion: version, Term: status.Term,
		// The signers of a probe under an earlier roster need not be a majority of this one.
		HasNoProbe: t.probedIndex > 0 && t.probedIndex <= head && t.probedVersion == version,
		IsLeader:   status.IsLeader && status.Term == t.leaderTerm,
	}
	if answer.GetIsLeader() && t.record != nil && t.record.Index > head {
		for _, operation := range t.record.Operations {
			if change, isChange := operation.(*auction.Change); isChange {
				answer.Auctions = append(answer.Auctions, auctionlog.EncodeAuctionName(change.MarketID, change.Name))
			}
		}
	}
	return proto.Marshal(answer)
}
