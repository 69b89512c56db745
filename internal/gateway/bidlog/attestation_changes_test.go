package bidlog

import (
	"encoding/binary"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// newReadProof returns a proof of round by keyper 0, with laterCount later attestations.
func newReadProof(round network.Round, laterCount int) proof.Proof {
	return proof.Proof{
		Release: network.Release{Round: round}, Attestations: []network.Attestation{{Keyper: 0}},
		LaterAttestations: make([]network.Attestation, laterCount),
	}
}

func TestProofIsUnchangedOnlyIfItsLaterAttestationsCoverTheChanges(t *testing.T) {
	log := &Log{machine: &Machine{}}
	changes := &log.machine.attestationChanges
	changes.add(5, 1)
	changes.add(5, 0, 2)
	require.True(t, log.MayHaveChangedProof(newReadProof(5, 2)))
	require.False(t, log.MayHaveChangedProof(newReadProof(5, 3)))
	require.False(t, log.MayHaveChangedProof(newReadProof(6, 0)))
	log.ForgetAttestationChanges(1)
	require.True(t, log.MayHaveChangedProof(newReadProof(5, 1)))
	require.False(t, log.MayHaveChangedProof(newReadProof(5, 2)))

	changes.markAllChanged()
	changes.add(5, 0)
	require.True(t, log.MayHaveChangedProof(newReadProof(6, 10)))
	log.ForgetAttestationChanges(changes.Version)
	require.False(t, log.MayHaveChangedProof(newReadProof(5, 0)))

	for offset := range network.Round(maxAdditionCount + 1) {
		changes.add(10+offset, 0)
	}
	require.Len(t, changes.addedKeypers, maxAdditionCount)
	require.True(t, log.MayHaveChangedProof(newReadProof(10, 10)))
}

func TestLateAttestationThatFollowsTheReadChangesNoProof(t *testing.T) {
	log := &Log{machine: &Machine{}}
	changes, read := &log.machine.attestationChanges, newReadProof(5, 0)
	changes.add(5, 0)
	changes.add(5, 1)
	require.True(t, log.MayHaveChangedProof(read))
	log.ForgetAttestationChanges(1)
	require.False(t, log.MayHaveChangedProof(read))

	changes.add(5, 1) // A new leader can propose it again.
	require.False(t, log.MayHaveChangedProof(newReadProof(5, 1)))
}

func TestRelistingLeavesOnlyTheScannedChanges(t *testing.T) {
	log := &Log{machine: &Machine{}}
	log.machine.attestationChanges.markAllChanged()
	relistChanges := func(version uint64, scanError error, commands ...[]byte) {
		require.Equal(t, scanError, log.RelistAttestationChanges(version, func(visit func([]byte)) error {
			for _, command := range commands {
				visit(command)
			}
			return scanError
		}))
	}
	attest := encodeAttestCommand([]RoundAttestation{{Round: 6}})
	relistChanges(0, nil, attest)
	relistChanges(1, io.EOF, attest)
	relistChanges(1, nil, []byte{commandInsertAttestations}, attest)
	require.True(t, log.MayHaveChangedProof(newReadProof(5, 0)))

	relistChanges(1, nil, []byte{commandClose}, attest)
	require.False(t, log.MayHaveChangedProof(newReadProof(5, 0)))
	require.True(t, log.MayHaveChangedProof(newReadProof(6, 0)))
	require.Equal(t, AttestationChanges{Version: 2, FirstRound: 6}, log.GetAttestationChanges())
}

func TestOnlyAttestationsOfTheGivenRoundsAreSelected(t *testing.T) {
	encodeCommand := func(kind byte, rounds ...network.Round) (command []byte) {
		command = []byte{kind}
		for _, round := range rounds {
			command = append(binary.BigEndian.AppendUint64(command, uint64(round)), make([]byte, attestationSize)...)
		}
		return command
	}
	commands := [][]byte{
		nil, encodeCommand(commandAttest, 4, 6, 5, 7), encodeCommand(commandAdvance, 5), encodeCommand(commandAttest, 8),
		append(encodeCommand(commandAttest, 5), 0), encodeCommand(commandAttest, 5),
	}
	expected := [][]byte{encodeCommand(commandAttest, 6, 5), encodeCommand(commandAttest, 5)}
	require.Equal(t, expected, SelectAttestations(commands, roundset.New(5, 6)))
}
