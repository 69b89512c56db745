package scenario

import (
	"context"
	"math"
	"slices"
	"sync"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// raftTerms holds the highest term of each Raft group, or 0 if no member reported one.
type raftTerms struct{ registry, gateways uint64 }

// fetchTerms uses the public status, because a running network's metrics are not reachable.
func (r *recorder) fetchTerms(ctx context.Context) (terms raftTerms) {
	roster := r.client.GetChain().GetLatestRoster()
	var queries sync.WaitGroup
	queries.Go(func() { terms.registry = r.fetchHighestTerm(ctx, roster.Registries) })
	queries.Go(func() { terms.gateways = r.fetchHighestTerm(ctx, roster.Gateways) })
	queries.Wait()
	return terms
}

func (r *recorder) fetchHighestTerm(ctx context.Context, members []network.Member) uint64 {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	terms := make([]uint64, len(members))
	var queries sync.WaitGroup
	for index, member := range members {
		queries.Go(func() {
			service := tuvalov1connect.NewNodeServiceClient(r.http, member.URL)
			if response, err := service.GetStatus(ctx, connect.NewRequest(&tuvalov1.GetStatusRequest{})); err == nil {
				terms[index] = response.Msg.GetStatus().GetRaftTerm()
			}
		})
	}
	queries.Wait()
	return slices.Max(terms)
}

// countElections includes transfers of leadership and elections without a winner. It is NaN if a term is unknown.
func countElections(firstTerm, lastTerm uint64) Figure {
	if firstTerm == 0 || lastTerm < firstTerm {
		return Figure(math.NaN())
	}
	return Figure(lastTerm - firstTerm)
}
