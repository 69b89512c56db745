package fairshare

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestOnlyTheLargestHolderIsEvicted(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const capacity = 20
		var leases []*Lease
		amounts := map[*Lease]int64{}
		sumByClient := func() (sums map[Client]int64, total int64) {
			sums = map[Client]int64{}
			for lease, amount := range amounts {
				sums[lease.client], total = sums[lease.client]+amount, total+amount
			}
			return sums, total
		}
		pool := NewPool(capacity, func(Client) {})
		for index := range 12 {
			leases = append(leases, pool.NewLease(ParseClient(fmt.Sprintf("192.0.2.%d:1", index%4)), func() {
				sums, total := sumByClient()
				require.Greater(t, total, int64(capacity))
				require.Equal(t, slices.Max(slices.Collect(maps.Values(sums))), sums[leases[index].client])
				delete(amounts, leases[index])
			}))
		}
		drawLease := func(t *rapid.T) *Lease { return leases[rapid.IntRange(0, len(leases)-1).Draw(t, "lease")] }
		t.Repeat(map[string]func(*rapid.T){
			"grow": func(t *rapid.T) {
				lease, amount := drawLease(t), rapid.Int64Range(1, 9).Draw(t, "amount")
				if !lease.isEvicted {
					amounts[lease] += amount
				}
				isGranted := lease.Grow(amount)
				require.Equal(t, amounts[lease] > 0, isGranted)
			},
			"release": func(t *rapid.T) {
				lease := drawLease(t)
				lease.Release()
				delete(amounts, lease)
			},
			"set busy": func(t *rapid.T) { drawLease(t).SetBusy(rapid.Bool().Draw(t, "isBusy")) },
			"": func(t *rapid.T) {
				_, total := sumByClient()
				require.Equal(t, total, pool.GetUsed())
				require.LessOrEqual(t, total, int64(capacity))
			},
		})
	})
}

func TestAClientLosesItsIdleLeasesFirstAndItsNewestLast(t *testing.T) {
	var evicted []int
	pool := NewPool(3, func(Client) {})
	for index, isBusy := range []bool{true, false, true, true, true} {
		lease := pool.NewLease(Client{}, func() { evicted = append(evicted, index) })
		require.True(t, lease.Grow(1))
		lease.SetBusy(isBusy)
	}
	require.Equal(t, []int{1, 0}, evicted)
}

func TestOneIPv6HostIsOneClient(t *testing.T) {
	require.Equal(t, ParseClient("[2001:db8::1]:1"), ParseClient("[2001:db8::2:1]:2"))
	require.NotEqual(t, ParseClient("[2001:db8::1]:1"), ParseClient("[2001:db8:0:1::1]:1"))
	require.Equal(t, ParseClient("192.0.2.1:1"), ParseClient("[::ffff:192.0.2.1]:2"))
}
