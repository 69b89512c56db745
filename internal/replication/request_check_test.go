package replication

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProposalIsCheckedAgainWhileItWaitsForALeader(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		follower := c.listOthers(c.waitHealthy())[0]
		c.kill(c.listOthers(follower)...)
		c.WaitUntil("no leader", func() bool { return c.getStatus(follower).Leader == Status{}.Leader })
		errRevoked, checkCount := errors.New("revoked"), 0
		ctx := WithProposalCheck(c.t.Context(), func(context.Context) error {
			if checkCount++; checkCount > 1 {
				return errRevoked
			}
			return nil
		})
		_, err := c.getGroup(follower).Propose(ctx, []byte("command"))
		require.ErrorIs(c.t, err, errRevoked)
	})
}
