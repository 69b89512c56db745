package rebuild

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// traderWarningDuration is how long the status reports a recovery's loss of enrolments.
const traderWarningDuration = 7 * 24 * time.Hour

// planTraderChanges returns the traders whose revocation state lacks, and the commands that repeat all lost changes.
func (r *Rebuilder) planTraderChanges(state pebble.Reader, grant witness.Grant, mark bidlog.RecoveryMark) (revoked []network.Identity, commands [][]byte, _ error) {
	revisions, err := bidlog.ReadTraderRevisions(state)
	if err != nil {
		return nil, nil, err
	}
	appliedRevision, err := bidlog.ReadLatestRevision(state)
	if err != nil {
		return nil, nil, err
	}
	// A recovery that revoked every trader could name only its own survivor's, so a state from before it may have other revoked ones.
	requiredRevision := max(grant.FindRequiredRevision(revisions), grant.FindRequiredRevisionOf(bidlog.AllTradersID, revisions))
	check := bidlog.TraderLossCheck{UnixMillis: mark.UnixMillis, RequiredRevision: requiredRevision, UnloggedRevision: grant.FindUnloggedRevision(appliedRevision)}
	if check.RequiredRevision == math.MaxUint64 {
		r.Logger.Error("the registry lacks some revocations, so the recovery revokes every trader; enrol them again")
	} else if check.RequiredRevision > 0 {
		r.Logger.Error("the registry lacks some revocations, so the recovery revokes every trader, unless the last entries " +
			`of this gateway's log have them; if "tuvalo trader list" is empty, enrol the traders again`)
	}
	enrolments := convert.Map(grant.ListLostEnrolments(revisions), func(lost witness.Enrolment) bidlog.RestoredEnrolment {
		return bidlog.RestoredEnrolment{Trader: bidlog.Trader{Identity: lost.Identity, BidsPerSecond: lost.BidsPerSecond}, Revision: lost.Revision}
	})
	revoked = grant.ListLostRevocations(revisions)
	revoked = slices.DeleteFunc(revoked, func(trader network.Identity) bool { return trader == bidlog.AllTradersID })
	commands, err = bidlog.EncodeLostChanges(state, revoked, grant.GetHighestRevision(), check.RequiredRevision)
	return revoked, slices.Concat(bidlog.EncodeLostEnrolments(check, enrolments), commands), err
}

// listTraderWarnings returns nothing while the state is unreadable, which the replica reports itself.
func (r *Rebuilder) listTraderWarnings() []string {
	loss, err := r.Survivor.ReadTraderLoss()
	recoveredAt := time.UnixMilli(loss.UnixMillis).UTC()
	if err != nil || loss.UnixMillis == 0 || time.Since(recoveredAt) > traderWarningDuration {
		return nil
	}
	effect := `may have lost acknowledged enrolments; compare "tuvalo trader list" with your records`
	if loss.HasRevokedAll {
		effect = "revoked every trader, because no copy of some revocations was left; enrol the traders again, unless that is done"
	}
	return []string{fmt.Sprintf("the recovery at %s %s", recoveredAt.Format(time.RFC3339), effect)}
}
