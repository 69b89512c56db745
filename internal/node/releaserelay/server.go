package releaserelay

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/releaseseries"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/protolimit"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// A lookup asks this many random peers. If a third of the keypers lie, 1 in 81 lookups finds no honest one.
	askedKeyperCount  = 4
	askedGatewayCount = 2
	// lookupTimeout covers the handshake of a bulk connection and a call between regions.
	lookupTimeout = 800 * time.Millisecond
	// lookupSharingTime is how long after its start a lookup also answers other gateways. In an outage of the
	// keypers all gateways ask for one round, and so their number does not multiply the calls to the keypers.
	lookupSharingTime = 100 * time.Millisecond
	// lookupsPerSecond bounds what one gateway can start. It fetches the backlog of a ten-minute outage at once.
	lookupsPerSecond = 20
)

// Server is a registry node's side of the relay. It is safe for concurrent use.
type Server struct {
	fetcher Fetcher

	mutex   sync.Mutex
	lookups map[network.Round]lookup
	budgets map[network.Identity]*rate.Limiter
}

type lookup struct {
	startedAt    time.Time
	waitReleases func() []network.Release
}

// NewServer returns a Server that asks the peers of fetcher.
func NewServer(fetcher Fetcher) *Server {
	return &Server{fetcher: fetcher, lookups: map[network.Round]lookup{}, budgets: map[network.Identity]*rate.Limiter{}}
}

// Register makes a registry node relay the releases of series.
func Register(mesh *transport.Mesh, peers Peers, series *releaseseries.Series) {
	mesh.HandleCall(series.Kinds.RelayReleases, NewServer(Fetcher{mesh, peers, series}).ServeCall)
}

// ServeCall handles the kind RelayReleases of the series.
func (s *Server) ServeCall(ctx context.Context, from network.Identity, payload []byte) ([]byte, error) {
	var request peerpb.RoundRangeRequest
	if err := protolimit.Unmarshal(payload, &request); err != nil {
		return nil, err
	}
	if request.GetCount() != BatchSize {
		return nil, fmt.Errorf("count is %d, expected %d", request.GetCount(), BatchSize)
	}
	shared, err := s.joinLookup(ctx, from, network.Round(request.GetFirstRound()))
	if err != nil {
		return nil, err
	}
	return proto.Marshal(&peerpb.ReleaseBatch{Releases: convert.Map(shared.waitReleases(), convert.EncodeRelease)})
}

func (s *Server) joinLookup(ctx context.Context, from network.Identity, first network.Round) (lookup, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.lookups, func(_ network.Round, known lookup) bool { return time.Since(known.startedAt) >= lookupSharingTime })
	if shared, isRecent := s.lookups[first]; isRecent {
		return shared, nil
	}
	if s.budgets[from] == nil {
		s.budgets[from] = rate.NewLimiter(lookupsPerSecond, lookupsPerSecond)
	}
	if !s.budgets[from].Allow() {
		return lookup{}, fmt.Errorf("the caller has started more than %d lookups of releases per second", lookupsPerSecond)
	}
	s.lookups[first] = lookup{time.Now(), sync.OnceValue(func() []network.Release { return s.findReleases(ctx, first) })}
	return s.lookups[first], nil
}

func (s *Server) findReleases(ctx context.Context, first network.Round) []network.Release {
	// The gateway that has started the lookup may leave before those that share it.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lookupTimeout)
	defer cancel()
	keypers, gateways := s.fetcher.shuffleConnectedPeers(network.RoleKeyper), s.fetcher.shuffleConnectedPeers(network.RoleGateway)
	peers := slices.Concat(keypers[:min(len(keypers), askedKeyperCount)], gateways[:min(len(gateways), askedGatewayCount)])
	return s.fetcher.fetchFromAny(ctx, peers, 0, first)
}
