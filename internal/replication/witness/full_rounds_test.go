package witness

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecordKeepsAFullRoundUntilItCloses(t *testing.T) {
	client := &Client{known: &record{Number: 1, GroupId: 1, Index: 5}}
	require.NoError(t, client.RecordFullRound(30))
	require.NoError(t, client.RecordFullRound(10))
	claimed := mergeRecords(client.getRecord(), &record{Number: 2, GroupId: 7, ClosedRound: 9})
	require.Equal(t, []uint64{10, 30}, claimed.GetFullRounds())
	require.Equal(t, []uint64{30}, mergeRecords(claimed, &record{ClosedRound: 10}).GetFullRounds())

	for round := range uint64(maxFullRoundCount - 2) {
		client.learnRecord(&record{FullRounds: []uint64{100 + round}})
	}
	require.NoError(t, client.RecordFullRound(30))
	require.Error(t, client.RecordFullRound(20))
}

func TestLyingKeypersMakeNoRoundFull(t *testing.T) {
	honest := []*record{{FullRounds: []uint64{10}}, {FullRounds: []uint64{10}}, {ClosedRound: 10}}
	lies := slices.Repeat([]*record{{FullRounds: []uint64{20, 20}}}, 2)
	require.Equal(t, []uint64{10}, selectSupportedValues(slices.Concat(honest, lies), 3).GetFullRounds())
}
