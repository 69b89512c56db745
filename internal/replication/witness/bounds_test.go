package witness

import (
	"math"
	"slices"
	"sort"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// No node lowers a record, so one without a successor would outlast the gateway that has sent it.
func TestHighestAcceptedGenerationHasASuccessor(t *testing.T) {
	highest := sort.Search(1<<62, func(number int) bool { return checkRecord(newClaimedRecord(uint64(number), 1)) != nil }) - 1
	successor := replication.NewGeneration(uint64(highest))
	wait.Until(t, func() error { return checkRecord(newClaimedRecord(successor.Number, 1)) })
}

// The records of all markets travel in one message.
func TestOneMarketCannotInflateTheTable(t *testing.T) {
	inflated := newClaimedRecord(1, 1)
	inflated.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, 4<<20)))
	if checkRecord(inflated) == nil {
		require.Less(t, proto.Size(mergeRecords(nil, inflated)), 16<<10)
	}
}

// A merger that exceeded maxRecordSize would make the registry refuse every later report of its market.
func TestRecordWithFullListsIsValid(t *testing.T) {
	const highest = math.MaxUint64
	full := &record{
		Number: maxNumber, GroupId: highest, Term: highest, Index: highest, ClosedRound: highest, FenceTerm: highest,
		TraderRevision: highest, RevocationRevision: highest, OmitsRevocations: true, Synced: map[string]*peerpb.LogPosition{},
		Starts:          slices.Repeat([]*peerpb.GenerationStart{{Number: highest, FirstRound: highest}}, maxStartCount),
		TermStarts:      slices.Repeat([]*peerpb.TermStart{{Number: highest, GroupId: highest, Term: highest, Index: highest}}, maxTermStartCount),
		FullRounds:      slices.Repeat([]uint64{highest}, maxFullRoundCount),
		DiscardedRounds: slices.Repeat([]uint64{highest}, 2*2*maxDiscardedRangeCount),
	}
	for index := range network.MaxGateways {
		full.Synced[network.Identity{byte(index)}.String()] = &peerpb.LogPosition{Term: highest, Index: highest}
	}
	require.NoError(t, checkRecord(full))
	require.NoError(t, checkRecord(mergeRecords(nil, full)))
	require.NoError(t, checkRecord(mergeRecords(full, full)))
}
