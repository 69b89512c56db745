package rebuild

import (
	"context"
	"fmt"
	"strings"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/consistency"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/repair"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/replicaadmin"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// repairedHistory is what a recovery must write to the log about the history.
type repairedHistory struct {
	lost segment.Rounds
	// attestations holds commands that repeat those of lost and salvaged rounds from the other survivors' last log entries.
	attestations [][]byte
	// unverifiedProofs holds the rounds whose proofs may get other signers.
	unverifiedProofs roundset.Set
}

// repairHistory repairs and salvages what it can. It refuses whatever it cannot verify, unless request accepts that loss.
func (r *Rebuilder) repairHistory(ctx context.Context, request *tuvalov1.RecoverGroupRequest) (repaired repairedHistory, err error) {
	findLost := r.History.FindLost
	if request.GetDiscardLostRounds() {
		findLost = r.History.FindLostOrUnreadable
	}
	if repaired.lost, err = findLost(ctx, request.GetIgnoreUnreachable()); repair.IsSourceUnreachable(err) {
		return repaired, fmt.Errorf("%w; start them, or pass --ignore-unreachable", err)
	} else if err != nil {
		return repaired, err
	}
	repaired.attestations, repaired.unverifiedProofs, err = r.fetchUnappliedAttestations(ctx, repaired.lost.Archive)
	if err != nil || request.GetDiscardLostRounds() {
		return repaired, err
	}
	return repaired, repaired.checkNoLoss()
}

func (r *repairedHistory) checkNoLoss() error {
	if rounds := r.lost.Bids.Union(r.lost.Archive); len(rounds) > 0 {
		effect := "give up their bids"
		if rounds[0].First > bidlog.LockKeyOffset {
			effect = "collect those again, which gives up no bid"
		}
		return fmt.Errorf("no reachable gateway has a whole copy of %s; %w to %s", describeSets(rounds), replicaadmin.ErrDiscardRequired, effect)
	}
	if rounds := r.unverifiedProofs; len(rounds) > 0 {
		return fmt.Errorf("the attestations may get other signers for %s; %w to mark them, which keeps their bids", describeSets(rounds), replicaadmin.ErrDiscardRequired)
	}
	return nil
}

// fetchUnappliedAttestations returns the fields attestations and unverifiedProofs of a repairedHistory.
// A survivor may have served proofs from its last entries before its restart. An uncommitted attestation is as valid.
func (r *Rebuilder) fetchUnappliedAttestations(ctx context.Context, lost roundset.Set) ([][]byte, roundset.Set, error) {
	rounds := lost.Union(r.Survivor.GetSalvagedRounds())
	if len(rounds) == 0 || !r.Follower.GetChain().IsDefaultMarket() {
		return nil, nil, nil
	}
	commands, err := r.Group.FetchUnappliedCommands(ctx)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, consistency.ReplicationTimeout)
	defer cancel()
	plan, err := r.Survivor.PlanProofRestoration(ctx, commands, rounds.Subtract(lost), func(round network.Round) (int, error) {
		fetchEntry := r.Follower.FetchEntry
		if round > bidlog.LockKeyOffset {
			fetchEntry, round = r.Locks.FetchEntry, round-bidlog.LockKeyOffset
		}
		entry, err := fetchEntry(ctx, round)
		if err != nil {
			return 0, err
		}
		return entry.Epoch.Roster.Threshold, nil
	})
	if err != nil {
		r.Logger.Warn("cannot verify the order of repeated attestations", "error", err)
	}
	return append(plan.Insertions, bidlog.SelectAttestations(commands, rounds)...), plan.UnverifiedRounds, nil
}

// PrepareSalvage implements replicaadmin.Salvager.
func (r *Rebuilder) PrepareSalvage(ctx context.Context) (replication.StateSalvage, error) {
	scheduled, err := r.fetchScheduledRange(ctx)
	return bidlog.NewLegacySalvage(scheduled.Last), err
}

// describeSets takes keys of package setkey, and those above bidlog.LockKeyOffset.
func describeSets(keys roundset.Set) string {
	var parts []string
	auctionSets := setkey.SelectAuctions(keys)
	if rounds := setkey.SelectRounds(keys); len(rounds) > 0 {
		parts = append(parts, fmt.Sprintf("%d rounds between %d and %d", rounds.Count(), rounds[0].First, rounds.GetHighest()))
	}
	if len(auctionSets) > 0 {
		parts = append(parts, fmt.Sprintf("%d bid sets of auctions, from %s on", auctionSets.Count(), setkey.Describe(auctionSets[0].First)))
	}
	if locks := keys.Intersect(roundset.New(bidlog.LockKeyOffset+1, roundset.MaxRound)); len(locks) > 0 {
		parts = append(parts, fmt.Sprintf("the proofs of the auctions with lock numbers between %d and %d",
			locks[0].First-bidlog.LockKeyOffset, locks.GetHighest()-bidlog.LockKeyOffset))
	}
	return strings.Join(parts, " and ")
}
