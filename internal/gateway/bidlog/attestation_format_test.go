package bidlog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/network"
)

func FuzzDecodeAttestCommand(f *testing.F) {
	items := []RoundAttestation{{1, network.Attestation{Keyper: 1023}}, {2, network.Attestation{Keyper: 1023, HeldAtMillis: 7, Batch: "\x00\x02\x64\x00"}}}
	body := encodeAttestCommand(items)[1:]
	require.Equal(f, items, decodeAttestCommand(body))
	for size := range len(body) + 1 {
		f.Add(body[:size])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		if items := decodeAttestCommand(body); items != nil {
			require.Equal(t, append([]byte{commandAttest}, body...), encodeAttestCommand(items))
		}
	})
}

func TestRecordOfABatchIsNoInsertionWhateverItsSize(t *testing.T) {
	for size := 1; size <= network.MaxBatchTimesSize; size++ {
		require.False(t, isInsertion(appendAttestation(nil, &network.Attestation{Batch: network.BatchWitness(make([]byte, size))})), "size %d", size)
	}
}

func TestChangeOfABatchChangesTheProofsOfItsLaterRounds(t *testing.T) {
	log, read := &Log{machine: &Machine{}}, newReadProof(7, 0)
	read.Attestations[0].Batch = "\x02"
	log.machine.attestationChanges.add(5, 0)
	require.True(t, log.MayHaveChangedProof(read))
}
