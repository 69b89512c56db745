package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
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
	// isFinal is set if a bid that the worker's key does not decrypt is invalid, without a second pairing.
	isFinal bool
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

// listKeyGateways returns the gateways that may be asked for bid keys. AES-GCM does not commit to its
// key, so a key that decrypts a bid is not thereby its true one, and whoever supplies it is trusted.
func (o *opening) listKeyGateways() []*endpoint {
	if !o.exchange.client.options.TrustGatewayKeys {
		return nil
	}
	return o.gateways
}

// listKeyWorkers returns the key gateways, then the openers, then the client itself.
func (o *opening) listKeyWorkers() (workers []keyWorker) {
	getProfile := func(url string, speed int) *scheduler.Profile {
		return o.exchange.getProfile(profileKey{url, false, o.isLive}, float64(speed))
	}
	gateways := o.listKeyGateways()
	distances := convert.Map(gateways, o.exchange.client.distances.getDistance)
	for index, gateway := range gateways {
		deriveKeys := func(_, ctx context.Context, part keyPart, sequence uint32) ([]byte, error) {
			request := func(ctx context.Context, connection *endpoint, indexes []uint32) ([]byte, error) {
				return callWithDuplicates(ctx, o, connection, keyDuplicates, func(ctx context.Context) ([]byte, error) {
					return o.deriveAtGateway(ctx, connection, indexes, sequence)
				})
			}
			if rotation := o.getRotation(gateway); rotation != nil {
				return rotation.requestKeys(ctx, part.indexes, request)
			}
			return request(ctx, gateway, part.indexes)
		}
		// All gateways get the round key at about the same time, and the delay counts from the nearest one's copy.
		profile := getProfile(gateway.member.URL, initialRemoteSpeed)
		profile.SetMinDelay((distances[index] - slices.Min(distances)) / 2)
		workers = append(workers, keyWorker{name: gateway.member.Name, profile: profile, deriveKeys: deriveKeys})
	}
	for _, opener := range o.exchange.openers {
		session := &openerSession{opening: o, endpoint: opener}
		profile := getProfile(opener.member.URL, initialRemoteSpeed)
		workers = append(workers, keyWorker{name: opener.member.URL, profile: profile, deriveKeys: session.deriveKeys})
	}
	speed := kernelCoreSpeed
	if len(kernel.Supported) == 0 {
		speed = portableCoreSpeed
	}
	local := keyWorker{name: "this client", profile: getProfile("", speed*keypool.CountClientThreads()), deriveKeys: o.deriveLocally}
	if len(gateways) == 0 {
		// No other worker is left if all openers fail.
		local.isFinal, local.deriveKeys = true, o.deriveFinalKeys
		return append(workers, local)
	}
	// The program's cores are worth taking for a live round's latency. In a replay, or if they
	// have to keep up with the answers of openers, they are only a last resort.
	isAvailable := func(worker keyWorker) bool { return worker.profile.IsAvailable(time.Now()) }
	if (!o.isLive || len(o.exchange.openers) > 0) && slices.ContainsFunc(workers, isAvailable) {
		return workers
	}
	return append(workers, local)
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

// deriveFinalKeys costs one pairing per key source even if the bids are wrongly sealed, so no trader can double the client's work.
func (o *opening) deriveFinalKeys(_, ctx context.Context, part keyPart, sequence uint32) ([]byte, error) {
	bids := make([]*bid.Sealed, len(part.indexes))
	for position := range bids {
		id := part.held.getEncapsulation(uint32(position))
		bids[position] = &bid.Sealed{Round: o.target.Round, Epoch: o.target.Epoch, Trader: id.trader, Point: id.point}
	}
	opener, err := o.roundKey.WaitOpener(ctx)
	if err != nil {
		return nil, err
	}
	// OpenRounds yields in order, so the later rounds of a backlog must not take the cores from the oldest.
	priority := keypool.NewPriority(o.target.Round, o.isUrgent() && o.throttle.isOldest(), len(bids), o.triggerTime)
	keys, err := o.exchange.keyPool.DeriveFinalKeys(ctx, priority.WithSequence(sequence), opener, bids)
	concatenated := make([]byte, 0, len(keys)*keypool.KeySize)
	for _, key := range keys {
		concatenated = append(concatenated, key[:]...)
	}
	return concatenated, err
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
