package backfill

import (
	"context"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidstore"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The invariants are tested together with Raft, in replication.TestHistoryUnderRandomFaults.

func TestBackfillPausesAroundEachTrigger(t *testing.T) {
	genesis := networktest.New(t, networktest.Options{}).Chain.Genesis
	percent := genesis.GetPeriod() / 100
	for offset, expected := range map[time.Duration]time.Duration{-5: 0, -4: 12, 0: 8, 7: 1, 8: 0, 50: 0} {
		require.Equal(t, expected*percent, computePause(genesis, genesis.GetTriggerTime(9).Add(offset*percent)),
			"offset %d%%", offset)
	}
	require.Zero(t, computePause(genesis, genesis.GetTriggerTime(1).Add(-time.Hour)))
}

func TestNewestRoundsComeFirst(t *testing.T) {
	missing := bidstore.Rounds{Bids: roundset.New(1024, 1026), Archive: roundset.New(1, 2048)}
	require.Equal(t, []bidstore.SegmentID{
		bidstore.GetArchiveID(1025), bidstore.GetBidsID(1026), bidstore.GetBidsID(1025), bidstore.GetArchiveID(1), bidstore.GetBidsID(1024),
	}, slices.Collect(orderByRound(missing)))
}

func TestCallsGoToTheLeastBusySourceThatWorks(t *testing.T) {
	var table sourceTable
	near, far := network.Identity{1}, network.Identity{2}
	requireChoice := func(expected network.Identity, expectedSize uint32) {
		chosen, size := table.acquire([]network.Identity{near, far})
		require.Equal(t, expected, chosen)
		require.Equal(t, expectedSize, size)
	}
	requireChoice(near, minChunkSize)
	requireChoice(far, minChunkSize)
	table.release(far, true, time.Second/16)
	requireChoice(far, minChunkSize+1<<20)
	table.release(near, false, 0)
	requireChoice(far, minChunkSize+1<<20)
}

// unreachablePeer is the group and the mesh of a gateway whose only peer does not answer.
type unreachablePeer struct {
	replication.Mesh
	*bidlogtest.Replica
}

func (unreachablePeer) ListReplicas() []network.Identity   { return []network.Identity{{}, {1}} }
func (unreachablePeer) CheckMember(network.Identity) error { return nil }
func (unreachablePeer) Call(context.Context, network.Identity, transport.Kind, []byte) ([]byte, error) {
	return nil, transport.ErrConnectionLost
}

func TestFailedCallDoesNotShowThatARoundIsLost(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	cluster.Submit(cluster.SealMany(cluster.NewSealer(5).Encapsulate(cluster.EnrollTrader("trader", 0)), 1)...)
	peer := unreachablePeer{Replica: cluster.AddReplica()}
	peer.InstallSnapshot(cluster.Leader)
	service := New(Config{Store: peer.History, Mesh: peer})
	service.group = peer

	_, err := service.FindLost(t.Context(), false)
	require.ErrorContains(t, err, "may have an intact copy")
	lost, err := service.FindLost(t.Context(), true)
	require.NoError(t, err)
	require.Equal(t, roundset.New(5, 5), lost.Bids)
}

func FuzzServeChunk(f *testing.F) {
	cluster := bidlogtest.NewCluster(f)
	cluster.Submit(cluster.SealMany(cluster.NewSealer(5).Encapsulate(cluster.EnrollTrader("trader", 0)), 3)...)
	service := New(Config{Store: cluster.Leader.History})
	request, err := binary.Append(nil, binary.BigEndian, chunkRequest{bidstore.GetBidsID(5), 0, 1 << 20})
	require.NoError(f, err)
	segment, err := service.serveChunk(request)
	require.NoError(f, err)
	require.NotEmpty(f, segment)
	f.Add(request)
	f.Add(request[1:])
	f.Fuzz(func(t *testing.T, request []byte) {
		chunk, _ := service.serveChunk(request) // Most requests are invalid.
		require.Contains(t, string(segment), string(chunk))
	})
}
