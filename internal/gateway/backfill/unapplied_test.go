package backfill

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// remoteMesh returns the errors of a peer's handlers as the transport does.
type remoteMesh struct{ *testMember }

func (m remoteMesh) Call(ctx context.Context, to network.Identity, kind transport.Kind, request []byte) ([]byte, error) {
	response, err := m.testMember.Call(ctx, to, kind, request)
	if err != nil {
		return nil, transport.RemoteError(err.Error())
	}
	return response, nil
}

// recoveringGroup knows the last entries of its peer to be committed.
type recoveringGroup struct {
	Group
	applyEntries func()
}

func (g recoveringGroup) ApplyCommittedAtPeers(context.Context) error {
	g.applyEntries()
	return nil
}

// The newest survivor has lost its archive, and the older one has the last attestation only in its log.
func TestSalvageKeepsAnAttestationThatAnOlderSurvivorHasNotApplied(t *testing.T) {
	g := newTestGroup(t, 0)
	g.attestRound(1)
	g.addMembers(1)
	g.attestRound(2)
	g.addMembers(1)
	older, newest := g.members[0], g.members[1]
	older.service.group = &connectedPeer{hasUnappliedEntries: true}
	newest.service.config.Mesh = remoteMesh{newest}
	require.Equal(t, 2, newest.countAttestations())
	newest.rewriteSegment(archiveID, func([]byte) []byte { return nil })

	_, err := newest.service.FindLostOrUnreadable(t.Context(), false)
	require.ErrorContains(t, err, "not applied yet")
	newest.service.group = recoveringGroup{newest.service.group, older.CatchUp}
	_, err = newest.service.FindLostOrUnreadable(t.Context(), true)
	require.NoError(t, err)
	require.Equal(t, 2, newest.countAttestations())
}

// The newest survivor has lost only a round's first attestation, and does not know the older one's entry of it to be committed.
func TestRepeatedAttestationPrecedesALaterOneThatWasSalvaged(t *testing.T) {
	g := newTestGroup(t, 0)
	attestRound := func(keyper network.KeyperIndex) {
		attestation := bidlog.RoundAttestation{Round: 1, Attestation: network.Attestation{Keyper: keyper}}
		require.NoError(t, g.Leader.AddAttestations(t.Context(), []bidlog.RoundAttestation{attestation}))
	}
	g.addMembers(1)
	offset := g.Leader.History.GetExtent(archiveID).Size
	attestRound(0)
	recordSize := g.Leader.History.GetExtent(archiveID).Size - offset
	attestRound(1)
	g.addMembers(1)
	older, newest := g.members[0], g.members[1]
	older.service.group = &connectedPeer{hasUnappliedEntries: true}
	newest.service.config.Mesh = remoteMesh{newest}
	expected, err := newest.ReadAttestations(1, 1)
	require.NoError(t, err)
	newest.eraseRange(archiveID, int(offset), int(recordSize))

	_, err = newest.service.FindLostOrUnreadable(t.Context(), true)
	require.NoError(t, err)
	attestRound(0) // As the recovery does.
	newest.CatchUp()
	actual, err := newest.ReadAttestations(1, 1)
	require.NoError(t, err)
	require.ElementsMatch(t, expected[0], actual[0])
	knownbug.ExpectFailure(t, "a later attestation that a salvage keeps takes the position of a repeated one", func(t require.TestingT) {
		require.Equal(t, expected, actual)
	})
}
