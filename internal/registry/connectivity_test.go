package registry_test

import (
	"slices"
	"testing"
)

func TestKeysChangeWhileNoRegistryNodeReachesAThresholdAlone(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 3, 4, 10)
	c.startAll()
	c.waitForSecondEpoch()
	// Each registry node lacks one of the three remaining keypers, so it does not matter which leads.
	stopNodes(c.keypers[3])
	c.Links.Block(func(from, to string) bool {
		return slices.ContainsFunc([]int{0, 1, 2}, func(index int) bool {
			link := []string{c.registries[index].PeerAddress, c.keypers[index].PeerAddress}
			return slices.Contains(link, from) && slices.Contains(link, to)
		})
	})
	// One DKG may be under way, and the next may start before the leader has noticed the cut.
	for range 4 {
		c.waitForEpochAfter(c.gateways[0].getLastEntry().Assignment.Epoch)
	}
}
