package repair

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/repair/salvage"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// historyScrubTimeout bounds the delay of a recovery. A whole scrub can take days, so GetLostRounds reports the rest later.
const historyScrubTimeout = 2 * time.Second

// GetLostRounds returns the missing rounds of which every other member said in the last pass that it has no copy.
func (s *Repairer) GetLostRounds() roundset.Set {
	lost, missing := s.lostRounds.Load(), s.store.GetMissing()
	if lost == nil {
		return nil
	}
	return lost.Intersect(missing.Bids.Union(missing.Archive))
}

// indexLostRounds lets this gateway admit bids beside the rounds of GetLostRounds.
func (s *Repairer) indexLostRounds(ctx context.Context) {
	if lost := s.GetLostRounds(); len(lost) > 0 {
		if err := s.store.GetIndex().IndexLostRounds(ctx, lost, convert.Map(s.listPeers(), s.newStrictReader)); err != nil {
			s.config.Log.Debug("lost rounds not indexed", "error", err)
		}
	}
}

// FindLost returns the segments of this gateway's state of which the reachable members together have no whole copy.
// It tries to repair each one that nobody claims: an inventory may omit what its disk holds, and damaged copies add up.
// A damaged archive segment is salvaged, so that only the rounds whose settlement may be lost count.
// Unless ignoreUnreachable is set, it fails if a member does not answer for such a segment.
// It also fails if a read error may hide a record that it would give up or report as lost.
func (s *Repairer) FindLost(ctx context.Context, ignoreUnreachable bool) (segment.Rounds, error) {
	return s.findLost(ctx, salvageOptions{ignoreUnreachable: ignoreUnreachable})
}

// FindLostOrUnreadable is FindLost for an operator who accepts the loss of data that cannot be read or verified.
func (s *Repairer) FindLostOrUnreadable(ctx context.Context, ignoreUnreachable bool) (segment.Rounds, error) {
	return s.findLost(ctx, salvageOptions{ignoreUnreachable: ignoreUnreachable, acceptsLoss: true})
}

// IsSetLost is FindLost for one set of an auction. It calls no peer unless GetLostRounds has the set.
func (s *Repairer) IsSetLost(ctx context.Context, key network.Round) (bool, error) {
	if !s.GetLostRounds().Contains(key) {
		return false, nil
	}
	lost, err := s.findIrreparable(ctx, segment.Rounds{Bids: roundset.New(key, key)}, salvageOptions{})
	return err == nil && lost.Contains(key), err
}

// salvageOptions is zero for a salvage without an operator.
type salvageOptions struct{ ignoreUnreachable, acceptsLoss bool }

func (s *Repairer) findLost(ctx context.Context, options salvageOptions) (lost segment.Rounds, err error) {
	// After a rebuild, no member could repair damage that is found in these rounds.
	if err := s.store.ScrubUnsettledRounds(ctx); err != nil {
		return lost, err
	}
	scrubContext, cancel := context.WithTimeout(ctx, historyScrubTimeout)
	defer cancel()
	if err := s.store.ScrubHistory(scrubContext); err != nil {
		// As with the segments that the scrub has not reached, the recovery gives up no copy.
		s.config.Log.Warn("segment not scrubbed", "error", err)
	}
	var view segment.View
	err = s.group.View(func(state pebble.Reader) (err error) {
		view, err = bidlog.ReadView(state)
		return err
	})
	if err != nil || s.store.GetMissing().IsEmpty() && len(s.store.GetSalvagedRounds()) == 0 {
		return lost, err
	}
	if err := s.group.ApplyCommittedAtPeers(ctx); err != nil {
		return lost, err
	}
	// An earlier salvage may have lacked a gateway, and no bids can be fetched for a round without its settlement.
	for id := range s.listSalvagedSegments().All() {
		if err := s.salvageSegment(ctx, id, options); err != nil && !errors.Is(err, salvage.ErrNotSalvaged) {
			return lost, err
		}
	}
	missing := s.store.GetMissing()
	unclaimed := s.findUnderReplicatedSegments(ctx, view, missing, s.group.ListReplicas()[1:], 1)
	lost.Archive, err = s.findIrreparable(ctx, segment.Rounds{Archive: unclaimed.Archive}, options)
	if err != nil {
		return lost, err
	}
	if len(unclaimed.Archive) > 0 { // A salvage can find further rounds missing.
		unclaimed = s.findUnderReplicatedSegments(ctx, view, s.store.GetMissing(), s.group.ListReplicas()[1:], 1)
	}
	// A member that joins the next generation sets its unsettled rounds aside, so this gateway needs its own copy.
	unclaimed.Bids = unclaimed.Bids.Union(missing.Bids.Subtract(roundset.New(1, view.SettledThrough)))
	withoutExtent := lost.Archive.Intersect(roundset.New(1, view.SettledThrough))
	lost.Bids, err = s.findIrreparable(ctx, segment.Rounds{Bids: unclaimed.Bids.Subtract(withoutExtent)}, options)
	return lost, err
}

// findIrreparable returns the rounds of those segments for which no member supplies some record.
func (s *Repairer) findIrreparable(
	ctx context.Context, segments segment.Rounds, options salvageOptions,
) (roundset.Set, error) {
	var mutex sync.Mutex
	var rounds roundset.Set
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(prefetchWorkerCount)
	for id := range segments.All() {
		workers.Go(func() error {
			err := s.repairSegment(ctx, id, s.newFetch(id))
			noCopy, hasNoCopy := errors.AsType[*noCopyError](err)
			if !hasNoCopy || len(noCopy.unreachable) > 0 && !options.ignoreUnreachable {
				return err
			}
			defer s.saveSalvagedBidSets(ctx, id)
			if err := s.salvageSegment(ctx, id, options); !errors.Is(err, salvage.ErrNotSalvaged) {
				return err
			} else if !s.store.GetMissing().Contains(id) { // The backfill has completed it meanwhile.
				return nil
			}
			if id.Kind == segment.KindBids && !options.acceptsLoss {
				if err := s.checkReadable(ctx, id, noCopy); err != nil {
					return options.addDiscardAdvice(id, err)
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			rounds = rounds.Union(roundset.Set{id.GetRounds()})
			return nil
		})
	}
	err := workers.Wait()
	return rounds, err
}

// repairOrSalvage needs no operator, because a salvage gives up only records that no member has.
func (s *Repairer) repairOrSalvage(ctx context.Context, id segment.ID, fetch segment.Fetch) error {
	defer s.saveSalvagedBidSets(ctx, id)
	err := s.repairSegment(ctx, id, fetch)
	noCopy, hasNoCopy := errors.AsType[*noCopyError](err)
	if hasNoCopy && len(noCopy.unreachable) == 0 && s.salvageSegment(ctx, id, salvageOptions{}) == nil {
		return nil
	}
	return err
}

func (s *Repairer) salvageSegment(ctx context.Context, id segment.ID, options salvageOptions) error {
	if id.Kind != segment.KindArchive {
		return salvage.ErrNotSalvaged
	}
	wasMissing := s.store.GetMissing().Contains(id)
	peers, err := s.listCopies(ctx, id, options.ignoreUnreachable)
	if err != nil {
		return err
	}
	input := salvage.Input{Peers: peers, AcceptsLoss: options.acceptsLoss, Log: s.config.Log}
	if options.ignoreUnreachable { // Otherwise a peer whose unapplied entries may hold a lost record fails the salvage.
		commands, err := s.group.FetchUnappliedCommands(ctx)
		if err != nil {
			return err
		}
		input.LoggedRecords = bidlog.ListArchiveRecords(commands, roundset.Set{id.GetRounds()})
	}
	s.salvageMutex.Lock()
	err = salvage.RestoreArchive(ctx, s.store, id, input)
	s.salvageMutex.Unlock()
	// Another salvage may have been first to complete a missing segment.
	if repairErr := s.repairSegment(ctx, id, s.newFetch(id)); err == nil || wasMissing && repairErr == nil {
		return repairErr
	}
	return options.addDiscardAdvice(id, err)
}

// addDiscardAdvice leaves out the advice if it was followed, or if waiting for a gateway is enough.
func (o salvageOptions) addDiscardAdvice(id segment.ID, err error) error {
	if o.acceptsLoss || errors.Is(err, salvage.ErrNotSalvaged) || IsSourceUnreachable(err) {
		return err
	}
	return fmt.Errorf("salvage %s: %w; if that is permanent, pass --discard-lost-rounds", id, err)
}

// listSalvagedSegments returns the whole archive segments that have substitutes.
func (s *Repairer) listSalvagedSegments() segment.Rounds {
	return segment.Rounds{Archive: s.store.GetSalvagedRounds().Subtract(s.store.GetMissing().Archive)}
}

// repeatSalvages restores the records and rounds that a gateway has which was away during a salvage.
func (s *Repairer) repeatSalvages(ctx context.Context) {
	for id := range s.listSalvagedSegments().All() {
		if err := s.salvageSegment(ctx, id, salvageOptions{}); err != nil {
			s.config.Log.Debug("salvage not repeated", "segment", id.String(), "error", err)
		}
		s.saveSalvagedBidSets(ctx, id)
	}
}

// saveSalvagedBidSets does nothing unless id is a whole archive segment with substitutes. repeatSalvages repeats it after a failure.
func (s *Repairer) saveSalvagedBidSets(ctx context.Context, id segment.ID) {
	if id.Kind != segment.KindArchive || !s.store.GetSalvagedRounds().Contains(id.Round) || s.store.GetMissing().Contains(id) {
		return
	}
	if err := s.store.SaveSalvagedBidSets(ctx, id, convert.Map(s.listPeers(), s.newSalvagedBidSetReader)); err != nil {
		s.config.Log.Debug("bid sets not kept", "segment", id.String(), "error", err)
	}
}

func (s *Repairer) newSalvagedBidSetReader(peer network.Identity) segment.SalvagedBidSetReader {
	return func(ctx context.Context, round network.Round) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, inventoryTimeout)
		defer cancel()
		return s.callSource(ctx, peer, chunkRequest{ID: segment.GetBidsID(round)}, salvagedBidSetMarker)
	}
}
