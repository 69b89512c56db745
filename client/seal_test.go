package client_test

import (
	"crypto/ed25519"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestSealSharesAnEncapsulationOnlyWithinOneTraderAndRound(t *testing.T) {
	m := startMockNetwork(t, nil, 0)
	seal := func(trader ed25519.PrivateKey, round network.Round) *bid.Sealed {
		key := slices.Clone(trader)
		defer clear(key) // A caller may erase its copy of the key.
		sealed, err := m.client.Seal(t.Context(), key, round, []byte("1250"))
		require.NoError(t, err)
		require.NoError(t, sealed.VerifySignature(m.Chain.ID))
		return sealed
	}
	var first, second *bid.Sealed
	wait.Until(t, wait.NewCheck("a shared encapsulation between two expiries of the cache", func() bool {
		first, second = seal(m.trader, 9), seal(m.trader, 9)
		return first.Point == second.Point
	}))
	const ciphertextOffset = 125
	require.NotEqual(t, first.Bytes()[ciphertextOffset:][:16], second.Bytes()[ciphertextOffset:][:16])
	require.NotEqual(t, first.Point, seal(m.trader, 8).Point)
	require.NotEqual(t, first.Point, seal(m.DeriveKey("rival"), 9).Point)
	prepared, err := m.client.Prepare(t.Context(), m.trader, 9)
	require.NoError(t, err)
	fresh, err := prepared.Seal(bid.NewID(), nil)
	require.NoError(t, err)
	require.NotEqual(t, first.Point, fresh.Point)
}

func TestConcurrentFirstSealsShareAnEncapsulation(t *testing.T) {
	m := startMockNetwork(t, nil, 0)
	points := make([]network.G1, 32)
	var calls sync.WaitGroup
	for index := range points {
		calls.Go(func() {
			if sealed, err := m.client.Seal(t.Context(), m.trader, 9, nil); assert.NoError(t, err) {
				points[index] = sealed.Point
			}
		})
	}
	calls.Wait()
	distinctPoints := map[network.G1]bool{}
	for _, point := range points {
		distinctPoints[point] = true
	}
	require.LessOrEqual(t, len(distinctPoints), 2, "the cache can expire once during the calls")
}
