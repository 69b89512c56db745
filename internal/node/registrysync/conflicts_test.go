package registrysync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
)

// Every head that a node sends or compares needs this hash. Computing it each time took 5% of the CPU time of 64 keypers.
func TestRosterIsNotHashedForEachHead(t *testing.T) {
	chain, follower := networktest.New(t, networktest.Options{Period: time.Second}).Chain, &Follower{}
	follower.view.Store(&view{chain: chain})
	var actual []byte
	require.LessOrEqual(t, testing.AllocsPerRun(100, func() { actual = follower.computeRosterHash(0) }), 1.0)
	expected := chain.GetLatestRoster().ComputeHash()
	require.Equal(t, expected[:], actual)
	require.Nil(t, follower.computeRosterHash(1))
}
