package witness

import (
	"sort"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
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
