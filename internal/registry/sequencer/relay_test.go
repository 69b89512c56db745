package sequencer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
)

// One of four keypers is down, and each registry node lacks another, so no election can end the condition.
func TestCommandIsRecordedWhileTheLeaderLacksOneKeyper(t *testing.T) {
	f := startFixture(t)
	f.requireRecorded(f.newCreate("before", time.Hour))
	f.keypers[3].Stop()
	f.Links.Block(func(from, to string) bool {
		index := slices.IndexFunc(f.registries, func(member *testNode) bool { return member.PeerAddress == from })
		return index >= 0 && to == f.keypers[index].PeerAddress
	})
	f.requireRecorded(f.newCreate("same-ballot", time.Hour))

	// A new leader also reads the proposal through a relay.
	var leaderIndex int
	f.WaitUntil("a leader", func() bool {
		leaderIndex = slices.IndexFunc(f.registries, func(member *testNode) bool {
			return devnettest.RequireRuntimeMetric(t, member.Server.Runtime, "tuvalo_replication_is_leader") == 1
		})
		return leaderIndex >= 0
	})
	f.registries[leaderIndex].Stop()
	f.requireRecorded(f.newCreate("new-ballot", time.Hour))
	require.NoError(t, f.logs[1].WaitCurrent(f.ctx))
}

func TestRelayPassesOnlyCallsOfTheAuctionLogToKeypers(t *testing.T) {
	f := startFixture(t)
	callRelay := func(request []byte) error {
		_, err := f.registries[0].Server.Runtime.Mesh.Call(f.ctx, f.registries[1].Identity, transport.KindKeyperRelay, request)
		return err
	}
	encodeCall := func(target *testNode, kind transport.Kind) []byte { return append(target.Identity[:], byte(kind)) }
	wait.Until(t, func() error { return callRelay(encodeCall(f.keypers[0], transport.KindAuctionSignerStatus)) })
	require.ErrorContains(t, callRelay(encodeCall(f.registries[2], transport.KindAuctionSign)), "expected a call of the auction log to a keyper")
	require.ErrorContains(t, callRelay(encodeCall(f.keypers[0], transport.KindReleasedLock)), "expected a call of the auction log to a keyper")
	for size := range len(f.keypers[0].Identity) + 1 {
		require.ErrorContains(t, callRelay(make([]byte, size)), "expected more than 32")
	}
}
