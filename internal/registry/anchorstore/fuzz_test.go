package anchorstore

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

func FuzzDecodeRecords(f *testing.F) {
	f.Add(make([]byte, 2*binary.Size(Record{})))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if records, err := decodeRecords(payload); err == nil {
			encoded, err := binary.Append([]byte{}, binary.BigEndian, records)
			require.NoError(t, err)
			require.Equal(t, string(payload), string(encoded))
		}
	})
}

func FuzzParseSegment(f *testing.F) {
	copied := make([]byte, binary.Size(anchor.Copy{}))
	seed, err := proto.Marshal(&peerpb.Countersignatures{Copies: [][]byte{copied, copied}, DeniedRounds: []uint64{3, 4, 9}})
	require.NoError(f, err)
	_, err = parseSegment(seed, nil)
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		stored, err := parseSegment(data, nil)
		if err != nil {
			return
		}
		for round, copies := range stored.copies {
			for index, copied := range copies {
				require.Equal(t, round, copied.Offer.Round)
				_, isRepeated := findCopy(copies[:index], copied.Signer)
				require.False(t, isRepeated, "round %d has two copies of one signer", round)
			}
		}
	})
}
