package client

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/scheduler"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

const (
	// A part is 1/partsPerWorker of a worker's share of the keys that remain. The first parts are
	// large, which saves packets, and the last ones small, so that all workers end together.
	partsPerWorker = 3
	// The pairings of the smallest part cost about 20 times as much as its request. The upper limit bounds what a stall costs.
	minPartKeys = 4 * bid.BatchSize
	maxPartKeys = 1024
	// maxDistantPartKeys is small because the requests of split parts interleave at the gateway, so that all would be answered late.
	maxDistantPartKeys = 256
	// maxKeyRequests of a round wait at one worker. Five gateways can so hold the largest round.
	maxKeyRequests = 256
	// stagingLead before the trigger time, the bids and keys of a round that is still open are requested as if it had closed.
	stagingLead = 50 * time.Millisecond
	// keyMinGain is about the jitter between a worker's answers.
	keyMinGain = 2 * time.Millisecond
	// The check's own pairings cost as much as minLocalKeys, and a worker's first answer takes as long as localKeysPerThread.
	minLocalKeys       = 4 * bid.BatchSize
	localKeysPerThread = 2 * bid.BatchSize
	// maxLocalKeys bounds the loss if the client's threads are busy with other rounds.
	maxLocalKeys = 16 * bid.BatchSize
	// The rounds of a backlog share checks, up to maxSharingKeys each.
	maxSharingKeys = 4 * maxPartKeys
)

// deriver decrypts the key sources of an opening's table. A position is an index into their list.
//
// Workers compute the pairing value of each position. The key that follows from a value decrypts its bid at once,
// but no payload leaves the opening until the verifier has checked all values and the wrong keys have been replaced.
type deriver struct {
	opening *opening
	job     job
	workers []keyWorker
	// verifier is nil until the round is known to need workers, and local until it is known not to.
	verifier   *keypool.Verifier
	local      *keypool.LocalRound
	localLimit int
	// The verifier has the first addedCount positions, and the first requestedCount are in parts.
	addedCount, requestedCount int
	hasStartedPairings         bool
	// answers wait here until the round has all its bids.
	answers     []keyAnswer
	decryptions []*keypool.Job
}

// keyPart is the consecutive positions, from first on, whose values one request asks for.
type keyPart struct {
	first int
	// indexes names their bids, and points holds the concatenated points U.
	indexes []uint32
	points  []byte
}

// newKeyPart copies, so that the part keeps no outgrown array of the table alive.
func newKeyPart(table *bidTable, first, count int) keyPart {
	part := keyPart{first, slices.Clone(table.keySources[first:][:count]), make([]byte, 0, count*keypool.PointSize)}
	for _, index := range part.indexes {
		point := table.getBuffer(index).GetPoint()
		part.points = append(part.points, point[:]...)
	}
	return part
}

// keyAnswer holds the concatenated values that worker has sent for the positions from first on.
type keyAnswer struct {
	first, worker int
	values        []byte
}

func newDeriver(o *opening) *deriver {
	d := &deriver{opening: o, workers: o.listKeyWorkers(), localLimit: o.getLocalLimit()}
	config := scheduler.Config{MaxRequestCount: maxKeyRequests, RotatingCount: len(o.gateways)}
	for _, worker := range d.workers {
		config.Profiles = append(config.Profiles, worker.profile)
	}
	d.job = job{opening: o, scheduler: scheduler.New(config), urgentMinGain: keyMinGain, handleError: d.handleError}
	return d
}

func (d *deriver) hasAllAnswers() bool {
	return d.local != nil || (d.hasStartedPairings && d.requestedCount == d.addedCount && d.job.scheduler.HasAllAnswers())
}

func (d *deriver) handleRoundKey() error {
	d.job.scheduler.Start(time.Now())
	if d.opening.isUrgent() {
		d.job.scheduler.SetUrgent()
	}
	return nil
}

// getPriority returns the pool's priority for the work that only the client can do.
// OpenRounds yields in order, so the later rounds must not take the cores from the oldest.
func (o *opening) getPriority() keypool.Priority {
	if o.throttle.isOldest() {
		return keypool.NewPriority(o.target.Round, o.isUrgent(), maxPartKeys, o.triggerTime)
	}
	// Round 0 is the lowest level of the live ones, and so above the oldest round's own pairings.
	return keypool.NewPriority(0, o.isUrgent() && o.roundKey.Get() != nil, maxPartKeys, o.triggerTime)
}

// getLocalLimit returns the number of key sources up to which the client works alone.
// A replayed round shares the threads with others, so only its CPU time counts.
func (o *opening) getLocalLimit() int {
	if !o.isLive {
		return minLocalKeys + localKeysPerThread
	}
	return min(minLocalKeys+localKeysPerThread*keypool.CountClientThreads(), maxLocalKeys)
}

// addFetchedBids starts all work on the table's new key sources that is possible by now.
func (d *deriver) addFetchedBids(ctx context.Context, hasAllBids bool) {
	o, count := d.opening, len(d.opening.table.keySources)
	if !hasAllBids && !o.isDue() {
		o.table.reserve.growArrays(&o.tasks, int(o.fetcher.bidCount))
	}
	if count <= d.localLimit {
		if hasAllBids && d.local == nil {
			d.local = o.exchange.keyPool.NewLocalRound(ctx, o.getPriority(), o.target, o.table.encodeEncapsulations(o.table.keySources))
		}
		return
	}
	if d.verifier == nil {
		d.verifier = o.exchange.keyPool.NewVerifier(o.target)
	}
	isDue := hasAllBids || o.isDue()
	if !isDue {
		count -= count % keypool.VerifyBatchSize
	}
	if count > d.addedCount {
		d.verifier.AddEncapsulations(ctx, o.getPriority(), o.table.encodeEncapsulations(o.table.keySources[d.addedCount:count]), o.table.takeCoordinates(count))
		d.addedCount = count
	}
	if o.isLive {
		wakeup.Signal(o.exchange.client.keyConnections.requested)
	}
	d.updateGatewayWorkers()
	d.updateLocalWorker()
	d.addParts(ctx, isDue, hasAllBids)
	if roundKey := o.roundKey.Get(); roundKey != nil && hasAllBids && !d.hasStartedPairings {
		if d.hasStartedPairings = true; !d.sharesCheck() {
			d.verifier.StartPairings(ctx, o.getPriority(), roundKey.Opener)
		}
	}
}

// sharesCheck requires all bids.
func (d *deriver) sharesCheck() bool {
	return d.opening.isBacklog && len(d.opening.table.keySources) <= maxSharingKeys
}

// addParts requests the values of the added positions. In a round that closes ahead of its trigger, a part's size
// depends on no timing, so that all its clients cut the same parts and the gateways can share their values.
func (d *deriver) addParts(ctx context.Context, isDue, hasAllBids bool) {
	o := d.opening
	// Only with its key does a round of a backlog see the workers' queues.
	if o.roundKey.Get() == nil && (o.isBacklog || o.getRequestDelay() > 0) {
		return
	}
	// Once the key is out, a partial part waits only for bids that are on their way.
	mayBePartial := hasAllBids || (o.roundKey.Get() != nil && o.fetcher.job.scheduler.HasAllAnswers())
	unfetchedCount := int(o.fetcher.bidCount) - len(o.table.bids)
	hasDistantGateway := slices.ContainsFunc(o.gateways, func(gateway *endpoint) bool { return o.getRotation(gateway) != nil })
	for d.requestedCount < d.addedCount {
		remainingCount := d.addedCount - d.requestedCount
		share := (remainingCount + unfetchedCount) / (partsPerWorker * len(d.workers))
		size := min(max(share/minPartKeys, 1)*minPartKeys, maxPartKeys)
		if o.isBacklog {
			// The other workers have other rounds, and each would spend a millisecond on this one's key.
			size = maxPartKeys
		} else if size < maxPartKeys && hasDistantGateway {
			size = min(size, maxDistantPartKeys)
		}
		if (size < maxPartKeys && !isDue) || (remainingCount < size && !mayBePartial) {
			return
		}
		size = min(size, remainingCount)
		part := newKeyPart(o.table, d.requestedCount, size)
		d.requestedCount += size
		releaseBuffer := d.reserveBuffer(ctx, size)
		d.job.addPart(ctx, size, func(partContext context.Context, worker int, sequence uint32) (func(), error) {
			values, err := d.workers[worker].computeValues(ctx, partContext, part, sequence)
			if err == nil {
				err = d.workers[worker].record.checkAnswer(values, size)
			}
			return func() {
				releaseBuffer()
				d.answers = append(d.answers, keyAnswer{part.first, worker, values})
			}, err
		})
	}
}

// reserveBuffer allocates for the answer to a part of size positions, ahead of the round key. release passes that to valueBuffers.
func (d *deriver) reserveBuffer(ctx context.Context, size int) (release func()) {
	o := d.opening
	var reserved atomic.Pointer[valueBuffer]
	if size == maxPartKeys && o.roundKey.Get() == nil {
		o.exchange.keyPool.StartPreparation(ctx, o.getPriority(), func() {
			reserved.Store((*valueBuffer)(allocateResident[byte](len(valueBuffer{}))))
		})
	}
	return func() {
		if buffer := reserved.Swap(nil); buffer != nil {
			valueBuffers.Put(buffer)
		}
	}
}

// handleError never ends the opening, because the client itself can compute every value.
func (d *deriver) handleError(worker int, err error) error {
	d.opening.exchange.handleWorkerError(d.workers[worker].record, err, worker >= len(d.opening.gateways))
	return nil
}

// startDecryptions gives the accepted answers to the pool, ahead of its pairings. With a goroutine
// each, they would keep the next answers from being read, and their workers would look slow.
func (d *deriver) startDecryptions(ctx context.Context, bids *decryptedBids) {
	o := d.opening
	if len(d.answers) > 0 && d.sharesCheck() {
		if !o.isChecked || !d.hasAllAnswers() {
			return
		}
		d.verifier.JoinGroup(ctx, &o.exchange.checks, o.roundKey.Get().Opener, !o.throttle.isOldest())
	}
	for _, answer := range d.answers {
		batches := slices.Collect(slices.Chunk(answer.values, keypool.VerifyBatchSize*keypool.ValueSize))
		d.workers[answer.worker].record.valueCount.Add(uint64(len(answer.values) / keypool.ValueSize))
		d.decryptions = append(d.decryptions, o.exchange.keyPool.StartJob(ctx, o.getPriority(), len(batches), func(batch int) {
			first, startedAt := answer.first+batch*keypool.VerifyBatchSize, time.Now()
			defer func() { o.exchange.checkLoad.addWork(time.Since(startedAt)) }()
			var decrypter bid.Decrypter
			// After an error some positions have no value, so Verify fails.
			_ = d.verifier.DeriveKeys(first, batches[batch], answer.worker, func(position int, key bid.Key) bool {
				return bids.decryptBid(o.table.keySources[position], key, &decrypter)
			})
		}))
	}
	d.answers = nil
}

// finishKeySources gives every key source its final outcome. It runs once, on a goroutine of its own, after hasAllAnswers.
func (d *deriver) finishKeySources(ctx context.Context, bids *decryptedBids) error {
	o, keySources := d.opening, d.opening.table.keySources
	if d.local != nil {
		keys, err := d.local.DeriveKeys(ctx, o.getPriority(), o.roundKey.Get().Opener)
		bids.decryptKeySources(keySources, keys)
		return err
	}
	for _, decryption := range d.decryptions {
		if err := decryption.Wait(); err != nil {
			return err
		}
	}
	corrections, err := d.verifier.Verify(ctx, o.getPriority())
	if err != nil {
		return fmt.Errorf("verify the pairing values: %w", err)
	}
	wrongCounts := make([]int, len(d.workers))
	var decrypter bid.Decrypter
	for _, correction := range corrections {
		bids.replaceKey(keySources[correction.Position], correction.Key, &decrypter)
		if correction.Worker != keypool.NoWorker {
			wrongCounts[correction.Worker]++
		}
	}
	for worker, count := range wrongCounts {
		if record := d.workers[worker].record; count > 0 && d.hasSamePoints(ctx, worker) {
			o.exchange.handleWrongValues(record, o.target.Round, count)
		} else if count > 0 {
			o.exchange.handleValuesOfUnknownBids(record, o.target.Round)
		}
	}
	return nil
}

// hasSamePoints reports whether a wrong value is the fault of worker. A gateway is asked by index,
// so an honest one pairs other points if another gateway has given the client a false bid set.
func (d *deriver) hasSamePoints(ctx context.Context, worker int) bool {
	return worker >= len(d.opening.gateways) || d.opening.hasSignedBidSet(ctx, d.opening.gateways[worker])
}
