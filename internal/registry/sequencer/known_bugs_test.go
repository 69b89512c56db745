package sequencer_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
)

// One of four keypers is down, and one link is cut. Every follower still reaches a threshold.
func TestCommandIsRecordedWhileTheLeaderLacksOneKeyper(t *testing.T) {
	// An election on a busy machine ends the bug's condition, so the test cuts off each new leader too.
	const attemptCount, timeout = 10, 6 * time.Second
	f := startFixture(t)
	f.requireRecorded(f.newCreate("before", time.Hour))
	f.keypers[0].Stop()
	var err error
	for attempt := 0; attempt < attemptCount && err == nil; attempt++ {
		var leaderIndex int
		f.WaitUntil("a leader", func() bool {
			leaderIndex = slices.IndexFunc(f.registries, func(member *testNode) bool {
				return devnettest.RequireRuntimeMetric(t, member.Server.Runtime, "tuvalo_replication_is_leader") == 1
			})
			return leaderIndex >= 0
		})
		leaderAddress := f.registries[leaderIndex].PeerAddress
		f.Links.Block(func(from, to string) bool { return from == leaderAddress && to == f.keypers[1].PeerAddress })
		shortContext, cancel := context.WithTimeout(f.ctx, timeout)
		_, err = f.submit(shortContext, f.newCreate(fmt.Sprint("lot-", attempt), time.Hour))
		cancel()
	}
	knownbug.ExpectFailure(t, "the leader calls the keypers only over its own links, and keeps its leadership", func(t require.TestingT) { require.NoError(t, err) })
	require.ErrorIs(t, err, context.DeadlineExceeded)

	f.Links.Block(func(string, string) bool { return false })
	f.requireRecorded(f.newCreate("after", time.Hour))
}
