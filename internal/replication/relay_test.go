package replication

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
)

func TestCompactAppends(t *testing.T) {
	const commandCount, commandSize = 5, 2000
	for name, test := range map[string]struct {
		isProposerCut, areRequestsLost bool
		// leaderCopyCount is how often the leader sends each command.
		leaderCopyCount int
	}{
		"commands come from the proposer":    {},
		"the leader serves misses":           {isProposerCut: true, leaderCopyCount: 3},
		"the leader retransmits all in full": {isProposerCut: true, areRequestsLost: true},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 5, func(c *cluster) {
				leader := c.waitHealthy()
				proposer, term := c.listOthers(leader)[0], c.getStatus(leader).Term
				<-time.After(time.Second)
				var leaderBytes atomic.Int64
				c.network.setFilter(func(from, _ int, kind transport.Kind, payload []byte) verdict {
					if from == leader && len(payload) >= commandSize {
						leaderBytes.Add(int64(len(payload)))
					}
					if test.isProposerCut && from == proposer && kind == transport.KindCommand ||
						test.areRequestsLost && kind == transport.KindCommandRequest {
						return dropMessage
					}
					return deliverMessage
				})
				for index := range byte(commandCount) {
					_, err := c.getGroup(proposer).Propose(c.t.Context(), bytes.Repeat([]byte{index}, commandSize))
					require.NoError(c.t, err)
				}
				require.Len(c.t, c.checkConverged(), commandCount+1)
				require.Equal(c.t, term, c.getStatus(leader).Term, "heartbeats must bypass a waiting append")
				if !test.areRequestsLost {
					require.EqualValues(c.t, test.leaderCopyCount*commandCount*commandSize, leaderBytes.Load())
				}
			})
		})
	}
}
