// Package rebuild prepares the first commands of a new generation, when an operator recovers a market from one survivor.
//
// The survivor's log may lack confirmed commands. So the new generation marks every round that may have lost
// a bid, and repeats from the witnesses what must not be undone: closes, trader changes, full rounds, anchors and the marks of discards.
// If the market has had a consumer, it also suspends the expiry.
package rebuild

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/anchoring"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/auctions"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/consistency"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/repair"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/releaseseries"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/replicaadmin"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Rebuilder implements replicaadmin.Rebuilder, Discarder and Salvager for a gateway.
type Rebuilder struct {
	Group *replication.Group
	Log   *bidlog.Log
	// Survivor reads the same state as Log, but also while the replica is not caught up.
	Survivor        *bidlog.Log
	Store           *segment.Store
	History         *repair.Repairer
	Anchors         *anchoring.Service
	Auctions        *auctions.Catalog
	Witness         *witness.Client
	Follower        *registrysync.Follower
	Locks           *releaseseries.Locks
	GetRegistryTime func() (time.Time, error)
	Logger          *slog.Logger
}

// FillStatus reports the marked rounds, and warns of those that only a recovery can discard.
func (r *Rebuilder) FillStatus(status *tuvalov1.NodeStatus) {
	status.IncompleteRounds, status.Warnings = r.listIncompleteRounds(), append(status.Warnings, r.listTraderWarnings()...)
	// Only a recovery asks the removed gateways, which may have these rounds.
	if lost := r.History.GetLostRounds(); len(lost) > 0 && len(r.Group.ListRecoverySources()) == 0 {
		status.Warnings = append(status.Warnings, fmt.Sprintf("no gateway has a whole copy of %s; restore their "+
			`files, or run "tuvalo admin recover --discard-lost-rounds" at this gateway, which first asks any removed gateway that runs`, describeSets(lost)))
	}
}

// PrepareRebuild marks every scheduled round, and every set of an auction, for which the lost log may have
// acknowledged a bid, and repeats the revocations and anchors that this replica lacks.
func (r *Rebuilder) PrepareRebuild(
	ctx context.Context, request *tuvalov1.RecoverGroupRequest, claimGeneration replicaadmin.ClaimFunc,
) ([][]byte, error) {
	r.History.AddExtraSources(r.Group.ListRecoverySources())
	defer r.History.RemoveExtraSources()
	repaired, err := r.repairHistory(ctx, request)
	if err != nil {
		return nil, err
	}
	scheduled, err := r.fetchScheduledRange(ctx)
	if err != nil {
		return nil, err
	}
	// The mark is taken after the claim, when a failure would leave the market without a generation.
	if _, err := r.newRecoveryMark(); err != nil {
		return nil, err
	}
	grant, err := claimGeneration(max(scheduled.First, r.Log.GetProgress().ClosedThrough+1), r.listDiscardedSets(repaired.lost))
	if err != nil {
		return nil, err
	}
	// The schedule may have grown, and an earlier generation may have taken bids for the new rounds, until the claim.
	if scheduled, err = r.fetchScheduledRange(ctx); err != nil {
		return nil, err
	}
	auctionSets := r.fetchAuctionSets(ctx, scheduled.Last)
	anchors := r.Anchors.FindLostAnchors(ctx, r.Survivor)
	mark, err := r.newRecoveryMark()
	if err != nil {
		return nil, err
	}
	loss := bidlog.Loss{
		Generation: grant.Generation.Number, Mark: mark,
		UncertainRounds:    grant.UncertainRounds.Intersect(auctionSets.Union(roundset.New(scheduled.First, scheduled.Last))).Union(anchors.MismatchedRounds).Union(repaired.unverifiedProofs),
		Segments:           repaired.lost,
		RevokedCredentials: slices.DeleteFunc(append(grant.ListRevokedCredentials(), bidlog.UnboundGrantsID), r.Log.IsCredentialRevoked),
	}
	loss.UncertainRounds = loss.UncertainRounds.Union(r.Witness.GetDiscardedRounds())
	var traderChanges [][]byte
	err = r.Group.View(func(state pebble.Reader) (err error) {
		loss.RevokedTraders, traderChanges, err = r.planTraderChanges(state, grant, mark)
		return err
	})
	if err != nil {
		return nil, err
	}
	start, startErr := loss.Encode()
	restoration, err := bidlog.EncodeAnchors(anchors.Anchors)
	// A bid that the lost log has refused as too late must not be admitted now.
	closing, closeErr := bidlog.EncodeClose(r.Witness.GetClosedRound())
	fullRounds := bidlog.EncodeFullRounds(grant.ListFullRounds())
	commands := [][]byte{start}
	if !repaired.lost.IsEmpty() {
		commands = append(commands, bidlog.EncodeDiscard(repaired.lost))
	}
	if r.Follower.GetChain().IsDefaultMarket() {
		commands = append(commands, bidlog.EncodeProofLoss(r.getProofLimits(time.UnixMilli(mark.UnixMillis))))
	}
	commands = append(commands, restoration, closing, fullRounds)
	if r.Witness.HasConsumers() {
		commands = append(commands, bidlog.EncodeRecoveryConsumer())
	}
	return slices.Concat(commands, traderChanges, repaired.attestations), errors.Join(startErr, err, closeErr)
}

// getProofLimits returns the last round and the last lock that can have been released at now.
func (r *Rebuilder) getProofLimits(now time.Time) bidlog.ProofLimits {
	latest, _ := r.Follower.GetTrigger()
	_, lastLock := r.Locks.GetScheduledRange()
	return bidlog.ProofLimits{LastRound: max(latest.GetRound(), r.Follower.GetChain().Genesis.GetDueRound(now)), LastLock: lastLock}
}

// fetchScheduledRange does not ask the registry alone, because that may have been lost with the gateways, unless its operators have lifted the minimum.
func (r *Rebuilder) fetchScheduledRange(ctx context.Context) (_ roundset.Range, err error) {
	ctx, cancel := context.WithTimeout(ctx, consistency.ReplicationTimeout)
	defer cancel()
	if r.Witness.IsMinimumLifted() {
		err = r.Follower.FetchWithoutKeypers(ctx)
	} else {
		_, err = r.Follower.FetchFromAll(ctx)
	}
	first, last := r.Follower.GetScheduledRange()
	return roundset.Range{First: first, Last: last}, err
}

// auctionLogTimeout bounds how long the auction log delays a recovery. It may be unreadable while the keypers are down.
const auctionLogTimeout = 2 * time.Second

// fetchAuctionSets follows the claim, so it returns every set for which an earlier generation can have acknowledged a bid.
// Without a current auction log, those are all keys that an auction can have by lastScheduled.
func (r *Rebuilder) fetchAuctionSets(ctx context.Context, lastScheduled network.Round) roundset.Set {
	ctx, cancel := context.WithTimeout(ctx, auctionLogTimeout)
	defer cancel()
	if err := r.Auctions.WaitCurrent(ctx); err != nil {
		r.Logger.Warn("without the auction log, the recovery may also mark auctions that are created later", "error", err)
		latest, _ := r.Follower.GetTrigger()
		last := max(lastScheduled, latest.GetRound()) + network.Round(auction.MaxDuration/r.Follower.GetChain().Genesis.GetPeriod())
		return setkey.SelectAuctions(setkey.AddAuctions(roundset.New(1, last)))
	}
	return r.Auctions.ListSets(roundset.New(1, setkey.MaxRound))
}

// DiscardLost implements replicaadmin.Discarder. While a round has no whole copy, no ID index can
// become complete and no later round can be settled, although the group may have a leader.
func (r *Rebuilder) DiscardLost(ctx context.Context, ignoreUnreachable bool) error {
	catchUpContext, cancelCatchUp := context.WithTimeout(ctx, consistency.ReplicationTimeout)
	defer cancelCatchUp()
	if err := r.Log.WaitCurrent(catchUpContext); err != nil {
		return err
	}
	version, wasDamaged := r.Log.GetHistoryVersion(), len(r.Store.GetMissing().Archive) > 0 || len(r.History.GetLostRounds()) > 0
	r.History.AddExtraSources(r.Group.ListConnectedRemovedMembers())
	defer r.History.RemoveExtraSources()
	lost, err := r.History.FindLostOrUnreadable(ctx, ignoreUnreachable)
	if err != nil || wasDamaged && lost.IsEmpty() { // A salvage or a removed gateway may have kept every round.
		return err
	}
	if lost.IsEmpty() {
		return errors.New("the group has a leader, and this gateway knows of no lost round")
	}
	return r.discardRounds(ctx, version, lost)
}

// DiscardLostSet discards one set of an auction if every gateway has lost it. A read error or a silent gateway prevents that,
// and so does a removed one that may have the set.
func (r *Rebuilder) DiscardLostSet(ctx context.Context, key network.Round) (isDiscarded bool, err error) {
	version := r.Log.GetHistoryVersion()
	if len(r.Group.ListConnectedRemovedMembers()) > 0 {
		return false, nil
	} else if isLost, err := r.History.IsSetLost(ctx, key); !isLost {
		return false, err
	}
	lost := segment.Rounds{Bids: roundset.New(key, key)}
	if err := r.discardRounds(ctx, version, lost); err != nil {
		return false, err
	}
	r.Logger.Warn("a set that every gateway has lost is discarded, because its retention has ended", "set", describeSets(lost.Bids))
	return true, nil
}

func (r *Rebuilder) discardRounds(ctx context.Context, version bidlog.HistoryVersion, lost segment.Rounds) (err error) {
	ctx, cancel := context.WithTimeout(ctx, consistency.ReplicationTimeout)
	defer cancel()
	// A record only grows, so a refusal for lack of witnesses must precede the first one that names the sets.
	if err := r.Witness.ConfirmDiscard(ctx, nil); err != nil {
		return err
	} else if err := r.Witness.ConfirmDiscard(ctx, r.listDiscardedSets(lost)); err != nil {
		return fmt.Errorf("%w: %w", replicaadmin.ErrOutcomeUnknown, err)
	}
	if len(lost.Archive) > 0 && r.Group.GetActiveFormat() >= bidlog.ProofLossFormat {
		now, err := r.GetRegistryTime()
		if err == nil {
			err = r.Log.RecordProofLoss(ctx, r.getProofLimits(now))
		}
		if err != nil {
			return fmt.Errorf("%w: %w", replicaadmin.ErrOutcomeUnknown, err)
		}
	}
	// The discard reads which of the sets are full from this replica.
	if err := r.Log.WaitCurrent(ctx); err != nil {
		return fmt.Errorf("%w: %w", replicaadmin.ErrOutcomeUnknown, err)
	}
	if err = errors.Join(r.Log.DiscardRoundsAt(ctx, version, lost), r.Log.WaitCurrent(ctx)); err == nil {
		// Further rounds may have been settled meanwhile, and a restore from before the discard must need a recovery.
		err = r.Witness.ConfirmDiscard(ctx, r.listDiscardedSets(lost))
	}
	if errors.Is(err, bidlog.ErrDiscardOutdated) {
		return fmt.Errorf(`%w; repeat the command if "tuvalo status" still names lost rounds`, bidlog.ErrDiscardOutdated)
	} else if err != nil {
		return fmt.Errorf("%w: %w", replicaadmin.ErrOutcomeUnknown, err)
	}
	return nil
}

// listDiscardedSets returns the sets that a discard of lost marks in this replica's state.
func (r *Rebuilder) listDiscardedSets(lost segment.Rounds) roundset.Set {
	return lost.Bids.Union(lost.Archive.Intersect(roundset.New(1, r.Log.GetProgress().SettledThrough)))
}

func (r *Rebuilder) newRecoveryMark() (bidlog.RecoveryMark, error) {
	now, err := r.GetRegistryTime()
	return bidlog.RecoveryMark{RootKey: r.Follower.GetChain().GetExchange(), UnixMillis: now.UnixMilli()}, err
}

// ReportRebuild implements replicaadmin.Rebuilder.
func (r *Rebuilder) ReportRebuild(context.Context) *tuvalov1.RecoverGroupResponse {
	report, marked := &tuvalov1.RecoverGroupResponse{IncompleteRounds: r.listIncompleteRounds(), Warnings: r.listTraderWarnings()}, r.Log.GetIncompleteRounds()
	for _, listed := range r.Auctions.ListAuctions(0, auction.MaxAuctionCount, func(listed *auction.Auction) bool {
		return len(setkey.SelectClosingRounds(listed, marked)) > 0
	}) {
		report.IncompleteAuctions = append(report.IncompleteAuctions, listed.Name)
	}
	return report
}

func (r *Rebuilder) listIncompleteRounds() []*tuvalov1.IncompleteRounds {
	return convert.Map(setkey.SelectRounds(r.Log.GetIncompleteRounds()), func(span roundset.Range) *tuvalov1.IncompleteRounds {
		return &tuvalov1.IncompleteRounds{FirstRound: uint64(span.First), LastRound: uint64(span.Last)}
	})
}
