package archive

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// BenchmarkQueryMonth has the 8,640 files of 30 days, with 100 of 1,000 traders in each. Only the queried traders' bids are real.
func BenchmarkQueryMonth(b *testing.B) {
	const fileCount = 30 * 24 * 12
	f := newFixture(b, true)
	f.options.FileDuration, f.options.fanOut = time.Nanosecond, 0
	store := requireValue(OpenStore("file://" + b.TempDir()))
	var others []int
	for index := range 1000 {
		others = append(others, 100+index)
	}
	background := f.exportEntry(startRound, others...).records
	writer := requireValue(Create(b.Context(), store, startRound, f.options))
	target := bid.NewTarget(f.Chain.ID, f.GetEntry(startRound).Epoch, startRound)
	opener, sealer := requireValue(bid.NewOpener(target, f.ComputeRelease(startRound).Key)), requireValue(bid.NewSealer(target))
	// Trader i has bidCounts[i] bids in every steps[i]-th file.
	steps, bidCounts, records := []int{fileCount / 10, 1, 1}, []int{1, 1, 100}, make([]record, 3)
	for trader := range records {
		sealed := requireValue(sealer.Encapsulate(f.getTrader(trader)).Seal(bid.NewID(), make([]byte, 64)))
		records[trader] = record{recordHeader{Key: requireValue(opener.DeriveFinalKeys([]*bid.Sealed{sealed}))[0]}, sealed}
	}
	for sequence := range fileCount {
		added := &entry{Kind: kindRound, Round: startRound + network.Round(sequence)}
		added.records = append(added.records, background[sequence%10*100:][:100]...)
		for trader, step := range steps {
			for count := 0; sequence%step == 0 && count < bidCounts[trader]; count++ {
				added.records = append(added.records, records[trader])
			}
		}
		for index := range added.records {
			added.records[index].BidIndex = uint32(index)
		}
		require.NoError(b, writer.addRound(b.Context(), roundEntries{round: added}))
	}
	for trader, step := range steps {
		expected := fileCount / step * bidCounts[trader]
		b.Run(fmt.Sprint(expected, " bids"), func(b *testing.B) {
			for b.Loop() {
				var count int
				err := requireValue(f.openArchive(store)).QueryBids(b.Context(), network.GetIdentity(f.getTrader(trader)), Range{}, func(Bid) error {
					count++
					return nil
				})
				require.NoError(b, err)
				require.Equal(b, expected, count)
			}
		})
	}
}
