package bidlogtest

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
)

// InstallSnapshot replaces the replica's state, but not its history, with that of source.
func (r *Replica) InstallSnapshot(source *Replica) {
	t, batch := r.cluster.t, r.Store.NewBatch()
	visitKeys := func(state *pebble.DB, visit func(key, value []byte) error) {
		iterator, err := state.NewIter(nil)
		require.NoError(t, err)
		for iterator.First(); iterator.Valid(); iterator.Next() {
			require.NoError(t, visit(iterator.Key(), iterator.Value()))
		}
		require.NoError(t, iterator.Close())
	}
	visitKeys(r.Store, func(key, _ []byte) error { return batch.Delete(key, nil) })
	visitKeys(source.Store, func(key, value []byte) error { return batch.Set(key, value, nil) })
	require.NoError(t, batch.Commit(pebble.NoSync))
	r.appliedCount = source.appliedCount
	require.NoError(t, r.machine.Load(r.Store))
}

// Backfill repairs every missing segment from the first of peers that has each range, and completes the ID index.
func (r *Replica) Backfill(peers ...*Replica) {
	repairSegment := func(ctx context.Context, id segment.ID) error {
		return r.History.Repair(ctx, id, func(_ context.Context, offset uint64, maxBytes int) ([]byte, error) {
			for _, peer := range peers {
				if chunk, err := peer.History.ReadChunk(id, offset, maxBytes); err == nil {
					return chunk, nil
				}
			}
			return nil, errors.New("no peer has the record")
		})
	}
	// The repair of a round reads its archive segment, which may turn out to be damaged too.
	r.History.SetFetcher(repairSegment)
	for id := range r.History.GetMissing().All() {
		require.NoError(r.cluster.t, repairSegment(context.Background(), id))
	}
	r.History.SetFetcher(nil)
	require.NoError(r.cluster.t, r.History.GetIndex().IndexRounds(context.Background()))
}
