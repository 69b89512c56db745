package registry_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// unconfirmedHistoryCount takes five calls to compare.
const unconfirmedHistoryCount = 5 * registrysync.BatchEntryCount

// startLongComparison connects a gateway that has confirmed one of its assignments to a registry node that has confirmed all.
// editResponse runs before each response to a fetch by index.
func (c *fixture) startLongComparison(editResponse func(context.Context, *peerpb.ScheduleUpdate)) {
	registry, gateway := c.registries[0], c.gateways[0]
	c.blockLinks(gateway, registry)
	for _, n := range []*testNode{registry, gateway} {
		n.startFollowerWithEntries(1, c.signEntry(0, getFirstRound(0)))
		c.importHistory(n, unconfirmedHistoryCount)
	}
	registry.follower.MarkConfirmed(registry.follower.GetHead())
	registry.runtime.Mesh.HandleCall(transport.KindScheduleFetch, func(ctx context.Context, _ network.Identity, encoded []byte) ([]byte, error) {
		request, update := &peerpb.ScheduleRequest{}, &peerpb.ScheduleUpdate{ConfirmedCount: new(uint64(unconfirmedHistoryCount))}
		if err := proto.Unmarshal(encoded, request); err != nil {
			return nil, err
		}
		if first := request.GetFirstIndex(); first > 0 {
			update.Entries = registry.follower.ReadEntries(first)
			editResponse(ctx, update)
		}
		return proto.Marshal(update)
	})
	c.restoreLinks()
}

func (c *fixture) waitForConfirmedCount(n *testNode, entryCount uint64) {
	c.t.Helper()
	c.WaitUntil(n.Name+"'s confirmed mark", func() bool { return n.follower.GetConfirmedMark().EntryCount >= entryCount })
	require.Equal(c.t, entryCount, n.follower.GetConfirmedMark().EntryCount)
}

func TestLongComparisonResumesAfterItsTimeout(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 1, 10)
	c.startLongComparison(func(ctx context.Context, _ *peerpb.ScheduleUpdate) {
		wakeup.Sleep(ctx, registrysync.SurveyTimeout/4+time.Millisecond)
	})
	c.waitForConfirmedCount(c.gateways[0], unconfirmedHistoryCount)
}

func TestLongComparisonEndsWhileTheScheduleGrows(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 1, 10)
	gateway := c.gateways[0]
	var importMutex sync.Mutex
	c.startLongComparison(func(context.Context, *peerpb.ScheduleUpdate) {
		importMutex.Lock()
		defer importMutex.Unlock()
		index := gateway.follower.GetEntryCount()
		assert.NoError(t, gateway.follower.Import(&peerpb.ScheduleUpdate{
			Entries: []*peerpb.ScheduleEntry{c.signEntry(index, getFirstRound(index))}, MatchedCount: index, ConfirmedCount: new(uint64(unconfirmedHistoryCount)),
		}))
	})
	c.waitForConfirmedCount(gateway, unconfirmedHistoryCount)
}

func TestLongComparisonConfirmsOnlyTheComparedBatches(t *testing.T) {
	t.Parallel()
	const comparedCount = 1 + 2*registrysync.BatchEntryCount
	c := newFixture(t, 1, 1, 10)
	c.startLongComparison(func(_ context.Context, update *peerpb.ScheduleUpdate) {
		update.ConfirmedCount = new(uint64(comparedCount))
	})
	c.waitForConfirmedCount(c.gateways[0], comparedCount)
}
