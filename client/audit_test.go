package client_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

func (m *mockNetwork) exportRound(t *testing.T) []byte {
	var export bytes.Buffer
	ctx := devnettest.NewContext(t)
	require.NoError(t, m.client.ExportRound(ctx, &export, check(m.exchange.OpenRound(ctx, 2))))
	return export.Bytes()
}

func TestOpenersCannotChangeAnAudit(t *testing.T) {
	t.Parallel()
	m := startMockNetwork(t, nil, 0)
	wronglySealed := m.bids[mockBidCount-1]
	m.replaceBids(t, m.getTarget(), sharedBidCount, 2, []byte{1})
	m.bids[0], m.bids[7] = m.craftTwoOutcomeBid(t, m.bids[0]), wronglySealed
	export, honest := m.exportRound(t), m.startOpener(t, m.DeriveKey("opener"))
	for opener, expected := range map[client.Opener]client.WorkerStatistics{
		honest:                {ValueCount: sharedBidCount},
		m.startLyingOpener(t): {ValueCount: sharedBidCount, WrongValueCount: sharedBidCount},
		{URL: honest.URL, Identity: m.Genesis.Exchange}: {},
	} {
		var warnings logLines
		m.exchange, warnings = m.connectExchange(t, opener)
		var actual []client.OpenedBid
		check(m.exchange.AuditRound(devnettest.NewContext(t), m.Chain, bytes.NewReader(export), func(audited proof.AuditedBid) error {
			actual = append(actual, client.OpenedBid{
				Trader: audited.Sealed.Trader, ID: audited.Sealed.ID, Hash: audited.Hash, Invalid: audited.Invalid, Payload: audited.Payload,
			})
			return nil
		}))
		require.Equal(t, m.getMockBids(), actual)
		require.Equal(t, expected, m.sumStatistics())
		require.Equal(t, opener != honest, len(warnings) > 0)
	}
}
