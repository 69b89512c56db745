package uniformprice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestSettle(t *testing.T) {
	first, second := network.Identity{1}, network.Identity{2}
	bids := []Bid{
		{first, []byte(`{"order":"amended","revision":1,"quantity":60,"price":130}`)},
		{first, []byte(`{"order":"amended","quantity":100,"price":500}`)},
		{second, []byte(`{"order":"cancelled","quantity":100,"price":900}`)},
		{second, []byte(`{"order":"earlier","quantity":50,"price":120}`)},
		{first, []byte(`{"order":"later","quantity":50,"price":120}`)},
		{second, []byte(`{"order":"cancelled","revision":1}`)},
		{second, []byte(`{"order":"amended","revision":9}`)}, // Another trader's order of that name stays.
		{second, []byte(`{"order":"negative","quantity":-1,"price":999}`)},
		{second, []byte(`{"order":"below reserve","quantity":10,"price":99}`)},
		{second, []byte("not an order")},
	}
	require.Equal(t, Result{120, []Fill{{first, "amended", 60}, {second, "earlier", 40}}}, Settle(bids, 100, 100))
	require.Equal(t, Result{130, []Fill{{first, "amended", 60}}}, Settle(bids, 60, 100))
	require.Len(t, Settle(bids, 1000, 100).Fills, 3)
	require.Equal(t, Result{}, Settle(bids, 100, 131))
}
