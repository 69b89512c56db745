package replication

import (
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

func TestNoticeIsReplacedByAnAppendOrDueAfterTheDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		notices, start := newCommitNotices(), time.Now()
		hold := func(to, commit uint64, entries ...*raftpb.Entry) bool {
			return notices.holdNotice(&raftpb.Message{To: &to, Commit: &commit, Entries: entries})
		}
		if !hold(1, 5) || !hold(2, 5) {
			t.Fatal("an append without entries was not held")
		}
		time.Sleep(noticeDelay / 2)
		if !hold(2, 6) || hold(1, 6, &raftpb.Entry{}) {
			t.Fatal("expected only the append without entries to be held")
		}
		<-notices.noticeTimer.C
		if elapsed := time.Since(start); elapsed != noticeDelay || len(notices.heldNotices) != 1 || notices.heldNotices[2].GetCommit() != 6 {
			t.Fatalf("%v is due after %s, expected commit 6 for follower 2 after %s", notices.heldNotices, elapsed, noticeDelay)
		}
	})
}
