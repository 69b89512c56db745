package bidlog_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
)

func startGeneration(t *testing.T, cluster *bidlogtest.Cluster, generation uint64) {
	loss, err := bidlog.Loss{Generation: generation, UncertainRounds: roundset.New(1, 100)}.Encode()
	require.NoError(t, err)
	_, err = cluster.Leader.Propose(t.Context(), loss)
	require.NoError(t, err)
}

// Rolled-back voters have forgotten the returning disk's last bids, and have given their sequences to another.
func TestDistrustedRecordsAreVerifiedAfterASnapshotOfTheSameGeneration(t *testing.T) {
	old, current := bidlogtest.NewCluster(t), bidlogtest.NewCluster(t)
	old.EnrollTrader("trader", 0)
	encapsulation := current.NewSealer(50).Encapsulate(current.EnrollTrader("trader", 0))
	kept := current.Seal(encapsulation, bid.NewID(), []byte("b"))
	old.Submit(current.SealMany(encapsulation, 5)...)
	current.Submit(current.SealMany(encapsulation, 1)[0], kept)
	require.NoError(t, old.Leader.History.InvalidateUnfinalizedSegments())
	old.Leader.Restart()

	returned := current.AddReplica()
	returned.History, returned.Directory = nil, old.Leader.Directory
	returned.Restart()
	returned.InstallSnapshot(current.Leader)
	require.True(t, returned.History.GetMissing().Bids.Contains(50))
	returned.Backfill(current.Leader)
	lookup, err := returned.LookupBid(t.Context(), kept.Sealed.Trader, kept.Sealed.ID)
	require.NoError(t, err)
	require.True(t, lookup.Found)
}

// The survivor is a deposed leader, whose log has another bid than the returning disk under the same sequence.
func TestReturningDiskSharesNoUnsettledRoundWithAnotherGeneration(t *testing.T) {
	for _, test := range []struct {
		acknowledgedCount int
		// isSibling gives the returning disk a generation of its own, from the same state and schedule.
		isSibling bool
	}{{1, false}, {5, false}, {1, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			old, rebuilt := bidlogtest.NewCluster(t), bidlogtest.NewCluster(t)
			old.EnrollTrader("trader", 0)
			encapsulation := rebuilt.NewSealer(50).Encapsulate(rebuilt.EnrollTrader("trader", 0))
			kept := rebuilt.Seal(encapsulation, bid.NewID(), []byte("b"))
			if test.isSibling {
				startGeneration(t, old, 1)
				startGeneration(t, rebuilt, 2)
			}
			old.Submit(rebuilt.SealMany(encapsulation, test.acknowledgedCount)...)
			old.Leader.Restart()
			rebuilt.Submit(kept)
			if !test.isSibling {
				startGeneration(t, rebuilt, 2)
			}

			returned := rebuilt.AddReplica()
			returned.History, returned.Directory = nil, old.Leader.Directory
			returned.Restart()
			returned.InstallSnapshot(rebuilt.Leader)
			returned.Backfill(rebuilt.Leader)
			require.True(t, returned.History.IsComplete())

			_, err := returned.Submit(t.Context(), []*bidlog.Submission{{Sealed: kept.Sealed, Hash: kept.Hash, Point: kept.Point}})
			require.NoError(t, err)
			hashes, err := rebuilt.Leader.ReadBidHashes(50, 0)
			require.NoError(t, err)
			require.Len(t, hashes, 1, "the repeated bid is stored once")
			names, err := returned.Directory.FS.List(returned.Directory.Join("history"))
			require.NoError(t, err)
			require.True(t, slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "superseded") }))
		})
	}
}

// The gateway checks the ID in a log that is longer than the rebuilt one, and joins that before it finds a leader.
func TestBidThatWasCheckedInAnEarlierGenerationIsStoredOnce(t *testing.T) {
	old, rebuilt := bidlogtest.NewCluster(t), bidlogtest.NewCluster(t)
	old.EnrollTrader("trader", 0)
	encapsulation := rebuilt.NewSealer(50).Encapsulate(rebuilt.EnrollTrader("trader", 0))
	old.Submit(rebuilt.SealMany(encapsulation, 5)...)
	startGeneration(t, rebuilt, 2)
	stored := rebuilt.Seal(encapsulation, bid.NewID(), nil)
	repeated := []*bidlog.Submission{{Sealed: stored.Sealed, Hash: stored.Hash, Point: stored.Point}}
	rebuilt.Submit(stored)

	returned := rebuilt.AddReplica()
	returned.InstallSnapshot(old.Leader)
	returned.Backfill(old.Leader)
	_, err := returned.ReadAdmissionStatuses(repeated)
	require.NoError(t, err)
	returned.InstallSnapshot(rebuilt.Leader)
	returned.Backfill(rebuilt.Leader)
	verdicts, err := returned.Submit(t.Context(), repeated)
	require.NoError(t, err)
	require.Equal(t, []bidlog.Verdict{bidlog.VerdictDuplicate}, verdicts)
}
