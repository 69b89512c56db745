package registry

import (
	"context"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/registry/anchorstore"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// manifestInterval bounds how long the store's manifest is missing at a new node, or outdated on a full disk.
	manifestInterval = 250 * time.Millisecond
	// flushInterval is the time between two rewrites of a market's newest segment. Records stay in memory for as long after their round.
	flushInterval = 30 * time.Second
)

// anchorRetention flushes the anchor store and removes its old segments. It keeps every round for anchor.RecentDuration,
// so that the gateways cannot hide an anchor. It keeps an older one until the gateways report that they have stored its
// decision or that its bids have expired, unless the disk is nearly full. The sets of auctions stay for good, as the
// auction log does, because an auction can open months after its close.
type anchorRetention struct {
	runtime  *node.Runtime
	follower *registrysync.Follower
	store    *anchorstore.Store

	mutex sync.Mutex
	// neededRounds holds each market's last report to this process.
	neededRounds map[network.Hash]roundset.Set
}

func registerAnchorRetention(runtime *node.Runtime, follower *registrysync.Follower, store *anchorstore.Store) {
	r := &anchorRetention{runtime: runtime, follower: follower, store: store, neededRounds: map[network.Hash]roundset.Set{}}
	runtime.Mesh.Handle(transport.KindNeededRounds, func(from network.Identity, payload []byte) {
		marketID, isMarketKnown := follower.GetChain().FindGatewayMarket(from)
		if rounds, err := anchor.ParseRounds(payload); err == nil && isMarketKnown {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.neededRounds[marketID] = rounds
		}
	})
	runtime.Go("countersignature retention", func(ctx context.Context) error {
		if err := r.run(ctx); ctx.Err() == nil { // The end of ctx fails a write that waits for space.
			return err
		}
		return nil
	})
}

func (r *anchorRetention) run(ctx context.Context) error {
	err := r.store.Scrub(ctx)
	for flushedAt := time.Now(); err == nil && wakeup.Sleep(ctx, manifestInterval); {
		if err = r.store.SaveManifest(); err == nil && time.Since(flushedAt) >= flushInterval {
			flushedAt, err = time.Now(), r.flushStore()
		}
	}
	return err
}

func (r *anchorRetention) flushStore() error {
	latest, _ := r.follower.GetTrigger()
	chain := r.follower.GetChain()
	firstRecent := anchor.GetFirstRoundWithin(chain.Genesis, anchor.RecentDuration, latest.GetRound())
	if err := r.store.Flush(anchor.GetFirstRoundWithin(chain.Genesis, flushInterval, latest.GetRound()), firstRecent); err != nil {
		return err
	}
	var needed map[network.Hash]roundset.Set
	if !r.runtime.Data.MeasureUsage(anchorstore.Subdirectory).IsNearlyFull() {
		needed = r.listNeededRounds(chain)
	}
	return r.store.Prune(func(marketID network.Hash) roundset.Set {
		return needed[marketID].Union(roundset.New(firstRecent, roundset.MaxRound))
	})
}

// listNeededRounds returns all rounds for a market that has not reported, and none for one that is removed.
func (r *anchorRetention) listNeededRounds(chain *network.Chain) map[network.Hash]roundset.Set {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	needed := map[network.Hash]roundset.Set{}
	for _, market := range chain.GetLatestRoster().ListMarkets() {
		marketID := market.ComputeID(chain.ID)
		rounds, hasReported := r.neededRounds[marketID]
		if needed[marketID] = rounds; !hasReported {
			needed[marketID] = roundset.New(1, roundset.MaxRound)
		}
	}
	return needed
}
