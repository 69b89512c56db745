package witness

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// noticeTimeout is how long a gateway waits for the leader's next notice before it confirms by itself.
// It exceeds a round trip between any two regions, and leaves most of keyperTimeout in package consistency.
const noticeTimeout = 300 * time.Millisecond

// noticeTable holds the newest confirmations that the leader has shared. It is safe for concurrent use.
type noticeTable struct {
	mutex  sync.Mutex
	sender network.Identity
	// completed is the entry of the newest complete notice, and reserved has that notice's rounds.
	completed replication.Checkpoint
	reserved  roundset.Set
	// copied is the entry of the newest notice of either kind, and closedRound that notice's round.
	copied      replication.Checkpoint
	closedRound network.Round
	// areReceiptsStalled and areClosesStalled are set while no notice of that kind has followed a timeout or a disconnection.
	areReceiptsStalled, areClosesStalled bool
	completedChanged, closedChanged      wakeup.Broadcast
}

// isOneTerm reports whether two entries are of one leader's log, so that the later one stands for the earlier one.
func isOneTerm(a, b replication.Checkpoint) bool {
	return a.Generation == b.Generation && a.Committed.Term == b.Committed.Term
}

func (t *noticeTable) addNotice(sender network.Identity, notice *peerpb.ConfirmationNotice) {
	entry := replication.Checkpoint{
		Generation: replication.Generation{Number: notice.GetNumber(), GroupID: notice.GetGroupId()},
		Committed:  raftlog.Position{Term: notice.GetTerm(), Index: notice.GetIndex()},
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if closedRound := network.Round(notice.GetClosedRound()); entry.Compare(t.copied) >= 0 {
		if closedRound != t.closedRound || !isOneTerm(entry, t.copied) {
			t.closedChanged.Notify()
		}
		t.sender, t.copied, t.closedRound, t.areClosesStalled = sender, entry, closedRound, false
	}
	if notice.GetIsComplete() && entry.Compare(t.completed) >= 0 {
		t.completed, t.reserved, t.areReceiptsStalled = entry, decodeRounds(notice.GetReservedRounds()), false
		t.completedChanged.Notify()
	}
}

// handleDisconnect ends the waits for a leader that has crashed.
func (t *noticeTable) handleDisconnect(peer network.Identity) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if peer == t.sender {
		t.areReceiptsStalled, t.areClosesStalled = true, true
		t.completedChanged.Notify()
		t.closedChanged.Notify()
	}
}

// waitConfirmed reports whether both witnesses have confirmed entry, and the confirming keypers hold the reservations of rounds.
// It returns false at once if no such notice is to be expected.
func (t *noticeTable) waitConfirmed(ctx context.Context, entry replication.Checkpoint, rounds []network.Round) bool {
	return t.waitCovered(ctx, &t.completedChanged, &t.areReceiptsStalled, func() (isApplicable, isReached bool) {
		isReserved := !slices.ContainsFunc(rounds, func(round network.Round) bool { return !t.reserved.Contains(round) })
		return isReserved && isOneTerm(t.completed, entry), t.completed.Committed.Index >= entry.Committed.Index
	})
}

// waitClosed is waitConfirmed for the keypers alone, and for the close of round in the log that has entry.
func (t *noticeTable) waitClosed(ctx context.Context, entry replication.Checkpoint, round network.Round) bool {
	return t.waitCovered(ctx, &t.closedChanged, &t.areClosesStalled, func() (isApplicable, isReached bool) {
		return isOneTerm(t.copied, entry), t.closedRound >= round
	})
}

// coversEntry reports whether the keypers have confirmed entry.
func (t *noticeTable) coversEntry(entry replication.Checkpoint) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return isOneTerm(t.copied, entry) && t.copied.Committed.Index >= entry.Committed.Index
}

// waitCovered calls compare with the mutex, which also guards isStalled.
func (t *noticeTable) waitCovered(ctx context.Context, changes *wakeup.Broadcast, isStalled *bool, compare func() (isApplicable, isReached bool)) bool {
	for hasTimedOut := false; ; {
		t.mutex.Lock()
		isApplicable, isReached := compare()
		*isStalled = *isStalled || hasTimedOut
		isDecided, changed := !isApplicable || isReached || *isStalled, changes.GetChannel()
		t.mutex.Unlock()
		if isDecided {
			return isApplicable && isReached
		}
		select {
		case <-changed:
		case <-time.After(noticeTimeout):
			hasTimedOut = true
		case <-ctx.Done():
			return false
		}
	}
}
