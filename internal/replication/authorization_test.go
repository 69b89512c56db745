package replication

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
)

func TestForwardedProposalKeepsItsAuthorization(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		follower := c.listOthers(c.waitHealthy())[0]
		var forwardedKind atomic.Int32
		c.network.setFilter(func(_, _ int, kind transport.Kind, _ []byte) verdict {
			if kind != transport.KindPropose && kind != transport.KindProposeAuthorized {
				return deliverMessage
			}
			forwardedKind.CompareAndSwap(0, int32(kind))
			return dropMessage
		})
		ctx, cancel := context.WithTimeout(WithAuthorization(c.t.Context(), []byte("token")), time.Second)
		defer cancel()
		_, err := c.getGroup(follower).Propose(ctx, []byte("command"))
		require.ErrorIs(c.t, err, ErrUnknownOutcome)
		require.Equal(c.t, transport.KindProposeAuthorized, transport.Kind(forwardedKind.Load()))
	})
}
