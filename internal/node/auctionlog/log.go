// Package auctionlog keeps every node's copy of the auction log, and holds what a keyper or a registry node needs to sign its records.
// The rules are in package auction, and the registry's leader runs package sequencer.
//
// Invariants:
//   - Every record is verified against the roster chain, so any peer may be its source.
//   - A node signs one record per index, and syncs it and all earlier records first.
//   - After a start it signs nothing before it has read a threshold of the keypers, because its disk may be old.
//   - While the log is empty, no file is written, and only a registry node that catches up sends messages.
package auctionlog

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Follower is the part of registrysync.Follower that a Log uses.
type Follower interface {
	GetChain() *network.Chain
	GetNewestCommittee() *network.Roster
	GetOldestRosterVersion() uint64
	GetTrigger() (trigger.Trigger, time.Time)
	IsAuthoritative() bool
	IsMinimumLifted() bool
	ListPeers(roles ...network.Role) []network.Identity
	Subscribe() <-chan struct{}
}

// Log is a Copy that follows its peers. It is safe for concurrent use.
type Log struct {
	*Copy
	host         node.Host
	caller       transport.Caller
	follower     Follower
	fetcher      *fetcher
	reads        readIndexBatcher
	commandSlots *semaphore.Weighted

	// getReleased is the argument of KeepCommittees, and takeover that of the last AdoptTakeover.
	getReleased func() auction.LockNumber
	takeover    atomic.Pointer[auction.Takeover]

	// heldIndex is the highest index that a registry majority is known to have.
	heldIndex       atomic.Uint64
	holderReads     readIndexBatcher
	unfinishedReads queryBatcher[*peerpb.AuctionUnfinished]
}

// New opens the node's copy and registers its handlers and tasks. It may be called only during setup.
func New(host node.Host, data *datadir.Directory, follower Follower) (*Log, error) {
	local, err := Open(data, follower.GetChain)
	if err != nil {
		return nil, err
	}
	host.LogDamage("auction records are damaged and are fetched again", local.store.damage...)
	promauto.With(host.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tuvalo_auction_log_index", Help: "Index of this node's last final record of the auction log.",
	}, func() float64 { return float64(local.GetIndex()) })
	// It follows the local clock, because an outage of the registry stops both the locks and the triggers.
	promauto.With(host.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tuvalo_auction_overdue_locks", Help: "Auctions that are past their change deadline, and for which this node has no lock.",
	}, func() (count float64) {
		genesis := follower.GetChain().Genesis
		local.View(func(state *auction.State) {
			count = float64(state.CountDueAuctions(genesis, genesis.GetDueRound(time.Now())))
		})
		return count
	})
	return &Log{
		Copy: local, host: host, caller: host.Mesh, follower: follower,
		fetcher: startFetcher(host, local, follower), commandSlots: semaphore.NewWeighted(maxActiveCommands),
	}, nil
}

// SetCaller replaces the mesh in the calls of Survey. It may be called only during setup.
func (l *Log) SetCaller(caller transport.Caller) { l.caller = caller }

// FetchFrom has the records after the head fetched from peer, which seems to have some. It does not block.
func (l *Log) FetchFrom(peer network.Identity) { l.fetcher.recordHead(peer, l.GetIndex()+1) }

// FetchThrough is WaitIndex for a record that peer claims to have.
func (l *Log) FetchThrough(ctx context.Context, peer network.Identity, index uint64) error {
	l.fetcher.recordHead(peer, index)
	return l.WaitIndex(ctx, index)
}
