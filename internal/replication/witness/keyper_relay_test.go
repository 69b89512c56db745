package witness

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// failingCaller fails each call with err.
type failingCaller struct{ err error }

func (c failingCaller) Call(context.Context, network.Identity, transport.Kind, []byte) ([]byte, error) {
	return nil, c.err
}

func TestOnlyARegistryNodeThatPredatesRelaysCountsAsAConfirmation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		_, err := callRelay(t.Context(), failingCaller{transport.ErrNotConnected}, network.Identity{}, &peerpb.QuorumEntry{})
		require.ErrorIs(t, err, transport.ErrNotConnected)
		_, err = callRelay(t.Context(), failingCaller{transport.ErrUnsupportedKind}, network.Identity{}, &peerpb.QuorumEntry{})
		require.NoError(t, err)
		require.Equal(t, olderRegistryDelay, time.Since(startedAt))
	})
}
