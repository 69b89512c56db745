package client

import (
	"context"
	"slices"
	"sync"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/scheduler"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing/kernel"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Until a worker has been measured, it is presumed to have these speeds, in values per second.
const (
	kernelCoreSpeed    = 6000
	portableCoreSpeed  = 1000
	initialRemoteSpeed = 8 * kernelCoreSpeed
	// checkCost is the client's time for checking a value and decrypting its bid, in units of its own pairings.
	checkCost = 0.05
	// Checks are about 40% of a client's work in a backlog. Once they take maxBacklogCheckLoad of its threads, its own pairings would add little.
	maxBacklogCheckLoad = 0.2
)

// keyWorker computes pairing values of one round.
type keyWorker struct {
	record  *workerRecord
	profile *scheduler.Profile
	// computeValues waits for the round key and returns the concatenated values of part.
	computeValues valueRequest
}

// In a valueRequest, roundContext lasts as long as the opening, and ctx as long as the request.
type valueRequest func(roundContext, ctx context.Context, part keyPart, sequence uint32) ([]byte, error)

// listKeyWorkers returns the gateways, then the openers, then the client itself.
func (o *opening) listKeyWorkers() (workers []keyWorker) {
	records := &o.exchange.workers
	addWorker := func(record *workerRecord, computeValues valueRequest) {
		workers = append(workers, keyWorker{record, record.keyProfiles.getProfile(o.isLive), computeValues})
	}
	distances := convert.Map(o.gateways, o.exchange.client.distances.getDistance)
	for index, gateway := range o.gateways {
		record := records.getRemoteRecord(gateway)
		addWorker(record, func(_, ctx context.Context, part keyPart, sequence uint32) ([]byte, error) {
			request := func(ctx context.Context, connection *endpoint, indexes []uint32) ([]byte, error) {
				return o.computeAtGateway(ctx, connection, indexes, sequence)
			}
			if rotation := o.getRotation(gateway); rotation != nil {
				return rotation.requestValues(ctx, part.indexes, request)
			}
			return request(ctx, gateway, part.indexes)
		})
		// All gateways get the round key at about the same time, and the delay counts from the nearest one's copy.
		workers[index].profile.SetMinDelay((distances[index] - slices.Min(distances)) / 2)
	}
	for _, opener := range o.exchange.openers {
		addWorker(records.getRemoteRecord(opener), (&openerSession{opening: o, endpoint: opener}).computeValues)
	}
	addWorker(records.getRecord(network.Member{Name: LocalWorkerName}, estimateLocalSpeed(len(workers))), o.computeLocally)
	return workers
}

// estimateLocalSpeed returns the values per second that the client computes while it checks those of remoteCount workers.
// If the check takes all its threads, the client counts as a tenth of itself, which lets it take over from stalled workers.
func estimateLocalSpeed(remoteCount int) float64 {
	coreSpeed := kernelCoreSpeed
	if len(kernel.Supported) == 0 {
		coreSpeed = portableCoreSpeed
	}
	speed := float64(coreSpeed * keypool.CountClientThreads())
	return max((speed-checkCost*float64(remoteCount*initialRemoteSpeed))/(1+checkCost), speed/10)
}

// updateGatewayWorkers bounds each gateway's speed by the rate at which its sealed bids have arrived.
// It also excludes a gateway of the previous release, which would audit the unknown call as a refused one.
func (d *deriver) updateGatewayWorkers() {
	o := d.opening
	for index, worker := range d.workers[:len(o.gateways)] {
		d.job.scheduler.SetEnabled(index, worker.record.servesValues.Load())
		worker.profile.SetMaxSpeed(worker.record.fetchProfiles.getProfile(o.isLive).GetSpeed() / keypool.ValueSize)
	}
}

// updateLocalWorker gives the client no part while checks wait for its threads. It is then the bottleneck, and every pairing would delay the end.
func (d *deriver) updateLocalWorker() {
	o := d.opening
	isBusy := o.roundKey.Get() != nil && o.exchange.keyPool.HasTasksBefore(o.getPriority().ForOwnPairings(0))
	// The values of a backlog arrive in bursts, so the queue is often empty although the cores are not idle.
	isBusy = isBusy || o.isBacklog && o.exchange.checkLoad.getThreadCount() > maxBacklogCheckLoad*float64(keypool.CountClientThreads())
	d.job.scheduler.SetEnabled(len(d.workers)-1, !isBusy)
}

// ReserveCores raises GOMAXPROCS above the number of cores, so that the client can compute bid keys on all of
// them and still read answers at once. While every P is busy, Go polls the network only every 10 ms.
// It affects the whole process, so it is not the default. A service should
// call it before the first NewExchange. See journal/early-plaintexts.md.
func ReserveCores() { keypool.ReserveCores() }

func (c *Client) startKeyPool() *keypool.Pool {
	pool, release := keypool.AcquireClientPool()
	c.tasks.Go(func() {
		<-c.lifetime.Done()
		release()
	})
	return pool
}

// computeAtGateway names the bids by index, since a gateway holds their decoded points.
func (o *opening) computeAtGateway(ctx context.Context, gateway *endpoint, bidIndexes []uint32, sequence uint32) ([]byte, error) {
	indexes := convert.Map(bidIndexes, func(index uint32) uint64 { return uint64(index) })
	message := &tuvalov1.GetPairingValuesRequest{Auction: o.scope.getAuctionName(), Round: uint64(o.target.Round), Indexes: indexes, Sequence: sequence}
	request, err := newAuthorizedRequest(o.exchange, gateway, message)
	if err != nil {
		return nil, err
	}
	response, err := gateway.values.GetPairingValues(ctx, request)
	if err != nil {
		return nil, err
	}
	return response.Msg.GetValues(), nil
}

func (o *opening) computeLocally(_, ctx context.Context, part keyPart, sequence uint32) ([]byte, error) {
	// The priority depends on whether the round is the oldest once its key is out.
	if _, err := o.roundKey.WaitOpener(ctx); err != nil {
		return nil, err
	}
	return o.deriver.verifier.ComputeValues(ctx, o.getPriority().ForOwnPairings(sequence), part.first, len(part.indexes), o.roundKey.WaitOpener)
}

// openerSession is one opener's part in one round.
type openerSession struct {
	opening    *opening
	endpoint   *endpoint
	forwarding sync.Once
}

// encodeOpenerRound takes a nil roundKey before the trigger.
func encodeOpenerRound(target *bid.Target, roundKey []byte) *tuvalov1.OpenerRound {
	return &tuvalov1.OpenerRound{
		NetworkId: target.NetworkID[:], Round: uint64(target.Round), EpochHash: target.EpochHash[:], RoundKey: roundKey, IsAuction: target.IsAuction,
	}
}

func (s *openerSession) describeRound() *tuvalov1.OpenerRound {
	if roundKey := s.opening.roundKey.Get(); roundKey != nil {
		return encodeOpenerRound(&s.opening.target, roundKey.Key[:])
	}
	return encodeOpenerRound(&s.opening.target, nil)
}

func (s *openerSession) computeValues(roundContext, ctx context.Context, part keyPart, sequence uint32) ([]byte, error) {
	o := s.opening
	request := &tuvalov1.ComputePairingValuesRequest{Round: s.describeRound(), Points: part.points, IsLive: o.isUrgent(), Sequence: sequence}
	if request.Round.RoundKey == nil {
		s.forwarding.Do(func() { o.tasks.Go(func() { s.forwardRoundKey(roundContext) }) })
	}
	response, err := s.endpoint.opener.ComputePairingValues(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return response.Msg.GetValues(), nil
}

func (s *openerSession) forwardRoundKey(ctx context.Context) {
	if _, err := s.opening.roundKey.WaitOpener(ctx); err == nil {
		// After a failure the waiting requests fail too, or stay silent. Either way their parts move.
		_, _ = s.endpoint.opener.SetRoundKey(ctx, connect.NewRequest(&tuvalov1.SetRoundKeyRequest{Round: s.describeRound()}))
	}
}
