package gateway

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/peerlookup"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	lookupCheckInterval = time.Second
	// One failed check is normal when all gateways index their last rounds after a power loss.
	minFailedLookupChecks = 2
)

// connectPeerLookups serves the other gateways' ID lookups, and sends them this one's while its index is incomplete.
func (g *gateway) connectPeerLookups() {
	mesh := g.runtime.Mesh
	mesh.HandleCall(transport.KindFindBids, func(ctx context.Context, _ network.Identity, request []byte) ([]byte, error) {
		return peerlookup.Answer(ctx, g.log, request)
	})
	client := &peerlookup.Client{
		ListPeers: func() (peers []network.Identity) {
			for _, member := range g.group.GetMemberReports() {
				if member.Identity != g.runtime.Self && mesh.IsConnected(member.Identity) {
					peers = append(peers, member.Identity)
				}
			}
			return peers
		},
		Call: func(ctx context.Context, peer network.Identity, request []byte) ([]byte, error) {
			return mesh.Call(ctx, peer, transport.KindFindBids, request)
		},
	}
	g.log.SetPeerLookup(client.FindBids)
	g.monitorLookups(client)
}

// monitorLookups reports a problem while no gateway can look an ID up, because none then admits a bid.
func (g *gateway) monitorLookups(client *peerlookup.Client) {
	var failureCount atomic.Int64
	g.runtime.Go("lookup checks", func(ctx context.Context) error {
		for wakeup.Sleep(ctx, lookupCheckInterval) {
			var err error
			if len(g.store.GetIndex().GetUnindexedRounds()) > 0 {
				_, err = client.FindBids(ctx, nil, 0)
			}
			if err == nil {
				failureCount.Store(0)
			} else {
				failureCount.Add(1)
			}
		}
		return nil
	})
	g.runtime.OnStatus(func(status *tuvalov1.NodeStatus) {
		unindexed := g.store.GetIndex().GetUnindexedRounds()
		if failureCount.Load() < minFailedLookupChecks || len(unindexed) == 0 {
			return
		}
		cause := fmt.Sprintf("it has yet to index %d rounds", unindexed.Count())
		if missing := unindexed.Intersect(g.store.GetMissing().Bids); len(missing) > 0 {
			cause = fmt.Sprintf("it lacks %d rounds between %d and %d; start a gateway that has them, or run "+
				"`tuvalo admin recover --discard-lost-rounds`", missing.Count(), missing[0].First, missing.GetHighest())
		}
		status.Problems = append(status.Problems, "accepts no bids, because no reachable gateway has a complete ID index: "+cause)
	})
}
