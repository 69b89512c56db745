package auctionlog

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// batchSize is the size from which a fetch or a commit takes no further record.
const batchSize = 1 << 20

// Copy is one node's verified copy of the final records. It is safe for concurrent use.
//
// A final record proves itself, so readers see it before its fsync, and a slow disk delays none of them.
type Copy struct {
	getChain    func() *network.Chain
	changes     wakeup.Broadcast
	subscribers wakeup.Subscribers
	index       atomic.Uint64

	// mutex is never held during I/O.
	mutex sync.RWMutex
	state auction.State
	// records holds the encoding of each applied record, from index 1.
	records [][]byte
	// stored holds the records on disk that are not applied yet, by index.
	stored map[uint64][]byte
	// syncedIndex ends the prefix of records that is on disk.
	syncedIndex uint64

	// storeMutex serialises the writes.
	storeMutex sync.Mutex
	store      *store
}

// Open reads the files, but applies no record before Replay or Append.
func Open(data *datadir.Directory, getChain func() *network.Chain) (*Copy, error) {
	c := &Copy{getChain: getChain, stored: map[uint64][]byte{}}
	var err error
	c.store, err = openStore(data, func(index uint64, record []byte) { c.stored[index] = record })
	return c, err
}

// View runs read with a read lock. read must not block, call the Copy or keep the State, but may keep what its methods return.
func (c *Copy) View(read func(*auction.State)) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	read(&c.state)
}

// GetIndex returns the index of the last record, or 0. It takes no lock.
func (c *Copy) GetIndex() uint64 { return c.index.Load() }

// Subscribe returns a channel of capacity 1 that is signalled after each new record.
func (c *Copy) Subscribe() <-chan struct{} { return c.subscribers.Subscribe() }

// WaitIndex returns once View shows the record with index.
func (c *Copy) WaitIndex(ctx context.Context, index uint64) error {
	if err := c.waitUntil(ctx, func() bool { return uint64(len(c.records)) >= index }); err != nil {
		return fmt.Errorf("wait for auction record %d: %w", index, err)
	}
	return nil
}

// WaitReplayed returns once View shows the records on disk, as far as they are consecutive.
func (c *Copy) WaitReplayed(ctx context.Context) error { return c.waitUntil(ctx, c.isReplayed) }

func (c *Copy) isReplayed() bool { return c.stored[uint64(len(c.records))+1] == nil }

// waitUntil runs isMet with a read lock.
func (c *Copy) waitUntil(ctx context.Context, isMet func() bool) error {
	for {
		changed, isDone := c.changes.GetChannel(), false
		if c.View(func(*auction.State) { isDone = isMet() }); isDone {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Replay applies the stored records that follow the head. It stops without an error at one whose roster the node lacks.
func (c *Copy) Replay(ctx context.Context) error {
	for ctx.Err() == nil {
		if hasApplied, err := c.replayNext(); !hasApplied {
			return err
		}
	}
	return ctx.Err()
}

func (c *Copy) replayNext() (hasApplied bool, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := uint64(len(c.records)) + 1
	if c.stored[index] == nil {
		return false, nil
	}
	record, err := auction.ParseCertificate(c.stored[index])
	if err == nil && record.RegistryVersion > c.getChain().GetLatestRoster().Version {
		return false, nil
	} else if err == nil {
		err = c.applyRecord(record)
	}
	if err != nil {
		delete(c.stored, index)
		c.changes.Notify()
	} else if c.syncedIndex == index-1 {
		c.syncedIndex = index
	}
	return err == nil, err
}

// applyRecord requires the write lock. The votes of a stored record were verified before it was written.
func (c *Copy) applyRecord(record *auction.Certificate) error {
	if err := c.state.ApplyVerified(c.getChain(), record); err != nil {
		return err
	}
	c.records = append(c.records, record.Encode())
	c.index.Store(record.Index)
	delete(c.stored, record.Index)
	c.changes.Notify()
	c.subscribers.Notify()
	return nil
}

// Append verifies, applies and syncs consecutive final records. It skips those that the copy has.
// After an error, the records before the failed one are applied and synced.
func (c *Copy) Append(ctx context.Context, records ...*auction.Certificate) error {
	return cmp.Or(c.applyRecords(ctx, records), c.Sync())
}

// applyRecords is Append without the sync.
func (c *Copy) applyRecords(ctx context.Context, records []*auction.Certificate) error {
	err := c.Replay(ctx)
	for i := 0; err == nil && i < len(records); i++ {
		if err = c.appendRecord(records[i]); err == nil {
			err = c.Replay(ctx)
		}
	}
	return err
}

func (c *Copy) appendRecord(record *auction.Certificate) error {
	// The votes are verified without the lock, for which the readers would wait.
	if record.Index == 0 || record.Index > c.GetIndex() {
		if err := record.VerifyFinal(c.getChain()); err != nil {
			return err
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	held := c.parseRecord(record.Index)
	if held == nil {
		return c.applyRecord(record)
	}
	if networkID := c.getChain().ID; held.ComputeHash(networkID) != record.ComputeHash(networkID) {
		return fmt.Errorf("auction record %d: %w: this node has another final record with that index", record.Index, auction.ErrConflict)
	}
	return nil
}

// Sync returns once every record that View has shown is durable.
func (c *Copy) Sync() error {
	c.storeMutex.Lock()
	defer c.storeMutex.Unlock()
	for target := c.GetIndex(); ; {
		var syncedIndex uint64
		if c.View(func(*auction.State) { syncedIndex = c.syncedIndex }); syncedIndex >= target {
			return nil
		}
		batch := c.readBatch(syncedIndex)
		if err := c.store.commitRecords(batch); err != nil {
			return err
		}
		c.mutex.Lock()
		c.syncedIndex = max(c.syncedIndex, syncedIndex+uint64(len(batch.GetRecords())))
		c.mutex.Unlock()
	}
}

// readBatch returns about batchSize bytes of the records after afterIndex.
func (c *Copy) readBatch(afterIndex uint64) *peerpb.AuctionRecords {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	batch := &peerpb.AuctionRecords{FirstIndex: afterIndex + 1}
	for next, size := afterIndex, 0; next < uint64(len(c.records)) && size < batchSize; next++ {
		batch.Records, size = append(batch.Records, c.records[next]), size+len(c.records[next])
	}
	return batch
}

// ReadRecordsAfter returns the next batch of records, as far as they need no roster after rosterVersion.
// Each record after the first needs the consent of admitBytes.
func (c *Copy) ReadRecordsAfter(index, rosterVersion uint64, admitBytes func(byteCount int) bool) (records [][]byte) {
	for offset, encoded := range c.readBatch(index).GetRecords() {
		if offset > 0 && !admitBytes(len(encoded)) || c.ReadRecord(index+uint64(offset)+1).RegistryVersion > rosterVersion {
			break
		}
		records = append(records, encoded)
	}
	return records
}

// ReadRecord returns nil if the copy has no record with index.
func (c *Copy) ReadRecord(index uint64) *auction.Certificate {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.parseRecord(index)
}

func (c *Copy) parseRecord(index uint64) *auction.Certificate {
	if index == 0 || index > uint64(len(c.records)) {
		return nil
	}
	record, _ := auction.ParseCertificate(c.records[index-1]) // applyRecord has encoded it.
	return record
}

// ReadHistory returns the excerpts for auction.VerifyHistory, or auction.ErrUnknown.
func (c *Copy) ReadHistory(marketID network.Hash, name string) (excerpts []*auction.Certificate, err error) {
	var found *auction.Auction
	if c.View(func(state *auction.State) { found = state.FindAuction(marketID, name) }); found == nil {
		return nil, fmt.Errorf("auction %.80q: %w", name, auction.ErrUnknown)
	}
	for _, index := range slices.Compact(slices.Clone(found.RecordIndexes)) {
		excerpts = append(excerpts, c.ReadRecord(index).MakeExcerpt(found.Number))
	}
	return excerpts, nil
}
