package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/scheduler"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
)

const (
	// A part is 1/partsPerWorker of a worker's share of the keys that remain. The first parts are
	// large, which saves packets, and the last ones small, so that all workers end together.
	partsPerWorker = 3
	// A part has at least one batch for each of 8 cores, and its upper limit bounds what a stall costs.
	minPartKeys = 8 * bid.BatchSize
	maxPartKeys = 1024
	// maxKeyRequests of a round wait at one worker. Five gateways can so hold the largest round.
	maxKeyRequests = 256
	// stagingLead before the trigger time, the keys of a round that is still open are requested as if it had closed.
	stagingLead = 50 * time.Millisecond
	// keyMinGain is about the jitter between a worker's answers.
	keyMinGain = 2 * time.Millisecond
	// lyingWorkerSuspension is how long a worker gets no part after a wrong key, which the client had to recompute.
	lyingWorkerSuspension = time.Minute
)

// deriver requests the key of each distinct encapsulation in an opening's table.
type deriver struct {
	opening *opening
	job     job
	workers []keyWorker
	// requestedCount of the table's key sources are in parts.
	requestedCount int
	// answers wait here until the round has all its bids.
	answers          []keyAnswer
	decryptions      []*keypool.Job
	smallDecryptions sync.WaitGroup
}

// keyPart names the bids whose keys one request asks for.
type keyPart struct {
	indexes []uint32
	// held has only these bids.
	held heldBids
}

// newKeyPart copies, so that the part keeps no outgrown array of the table alive.
func newKeyPart(all *heldBids, indexes []uint32) keyPart {
	bids := convert.Map(indexes, func(index uint32) heldBid { return all.bids[index] })
	return keyPart{slices.Clone(indexes), heldBids{all.ranges, bids}}
}

func (p keyPart) encodeEncapsulations() []byte {
	data := make([]byte, 0, len(p.indexes)*keypool.EncapsulationSize)
	for position := range uint32(len(p.indexes)) {
		id := p.held.getEncapsulation(position)
		data = keypool.AppendEncapsulation(data, id.trader, id.point)
	}
	return data
}

type keyAnswer struct {
	indexes []uint32
	keys    []byte
	worker  int
}

func newDeriver(o *opening) *deriver {
	d := &deriver{opening: o, workers: o.listKeyWorkers()}
	config := scheduler.Config{MaxRequestCount: maxKeyRequests, RotatingCount: len(o.listKeyGateways())}
	for _, worker := range d.workers {
		config.Profiles = append(config.Profiles, worker.profile)
	}
	d.job = job{opening: o, scheduler: scheduler.New(config), urgentMinGain: keyMinGain, handleError: d.handleError}
	return d
}

func (d *deriver) hasAllKeys() bool {
	return d.requestedCount == len(d.opening.table.keySources) && d.job.scheduler.HasAllAnswers()
}

func (d *deriver) handleRoundKey() error {
	d.job.scheduler.Start(time.Now())
	if d.opening.isUrgent() {
		d.job.scheduler.SetUrgent()
	}
	return nil
}

// addParts requests the keys of the fetched bids. In a round that closes ahead of its trigger, a part's size
// depends on no timing, so that all its clients cut the same parts and the gateways can share their keys.
func (d *deriver) addParts(ctx context.Context, hasAllBids bool) {
	o := d.opening
	isDue := hasAllBids || o.roundKey.Get() != nil || time.Until(o.triggerTime) <= stagingLead
	// Once the key is out, a partial part waits only for bids that are on their way.
	mayBePartial := hasAllBids || (o.roundKey.Get() != nil && o.fetcher.job.scheduler.HasAllAnswers())
	unfetchedCount := int(o.fetcher.bidCount) - len(o.table.bids)
	hasDistantGateway := slices.ContainsFunc(o.gateways, func(gateway *endpoint) bool { return o.getRotation(gateway) != nil })
	for remaining := o.table.keySources[d.requestedCount:]; len(remaining) > 0; remaining = o.table.keySources[d.requestedCount:] {
		share := (len(remaining) + unfetchedCount) / (partsPerWorker * len(d.workers))
		size := min(max(share/minPartKeys, 1)*minPartKeys, maxPartKeys)
		if size < maxPartKeys && hasDistantGateway {
			// The requests of split parts interleave at the gateway, so that all would be answered late.
			size = min(size, maxWindowKeys)
		}
		if (size < maxPartKeys && !isDue) || (len(remaining) < size && !mayBePartial) {
			return
		}
		size = min(size, len(remaining))
		part := newKeyPart(&o.table.heldBids, remaining[:size])
		d.requestedCount += size
		d.job.addPart(ctx, size, func(partContext context.Context, worker int, sequence uint32) (func(), error) {
			keys, err := d.workers[worker].deriveKeys(ctx, partContext, part, sequence)
			if err == nil && len(keys) != size*keypool.KeySize {
				err = markInvalid(fmt.Errorf("answer has %d bytes, expected %d keys", len(keys), size))
			}
			return func() { d.answers = append(d.answers, keyAnswer{part.indexes, keys, worker}) }, err
		})
	}
}

// startDecryptions gives the full parts of a large round to the pool, ahead of its pairings. With a goroutine each, they
// would keep the next answers from being read, and their workers would look slow. The smaller parts end a round, so they
// must not wait behind the program's own work, as the pool's threads do.
func (d *deriver) startDecryptions(ctx context.Context, bids *decryptedBids) {
	for _, answer := range d.answers {
		decrypt := func() { bids.decryptKeySources(answer.indexes, answer.keys, answer.worker) }
		if len(answer.indexes) < maxPartKeys {
			d.smallDecryptions.Go(decrypt)
			continue
		}
		priority := keypool.NewPriority(d.opening.target.Round, true, len(answer.indexes), time.Time{})
		d.decryptions = append(d.decryptions, d.opening.exchange.keyPool.StartJob(ctx, priority, 1, func(int) { decrypt() }))
	}
	d.answers = nil
}

func (d *deriver) handleError(worker int, err error) error {
	o, name := d.opening, d.workers[worker].name
	if worker < len(o.listKeyGateways()) {
		return o.fetcher.handleError(worker, err)
	}
	o.exchange.logWarning("an opener has failed, and other workers take its share", name, "opener", name, "error", err)
	return nil
}

// listUndecidedBids returns those of failedIndexes whose key is not final.
func (d *deriver) listUndecidedBids(bids *decryptedBids, failedIndexes []uint32) []uint32 {
	return slices.DeleteFunc(failedIndexes, func(index uint32) bool { return d.workers[bids.getWorker(index)].isFinal })
}

func (d *deriver) suspendWorker(index int) {
	worker := d.workers[index]
	worker.profile.Suspend(time.Now().Add(lyingWorkerSuspension))
	d.opening.exchange.logWarning("a worker has returned a wrong bid key and is suspended", worker.name,
		"worker", worker.name, "round", d.opening.target.Round)
}
