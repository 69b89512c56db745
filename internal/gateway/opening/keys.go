package opening

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// maxSharedKeys bounds the bid keys that all rounds together remember, at about 350 bytes each, or 500
// as pairing values. Beyond it, a further encapsulation is paired once per request instead of once.
const maxSharedKeys = 250_000

// keyForm is a form in which a caller gets bid keys.
type keyForm struct {
	size       int
	appendKeys func(keys []byte, opener *bid.Opener, requests []bid.KeyRequest) []byte
}

var (
	// derivedForm is the AES key, which the caller has to trust.
	derivedForm = keyForm{keypool.KeySize, keypool.AppendKeys}
	// valueForm is the pairing value, which the caller can verify.
	valueForm = keyForm{keypool.ValueSize, keypool.AppendValues}
)

// keyBatch is one task of the pool: the pairings of a few distinct encapsulations.
type keyBatch struct {
	// requests grows until isStarted is set. The round's mutex guards both.
	requests  []bid.KeyRequest
	isStarted bool
	// keys may be read once done is closed.
	keys []byte
	done chan struct{}
}

// keySlot locates the key of a bid.
type keySlot struct {
	batch *keyBatch
	index int
}

type encapsulation struct {
	trader network.Identity
	point  network.G1
}

// roundKeys holds the bid keys of one round in one form. Its requests share them, so each distinct (trader, U) is paired once.
type roundKeys struct {
	form keyForm
	// sharedCount counts the slots of all rounds.
	sharedCount *atomic.Int64

	mutex     sync.Mutex
	slots     map[encapsulation]keySlot
	isStopped bool
}

func (k *roundKeys) stopSharing() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.sharedCount.Add(-int64(len(k.slots)))
	k.slots, k.isStopped = nil, true
}

// claimBatch reports whether the caller is the one that has to compute batch.
func (k *roundKeys) claimBatch(batch *keyBatch) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	wasStarted := batch.isStarted
	batch.isStarted = true
	return !wasStarted
}

// keyJob derives the keys of some bids of one round: addBid for each, then start, then waitKeys.
type keyJob struct {
	service   *Service
	shared    *roundKeys
	batchSize int
	slots     []keySlot
	// batches covers slots, and may have repetitions. filling is the last one that this job has created.
	batches []*keyBatch
	filling *keyBatch
}

func (j *keyJob) addBid(header *bidlog.Header) {
	shared := j.shared
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	id := encapsulation{header.Trader, header.Encapsulation}
	slot, found := shared.slots[id]
	if !found {
		if j.filling == nil || j.filling.isStarted || len(j.filling.requests) == j.batchSize {
			j.filling = &keyBatch{
				requests: make([]bid.KeyRequest, 0, j.batchSize), keys: make([]byte, 0, j.batchSize*shared.form.size), done: make(chan struct{}),
			}
		}
		slot = keySlot{j.filling, len(j.filling.requests)}
		j.filling.requests = append(j.filling.requests, bid.KeyRequest{Trader: header.Trader, Point: header.Point})
		if !shared.isStopped && shared.sharedCount.Load() < maxSharedKeys {
			if shared.slots == nil {
				shared.slots = map[encapsulation]keySlot{}
			}
			shared.sharedCount.Add(1)
			shared.slots[id] = slot
		}
	}
	if len(j.slots) == 0 || j.slots[len(j.slots)-1].batch != slot.batch {
		j.batches = append(j.batches, slot.batch)
	}
	j.slots = append(j.slots, slot)
}

// start also queues the batches of other jobs, which may be cancelled before they reach them.
func (j *keyJob) start(ctx context.Context, priority keypool.Priority, opener *bid.Opener) {
	j.service.pool.StartJob(ctx, priority, len(j.batches), func(index int) {
		if batch := j.batches[index]; j.shared.claimBatch(batch) {
			j.service.pairingCount.Add(uint64(len(batch.requests)))
			batch.keys, batch.requests = j.shared.form.appendKeys(batch.keys, opener, batch.requests), nil
			close(batch.done)
		}
	})
}

// waitKeys appends the keys to keys.
func (j *keyJob) waitKeys(ctx context.Context, keys []byte) ([]byte, error) {
	// The last batch usually ends last, so going backwards sleeps once instead of once per batch.
	for index := len(j.batches) - 1; index >= 0; index-- {
		select {
		case <-j.batches[index].done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	size := j.shared.form.size
	keys = slices.Grow(keys, len(j.slots)*size)
	for _, slot := range j.slots {
		keys = append(keys, slot.batch.keys[slot.index*size:][:size]...)
	}
	return keys, nil
}

// DeriveKeys waits for the key of round, and returns the concatenated keys of the bids at indexes, which must ascend.
// sequence is that of keypool.Priority.
func (s *Service) DeriveKeys(ctx context.Context, round network.Round, indexes []uint64, sequence uint32) ([]byte, error) {
	return s.serveKeys(ctx, round, indexes, sequence, func(state *roundState) *roundKeys { return &state.keys })
}

// ComputeValues is DeriveKeys, but returns pairing values.
func (s *Service) ComputeValues(ctx context.Context, round network.Round, indexes []uint64, sequence uint32) ([]byte, error) {
	return s.serveKeys(ctx, round, indexes, sequence, func(state *roundState) *roundKeys { return &state.values })
}

func (s *Service) serveKeys(ctx context.Context, round network.Round, indexes []uint64, sequence uint32,
	getShared func(*roundState) *roundKeys,
) (keys []byte, err error) {
	priority := keypool.NewPriority(s.getOpeningRound(round), s.isLive(round), len(indexes), time.Now()).WithSequence(sequence)
	err = s.useRound(ctx, round, func(ctx context.Context, state *roundState) error {
		job := &keyJob{service: s, shared: getShared(state), batchSize: s.pool.GetTaskSize(len(indexes))}
		if len(indexes) > 0 {
			if err := s.waitForBid(ctx, round, indexes[len(indexes)-1]); err != nil {
				return err
			}
		}
		release, err := s.pool.ReserveStaging(ctx, len(indexes), state.roundKey.WaitOpener)
		if err != nil {
			return err
		}
		defer release()
		if err := s.readLog(ctx, round, func() error { return s.Log.ReadHeaders(round, indexes, job.addBid) }); err != nil {
			return err
		}
		buffer := make([]byte, 0, len(indexes)*job.shared.form.size)
		opener, err := state.roundKey.WaitOpener(ctx)
		if err != nil {
			return err
		}
		job.start(ctx, priority, opener)
		keys, err = job.waitKeys(ctx, buffer)
		return err
	})
	return keys, err
}
