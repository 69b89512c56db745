package replication

import (
	"context"
	"fmt"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/recovery"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
)

// NewGeneration returns a generation above previousNumber. The clock also orders it
// after earlier ones of which no reachable node knows.
func NewGeneration(previousNumber uint64) Generation {
	return Generation{Number: max(previousNumber+1, uint64(time.Now().UnixMilli())), GroupID: membership.NewRandomID()}
}

// GetGeneration returns the generation of the applied state.
func (g *Group) GetGeneration() Generation {
	return membership.GetGeneration(g.access.GetAccess().Current)
}

// IsRebuilding reports whether a rebuilt group still waits for a majority of the desired voters.
func (g *Group) IsRebuilding() bool { return g.access.GetAccess().Current.GetIsRebuilding() }

// GetReplicaSetStatus returns what this replica can see of the group's data.
func (g *Group) GetReplicaSetStatus(ctx context.Context) (ReplicaSetStatus, error) {
	return queryReplica(ctx, g, func(r *replica) ReplicaSetStatus { return r.view.ComputeReplicaSetStatus(g.access) })
}

// Rebuild makes this replica the only source of generation, whose first commands
// are commands. It changes nothing if check, which gets the current status, returns an error. See recovery.Rebuild.
func (g *Group) Rebuild(ctx context.Context, generation Generation, commands [][]byte, check func(ReplicaSetStatus) error) error {
	stored := make(chan error, 1)
	err := g.callReplica(ctx, func(r *replica) error {
		if r.core.IsReplaying() || r.ctx.Err() != nil {
			return fmt.Errorf("%w: it is restarting", ErrUnavailable)
		}
		if err := check(r.view.ComputeReplicaSetStatus(g.access)); err != nil {
			return err
		}
		r.stop(&store.RestartError{Change: func() error {
			err := g.storeRebuild(generation, commands)
			stored <- err
			return err
		}})
		return nil
	})
	if err != nil {
		return err
	}
	select {
	case err := <-stored:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (g *Group) storeRebuild(generation Generation, commands [][]byte) error {
	_, last := g.store.GetLog().GetBounds()
	lastIndex, previous, err := g.store.ReadRebuildBase(last.Index)
	maxIndex := g.witness.termStarts.FindLastUnreplacedIndex(membership.GetGeneration(previous), last)
	if g.config.RebuildsFromCommit {
		maxIndex = 0
	}
	if maxIndex < last.Index {
		lastIndex, previous, err = g.store.ReadRebuildBase(maxIndex)
	}
	if err != nil {
		return fmt.Errorf("rebuild the group: %w", err)
	}
	rebuild := recovery.Rebuild{Self: g.config.Self, Generation: generation, Format: g.config.MaxFormat, Roster: g.access.GetRoster(), Commands: commands}
	metadata, entries := rebuild.BuildRecord(g.store.GetLog().GetMetadata(), lastIndex, previous)
	return g.store.WriteRebuild(g.config.MaxFormat, metadata, entries)
}

// RestartReplica makes GetReplicaSetStatus use only statuses that the peers have built after the call.
func (g *Group) RestartReplica() {
	if r := g.getReplica(); r != nil {
		r.stop(&store.RestartError{})
	}
}
