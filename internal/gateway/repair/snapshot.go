package repair

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Bids can be spread over an hour of small open rounds, each of which costs a round trip.
const prefetchWorkerCount = 32

// InvalidateUnfinalizedSegments implements replication.History.
func (s *Repairer) InvalidateUnfinalizedSegments() error {
	return s.store.InvalidateUnfinalizedSegments()
}

// PrepareSnapshot implements replication.History.
//
// A snapshot has only committed entries, so a majority of the voters held their bids without this one's acknowledgement.
// A lagging voter takes no copy from that majority and fetches nothing, because closes may be waiting for its vote.
// Any other gateway may replace a holder or enlarge the majority.
func (s *Repairer) PrepareSnapshot(ctx context.Context, state pebble.Reader, voters []network.Identity, isLaggingVoter bool) error {
	view, err := bidlog.ReadView(state)
	if err != nil {
		return err
	}
	if err := errors.Join(s.store.QuarantineDivergedRounds(view), s.store.Sync()); err != nil || isLaggingVoter {
		return err
	}
	required := s.findRequired(ctx, view, voters)
	if required.IsEmpty() {
		return nil
	}
	s.config.Log.Info("fetching the history that the snapshot may not omit", "round_count", required.Bids.Count())
	if err := s.prefetchRounds(ctx, view, voters, required); err != nil {
		return err
	}
	s.prefetched.Clear()
	return s.store.Sync()
}

// findRequired returns the segments of view that this gateway lacks and must hold before it votes.
func (s *Repairer) findRequired(ctx context.Context, view segment.View, voters []network.Identity) segment.Rounds {
	lacking := s.store.GetInventory().FindMissing(view)
	if lacking.IsEmpty() {
		return lacking
	}
	unopened := lacking.Bids.Subtract(roundset.New(1, view.OpenedThrough))
	others := slices.DeleteFunc(slices.Clone(voters), func(voter network.Identity) bool { return voter == s.config.Self })
	underReplicated := s.findUnderReplicatedSegments(ctx, view, segment.Rounds{Bids: lacking.Bids.Subtract(unopened), Archive: lacking.Archive},
		others, len(voters)/2+1)
	return segment.Rounds{Bids: underReplicated.Bids.Union(unopened), Archive: underReplicated.Archive}
}

// findUnderReplicatedSegments returns those of segments that fewer than holderCount of gateways report as synced.
func (s *Repairer) findUnderReplicatedSegments(
	ctx context.Context, view segment.View, segments segment.Rounds, gateways []network.Identity, holderCount int,
) segment.Rounds {
	underReplicated := segments
	var heldBids, heldArchives []roundset.Set
	for inventory := range s.fetchInventories(ctx, gateways) {
		missing := inventory.FindMissing(view)
		heldBids = append(heldBids, segments.Bids.Subtract(missing.Bids))
		heldArchives = append(heldArchives, segments.Archive.Subtract(missing.Archive))
		underReplicated.Bids = segments.Bids.Subtract(roundset.FindCovered(heldBids, holderCount))
		underReplicated.Archive = segments.Archive.Subtract(roundset.FindCovered(heldArchives, holderCount))
		if underReplicated.IsEmpty() {
			break
		}
	}
	return underReplicated
}

func (s *Repairer) prefetchRounds(
	ctx context.Context, view segment.View, voters []network.Identity, required segment.Rounds,
) error {
	// The extent of a settled round is in its archive segment.
	settled := required.Bids.Intersect(roundset.New(1, view.SettledThrough))
	describesRequiredRound := func(id segment.ID) bool {
		return id.Kind == segment.KindArchive && len(settled.IntersectRange(id.GetRounds())) > 0
	}
	s.prefetchBatches(ctx, view, required.Bids.Subtract(settled))
	err := s.prefetchSegments(ctx, view, voters, func(id segment.ID) bool {
		return required.Contains(id) || describesRequiredRound(id)
	})
	if err != nil {
		return err
	}
	for id := range view.Extents {
		if !describesRequiredRound(id) {
			continue
		}
		resolved, err := s.store.ResolveArchive(view, id)
		if datadir.IsLost(err) && isLostAtAll(s.prefetchSegment(ctx, view, id), voters) {
			continue
		}
		if err == nil {
			s.prefetchBatches(ctx, resolved, settled.IntersectRange(id.GetRounds()))
			err = s.prefetchSegments(ctx, resolved, voters, required.Contains)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// prefetchBatches leaves the rounds that it cannot fetch to prefetchSegments.
func (s *Repairer) prefetchBatches(ctx context.Context, resolved segment.View, rounds roundset.Set) {
	var workers errgroup.Group
	workers.SetLimit(workerCount)
	for _, batch := range s.store.PlanPrefetchBatches(resolved, rounds, s.sources.getBatchSize()) {
		workers.Go(func() error {
			s.fetchBatch(ctx, batch)
			for id := range (segment.Rounds{Bids: batch.GetWritten()}).All() {
				s.prefetched.Store(id, resolved.Extents[id])
			}
			return nil
		})
	}
	_ = workers.Wait() // The workers return no error.
}

// prefetchSegments fetches the required segments among those whose extents are in view.
func (s *Repairer) prefetchSegments(
	ctx context.Context, view segment.View, voters []network.Identity, isRequired func(segment.ID) bool,
) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(prefetchWorkerCount)
	// Neighbouring rounds share a pack, and the store caches few of those.
	for _, id := range slices.SortedFunc(maps.Keys(view.Extents), func(a, b segment.ID) int { return cmp.Compare(a.Round, b.Round) }) {
		extent := view.Extents[id]
		if matched, _ := s.prefetched.Load(id); !isRequired(id) || matched == extent {
			continue
		}
		workers.Go(func() error {
			err := s.prefetchSegment(ctx, view, id)
			if err == nil && id.Kind == segment.KindBids {
				s.prefetched.Store(id, extent)
			}
			if isLostAtAll(err, voters) {
				// Waiting would protect nothing, and no gateway could ever join again.
				s.config.Log.Error("joining without a segment of which no gateway has a whole copy", "error", err)
				return nil
			}
			return err
		})
	}
	return workers.Wait()
}
