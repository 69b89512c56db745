package witness

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

func TestKeypersCopiesNeedNotBeEqualAndLiarsRaiseNothing(t *testing.T) {
	const liarCount, honestCount = 21, 22
	start, forged := &peerpb.GenerationStart{Number: 7, FirstRound: 500}, &peerpb.GenerationStart{Number: 6, FirstRound: 1}
	var copies []*peerpb.GenerationTable
	for offset := range uint64(honestCount) {
		copies = append(copies, &peerpb.GenerationTable{Records: map[string]*record{"market": {
			Number: 7, GroupId: 1, Term: 3, Index: 100 + offset, ClosedRound: 600 + offset, Starts: []*peerpb.GenerationStart{start},
		}}})
	}
	for _, lie := range []*record{
		{},
		{Number: 8, GroupId: 1},
		{Number: 7, GroupId: 1, Term: 9, ClosedRound: 9000, FenceTerm: 9, Starts: slices.Repeat([]*peerpb.GenerationStart{forged}, 30)},
	} {
		lies := slices.Repeat([]*peerpb.GenerationTable{{Records: map[string]*record{"market": lie, "unknown": lie}}}, liarCount)
		supported := selectSupportedRecords(slices.Concat(copies, lies), liarCount+1)
		require.Len(t, supported, 1)
		isHonest := func(table *peerpb.GenerationTable) bool {
			return proto.Equal(table.GetRecords()["market"], supported["market"])
		}
		require.True(t, slices.ContainsFunc(copies, isHonest), "%v", supported)
	}
}
