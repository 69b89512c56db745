package archive

import (
	"context"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// lateAnchorExporter has an anchor from anchoredAt on, and blocks each export from failedAt on. An export has only the anchor status.
type lateAnchorExporter struct {
	chain                *network.Chain
	anchoredAt, failedAt time.Time
}

func (e lateAnchorExporter) GetChain() *network.Chain { return e.chain }

func (e lateAnchorExporter) GetProof(context.Context, network.Round) (*client.VerifiedProof, error) {
	fetched := &client.VerifiedProof{Opening: &proof.Opening{AnchorStatus: proof.Undecided}}
	if !time.Now().Before(e.anchoredAt) {
		fetched.Opening.AnchorStatus = proof.Anchored
	}
	return fetched, nil
}

func (e lateAnchorExporter) ExportRound(ctx context.Context, output io.Writer, opened *client.OpenedRound) error {
	if !time.Now().Before(e.failedAt) {
		<-ctx.Done()
		return ctx.Err()
	}
	_, err := fmt.Fprintf(output, "{\"is_anchored\":%t}\n", opened.AnchorStatus == proof.Anchored)
	return err
}

func TestWaitForALateAnchorAlwaysReturnsAnExport(t *testing.T) {
	const second, never = time.Second, time.Hour
	for name, test := range map[string]struct {
		anchorDelay, failureDelay, exitDelay, blockingDelay, expectedDuration time.Duration
		isAnchored                                                            bool
	}{
		"late anchor":      {5 * second, never, never, never, 5 * second, true},
		"no decision":      {never, never, never, never, anchorDecisionTimeout, false},
		"gateway outage":   {5 * second, 2 * second, never, never, anchorDecisionTimeout, false},
		"exit":             {5 * second, never, 2 * second, never, 2 * second, false},
		"exhausted budget": {5 * second, never, never, 3 * second, 3 * second, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, false)
				start := f.Genesis.GetTriggerTime(startRound)
				time.Sleep(time.Until(start))
				ctx, cancel := context.WithTimeout(t.Context(), test.exitDelay)
				defer cancel()
				exporter := lateAnchorExporter{f.Chain, start.Add(test.anchorDelay), start.Add(test.failureDelay)}
				opened := client.OpenedRound{Release: network.Release{Round: startRound}, AnchorStatus: proof.Undecided}
				exported := waitForAnchorDecision(ctx, exporter, opened, requireValue(exportRound(ctx, exporter, &opened)),
					func() bool { return time.Since(start) >= test.blockingDelay })
				require.JSONEq(t, fmt.Sprintf(`{"is_anchored":%t}`, test.isAnchored), string(exported.Lines[0].Object))
				require.Equal(t, test.expectedDuration, time.Since(start))
			})
		})
	}
}

func TestWriterKeepsExportedRoundsAfterItsContextEnds(t *testing.T) {
	f := newFixture(t, false)
	writer := requireValue(Create(t.Context(), f.store, startRound, f.options))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	f.store.beforeWrite = ctx.Err
	for _, next := range f.listEntries(5) {
		require.NoError(t, writer.addRound(ctx, roundEntries{round: next}))
	}
	f.store.beforeWrite = nil
	require.NoError(t, writer.Flush(t.Context()))
	require.EqualValues(t, 15, requireValue(f.verifyStore(f.store, VerifyOptions{})).BidCount)
}
