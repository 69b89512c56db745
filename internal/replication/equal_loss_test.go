package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
)

// At 20% loss, connections stall for longer than the timeouts that a replica uses under loss. The durations are in synctest's fake time.
func TestLongStallOfLinksThatAreLossyForEverybodyCausesNoElection(t *testing.T) {
	runCluster(t, 3, func(base *cluster) {
		c := &slowCluster{cluster: base, leader: base.waitHealthy()}
		term := c.getStatus(c.leader).Term
		stopLoss := c.startPacketLoss(func(_, _ int) bool { return true })
		<-time.After(5 * time.Second)
		stopLoss()
		require.Equal(c.t, term, c.getStatus(c.leader).Term)

		// Five losses of one packet silence a connection for 6.2 s, which spans a whole quorum check.
		c.network.setFilter(func(int, int, transport.Kind, []byte) verdict { return holdMessage })
		<-time.After(6200 * time.Millisecond)
		c.network.heal()
		leader := c.waitHealthy()
		knownbug.ExpectFailure(c.t, "a stall of all links ends the term of a healthy leader", func(t require.TestingT) {
			require.Equal(t, term, c.getStatus(leader).Term)
		})
	})
}
