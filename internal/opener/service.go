package opener

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// maxRoundCount rounds are remembered per key, and beyond that only those that have a request.
// A large round's requests wait from long before its trigger, and would never get the key of a forgotten round.
const maxRoundCount = 128

// roundEntry connects a round's waiting requests with the call that brings its key.
type roundEntry struct {
	target       bid.Target
	key          *keypool.KeyFuture
	requestCount atomic.Int64
	// mutex keeps concurrent requests from each preparing the key.
	mutex sync.Mutex
}

type service struct {
	genesis   *network.Genesis
	networkID network.Hash
	pool      *keypool.Pool
	keyCount  prometheus.Counter

	mutex sync.Mutex
	// rounds holds each caller's rounds, the newest last. Only the root key can add a caller.
	rounds map[network.Identity][]*roundEntry
}

func newService(genesis *network.Genesis, pool *keypool.Pool, registry prometheus.Registerer) *service {
	keyCount := promauto.With(registry).NewCounter(prometheus.CounterOpts{Name: "tuvalo_opener_keys_total", Help: "Bid keys returned."})
	return &service{
		genesis: genesis, networkID: genesis.ComputeID(), pool: pool, keyCount: keyCount,
		rounds: map[network.Identity][]*roundEntry{},
	}
}

func (s *service) DeriveBidKeys(ctx context.Context, request *connect.Request[tuvalov1.DeriveBidKeysRequest],
) (*connect.Response[tuvalov1.DeriveBidKeysResponse], error) {
	keys, err := s.serveRequest(ctx, request.Msg, "encapsulations", request.Msg.GetEncapsulations(), keypool.EncapsulationSize, s.pool.DeriveKeys)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&tuvalov1.DeriveBidKeysResponse{Keys: keys}), nil
}

func (s *service) ComputePairingValues(ctx context.Context, request *connect.Request[tuvalov1.ComputePairingValuesRequest],
) (*connect.Response[tuvalov1.ComputePairingValuesResponse], error) {
	values, err := s.serveRequest(ctx, request.Msg, "points", request.Msg.GetPoints(), keypool.PointSize, s.pool.ComputeValues)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&tuvalov1.ComputePairingValuesResponse{Values: values}), nil
}

// pairingRequest has the fields that the requests for keys and for values share.
type pairingRequest interface {
	GetRound() *tuvalov1.OpenerRound
	GetIsLive() bool
	GetSequence() uint32
}

// serveRequest returns the result of compute for records, the field fieldName of request, which has recordSize bytes for each bid.
func (s *service) serveRequest(ctx context.Context, request pairingRequest, fieldName string, records []byte, recordSize int,
	compute func(context.Context, keypool.Priority, []byte, keypool.OpenerWaiter) ([]byte, error),
) ([]byte, error) {
	requestedAt, keyCount := time.Now(), len(records)/recordSize
	if len(records)%recordSize != 0 || keyCount > keypool.MaxRequestKeys {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("%s has %d bytes, expected at most %d times %d",
			fieldName, len(records), keypool.MaxRequestKeys, recordSize))
	}
	entry, err := s.addRound(getCaller(ctx), request.GetRound())
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	entry.requestCount.Add(1)
	defer entry.requestCount.Add(-1)
	priority := keypool.NewPriority(entry.target.Round, request.GetIsLive(), keyCount, requestedAt).WithSequence(request.GetSequence())
	results, err := compute(ctx, priority, records, entry.key.WaitOpener)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	s.keyCount.Add(float64(keyCount))
	return results, nil
}

func (s *service) SetRoundKey(ctx context.Context, request *connect.Request[tuvalov1.SetRoundKeyRequest],
) (*connect.Response[tuvalov1.SetRoundKeyResponse], error) {
	err := errors.New("round_key is missing")
	if round := request.Msg.GetRound(); len(round.GetRoundKey()) > 0 {
		_, err = s.addRound(getCaller(ctx), round)
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return connect.NewResponse(&tuvalov1.SetRoundKeyResponse{}), nil
}

// addRound validates message and returns its entry, with the round key if message has one.
// The key is not verified: a wrong one affects only the caller that has sent it.
func (s *service) addRound(caller network.Identity, message *tuvalov1.OpenerRound) (*roundEntry, error) {
	var reader convert.Reader
	target := bid.Target{
		NetworkID: convert.ReadFixed[network.Hash](&reader, "network_id", message.GetNetworkId()),
		Round:     network.Round(message.GetRound()),
		IsAuction: message.GetIsAuction(),
		EpochHash: convert.ReadFixed[network.Hash](&reader, "epoch_hash", message.GetEpochHash()),
	}
	if err := errors.Join(reader.Err, s.genesis.CheckRound(target.Round)); err != nil {
		return nil, err
	}
	if target.NetworkID != s.networkID {
		return nil, fmt.Errorf("request is for network %s, but the opener's network file defines %s", target.NetworkID, s.networkID)
	}
	entry := s.findEntry(caller, target)
	if len(message.GetRoundKey()) == 0 {
		return entry, nil
	}
	key := convert.ReadFixed[network.G2](&reader, "round_key", message.GetRoundKey())
	if reader.Err != nil {
		return nil, reader.Err
	}
	return entry, entry.setKey(key)
}

func (s *service) findEntry(caller network.Identity, target bid.Target) *roundEntry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	rounds := s.rounds[caller]
	for _, entry := range slices.Backward(rounds) {
		if entry.target == target {
			return entry
		}
	}
	excessCount := len(rounds) + 1 - maxRoundCount
	rounds = slices.DeleteFunc(rounds, func(entry *roundEntry) bool {
		if excessCount <= 0 || entry.requestCount.Load() > 0 {
			return false
		}
		excessCount--
		return true
	})
	entry := &roundEntry{target: target, key: keypool.NewKeyFuture()}
	s.rounds[caller] = append(rounds, entry)
	return entry
}

func (e *roundEntry) setKey(key network.G2) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if known := e.key.Get(); known != nil {
		if known.Key != key {
			return fmt.Errorf("round_key differs from the one that an earlier call gave for round %d", e.target.Round)
		}
		return nil
	}
	opener, err := bid.NewOpener(e.target, key)
	if err == nil {
		e.key.Resolve(keypool.RoundKey{Key: key, Opener: opener})
	}
	return err
}
