package releasedriver

import (
	"context"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node/releaserelay"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// A gateway asks the registry for the next round once it has waited for it during a whole unfinishedRoundInterval.
	// That is above the time of a release across regions, so a healthy network sends no such request.
	unfinishedRoundInterval = 300 * time.Millisecond
	// holeInterval is longer, because a release that every node has lost is asked for indefinitely.
	holeInterval = time.Second
)

func (r *Releaser) getRelay() releaserelay.Fetcher {
	return releaserelay.Fetcher{Mesh: r.config.Mesh, Peers: r.follower, Series: r.series}
}

// registerRelay makes a gateway fetch through the registry what its own peers do not deliver.
func (r *Releaser) registerRelay() {
	r.config.Go("relay of unfinished rounds", func(ctx context.Context) error {
		r.runRelay(ctx, unfinishedRoundInterval, r.GetFirstUnfinished)
		return nil
	})
	r.config.Go("relay of old rounds", func(ctx context.Context) error {
		r.runRelay(ctx, holeInterval, r.selectOldRound)
		return nil
	})
}

// GetFirstUnfinished returns the first triggered round that the node lacks and that later rounds wait for, or 0.
func (r *Releaser) GetFirstUnfinished() network.Round {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if rounds := r.machine.GetUnfinished(); len(rounds) > 0 {
		return rounds[0].First
	}
	return 0
}

// selectOldRound returns the start of the newest batch that range sync has no source for, or 0.
func (r *Releaser) selectOldRound() network.Round {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if holes := r.machine.FindUnadvertisedHoles(); len(holes) > 0 && r.store.countUnsaved() <= syncPauseRecords {
		newest := holes[len(holes)-1]
		return newest.Last + 1 - network.Round(min(newest.Count(), releaserelay.BatchSize))
	}
	return 0
}

// runRelay fetches the releases from selectRound on whenever that has not changed for interval, and continues
// while it gets some. selectRound returns 0 for no round.
func (r *Releaser) runRelay(ctx context.Context, interval time.Duration, selectRound func() network.Round) {
	var previous network.Round
	for hasAdvanced := false; hasAdvanced || wakeup.Sleep(ctx, interval); {
		first := selectRound()
		var releases []network.Release
		// After a success the round must have changed, and after a wait it must not have.
		if first != 0 && hasAdvanced == (first != previous) {
			releases = r.getRelay().FetchFromRegistry(ctx, first)
		}
		if previous, hasAdvanced = first, len(releases) > 0; hasAdvanced {
			r.addVerifiedReleases(releases)
		}
	}
}

// SupplyReleases verifies and serves the releases of consecutive rounds that a client has obtained elsewhere.
func (r *Releaser) SupplyReleases(ctx context.Context, releases []network.Release) error {
	held := r.view.Load().held
	if !slices.ContainsFunc(releases, func(release network.Release) bool { return !held.Contains(release.Round) }) {
		return nil
	}
	if err := r.getRelay().VerifyReleases(ctx, releases); err != nil {
		return err
	}
	r.addVerifiedReleases(releases)
	return nil
}

func (r *Releaser) addVerifiedReleases(releases []network.Release) {
	r.update(func(time.Time) { r.machine.HandleVerifiedReleases(releases) })
}
