package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/scheduler"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing/kernel"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
)

// Until a worker has been measured, it is presumed to have these speeds, in keys per second.
const (
	kernelCoreSpeed    = 6000
	portableCoreSpeed  = 1000
	initialRemoteSpeed = 8 * kernelCoreSpeed
)

// keyWorker derives bid keys of one round.
type keyWorker struct {
	name    string
	profile *scheduler.Profile
	// deriveKeys waits for the round key and returns the concatenated keys of part.
	// roundContext lasts as long as the opening, and ctx as long as the request.
	deriveKeys func(roundContext, ctx context.Context, part keyPart, sequence uint32) ([]byte, error)
}

// profileKey names a worker in one kind of job. Replayed rounds queue behind
// others, so their measurements would mislead the scheduling of live ones.
type profileKey struct {
	url                string
	isFetching, isLive bool
}

func (e *Exchange) getProfile(key profileKey, initialSpeed float64) *scheduler.Profile {
	profile, _ := e.profiles.LoadOrStore(key, scheduler.NewProfile(initialSpeed))
	return profile.(*scheduler.Profile)
}

// listKeyWorkers returns the gateways, then the openers, then the client itself.
func (o *opening) listKeyWorkers() (workers []keyWorker) {
	getProfile := func(url string, speed int) *scheduler.Profile {
		return o.exchange.getProfile(profileKey{url, false, o.isLive}, float64(speed))
	}
	distances := convert.Map(o.gateways, o.exchange.client.distances.getDistance)
	for index, gateway := range o.gateways {
		deriveKeys := func(_, ctx context.Context, part keyPart, sequence uint32) ([]byte, error) {
			request := func(ctx context.Context, connection *endpoint, indexes []uint32) ([]byte, error) {
				return o.deriveAtGateway(ctx, connection, indexes, sequence)
			}
			if rotation := o.getRotation(gateway); rotation != nil {
				return rotation.requestKeys(ctx, part.indexes, request)
			}
			return request(ctx, gateway, part.indexes)
		}
		// All gateways get the round key at about the same time, and the delay counts from the nearest one's copy.
		profile := getProfile(gateway.member.URL, initialRemoteSpeed)
		profile.SetMinDelay((distances[index] - slices.Min(distances)) / 2)
		workers = append(workers, keyWorker{gateway.member.Name, profile, deriveKeys})
	}
	for _, opener := range o.exchange.openers {
		session := &openerSession{opening: o, endpoint: opener}
		workers = append(workers, keyWorker{opener.member.URL, getProfile(opener.member.URL, initialRemoteSpeed), session.deriveKeys})
	}
	// The program's cores are worth taking for a live round's latency. In a replay, or if they
	// have to keep up with the answers of openers, they are only a last resort.
	isAvailable := func(worker keyWorker) bool { return worker.profile.IsAvailable(time.Now()) }
	if (!o.isLive || len(o.exchange.openers) > 0) && slices.ContainsFunc(workers, isAvailable) {
		return workers
	}
	speed := kernelCoreSpeed
	if len(kernel.Supported) == 0 {
		speed = portableCoreSpeed
	}
	return append(workers, keyWorker{"this client", getProfile("", speed*keypool.CountClientThreads()), o.deriveLocally})
}

// ReserveCores raises GOMAXPROCS above the number of cores, so that the client can compute bid keys on all of
// them and still read answers at once. While every P is busy, Go polls the network only every 10 ms.
// It affects the whole process, so it is not the default. A service without openers should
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

// deriveAtGateway names the bids by index, since a gateway holds their decoded points.
func (o *opening) deriveAtGateway(ctx context.Context, gateway *endpoint, bidIndexes []uint32, sequence uint32) ([]byte, error) {
	indexes := convert.Map(bidIndexes, func(index uint32) uint64 { return uint64(index) })
	message := &tuvalov1.GetBidKeysRequest{Round: uint64(o.target.Round), Indexes: indexes, Sequence: sequence}
	request, err := newAuthorizedRequest(o.exchange, gateway, message)
	if err != nil {
		return nil, err
	}
	response, err := gateway.exchange.GetBidKeys(ctx, request)
	if err != nil {
		return nil, err
	}
	return response.Msg.GetKeys(), nil
}

func (o *opening) deriveLocally(_, ctx context.Context, part keyPart, sequence uint32) ([]byte, error) {
	priority := keypool.NewPriority(o.target.Round, o.isUrgent(), len(part.indexes), time.Now()).WithSequence(sequence)
	return o.exchange.keyPool.DeriveKeys(ctx, priority, part.encodeEncapsulations(), o.roundKey.WaitOpener)
}

// openerSession is one opener's part in one round.
type openerSession struct {
	opening    *opening
	endpoint   *endpoint
	forwarding sync.Once
}

func (s *openerSession) describeRound() *tuvalov1.OpenerRound {
	target := &s.opening.target
	message := &tuvalov1.OpenerRound{NetworkId: target.NetworkID[:], Round: uint64(target.Round), EpochHash: target.EpochHash[:]}
	if roundKey := s.opening.roundKey.Get(); roundKey != nil {
		message.RoundKey = roundKey.Key[:]
	}
	return message
}

func (s *openerSession) deriveKeys(roundContext, ctx context.Context, part keyPart, sequence uint32) ([]byte, error) {
	o := s.opening
	request := &tuvalov1.DeriveBidKeysRequest{
		Round: s.describeRound(), Encapsulations: part.encodeEncapsulations(), IsLive: o.isUrgent(), Sequence: sequence,
	}
	if request.Round.RoundKey == nil {
		s.forwarding.Do(func() { o.tasks.Go(func() { s.forwardRoundKey(roundContext) }) })
	}
	response, err := s.endpoint.opener.DeriveBidKeys(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return response.Msg.GetKeys(), nil
}

func (s *openerSession) forwardRoundKey(ctx context.Context) {
	if _, err := s.opening.roundKey.WaitOpener(ctx); err == nil {
		// After a failure the waiting requests fail too, or stay silent. Either way their parts move.
		_, _ = s.endpoint.opener.SetRoundKey(ctx, connect.NewRequest(&tuvalov1.SetRoundKeyRequest{Round: s.describeRound()}))
	}
}
