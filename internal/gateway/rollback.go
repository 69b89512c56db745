package gateway

import (
	"context"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidstore"
	"github.com/tuvalo-exchange/tuvalo/internal/node/founding"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// closedRoundInterval is the age below which a backup of all gateways passes for current.
	closedRoundInterval = 3 * time.Second
	// keyperSurveyTimeout is how long after its start a gateway closes no round while keypers are down.
	keyperSurveyTimeout = 2 * time.Second
	rollbackRetryDelay  = 50 * time.Millisecond
)

// runClosedRoundReports lets the keypers remember how far the log has come.
func (g *gateway) runClosedRoundReports(ctx context.Context) error {
	for wakeup.Sleep(ctx, closedRoundInterval) {
		if g.group.IsLeader() && g.runtime.Chain.IsDefaultMarket() {
			callContext, cancel := context.WithTimeout(ctx, keyperSurveyTimeout)
			founding.ExchangeClosedRound(
				callContext,
				g.runtime.Mesh,
				g.follower.GetChain().GetLatestRoster(),
				g.log.GetProgress().ClosedThrough,
			)
			cancel()
		}
	}
	return nil
}

// checkRollback precedes a gateway's first close. If the keypers remember a close that the log lacks, every
// disk is an old copy, and closing that round again would sign a different root as if nothing had happened.
func (g *gateway) checkRollback(ctx context.Context) {
	remembered := g.fetchRememberedRound(ctx)
	for g.markIfLost(ctx, remembered) != nil && wakeup.Sleep(ctx, rollbackRetryDelay) {
	}
	g.hasCheckedRollback.Store(ctx.Err() == nil)
}

func (g *gateway) fetchRememberedRound(ctx context.Context) (highest network.Round) {
	if !g.runtime.Chain.IsDefaultMarket() {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, keyperSurveyTimeout)
	defer cancel()
	for {
		round, hasThreshold := founding.ExchangeClosedRound(ctx, g.runtime.Mesh, g.follower.GetChain().GetLatestRoster(), 0)
		if highest = max(highest, round); hasThreshold || !wakeup.Sleep(ctx, rollbackRetryDelay) {
			return highest
		}
	}
}

func (g *gateway) markIfLost(ctx context.Context, remembered network.Round) error {
	ctx, cancel := context.WithTimeout(ctx, replicationTimeout)
	defer cancel()
	if err := g.log.WaitCurrent(ctx); err != nil {
		return err
	}
	progress := g.log.GetProgress()
	if progress.ClosedThrough >= remembered || g.log.GetIncompleteRounds().Contains(remembered) ||
		progress.Format < bidlog.SegmentFormat {
		return nil
	}
	surveyContext, cancelSurvey := context.WithTimeout(ctx, keyperSurveyTimeout)
	defer cancelSurvey()
	if _, err := g.follower.FetchFromAll(surveyContext); err != nil {
		return err
	}
	_, last := g.follower.GetScheduledRange()
	uncertain := roundset.Range{First: progress.ClosedThrough + 1, Last: max(last, remembered)}
	g.runtime.Log.Error(
		"the gateways' data is older than what they have told the keypers; marking rounds as incomplete",
		"rounds",
		uncertain.String(),
	)
	command, err := bidlog.EncodeLoss(g.newRecoveryMark(), uncertain, bidstore.Rounds{})
	if err == nil {
		_, err = g.group.Propose(ctx, command)
	}
	return err
}
