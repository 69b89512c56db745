package archive

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/internal/node/auctionlog"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction/auctiontest"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir/datadirtest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

type salvagedLog struct {
	*bidlog.Log
	rounds roundset.Set
}

func (l salvagedLog) GetSalvagedRounds() roundset.Set { return l.rounds }

// singleEntrySchedule assigns all scheduled rounds to one epoch.
type singleEntrySchedule struct{ *fixture }

func (s singleEntrySchedule) FetchEntry(ctx context.Context, round network.Round) (*network.ScheduleEntry, error) {
	entry, err := s.fixture.FetchEntry(ctx, round)
	entry.Assignment.FirstRound, entry.Assignment.LastRound = s.GetScheduledRange()
	return entry, err
}

func TestHandoverAsksForSalvagedRoundsBehindTheCursor(t *testing.T) {
	f := &fixture{Cluster: bidlogtest.NewCluster(t), releasedThrough: 5000}
	keyper := f.Genesis.Roster.Keypers[0].Identity
	require.NoError(t, f.Leader.AdvanceCursors(t.Context(), f.Leader.GetHistoryVersion(), []bidlog.KeyperCursor{{Keyper: keyper, Through: 4000}}))
	archive := New(Config{Log: salvagedLog{f.Leader.Log, roundset.New(1025, 2048)}, Releases: f, Schedule: singleEntrySchedule{f}, Rosters: f})
	for first, expected := range map[network.Round]uint64{0: 1025, 2000: 2000, 2049: 4001, 4500: 4500} {
		response, err := archive.findUnattested(t.Context(), keyper, 0, first)
		require.NoError(t, err)
		require.Equal(t, expected, response.GetNextRound())
	}
}

func TestFloodOfHandoversGetsABoundedRateOfAuctionRecords(t *testing.T) {
	source := auctiontest.New(t, networktest.New(t, networktest.Options{}))
	for index := range 8 {
		source.CommitCommands(2, source.NewCreate(fmt.Sprint("tender-", index), 20, 30))
	}
	records, err := auctionlog.Open(datadirtest.Open(t, vfs.NewMem()), func() *network.Chain { return source.Chain })
	require.NoError(t, err)
	require.NoError(t, records.Append(t.Context(), source.Records...))
	synctest.Test(t, func(t *testing.T) {
		service, request := NewHandoverService(HandoverConfig{Auctions: records}), &peerpb.HandOverLockAttestationsRequest{RosterVersion: math.MaxUint64}
		require.Len(t, service.readRecords(request), len(source.Records))
		byteCount := 0
		for range 2000 {
			answer := service.readRecords(request)
			require.NotEmpty(t, answer)
			byteCount += len(slices.Concat(answer[1:]...))
		}
		require.LessOrEqual(t, byteCount, recordBytesPerSecond)
		time.Sleep(time.Second)
		require.Len(t, service.readRecords(request), len(source.Records))
	})
}
