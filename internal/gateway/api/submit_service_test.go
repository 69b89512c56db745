package api

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
)

// laggingReplica has the status current after WaitReadIndex.
type laggingReplica struct{ status, current replication.Status }

func (r *laggingReplica) GetStatus() replication.Status { return r.status }

func (r *laggingReplica) WaitReadIndex(context.Context) error {
	r.status = r.current
	return nil
}

func TestPositionsAreRefusedUntilTheirFormatIsActive(t *testing.T) {
	for name, test := range map[string]struct {
		current replication.Status
		fails   bool
	}{
		"rebuilt":       {current: replication.Status{CaughtUp: true, ActiveFormat: bidlog.SessionOrderFormat}},
		"being rebuilt": {fails: true},
		"not upgraded":  {current: replication.Status{CaughtUp: true, ActiveFormat: bidlog.SessionOrderFormat - 1}, fails: true},
	} {
		err := checkPositionFormat(t.Context(), &laggingReplica{current: test.current}, []bidlog.Position{{Number: 1}})
		require.Equal(t, test.fails, err != nil, name)
	}
}
