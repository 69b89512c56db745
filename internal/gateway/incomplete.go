package gateway

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/repair"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/replicaadmin"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// rebuilder implements replicaadmin.Rebuilder.
type rebuilder struct {
	*gateway
	history *repair.Repairer
	// survivor reads the same state as log, but also while the replica is not caught up.
	survivor *bidlog.Log
}

func (g *gateway) registerRecovery(history *repair.Repairer, survivor *bidlog.Log) {
	g.witness = witness.NewClient(g.runtime, g.follower, g.group, witness.Log{
		GetClosedRound:   func() network.Round { return g.log.GetProgress().ClosedThrough },
		ListRoundsAtRisk: g.log.ListRoundsAtRisk,
		ListRevocations:  g.listRevocations,
	})
	g.runtime.OnStatus(func(status *tuvalov1.NodeStatus) {
		// Only a recovery asks the removed gateways, which may have these rounds.
		if lost := history.GetLostRounds(); len(lost) > 0 && len(g.group.ListRecoverySources()) == 0 {
			status.Warnings = append(status.Warnings, fmt.Sprintf("no gateway has a whole copy of %d rounds between %d and %d; restore their "+
				`files, or run "tuvalo admin recover --discard-lost-rounds" at this gateway`, lost.Count(), lost[0].First, lost.GetHighest()))
		}
	})
	replicaadmin.RegisterRecovery(g.runtime, g.follower, g.group, rebuilder{g, history, survivor}, g.witness)
	g.runtime.OnStatus(func(status *tuvalov1.NodeStatus) { status.IncompleteRounds = g.ReportRebuild().GetIncompleteRounds() })
}

// PrepareRebuild marks every scheduled round for which the lost log may have
// acknowledged a bid, and repeats the revocations and anchors that this replica lacks.
func (g rebuilder) PrepareRebuild(
	ctx context.Context, request *tuvalov1.RecoverGroupRequest, claimGeneration replicaadmin.ClaimFunc,
) ([][]byte, error) {
	g.history.AddExtraSources(g.group.ListRecoverySources())
	defer g.history.RemoveExtraSources()
	repaired, err := g.repairHistory(ctx, request)
	if err != nil {
		return nil, err
	}
	scheduled, err := g.fetchScheduledRange(ctx)
	if err != nil {
		return nil, err
	}
	// The mark is taken after the claim, when a failure would leave the market without a generation.
	if _, err := g.newRecoveryMark(); err != nil {
		return nil, err
	}
	grant, err := claimGeneration(max(scheduled.First, g.log.GetProgress().ClosedThrough+1))
	if err != nil {
		return nil, err
	}
	// The schedule may have grown, and an earlier generation may have taken bids for the new rounds, until the claim.
	if scheduled, err = g.fetchScheduledRange(ctx); err != nil {
		return nil, err
	}
	anchors := g.anchors.FindLostAnchors(ctx, g.survivor)
	mark, err := g.newRecoveryMark()
	if err != nil {
		return nil, err
	}
	loss := bidlog.Loss{
		Generation: grant.Generation.Number, Mark: mark,
		UncertainRounds:    grant.UncertainRounds.IntersectRange(scheduled).Union(anchors.MismatchedRounds).Union(repaired.unverifiedProofs),
		Segments:           repaired.lost,
		RevokedCredentials: slices.DeleteFunc(append(grant.ListRevokedCredentials(), unboundGrantsID), g.log.IsCredentialRevoked),
	}
	var traderChanges [][]byte
	err = g.group.View(func(state pebble.Reader) error {
		revisions, err := bidlog.ReadTraderRevisions(state)
		loss.RevokedTraders = grant.ListLostRevocations(revisions)
		if err != nil {
			return err
		}
		requiredRevision := grant.FindRequiredRevision(revisions)
		if requiredRevision == math.MaxUint64 {
			g.runtime.Log.Error("the registry lacks some revocations, so the recovery revokes every trader; enrol them again")
		} else if requiredRevision > 0 {
			g.runtime.Log.Error("the registry lacks some revocations, so the recovery revokes every trader, unless the last entries " +
				`of this gateway's log have them; if "tuvalo trader list" is empty, enrol the traders again`)
		}
		traderChanges, err = bidlog.EncodeLostChanges(state, loss.RevokedTraders, grant.GetHighestRevision(), requiredRevision)
		return err
	})
	if err != nil {
		return nil, err
	}
	start, startErr := loss.Encode()
	restoration, err := bidlog.EncodeAnchors(anchors.Anchors)
	// A bid that the lost log has refused as too late must not be admitted now.
	closing, closeErr := bidlog.EncodeClose(g.witness.GetClosedRound())
	fullRounds := bidlog.EncodeFullRounds(grant.ListFullRounds())
	return slices.Concat([][]byte{start, restoration, closing, fullRounds}, traderChanges, repaired.attestations), errors.Join(startErr, err, closeErr)
}

// fetchScheduledRange does not ask the registry alone, because that may have been lost with the gateways.
func (g rebuilder) fetchScheduledRange(ctx context.Context) (roundset.Range, error) {
	ctx, cancel := context.WithTimeout(ctx, replicationTimeout)
	defer cancel()
	_, err := g.follower.FetchFromAll(ctx)
	first, last := g.follower.GetScheduledRange()
	return roundset.Range{First: first, Last: last}, err
}

// DiscardLost implements replicaadmin.Discarder. While a round has no whole copy, no ID index can
// become complete and no later round can be settled, although the group may have a leader.
func (g rebuilder) DiscardLost(ctx context.Context, ignoreUnreachable bool) error {
	wasDamaged := len(g.store.GetMissing().Archive) > 0
	lost, err := g.history.FindLostOrUnreadable(ctx, ignoreUnreachable)
	if err != nil || wasDamaged && lost.IsEmpty() { // A salvage may have kept every round.
		return err
	}
	if lost.IsEmpty() {
		return errors.New("the group has a leader, and this gateway knows of no lost round")
	}
	ctx, cancel := context.WithTimeout(ctx, replicationTimeout)
	defer cancel()
	if err := errors.Join(g.log.DiscardRounds(ctx, lost), g.log.WaitCurrent(ctx)); err != nil {
		return fmt.Errorf("%w: %w", replicaadmin.ErrOutcomeUnknown, err)
	}
	return nil
}

func (g *gateway) newRecoveryMark() (bidlog.RecoveryMark, error) {
	now, err := g.cutoff.getTime()
	return bidlog.RecoveryMark{RootKey: g.follower.GetChain().GetExchange(), UnixMillis: now.UnixMilli()}, err
}

// ReportRebuild implements replicaadmin.Rebuilder.
func (g *gateway) ReportRebuild() *tuvalov1.RecoverGroupResponse {
	return &tuvalov1.RecoverGroupResponse{IncompleteRounds: convert.Map(g.log.GetIncompleteRounds(), encodeIncompleteRounds)}
}

func encodeIncompleteRounds(rounds roundset.Range) *tuvalov1.IncompleteRounds {
	return &tuvalov1.IncompleteRounds{FirstRound: uint64(rounds.First), LastRound: uint64(rounds.Last)}
}

// listIncompleteRounds returns the marked rounds among those of receipts.
func (g *gateway) listIncompleteRounds(receipts []proof.Receipt) (rounds []uint64) {
	marked := g.log.GetIncompleteRounds()
	for i := range receipts {
		if marked.Contains(receipts[i].Round) {
			rounds = append(rounds, uint64(receipts[i].Round))
		}
	}
	slices.Sort(rounds)
	return slices.Compact(rounds)
}

// checkComplete refuses a request that names an incomplete round, unless the caller has said that it
// reads the round's mark. A caller that does not know the mark would take the answer for a complete one.
func (g *gateway) checkComplete(header http.Header, message any) error {
	request, hasRound := message.(interface{ GetRound() uint64 })
	// The caches of an obsolete replica could still answer, without the marks of the current generation.
	if hasRound && g.group.GetStatus().IsFenced {
		return convertError(errors.New("this gateway is not known to be of the current generation"))
	}
	rounds := g.log.GetIncompleteRounds()
	if !hasRound || !rounds.Contains(network.Round(request.GetRound())) || header.Get(tuvalov1.AcceptIncompleteHeader) == "true" {
		return nil
	}
	span := rounds[rounds.FindIndex(network.Round(request.GetRound()))]
	// Released clients take FAILED_PRECONDITION for expiry, and retry DATA_LOSS for ever.
	refusal := connect.NewError(connect.CodeInvalidArgument, fmt.Errorf(
		"round %d may be incomplete: the gateways were recovered, and rounds %d to %d may lack acknowledged bids; "+
			`to read it anyway, pass --accept-incomplete, set the SDK's option acceptIncomplete, or send the header "%s: true"`,
		request.GetRound(), span.First, span.Last, tuvalov1.AcceptIncompleteHeader))
	detail, err := connect.NewErrorDetail(encodeIncompleteRounds(span))
	if err != nil {
		return errors.Join(refusal, err)
	}
	refusal.AddDetail(detail)
	return refusal
}
