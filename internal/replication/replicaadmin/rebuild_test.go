package replicaadmin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/replication"
)

// The winner of a concurrent recovery may have died, so that the emptied replica is the newest one again.
func TestCommandsOfARecoveryAreRefusedForAnotherReplica(t *testing.T) {
	generation := replication.Generation{GroupID: 1}
	prepared := replication.ReplicaSetStatus{Replica: replication.ReplicaID{Generation: generation, RaftID: 1}}
	check := (&recoveryService{}).newClaimedCheck(prepared, false)
	require.NoError(t, check(replication.ReplicaSetStatus{Replica: prepared.Replica, IsNewest: true, HasDesiredMajority: true}))
	for _, replica := range []replication.ReplicaID{
		{RaftID: 2}, {Generation: generation, RaftID: 2}, {Generation: replication.Generation{Number: 1, GroupID: 2}, RaftID: 1},
	} {
		require.ErrorIs(t, check(replication.ReplicaSetStatus{Replica: replica, IsNewest: true, HasDesiredMajority: true}), errReplicaReplaced)
	}
}
