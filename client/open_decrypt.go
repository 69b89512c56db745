package client

import (
	"runtime"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/bid"
)

// minParallelBids is the smallest number of bids that is worth a goroutine.
const minParallelBids = 256

// bidKey is the last key that was tried on a bid.
type bidKey struct {
	key         bid.Key
	isDecrypted bool
}

// decryptedBids decrypts all bids of a round in place. Concurrent calls must be for different bids.
type decryptedBids struct {
	heldBids
	resultArrays
}

// newDecryptedBids fills in all but the payloads, from a table that has every bid.
func newDecryptedBids(table *bidTable) *decryptedBids {
	d := &decryptedBids{table.heldBids, table.reserve.takeArrays(len(table.bids))}
	processInParallel(len(d.bids), func(first, end uint32) {
		for index := first; index < end; index++ {
			opened, buffer := &d.opened[index], d.getBuffer(index)
			opened.Trader, opened.ID, opened.Hash = buffer.GetTrader(), buffer.GetID(), table.hashes[index]
			opened.ReceivedAt = d.times.GetTime(uint64(index))
		}
	})
	return d
}

func (d *decryptedBids) decryptBid(index uint32, key bid.Key, decrypter *bid.Decrypter) (isDecrypted bool) {
	payload, err := decrypter.Decrypt(d.getBuffer(index), key)
	d.keys[index].key, d.keys[index].isDecrypted = key, err == nil
	d.opened[index].Payload, d.opened[index].Invalid = payload, err != nil
	return err == nil
}

// decryptKeySources applies each key to the bid that indexes has at the same offset.
func (d *decryptedBids) decryptKeySources(indexes []uint32, keys []bid.Key) {
	var decrypter bid.Decrypter
	for offset, key := range keys {
		d.decryptBid(indexes[offset], key, &decrypter)
	}
}

// replaceKey undoes the effect of a wrong key. AES-GCM does not commit to its key, so that may have decrypted a crafted bid.
func (d *decryptedBids) replaceKey(index uint32, key bid.Key, decrypter *bid.Decrypter) {
	if buffer, used := d.getBuffer(index), d.keys[index]; used.isDecrypted {
		copy(buffer, buffer.Restore(used.key))
	}
	d.decryptBid(index, key, decrypter)
}

// decryptRemainingBids decrypts the bids that are not their own key source, once the keys of those are final.
func (d *decryptedBids) decryptRemainingBids() {
	processInParallel(len(d.bids), func(first, end uint32) {
		var decrypter bid.Decrypter
		for index := first; index < end; index++ {
			if source := d.bids[index].keySource; source != index {
				d.decryptBid(index, d.keys[source].key, &decrypter)
			}
		}
	})
}

// processInParallel divides the indexes below count into a range for each core.
func processInParallel(count int, process func(first, end uint32)) {
	var tasks sync.WaitGroup
	rangeSize := max(count/runtime.GOMAXPROCS(0)+1, minParallelBids)
	for first := 0; first < count; first += rangeSize {
		tasks.Go(func() { process(uint32(first), uint32(min(first+rangeSize, count))) })
	}
	tasks.Wait()
}
