package bidlog_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"os/exec"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidtree"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir/datadirtest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/mutationtest"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

var seedCount = flag.Uint64("seeds", 6, "number of seeds of the random fault tests")

// forgeBid returns a copy of template with another round, ID and nonce. Its signature is wrong, which the log does not check.
func forgeBid(template *bidlog.Submission, round network.Round, id bid.ID, nonce uint64) *bidlog.Submission {
	const roundOffset, idOffset, nonceOffset = 1, 49, 113
	data := slices.Clone(template.Sealed.Bytes())
	binary.BigEndian.PutUint64(data[roundOffset:], uint64(round))
	copy(data[idOffset:], id[:])
	binary.BigEndian.PutUint64(data[nonceOffset:], nonce)
	sealed, err := bid.Parse(data)
	if err != nil {
		panic(err)
	}
	return &bidlog.Submission{Sealed: sealed, Hash: sealed.ComputeHash(), Point: template.Point}
}

// replaceDisk starts replica with the history on fileSystem and the state of source, without closing its old history.
func replaceDisk(t *testing.T, replica *bidlogtest.Replica, fileSystem vfs.FS, source *bidlogtest.Replica) {
	replica.InstallSnapshot(source)
	replica.History, replica.Directory = nil, datadirtest.Open(t, fileSystem)
	replica.Restart()
}

// flipBit damages a random file of the history.
func (m *model) flipBit(replica *bidlogtest.Replica) {
	var paths []string
	for _, subdirectory := range []string{"history/bids", "history/archive", "history/ids", "history/pack-indexes"} {
		names, err := replica.Directory.ListFiles(subdirectory)
		require.NoError(m.t, err)
		if len(names) > 0 {
			paths = append(paths, replica.Directory.Join(subdirectory, names[m.random.IntN(len(names))]))
		}
	}
	if len(paths) > 0 {
		require.NoError(m.t, faultfs.FlipBit(replica.Directory.FS, paths[m.random.IntN(len(paths))], m.random.Int64()))
	}
}

// runWithEachLayout runs test once with a file for each round, and once with packs from some step on.
func runWithEachLayout(t *testing.T, test func(t *testing.T, directoryFormat uint32)) {
	for _, format := range []uint32{bidlog.SegmentFormat, segment.PackFormat} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) { test(t, format) })
	}
}

func TestReplicaAnswersLikeTheModelUnderRandomFaults(t *testing.T) {
	runWithEachLayout(t, testRandomFaults)
}

func testRandomFaults(t *testing.T, directoryFormat uint32) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			m, disk := newModel(t, seed), faultfs.NewCrashFS(seed)
			// flushed has the state that the replica would have after a power loss, and lagging any older state.
			replica, flushed, lagging := m.AddReplica(), m.AddReplica(), m.AddReplica()
			replaceDisk(t, replica, disk, flushed)
			activationStep := m.random.IntN(200)
			for step := range 400 {
				if m.commitCommand(); step == activationStep {
					m.Activate()
				}
				if step >= activationStep+int(seed%3)*40 {
					require.NoError(t, replica.Directory.RequireFormat(directoryFormat))
				}
				switch m.random.IntN(40) {
				case 0, 1, 2, 3:
					replica.CatchUp()
				case 4, 5:
					require.NoError(t, replica.History.Sync())
					flushed.InstallSnapshot(replica)
					require.NoError(t, replica.History.RemoveExpired(t.Context()))
				case 6:
					disk = disk.LosePower()
					replaceDisk(t, replica, disk, flushed)
				case 7:
					replica.Restart()
				case 8, 9:
					replica.InstallSnapshot(m.Leader)
				case 10:
					replica.InstallSnapshot(lagging)
					lagging.CatchUp()
				case 11, 12, 13:
					replica.Backfill(m.Leader)
				case 14:
					if step%4 == 0 {
						disk = faultfs.NewCrashFS(seed)
						replaceDisk(t, replica, disk, m.Leader)
					} else {
						m.flipBit(replica)
					}
				case 15, 16:
					replica.CatchUp()
					m.checkReplica(replica, true)
				case 17:
					// A lagging replica's findings go into later commands.
					_, err := lagging.ReadAdmissionStatuses(m.submitted)
					require.NoError(t, err)
				}
			}
			require.Positive(t, m.Leader.GetProgress().ExpiredThrough)
			m.checkReplica(m.Leader, false)
			// Reads find the latent damage. One in an archive segment can hide another in a round.
			for range 4 {
				replica.CatchUp()
				m.checkReplica(replica, true)
				replica.Restart()
				replica.Backfill(m.Leader)
			}
			m.checkReplica(replica, false)
			require.Equal(t, dumpState(t, m.Leader), dumpState(t, replica), "diverged_state")
		})
	}
}

// The workload covers the legacy format, the activation, the migration, new rounds and expiry.
// The recovered replica gets no help from a peer: it has its disk, its flushed state and the log.
func TestPowerLossAtEveryWriteLosesNothing(t *testing.T) { runWithEachLayout(t, testPowerLosses) }

func testPowerLosses(t *testing.T, directoryFormat uint32) {
	for seed := range (*seedCount + 5) / 6 {
		m := newModel(t, seed)
		type crash struct {
			disk    vfs.FS
			flushed *bidlogtest.Replica
		}
		var crashes []crash
		replica, flushed := m.AddReplica(), m.AddReplica()
		faultfs.LosePowerAtEveryWrite(seed, func(fileSystem vfs.FS) {
			replaceDisk(t, replica, fileSystem, flushed)
			for step := range 130 {
				if m.commitCommand(); step == 30 {
					m.Activate()
				} else if step == 55 {
					require.NoError(t, replica.Directory.RequireFormat(directoryFormat))
				}
				if replica.CatchUp(); step%25 == 24 {
					require.NoError(t, replica.History.Sync())
					next := m.AddReplica()
					next.InstallSnapshot(replica)
					flushed = next
				}
				if step%40 == 39 {
					replica.Restart() // This flushes the ID index.
					require.NoError(t, replica.History.Sync())
				}
				require.NoError(t, replica.History.RemoveExpired(t.Context()))
			}
		}, func(recovered vfs.FS) { crashes = append(crashes, crash{recovered, flushed}) })

		t.Logf("%d power losses; progress %+v", len(crashes), m.Leader.GetProgress())
		for i, crashed := range crashes {
			if i%16 == 0 {
				replica = m.AddReplica() // The old versions of its keys slow a reused state down.
			}
			replaceDisk(t, replica, crashed.disk, crashed.flushed)
			require.True(t, replica.History.GetMissing().IsEmpty(), "lost_segment: %v", replica.History.GetMissing())
			view, err := bidlog.ReadView(replica.Store)
			require.NoError(t, err)
			damage, err := segment.Verify(segment.Config{Directory: replica.Directory}, view)
			require.NoError(t, err)
			require.Empty(t, damage, "lost_segment")
			replica.CatchUp()
			replica.Backfill()
			m.checkReplica(replica, false)
		}
	}
}

func TestDamagedIDIndexIsRebuiltToMatchTheModel(t *testing.T) {
	m := newModel(t, 1)
	m.Activate()
	for len(m.owners) == 0 {
		m.submitBids()
	}
	m.Leader.Restart()
	directory := m.Leader.Directory
	names, err := directory.ListFiles("history/ids")
	require.NoError(t, err)
	require.NoError(t, faultfs.FlipBit(directory.FS, directory.Join("history/ids", names[0]), 20))
	m.Leader.Restart() // FlipBit has replaced the file that the index had open.
	for id, owner := range m.owners {
		_, err = m.Leader.LookupBid(t.Context(), owner.Sealed.Trader, id)
	}
	require.ErrorIs(t, err, segment.ErrIncomplete)
	m.Leader.Restart()
	m.Leader.Backfill()
	m.checkReplica(m.Leader, false)
}

func TestReplicaThatWasAheadOfARebuildMatchesTheModel(t *testing.T) {
	// The same seed gives both groups the same commands until the rebuild.
	old, rebuilt := newModel(t, 1), newModel(t, 1)
	rebuilt.template = old.template
	for _, m := range []*model{old, rebuilt} {
		m.Activate()
		for range 60 {
			m.commitCommand()
		}
	}
	for index := range uint64(20) {
		old.Submit(forgeBid(old.template, old.closed+1+network.Round(index%8), bid.NewID(), index))
	}
	old.Leader.Restart()
	loss, err := bidlog.Loss{Generation: 1, UncertainRounds: roundset.New(old.closed+1, old.closed+100)}.Encode()
	require.NoError(t, err)
	_, err = rebuilt.Leader.Propose(t.Context(), loss)
	require.NoError(t, err)
	for range 4 {
		rebuilt.submitBids()
	}

	returned := rebuilt.AddReplica()
	returned.History, returned.Directory = nil, old.Leader.Directory
	returned.Restart()
	returned.InstallSnapshot(rebuilt.Leader)
	rebuilt.checkReplica(returned, true)
	returned.Backfill(rebuilt.Leader)
	rebuilt.checkReplica(returned, false)
	names, err := returned.Directory.ListFiles("history")
	require.NoError(t, err)
	require.Contains(t, names[len(names)-1], "superseded-")
	kept, err := returned.Directory.ListFiles("history/" + names[len(names)-1])
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(kept), 8)
}

func TestMigrationLeavesAStateThatDoesNotGrow(t *testing.T) {
	m := newModel(t, 1)
	for range 150 {
		m.commitCommand()
	}
	large := m.closed + 1
	for index := range 700 { // This round takes several commands.
		stored := forgeBid(m.template, large, bid.NewID(), uint64(index))
		m.rounds[large], m.owners[stored.Sealed.ID] = append(m.rounds[large], stored), stored
		require.Equal(t, []bidlog.Verdict{bidlog.VerdictStored}, m.Submit(stored))
	}
	m.Activate()
	trees := bidtree.NewCache(m.Leader.Log)
	var keyCounts []int
	for range 60 {
		m.submitBids()
		m.attestRound()
		m.closed++
		m.CloseRounds(m.closed, m.closed-1)
		_, err := trees.MigrateNext(t.Context(), true)
		require.NoError(t, err)
		_, err = trees.SettleNext(t.Context())
		require.NoError(t, err)
		keyCount := 0
		for key := range dumpState(t, m.Leader) {
			if slices.Contains([]byte("ihbrao"), key[0]) {
				keyCount++
			}
		}
		keyCounts = append(keyCounts, keyCount)
	}
	m.checkReplica(m.Leader, false)
	require.False(t, m.Leader.GetProgress().IsMigrating())
	require.Equal(t, keyCounts[20], keyCounts[59])
	for key := range dumpState(t, m.Leader) {
		require.NotContains(t, "ihbra", key[:1])
	}
}

func TestLegacyRoundsExpireWhileTheDiskIsTooFullToMigrate(t *testing.T) {
	cluster := bidlogtest.NewLegacyCluster(t)
	bids := cluster.SealMany(cluster.NewSealer(5).Encapsulate(cluster.EnrollTrader("trader", 0)), 300)
	cluster.Submit(bids...)
	cluster.CloseRounds(5, 5)
	cluster.Activate()
	require.NoError(t, cluster.Leader.Migrate(t.Context(), true)) // It copies a part of the round.
	expected, err := bidtree.NewCache(cluster.Leader.Log).WaitRoot(t.Context(), 5)
	require.NoError(t, err)
	cluster.CloseRounds(50, 50)
	expireAll(t, cluster, 10)
	requireNoBids(t, cluster)
	require.EqualValues(t, 50, cluster.Leader.GetProgress().SettledThrough)
	kept, err := bidtree.NewCache(cluster.Leader.Log).WaitRoot(t.Context(), 5)
	require.NoError(t, err)
	require.Equal(t, expected, kept)
}

func TestFirstAnchorIsKeptForGood(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	first := proof.Anchor{BidSet: proof.ComputeBidSet(5, nil), Signatures: make([]network.Vote, 1)}
	second := proof.Anchor{BidSet: proof.BidSet{Round: 5}, Signatures: first.Signatures}
	require.NoError(t, cluster.Leader.StoreAnchors(t.Context(), []proof.Anchor{first, second}))
	cluster.CloseRounds(5, 5)
	cluster.CloseRounds(50, 50)
	expireAll(t, cluster, 10)
	wiped := cluster.AddReplica()
	wiped.InstallSnapshot(cluster.Leader)
	_, err := wiped.ReadAnchors(4, 2)
	require.ErrorIs(t, err, segment.ErrIncomplete)
	wiped.Backfill(cluster.Leader)
	anchors, err := wiped.ReadAnchors(4, 2)
	require.NoError(t, err)
	require.Equal(t, []*proof.Anchor{nil, &first}, anchors)
}

func TestMutationEditsApply(t *testing.T) { mutationtest.RequireEditsApply(t, "..") }

func TestMutationsAreFound(t *testing.T) {
	mutationtest.Run(t, "..", []string{"test", "-c"}, func(t *testing.T, binary, check string) {
		output, err := exec.CommandContext(t.Context(), binary, "-test.run", "Model|PowerLoss|Migration", "-test.failfast").Output()
		require.Error(t, err)
		require.Regexp(t, check, string(output))
	})
}
