package quorum

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// registryTopology has one registry node.
type registryTopology struct {
	*testNetwork
	registry network.Identity
}

func (t registryTopology) IsMember(group Group, identity network.Identity) bool {
	return group == RegistryGroup && identity == t.registry || t.testNetwork.IsMember(group, identity)
}

func TestKeyperStoresOnlyAGenuineEntryThatARegistryNodeRelays(t *testing.T) {
	runNetwork(t, 1, 1, func(n *testNetwork) {
		writer, relay, store := n.newMember(), n.newMember(), n.keypers[0].store
		registry := network.GetIdentity(relay.client.key)
		signed, err := writer.SignEntry(&bitSet{Value: 1})
		require.NoError(n.t, err)
		require.ErrorContains(n.t, relay.RelayEntry(n.t.Context(), signed), "not the entry's signer")

		store.client.topology = registryTopology{n, registry}
		forged := proto.CloneOf(signed)
		forged.Version.Sequence++
		require.ErrorContains(n.t, store.checkRequest(registry, &peerpb.QuorumRequest{Entry: forged}), "not the entry's signer")
		require.NoError(n.t, relay.RelayEntry(n.t.Context(), signed))
		n.restartKeypers(n.keypers, losePower)
		n.requireBits(1)
	})
}

func TestConnectedKeyperThatPredatesRelaysCountsAsAHolder(t *testing.T) {
	runNetwork(t, 4, 3, func(n *testNetwork) {
		// No keyper knows relay as a registry node, so each refuses the entry as one of wire level 5 does.
		relay := n.newMember()
		signed, err := n.newMember().SignEntry(&bitSet{Value: 1})
		require.NoError(n.t, err)
		n.wireLevels.Store(network.GetIdentity(n.keypers[0].key), 5)
		require.ErrorIs(n.t, relay.RelayEntry(n.t.Context(), signed), ErrNoQuorum)
		n.wireLevels.Store(network.GetIdentity(n.keypers[1].key), 5)
		require.NoError(n.t, relay.RelayEntry(n.t.Context(), signed))
		n.disconnectKeypers(n.keypers[:1])
		require.ErrorIs(n.t, relay.RelayEntry(n.t.Context(), signed), ErrNoQuorum)
	})
}
