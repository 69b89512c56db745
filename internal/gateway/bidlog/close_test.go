package bidlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The bid set is offered for its anchor only after the close has been applied.
func TestWorkOfACloseDoesNotGrowWithItsSessions(t *testing.T) {
	const closingRound, sessionCount = 5, 10_000
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer db.Close()
	batch := db.NewIndexedBatch()
	defer batch.Close()
	for sessionID := range uint64(sessionCount) {
		for _, round := range []network.Round{closingRound, closingRound + 1} {
			require.NoError(t, batch.Set(SessionKey{Round: round, SessionID: sessionID}.encode(), statekv.AppendUint64(nil, uint64(1)), nil))
		}
	}
	m := NewMachine(nil)
	m.progress.Format = SegmentFormat
	require.NoError(t, m.applyClose(batch, closeItem{Triggered: closingRound}))
	require.Less(t, int(batch.Count())-2*sessionCount, 10)

	keyCounts := map[network.Round]int{}
	require.NoError(t, statekv.ScanRange(batch, []byte{prefixSession}, []byte{prefixSession + 1}, func(key, _ []byte) (bool, error) {
		keyCounts[statekv.DecodeRound(key[1:])]++
		return true, nil
	}))
	require.Equal(t, map[network.Round]int{closingRound + 1: sessionCount}, keyCounts)
}
