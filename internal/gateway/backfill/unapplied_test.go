package backfill

import (
	"context"
	"slices"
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

// loggingGroup does not know whether commands, the last entries of its peers, are committed.
type loggingGroup struct {
	Group
	commands [][]byte
}

func (g loggingGroup) FetchUnappliedCommands(context.Context) ([][]byte, error) {
	return g.commands, nil
}

// addAttestation returns the offset and the size of the new record.
func (g *testGroup) addAttestation(round network.Round, keyper network.KeyperIndex) (offset, size int) {
	offset = int(g.Leader.History.GetExtent(archiveID).Size)
	attestation := bidlog.RoundAttestation{Round: round, Attestation: network.Attestation{Keyper: keyper, Signature: network.Signature{63: 1}}}
	require.NoError(g.t, g.Leader.AddAttestations(g.t.Context(), []bidlog.RoundAttestation{attestation}))
	return offset, int(g.Leader.History.GetExtent(archiveID).Size) - offset
}

// recoverAttestations adds the newest survivor, erases a range of its archive and recovers it with commands,
// which the older survivor has not applied. It returns the attestations of round 1 before and after that.
func (g *testGroup) recoverAttestations(offset, size, threshold int, commands [][]byte) (expected, actual []network.Attestation) {
	t := g.t
	g.addMembers(1)
	older, newest := g.members[0], g.members[1]
	older.service.group = &connectedPeer{hasUnappliedEntries: true}
	newest.service.config.Mesh, newest.service.group = remoteMesh{newest}, loggingGroup{newest, commands}
	before, err := newest.ReadAttestations(1, 1)
	require.NoError(t, err)
	newest.eraseRange(archiveID, offset, size)

	_, err = newest.service.FindLostOrUnreadable(t.Context(), true)
	require.NoError(t, err)
	insertions, err := newest.EncodeInsertions(t.Context(), commands, newest.GetSalvagedRounds(), func(network.Round) (int, error) { return threshold, nil })
	require.NoError(t, err)
	for _, command := range append(insertions, bidlog.SelectAttestations(commands, newest.GetSalvagedRounds())...) { // As the recovery does.
		_, err = g.Leader.Propose(t.Context(), command)
		require.NoError(t, err)
	}
	newest.CatchUp()
	after, err := newest.ReadAttestations(1, 1)
	require.NoError(t, err)
	newest.requireBidSets()
	return before[0], after[0]
}

// The newest survivor has lost only a round's first attestation, and does not know the older one's entry of it to be committed.
func TestRepeatedAttestationPrecedesALaterOneThatWasSalvaged(t *testing.T) {
	g := newTestGroup(t, 0)
	g.addMembers(1)
	offset, size := g.addAttestation(1, 0)
	commands := g.members[0].ListUnappliedCommands()
	g.addAttestation(1, 1)
	expected, actual := g.recoverAttestations(offset, size, 1, commands)
	require.Equal(t, expected, actual)
}

// Two peers return the same entries, of which the last is intact in the archive.
func TestSalvageRestoresSeveralUnappliedRecords(t *testing.T) {
	g := newTestGroup(t, 0)
	g.addMembers(1)
	offset, _ := g.addAttestation(1, 0)
	shorterLog := g.members[0].ListUnappliedCommands()
	g.anchorRound(2)
	end, _ := g.addAttestation(1, 1)
	expected, actual := g.recoverAttestations(offset, end-offset, 1, slices.Concat(shorterLog, g.members[0].ListUnappliedCommands()))
	require.Equal(t, expected, actual)
	anchors, err := g.members[1].ReadAnchors(2, 1)
	require.NoError(t, err)
	require.NotNil(t, anchors[0])
}

// recoverFromLongerGap loses the second and third of four attestations but for keptSize bytes, and a record that nobody has.
func recoverFromLongerGap(t *testing.T, keptSize, threshold int) (expected, actual []network.Attestation) {
	g := newTestGroup(t, 0)
	g.addAttestation(1, 0)
	g.addMembers(1)
	offset, _ := g.addAttestation(1, 1)
	g.addAttestation(1, 2)
	commands := g.members[0].ListUnappliedCommands()
	g.addAttestation(2, 0)
	end, _ := g.addAttestation(1, 3)
	return g.recoverAttestations(offset+keptSize, end-offset-keptSize, threshold, commands)
}

func TestSalvageRestoresAnUnappliedRecordByItsChecksum(t *testing.T) {
	const headerSize, threshold = 8, 2
	expected, actual := recoverFromLongerGap(t, headerSize, threshold)
	require.Equal(t, expected[:threshold], actual[:threshold])
}

func TestRepeatedAttestationsPrecedeALaterOneThatMakesNoProof(t *testing.T) {
	expected, actual := recoverFromLongerGap(t, 0, 3)
	require.Equal(t, expected, actual)
}

func TestRepeatedAttestationsPrecedeALaterOneThatMakesAProof(t *testing.T) {
	expected, actual := recoverFromLongerGap(t, 0, 2)
	require.ElementsMatch(t, expected, actual)
	knownbug.ExpectFailure(t, "a later attestation that a salvage keeps takes the position of a repeated one", func(t require.TestingT) {
		require.Equal(t, expected, actual)
	})
}

// The uncommitted record has the size of the lost one.
func TestUncommittedAttestationChangesNoProof(t *testing.T) {
	deposed := newTestGroup(t, 0)
	deposed.addMembers(1)
	deposed.addAttestation(1, 0)
	for _, keptSize := range []int{0, 8} {
		g := newTestGroup(t, 0)
		g.addMembers(1)
		offset, size := g.addAttestation(2, 0)
		g.addAttestation(1, 1)
		expected, actual := g.recoverAttestations(offset+keptSize, size-keptSize, 1, deposed.members[0].ListUnappliedCommands())
		require.Len(t, actual, 2)
		require.Equal(t, expected, actual[:1])
	}
}
