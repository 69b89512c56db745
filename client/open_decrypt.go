package client

import (
	"context"
	"runtime"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
)

// minParallelBids is the smallest number of bids that is worth a goroutine.
const minParallelBids = 256

// bidKey is the last key that was tried on a bid.
type bidKey struct {
	key bid.Key
	// worker supplied the key of a key source.
	worker      uint16
	isDecrypted bool
}

// decryptedBids decrypts all bids of a round in place. Concurrent calls must be for different bids.
type decryptedBids struct {
	heldBids
	keys   []bidKey
	opened []OpenedBid
}

// newDecryptedBids fills in all but the payloads, from a table that has every bid.
func newDecryptedBids(table *bidTable) *decryptedBids {
	d := &decryptedBids{table.heldBids, make([]bidKey, len(table.bids)), make([]OpenedBid, len(table.bids))}
	processInParallel(len(d.bids), func(first, end uint32) {
		for index := first; index < end; index++ {
			opened, buffer := &d.opened[index], d.getBuffer(index)
			opened.Trader, opened.ID, opened.Hash = buffer.GetTrader(), buffer.GetID(), table.hashes[index]
		}
	})
	return d
}

// getWorker returns the worker that supplied the key of the bid at index.
func (d *decryptedBids) getWorker(index uint32) int {
	return int(d.keys[d.bids[index].keySource].worker)
}

// decryptBid reports whether key is that of the bid at index.
func (d *decryptedBids) decryptBid(index uint32, key bid.Key, decrypter *bid.Decrypter) bool {
	payload, err := decrypter.Decrypt(d.getBuffer(index), key)
	d.keys[index].key, d.keys[index].isDecrypted = key, err == nil
	d.opened[index].Payload, d.opened[index].Invalid = payload, err != nil
	return err == nil
}

// decryptKeySources applies the concatenated keys that worker has returned for the bids at indexes.
func (d *decryptedBids) decryptKeySources(indexes []uint32, keys []byte, worker int) {
	var decrypter bid.Decrypter
	for offset, index := range indexes {
		d.keys[index].worker = uint16(worker)
		d.decryptBid(index, bid.Key(keys[offset*keypool.KeySize:]), &decrypter)
	}
}

// decryptRemainingBids follows the last decryptKeySources. It returns the indexes
// of all bids that the workers' keys do not decrypt, in any order.
func (d *decryptedBids) decryptRemainingBids() (failedIndexes []uint32) {
	var mutex sync.Mutex
	processInParallel(len(d.bids), func(first, end uint32) {
		var decrypter bid.Decrypter
		var failed []uint32
		for index := first; index < end; index++ {
			if source := d.bids[index].keySource; source != index {
				d.decryptBid(index, d.keys[source].key, &decrypter)
			}
			if !d.keys[index].isDecrypted {
				failed = append(failed, index)
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		failedIndexes = append(failedIndexes, failed...)
	})
	return failedIndexes
}

// decideFailedBids recomputes the keys of the bids at failedIndexes from the verified round key, once per
// key source, so that no worker can make a bid invalid. It returns the workers whose key was wrong.
func (d *decryptedBids) decideFailedBids(ctx context.Context, pool *keypool.Pool, priority keypool.Priority, opener *bid.Opener,
	failedIndexes []uint32,
) (lyingWorkers map[int]bool, err error) {
	var recomputed []*bid.Sealed
	keyPositions := map[uint32]int{}
	for _, index := range failedIndexes {
		if _, found := keyPositions[d.bids[index].keySource]; !found {
			sealed, err := bid.Parse(d.getBuffer(index))
			if err != nil {
				return nil, err
			}
			keyPositions[d.bids[index].keySource], recomputed = len(recomputed), append(recomputed, sealed)
		}
	}
	keys, err := pool.DeriveFinalKeys(ctx, priority, opener, recomputed)
	if err != nil {
		return nil, err
	}
	processInParallel(len(failedIndexes), func(first, end uint32) {
		var decrypter bid.Decrypter
		for _, index := range failedIndexes[first:end] {
			if key := keys[keyPositions[d.bids[index].keySource]]; key != d.keys[index].key {
				d.decryptBid(index, key, &decrypter)
			}
		}
	})
	lyingWorkers = map[int]bool{}
	for _, index := range failedIndexes {
		if d.keys[index].isDecrypted {
			lyingWorkers[d.getWorker(index)] = true
		}
	}
	return lyingWorkers, nil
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
