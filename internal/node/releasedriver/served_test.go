package releasedriver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestServedRoundsEndAtTheFirstGap(t *testing.T) {
	var releaser Releaser
	releaser.view.Store(&view{held: roundset.New(3, 5).Union(roundset.New(8, 12)), releasedThrough: 10})
	for after, expected := range map[network.Round]network.Round{0: 0, 2: 5, 4: 5, 5: 5, 6: 6, 7: 10, 11: 11} {
		require.Equal(t, expected, releaser.FindServedThrough(after), "after round %d", after)
	}
}
