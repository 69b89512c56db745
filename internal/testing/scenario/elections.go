package scenario

import (
	"context"
	"math"
	"slices"
	"sync"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/recovery"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// fetchHighestTerm returns 0 if no member reports a term. It uses the public status, because a running
// network's metrics are not reachable.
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
	return Figure(recovery.CountUsedTerms(firstTerm, lastTerm))
}

// countRegistryElections is countElections for the registry, whose fences follow the clock.
func countRegistryElections(firstTerm, lastTerm uint64) Figure {
	if lastTerm > firstTerm {
		lastTerm = firstTerm + recovery.CountUsedClockTerms(firstTerm, lastTerm)
	}
	return countElections(firstTerm, lastTerm)
}
