package registry_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Only four honest keypers hold shares from the bad dealer, which is below the threshold of five that a repair needs.
func TestCheatedAbsentKeypersGetTheirSharesAfterTheBadDealerDisappears(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 7, hourRounds)
	victims, present := c.keypers[:2], c.keypers[2:]
	present[0].isBadDealer = true
	startNodes(slices.Concat(c.registries, c.gateways, present)...)
	entry := c.waitForEpochAfter(0)

	stopNodes(present[0], c.registries[0])
	startNodes(slices.Concat(c.registries, victims)...)
	c.waitForShares(entry, victims...)
	for _, victim := range victims {
		require.Positive(t, victim.readMetric("tuvalo_dkg_shares_recovered_total"))
	}
}
