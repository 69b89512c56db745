package auctionlog

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/protolimit"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// relayDelay holds back the head of a keyper or a gateway, so that its peers normally fetch over their connections to the registry.
	relayDelay   = 200 * time.Millisecond
	fetchTimeout = 10 * time.Second
	// announceInterval separates the repetitions of an unchanged head, which a full queue may have dropped.
	announceInterval = 5 * time.Second
)

// fetcher announces the head of a Copy, serves its records, and fetches those that a peer has announced.
type fetcher struct {
	host     node.Host
	local    *Copy
	follower Follower
	wake     chan struct{}

	mutex sync.Mutex
	// heads holds the highest unverified head of each peer since its last useless answer.
	heads map[network.Identity]uint64
}

func startFetcher(host node.Host, local *Copy, follower Follower) *fetcher {
	f := &fetcher{host: host, local: local, follower: follower, wake: make(chan struct{}, 1), heads: map[network.Identity]uint64{}}
	host.Mesh.Handle(transport.KindAuctionHead, func(from network.Identity, payload []byte) {
		var head peerpb.AuctionHead
		if proto.Unmarshal(payload, &head) == nil {
			f.recordHead(from, head.GetIndex())
		}
	})
	host.Mesh.HandleCall(transport.KindAuctionFetch, f.serveFetch)
	host.Mesh.HandleConnect(func(peer network.Identity) { f.announceHead(peer) })
	changes := local.Subscribe()
	host.Go("auction heads", func(ctx context.Context) error {
		for wakeup.Wait(ctx, changes, announceInterval) && (host.Role == network.RoleRegistry || wakeup.Sleep(ctx, relayDelay)) {
			f.announceHead(follower.ListPeers(network.Roles...)...)
		}
		return nil
	})
	host.Go("auction records", f.run)
	// A node with a full or stalled disk still needs every record, to countersign and to admit bids.
	unsynced := local.Subscribe()
	host.Go("auction record syncs", func(ctx context.Context) error {
		for isRunning := true; isRunning; {
			isRunning = wakeup.Wait(ctx, unsynced, announceInterval)
			if err := local.Sync(); err != nil {
				host.Log.Debug("the auction records are not synced yet", "error", err)
			}
		}
		return nil
	})
	return f
}

func (f *fetcher) announceHead(peers ...network.Identity) {
	if index := f.local.GetIndex(); index > 0 {
		f.host.Broadcast(peers, transport.KindAuctionHead, &peerpb.AuctionHead{Index: index})
	}
}

func (f *fetcher) recordHead(peer network.Identity, index uint64) {
	if index <= f.local.GetIndex() {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.heads[peer] = max(f.heads[peer], index)
	wakeup.Signal(f.wake)
}

func (f *fetcher) forgetHead(peer network.Identity) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.heads, peer)
}

// listSources returns the connected peers that claim a higher head, in random order, registry nodes first.
func (f *fetcher) listSources() (sources []network.Identity) {
	groups := [][]network.Identity{f.follower.ListPeers(network.RoleRegistry), f.follower.ListPeers(network.RoleKeyper, network.RoleGateway)}
	index := f.local.GetIndex()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, peers := range groups {
		peers = slices.DeleteFunc(peers, func(peer network.Identity) bool { return f.heads[peer] <= index || !f.host.Mesh.IsConnected(peer) })
		rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
		sources = append(sources, peers...)
	}
	return sources
}

func (f *fetcher) run(ctx context.Context) error {
	for ctx.Err() == nil {
		if err := f.local.Replay(ctx); err != nil && ctx.Err() == nil {
			f.host.Log.Warn("a stored auction record is invalid and is fetched again", "error", err)
		}
		var isReplayed bool
		f.local.View(func(*auction.State) { isReplayed = f.local.isReplayed() })
		if sources := f.listSources(); len(sources) == 0 && isReplayed {
			wakeup.Wait(ctx, f.wake, announceInterval)
		} else if len(sources) == 0 || f.fetchBatch(ctx) != nil {
			// The delay also bounds the fetches that a false head causes.
			wakeup.Sleep(ctx, retryDelay)
		}
	}
	return nil
}

// fetchBatch returns nil once the head has advanced.
func (f *fetcher) fetchBatch(ctx context.Context) error {
	callContext, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	head := &peerpb.AuctionHead{Index: f.local.GetIndex()}
	return registrysync.CallAnyListed(callContext, f.host.Mesh, f.listSources, transport.KindAuctionFetch, head, registrysync.HedgeDelay,
		func(peer network.Identity, response []byte) error {
			hasRosters, err := f.appendBatch(ctx, response)
			if f.local.GetIndex() > head.GetIndex() {
				return nil
			}
			if hasRosters {
				f.forgetHead(peer)
			}
			return errors.Join(fmt.Errorf("peer %.8s has no valid auction record after %d", peer, head.GetIndex()), err)
		})
}

// appendBatch takes an encoded peerpb.AuctionRecords. hasRosters is false if a record names a roster that this node lacks.
func (f *fetcher) appendBatch(ctx context.Context, encoded []byte) (hasRosters bool, err error) {
	var batch peerpb.AuctionRecords
	if err := protolimit.Unmarshal(encoded, &batch); err != nil {
		return true, err
	}
	records, hasRosters := make([]*auction.Certificate, len(batch.GetRecords())), true
	for i, record := range batch.GetRecords() {
		if records[i], err = auction.ParseCertificate(record); err != nil {
			return true, err
		}
		hasRosters = hasRosters && records[i].RegistryVersion <= f.follower.GetChain().GetLatestRoster().Version
	}
	return hasRosters, f.local.applyRecords(ctx, records)
}

func (f *fetcher) serveFetch(_ context.Context, _ network.Identity, request []byte) ([]byte, error) {
	var head peerpb.AuctionHead
	if err := proto.Unmarshal(request, &head); err != nil {
		return nil, err
	}
	return proto.Marshal(f.local.readBatch(head.GetIndex()))
}
