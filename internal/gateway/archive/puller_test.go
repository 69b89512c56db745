package archive

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestProofsOfADiscardedSegmentArePulledAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundCount = 5
		f := startFixture(t, roundCount, func(int, network.Round) bool { return true })
		for range 2 {
			time.Sleep(2 * checkpointInterval)
			rounds, err := f.Leader.ReadAttestations(1, roundCount)
			require.NoError(t, err)
			for _, attestations := range rounds {
				require.Len(t, attestations, 4)
			}
			require.NoError(t, f.Leader.DiscardRounds(t.Context(), segment.Rounds{Archive: roundset.New(1, segment.ArchiveRoundCount)}))
		}
	})
}

// countingLog counts the rounds of the reads that cover more than one, which the committer's do not.
type countingLog struct {
	Log
	roundCount atomic.Int64
}

func (l *countingLog) ReadAttestations(first network.Round, count int) ([][]network.Attestation, error) {
	if count > 1 {
		l.roundCount.Add(int64(count))
	}
	return l.Log.ReadAttestations(first, count)
}

// Keypers that return together have the same holes. A read for each took a third of the gateways' CPU time.
func TestPullsOfOneIntervalReadEachRoundOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Cluster: bidlogtest.NewCluster(t), releasedThrough: windowRounds, holds: func(int, network.Round) bool { return false }}
		log := &countingLog{Log: f.Leader.Log}
		archive := New(Config{
			Log: log, Releases: f, Schedule: f, Rosters: f, AttestationID: f.Chain.ID, Logger: slog.New(slog.DiscardHandler),
			IsLeader: func() bool { return true }, IsConnected: func(network.Identity) bool { return true },
		})
		ctx, cancel := context.WithTimeout(t.Context(), (pullDelayIntervals+1)*pullInterval+pullInterval/2)
		defer cancel()
		require.NoError(t, archive.RunPuller(ctx))
		require.EqualValues(t, len(f.Keypers), f.requestCount.Load())
		require.EqualValues(t, windowRounds, log.roundCount.Load())
	})
}
