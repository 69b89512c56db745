package auctionlog

import (
	"context"
	"fmt"
	"slices"
	"time"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// committeeInterval is how late a release ends the need for its committee.
const committeeInterval = time.Second

// KeepCommittees passes keep the last roster of each replaced committee that the auctions still need, whenever those change.
// The erasure of hourly keys does not wait for them for good. getReleased returns the lock through which the node needs no keyper.
// It may be called only during setup.
func (l *Log) KeepCommittees(getReleased func() auction.LockNumber, keep func([]*network.Roster)) {
	l.getReleased = getReleased
	changes := l.Subscribe()
	l.host.Go("auction committees", func(ctx context.Context) error {
		var kept []*network.Roster
		for isRunning := l.WaitReplayed(ctx) == nil; isRunning; isRunning = wakeup.Wait(ctx, changes, committeeInterval) {
			if needed := l.listKeptCommittees(kept); !slices.Equal(needed, kept) {
				kept = needed
				keep(kept)
			}
		}
		return nil
	})
}

// listKeptCommittees returns the replaced committees to keep as peers. kept is its previous result, or nil after a start.
func (l *Log) listKeptCommittees(kept []*network.Roster) []*network.Roster {
	sharings := l.readSharings()
	// A node that lacks old releases must not admit all their retired committees again. The last one's locks may still await their opening.
	sharings.Needed = slices.DeleteFunc(sharings.Needed, func(sharing auction.NeededSharing) bool {
		return sharing.LastLock != sharings.LastEarlierLock &&
			!slices.ContainsFunc(kept, func(roster *network.Roster) bool { return auction.HasSameKeypers(roster, sharing.Roster) })
	})
	return l.listReplacedCommittees(sharings)
}

func (l *Log) readSharings() (sharings *auction.Sharings) {
	released := l.getReleased()
	l.View(func(state *auction.State) { sharings = state.GetSharings(released) })
	return sharings
}

// listReplacedCommittees returns the last roster of each needed committee that the latest roster has replaced.
func (l *Log) listReplacedCommittees(sharings *auction.Sharings) (rosters []*network.Roster) {
	chain := l.follower.GetChain()
	for _, committee := range sharings.ListCommittees() {
		if auction.HasSameKeypers(committee, chain.GetLatestRoster()) {
			continue
		}
		if last, err := chain.GetRoster(auction.FindLastVersion(chain, committee)); err == nil && !slices.Contains(rosters, last) {
			rosters = append(rosters, last)
		}
	}
	return rosters
}

// FindUnreachableCommittee returns a replaced committee that the auctions need and of which fewer than a threshold are connected, or nil.
func (l *Log) FindUnreachableCommittee() *network.Roster {
	for _, roster := range l.listReplacedCommittees(l.readSharings()) {
		connected := slices.DeleteFunc(slices.Clone(roster.Keypers), func(member network.Member) bool {
			return member.Identity != l.host.Self && !l.host.Mesh.IsConnected(member.Identity)
		})
		if len(connected) < roster.Threshold {
			return roster
		}
	}
	return nil
}

// NeedsTakeover reports whether a needed committee is unreachable, or substitute votes have begun a takeover. The committee's return does not undo those.
func (l *Log) NeedsTakeover() bool {
	return l.FindUnreachableCommittee() != nil || l.readSharings().HasUnfinishedTakeover(l.follower.GetChain().GetLatestRoster())
}

// WarnOfUnreachableCommittee adds the result of FindUnreachableCommittee to status.
func (l *Log) WarnOfUnreachableCommittee(status *tuvalov1.NodeStatus) {
	if roster := l.FindUnreachableCommittee(); roster != nil {
		status.Warnings = append(status.Warnings, fmt.Sprintf("auctions need %d keypers of the replaced roster version %d, but fewer are connected; "+
			`start them, or see "Lost auction keys" in the recovery guide if their key directories are lost`, roster.Threshold, roster.Version))
	}
}

// AdoptTakeover makes Survey read the keypers of takeover in place of the log's committee, for as long as GetTakeover returns it.
// It refuses one by an earlier roster of the same keypers, which could precede the log's next sharing.
func (l *Log) AdoptTakeover(takeover *auction.Takeover) error {
	chain := l.follower.GetChain()
	latestVersion := chain.GetLatestRoster().Version
	if _, err := takeover.Verify(chain, latestVersion, latestVersion); err != nil {
		return err
	}
	l.takeover.Store(takeover)
	return nil
}

// GetTakeover returns the adopted takeover with its roster, while that is the latest and the log does not have it. Otherwise it returns nil.
func (l *Log) GetTakeover() (*auction.Takeover, *network.Roster) {
	takeover, latest := l.takeover.Load(), l.follower.GetChain().GetLatestRoster()
	if takeover == nil || takeover.RosterVersion != latest.Version {
		return nil, nil
	}
	var isNeeded bool
	if l.View(func(state *auction.State) { isNeeded = state.NeedsOtherKeypers(latest) }); !isNeeded {
		return nil, nil
	}
	return takeover, latest
}
