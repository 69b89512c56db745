package registry_test

import (
	"crypto/rand"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func (n *testNode) callRegistry(kind transport.Kind, request proto.Message) (response []byte) {
	encoded, err := proto.Marshal(request)
	require.NoError(n.cluster.t, err)
	n.cluster.waitUntil("the registry answers", func() bool {
		response, err = n.runtime.Mesh.Call(n.cluster.t.Context(), n.cluster.registries[0].member.Identity, kind, encoded)
		return err == nil
	})
	return response
}

// dealBadShare returns a dealing whose share for keyper 0 is encrypted to another key.
func (n *testNode) dealBadShare(epoch network.Epoch) []byte {
	roster := n.cluster.genesis.Roster
	roster.Keypers = slices.Clone(roster.Keypers)
	// A session hashes the roster at once, but reads the encryption keys only when it deals.
	session := dkg.NewSession(n.runtime.Chain.ID, epoch, &roster)
	roster.Keypers[0].EncryptionKey = dkg.DeriveEncryptionKey([32]byte{1})
	participant, err := dkg.NewParticipant(dkg.NewBoard(session), n.keys.Identity, n.keys.DecryptionSeed, rand.Reader)
	require.NoError(n.cluster.t, err)
	step, err := participant.ComputeStep()
	require.NoError(n.cluster.t, err)
	return step.Entry
}

func TestAbsentKeyperWithABadShareIsRepairedByRestartedPeers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 7, hourRounds)
	victim, cheater, honest := c.keypers[0], c.keypers[1], c.keypers[2:]
	cheater.isPassive = true
	// With four honest keypers and a threshold of five, dealing cannot end without the cheater.
	startNodes(slices.Concat(c.registries, c.gateways, c.keypers[1:6])...)
	// Like an honest keyper, it deals again when the phase times out and the DKG restarts with a new epoch.
	var dealtEpoch uint64
	c.waitUntil("dealing has ended", func() bool {
		status := cheater.follower.GetDKGStatus()
		if status.GetPhase() == dkg.PhaseDealing.String() && status.GetEpoch() > dealtEpoch {
			post, err := proto.Marshal(&peerpb.RegistryCommand{Kind: &peerpb.RegistryCommand_BoardEntry{BoardEntry: cheater.dealBadShare(network.Epoch(status.GetEpoch()))}})
			require.NoError(t, err)
			if _, err := cheater.runtime.Mesh.Call(t.Context(), c.registries[0].member.Identity, transport.KindBoardPost, post); err == nil {
				dealtEpoch = status.GetEpoch()
			}
		}
		return status.GetPhase() == dkg.PhaseComplaints.String()
	})
	startNodes(honest[4])
	c.waitForEpochAfter(0)
	first, _ := c.gateways[0].follower.GetScheduledRange()
	entry, err := c.gateways[0].follower.GetEntry(first)
	require.NoError(t, err)

	stopNodes(honest...)
	startNodes(honest...)
	startNodes(victim)
	c.waitForShares(entry, victim)
	var board peerpb.BoardResponse
	require.NoError(t, proto.Unmarshal(cheater.callRegistry(transport.KindBoardFetch, &peerpb.BoardRequest{Epoch: uint64(entry.Assignment.Epoch)}), &board))
	counts := map[dkg.Kind]int{}
	for _, data := range board.GetEntries() {
		_, kind, err := dkg.ParseHeader(data)
		require.NoError(t, err)
		counts[kind]++
	}
	if counts[dkg.KindLateComplaint] != 1 || counts[dkg.KindRepair] != 5 {
		t.Fatalf("the board has the entries %v, expected 1 late complaint and 5 repairs", counts)
	}
}
