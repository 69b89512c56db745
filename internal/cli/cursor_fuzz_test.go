package cli

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
)

func FuzzParseCursor(f *testing.F) {
	// Every fuzzing process must derive the same network ID.
	genesis := networktest.New(f, networktest.Options{GenesisTime: time.Unix(1e9, 0)}).Genesis
	for _, file := range []cursorFile{{NextRound: 7}, {StartedAt: time.Unix(1e9, 0)}} {
		file.FormatVersion, file.NetworkID = cursorFormatVersion, genesis.ComputeID()
		seed, err := json.Marshal(file)
		require.NoError(f, err)
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		file, err := parseCursor(data, genesis)
		if err != nil {
			return
		}
		require.Equal(t, genesis.ComputeID(), file.NetworkID)
		require.True(t, genesis.CheckRound(file.NextRound) == nil || file.NextRound == 0 && !file.StartedAt.IsZero(), "%+v has no position", file)
	})
}
