package simnet

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDroppedConnectionStaysSilentWhileDialsSucceed(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f *fixture) {
		writeText(t, f.dialed, "before")
		require.Equal(t, 1, f.server.DropConnections(func(peer *Host, _ bool) bool { return peer == f.client }))
		writeText(t, f.dialed, "after")
		require.NoError(t, f.dialed.Close())
		text, err := readFor(t, f.accepted, time.Minute)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Equal(t, "before", text)
		require.Equal(t, len("after"), CountUnreadBytes(f.dialed))
		_, err = f.client.Dial(t.Context(), f.address)
		require.NoError(t, err)
	})
}
