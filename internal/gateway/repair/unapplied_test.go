package repair

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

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
	return g.addBatchAttestation(round, keyper, "")
}

func (g *testGroup) addBatchAttestation(round network.Round, keyper network.KeyperIndex, batch network.BatchWitness) (offset, size int) {
	offset = int(g.Leader.History.GetExtent(archiveID).Size)
	attestation := bidlog.RoundAttestation{Round: round, Attestation: network.Attestation{Keyper: keyper, Signature: network.Signature{63: 1}, Batch: batch}}
	require.NoError(g.t, g.Leader.AddAttestations(g.t.Context(), []bidlog.RoundAttestation{attestation}))
	return offset, int(g.Leader.History.GetExtent(archiveID).Size) - offset
}

// recoverAttestations adds the newest survivor, erases a range of its archive and recovers it with commands,
// which the older survivor has not applied. It returns the attestations of round 1 before and after that,
// and whether the recovery must mark that round.
func (g *testGroup) recoverAttestations(offset, size, threshold int, commands [][]byte) (expected, actual []network.Attestation, isMarked bool) {
	expected, actual, marked := g.recoverRounds(offset, size, threshold, commands)
	return expected, actual, marked.Contains(1)
}

// recoverRounds is recoverAttestations, but returns all rounds that the recovery must mark.
func (g *testGroup) recoverRounds(offset, size, threshold int, commands [][]byte) (expected, actual []network.Attestation, marked roundset.Set) {
	t := g.t
	g.addMembers(1)
	older, newest := g.members[0], g.members[1]
	older.service.group = &connectedPeer{hasUnappliedEntries: true}
	newest.service.group = loggingGroup{newest, commands}
	before, err := newest.ReadAttestations(1, 1)
	require.NoError(t, err)
	newest.eraseRange(archiveID, offset, size)

	_, err = newest.service.FindLostOrUnreadable(t.Context(), true)
	require.NoError(t, err)
	plan, err := newest.PlanProofRestoration(t.Context(), commands, newest.GetSalvagedRounds(), func(network.Round) (int, error) { return threshold, nil })
	require.NoError(t, err)
	for _, command := range append(plan.Insertions, bidlog.SelectAttestations(commands, newest.GetSalvagedRounds())...) { // As the recovery does.
		_, err = g.Leader.Propose(t.Context(), command)
		require.NoError(t, err)
	}
	newest.CatchUp()
	after, err := newest.ReadAttestations(1, 1)
	require.NoError(t, err)
	newest.requireBidSets()
	return before[0], after[0], plan.UnverifiedRounds
}

// The newest survivor has lost only a round's first attestation, and does not know the older one's entry of it to be committed.
func TestRepeatedAttestationPrecedesALaterOneThatWasSalvaged(t *testing.T) {
	g := newTestGroup(t, 0)
	g.addMembers(1)
	offset, size := g.addAttestation(1, 0)
	commands := g.members[0].ListUnappliedCommands()
	g.addAttestation(1, 1)
	expected, actual, isMarked := g.recoverAttestations(offset, size, 1, commands)
	require.False(t, isMarked)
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
	expected, actual, isMarked := g.recoverAttestations(offset, end-offset, 1, slices.Concat(shorterLog, g.members[0].ListUnappliedCommands()))
	require.False(t, isMarked)
	require.Equal(t, expected, actual)
	anchors, err := g.members[1].ReadAnchors(2, 1)
	require.NoError(t, err)
	require.NotNil(t, anchors[0])
}

// recoverFromLongerGap loses the second and third of four attestations but for keptSize bytes, and a record that nobody has.
func recoverFromLongerGap(t *testing.T, keptSize, threshold int) (expected, actual []network.Attestation, isMarked bool) {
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
	expected, actual, isMarked := recoverFromLongerGap(t, headerSize, threshold)
	require.False(t, isMarked)
	require.Equal(t, expected[:threshold], actual[:threshold])
}

func TestRepeatedAttestationsPrecedeALaterOneThatMakesNoProof(t *testing.T) {
	expected, actual, isMarked := recoverFromLongerGap(t, 0, 3)
	require.False(t, isMarked)
	require.Equal(t, expected, actual)
}

// The disks would be the same if the entry were uncommitted, and the remaining attestations had been the proof.
func TestProofWhoseSignersNoHashVerifiesIsMarked(t *testing.T) {
	expected, actual, isMarked := recoverFromLongerGap(t, 0, 2)
	require.ElementsMatch(t, expected, actual)
	require.True(t, isMarked)
}

// The gap is that of recoverFromLongerGap, in a batch of rounds 1 to 3.
func TestRecoveryOfABatchKeepsItsOrderOrMarksAllItsRounds(t *testing.T) {
	const batch = "\x00\x03\x64\x02\x80\x01"
	for threshold, unverified := range map[int]roundset.Set{2: roundset.New(1, 3), 3: nil} {
		g := newTestGroup(t, 0)
		g.ActiveFormat = bidlog.BatchFormat
		g.addBatchAttestation(1, 0, batch)
		g.addMembers(1)
		offset, _ := g.addBatchAttestation(1, 1, batch)
		g.addBatchAttestation(1, 2, batch)
		commands := g.members[0].ListUnappliedCommands()
		g.addBatchAttestation(4, 0, batch)
		end, _ := g.addBatchAttestation(1, 3, batch)
		expected, actual, marked := g.recoverRounds(offset, end-offset, threshold, commands)
		require.Equal(t, unverified, marked)
		require.ElementsMatch(t, expected, actual)
		require.True(t, unverified != nil || slices.Equal(expected, actual))
	}
}

// The gap has a plain prefix and whole batches of rounds 1 to 3. Round 1 has its proof before the gap.
func TestRecoveryOfPrefixesKeepsEachKeypersLongerAttestations(t *testing.T) {
	const batch = "\x00\x03\x64\x02\x80\x01"
	g := newTestGroup(t, 0)
	g.ActiveFormat = bidlog.PrefixFormat
	g.addAttestation(1, 0)
	g.addAttestation(1, 1)
	g.addMembers(1)
	offset, _ := g.addAttestation(1, 2)
	g.addBatchAttestation(1, 0, batch)
	g.addBatchAttestation(1, 1, batch)
	commands := g.members[0].ListUnappliedCommands()
	end, _ := g.addBatchAttestation(1, 2, batch)
	expected, actual, marked := g.recoverRounds(offset, end-offset, 2, commands)
	require.Len(t, expected, 6)
	require.Subset(t, actual, slices.Concat(expected[:2], expected[3:]))
	require.Equal(t, expected[:2], actual[:2])
	require.True(t, slices.Equal(expected, actual) || marked.Contains(3), "the proof of round 3 has changed without a mark")
}

// A later attestation lies between two gaps, of which the first held the repeated one.
func TestProofWithAttestationsOfAnUnknownGapIsMarked(t *testing.T) {
	g := newTestGroup(t, 0)
	g.addMembers(1)
	offset, size := g.addAttestation(1, 0)
	commands := g.members[0].ListUnappliedCommands()
	g.addAttestation(1, 1)
	laterOffset, _ := g.addAttestation(2, 0)
	g.addMembers(1)
	newest := g.members[1]
	newest.eraseRange(archiveID, offset, size)
	newest.eraseRange(archiveID, laterOffset, size)
	require.NoError(t, newest.repairArchive())
	for _, thresholdErr := range []error{nil, context.DeadlineExceeded} {
		plan, err := newest.PlanProofRestoration(t.Context(), commands, newest.GetSalvagedRounds(), func(network.Round) (int, error) { return 2, thresholdErr })
		require.Equal(t, thresholdErr, err)
		require.Equal(t, roundset.New(1, 1), plan.UnverifiedRounds)
	}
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
		expected, actual, _ := g.recoverAttestations(offset+keptSize, size-keptSize, 1, deposed.members[0].ListUnappliedCommands())
		require.Len(t, actual, 2)
		require.Equal(t, expected, actual[:1])
	}
}

// The older survivor refuses each read that reaches into its unapplied entries.
func TestSalvageKeepsWhatASurvivorWithUnappliedEntriesHasApplied(t *testing.T) {
	g := newTestGroup(t, 0)
	g.attestRound(1)
	g.addMembers(1)
	g.attestRound(2)
	g.addMembers(1)
	older, newest := g.members[0], g.members[1]
	older.service.group = &connectedPeer{hasUnappliedEntries: true}
	older.eraseSettlements(2)
	newest.rewriteSegment(archiveID, func([]byte) []byte { return nil })
	_, err := newest.service.FindLostOrUnreadable(t.Context(), true)
	require.NoError(t, err)
	require.Equal(t, 1, newest.countAttestations())
}
