package replication

import (
	"slices"
	"testing"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/core"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestRemovedMemberHasNoEffectOnTheGroup(t *testing.T) {
	runCluster(t, 4, func(c *cluster) {
		c.setMembers(listMembers(0, 1, 2))
		c.WaitUntil("the removal of node 3", func() bool { return !c.getStatus(3).Voting || c.getStatus(3).Leader[1] == 0 })
		c.kill(3)
		leader := c.waitHealthy()
		c.propose(leader, 1)
		removed, term := c.network.newMesh(3), c.getStatus(leader).Term
		for _, kind := range []transport.Kind{transport.KindRaftMessage, transport.KindReplicaStatus} {
			removed.Handle(kind, func(network.Identity, []byte) {})
		}
		removed.connect()

		removed.Send(getTestIdentity(leader), transport.KindReplicaStatus, peerpb.MustMarshal(&peerpb.ReplicationStatus{RaftId: 99, FenceTerm: term + 100}))
		for kind, request := range map[transport.Kind][]byte{
			transport.KindPropose: []byte("forged"), transport.KindProposeRelayed: []byte("forged"), transport.KindReadIndex: nil,
			transport.KindSnapshotChunk: peerpb.MustMarshal(&peerpb.ReplicationSnapshotChunk{LeaderTerm: term}),
		} {
			if reply, err := removed.Call(c.t.Context(), getTestIdentity(leader), kind, request); err == nil && !slices.Equal(reply, []byte{byte(core.OutcomeNotLeader)}) {
				c.t.Errorf("%s of a removed member was accepted", kind)
			}
		}
		if list := c.checkConverged(); slices.Contains(list, "forged") || c.getStatus(leader).Term != term {
			c.t.Errorf("list is %q in term %d, expected no forged command and term %d", list, c.getStatus(leader).Term, term)
		}
	})
}

func TestMalformedSnapshotChunkDoesNotStopTheReplica(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		cursor := &peerpb.ReplicationAppliedState{Cursor: &peerpb.ReplicationSnapshotCursor{}}
		chunks := []*peerpb.ReplicationSnapshotChunk{{}, {LeaderTerm: 9, Base: &peerpb.ReplicationSnapshotCursor{}}, {LeaderTerm: 9, Message: []byte{8}}}
		for _, mutations := range [][]byte{{0}, {1}, {1, 200}, {1, 1, 'k'}, {1, 1, 'k', 2, 'v'}, {3, 1, 'k', 0}} {
			chunks = append(chunks, &peerpb.ReplicationSnapshotChunk{LeaderTerm: 9, Base: &peerpb.ReplicationSnapshotCursor{}, Applied: cursor, Mutations: mutations})
		}
		for _, chunk := range chunks {
			if _, err := c.nodes[0].mesh.Call(c.t.Context(), getTestIdentity(1), transport.KindSnapshotChunk, peerpb.MustMarshal(chunk)); err == nil {
				c.t.Errorf("chunk %v was accepted", chunk)
			}
		}
		c.checkConverged()
	})
}
