package bidlog

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// An insertion loses no attestation, and changes no complete proof. Each byte of kept and inserted is a keyper.
func FuzzJoinAttestationRecords(f *testing.F) {
	f.Add([]byte{0, 3}, []byte{1, 2}, uint32(3), uint32(1))
	f.Add([]byte{0, 3, 4}, []byte{1, 2}, uint32(3), uint32(1))
	f.Add([]byte{0, 0}, []byte{}, uint32(2), uint32(9))
	f.Fuzz(func(t *testing.T, kept, inserted []byte, threshold, recordIndex uint32) {
		var records [][]byte
		for _, keyper := range slices.Concat(kept, inserted) {
			records = append(records, appendAttestation(nil, &network.Attestation{Keyper: network.KeyperIndex(keyper)}))
		}
		appended, earlier := joinAttestationRecords(records), joinAttestationRecords(records[:len(kept)])
		header, err := binary.Append(nil, binary.BigEndian, insertionHeader{threshold, recordIndex})
		require.NoError(t, err)
		actual := joinAttestationRecords(append(records[:len(kept)], append(header, slices.Concat(records[len(kept):]...)...)))
		require.ElementsMatch(t, decodeAttestations(appended), decodeAttestations(actual))
		require.True(t, len(earlier)/attestationSize < int(threshold) || bytes.HasPrefix(actual, earlier))
	})
}
