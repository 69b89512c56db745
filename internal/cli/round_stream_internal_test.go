package cli

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
)

func TestOnlyBoundedRoundsAreExportedAheadOfTheirTurn(t *testing.T) {
	small, large := []client.OpenedBid{{Payload: make([]byte, 64)}}, []client.OpenedBid{{Payload: make([]byte, bid.MaxPayloadSize)}}
	require.True(t, mayExportAhead(slices.Repeat(large, maxSmallRoundBids), 0))
	require.False(t, mayExportAhead(slices.Repeat(small, 2000), 0))
	require.True(t, mayExportAhead(slices.Repeat(small, 2000), backlogAge))
	require.False(t, mayExportAhead(slices.Repeat(small, 20_000), backlogAge))
	require.False(t, mayExportAhead(slices.Repeat(large, 2000), backlogAge))
	require.False(t, mayExportAhead(slices.Repeat([]client.OpenedBid{{Invalid: true}}, 2000), backlogAge))
}
