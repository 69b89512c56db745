package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/protolimit"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	probeInterval   = 250 * time.Millisecond
	probeTimeout    = time.Second
	connectTimeout  = 5 * time.Second
	maxResponseSize = 64 << 20
	// maxValuesResponseSize is lower, because one round can have maxKeyRequests answers of a worker in flight.
	maxValuesResponseSize = keypool.MaxRequestKeys*keypool.ValueSize + 1<<10
)

// endpoint is one node's public listener and this client's view of its health.
type endpoint struct {
	member        network.Member
	node          tuvalov1connect.NodeServiceClient
	schedule      tuvalov1connect.ScheduleServiceClient
	rounds        tuvalov1connect.RoundServiceClient
	bids          tuvalov1connect.BidServiceClient
	sessions      tuvalov1connect.SessionServiceClient
	proofs        tuvalov1connect.ProofServiceClient
	exchange      tuvalov1connect.ExchangeServiceClient
	opening       tuvalov1connect.OpeningServiceClient
	opener        tuvalov1connect.OpenerServiceClient
	rosters       tuvalov1connect.RosterServiceClient
	credentials   tuvalov1connect.CredentialServiceClient
	generations   tuvalov1connect.GenerationServiceClient
	consumers     tuvalov1connect.ConsumerServiceClient
	auctions      tuvalov1connect.AuctionServiceClient
	auctionProofs tuvalov1connect.AuctionProofServiceClient
	transport     *schemeTransport
	// values is opening with the limit maxValuesResponseSize and the decoder unmarshalValues.
	values tuvalov1connect.OpeningServiceClient
	// failedAt is the Unix time in nanoseconds of the last failure, or 0 while healthy.
	failedAt atomic.Int64
	// roundTrip is the lowest of roundTripSamples in nanoseconds, or 0. A mean would measure queues too.
	roundTrip atomic.Int64
	// roundTripSamples are the latest probes of distanceMeter.
	roundTripSamples []time.Duration
	// pendingBidCount counts the bids in this client's unanswered requests to the node.
	pendingBidCount atomic.Int64
}

func (e *endpoint) markFailed()     { e.failedAt.Store(time.Now().UnixNano()) }
func (e *endpoint) markHealthy()    { e.failedAt.Store(0) }
func (e *endpoint) isHealthy() bool { return e.failedAt.Load() == 0 }

// discardIdleConnections follows a silence of the node, so that the next request is not sent on another dead connection.
func (e *endpoint) discardIdleConnections() {
	if e.transport != nil {
		e.transport.discardUncheckedConnections()
	}
}

func (e *endpoint) getRoundTrip() time.Duration { return time.Duration(e.roundTrip.Load()) }

// addRoundTrip has one caller at a time.
func (e *endpoint) addRoundTrip(sample time.Duration) {
	e.roundTripSamples = append(e.roundTripSamples[max(len(e.roundTripSamples)+1-roundTripSampleCount, 0):], sample)
	e.roundTrip.Store(int64(slices.Min(e.roundTripSamples)))
}

// fetchStatus returns the node's report, provided that it is the expected node.
func (e *endpoint) fetchStatus(ctx context.Context, networkID network.Hash) (*tuvalov1.NodeStatus, error) {
	response, err := e.node.GetStatus(ctx, connect.NewRequest(&tuvalov1.GetStatusRequest{}))
	if err != nil {
		return nil, err
	}
	status := response.Msg.GetStatus()
	if !bytes.Equal(status.GetNetworkId(), networkID[:]) {
		return nil, markInvalid(fmt.Errorf("the node belongs to network %x, but the network file defines %s", status.GetNetworkId(), networkID))
	}
	if !bytes.Equal(status.GetIdentity(), e.member.Identity[:]) {
		return nil, markInvalid(fmt.Errorf("the node has identity %x, expected %s", status.GetIdentity(), e.member.Identity))
	}
	return status, nil
}

// endpointPool holds one set of connections to the nodes of the latest roster.
type endpointPool struct {
	getChain   func() *network.Chain
	httpClient *http.Client

	mutex     sync.Mutex
	endpoints map[network.Member]*endpoint
}

func newEndpointPool(getChain func() *network.Chain, options Options) *endpointPool {
	return &endpointPool{getChain: getChain, httpClient: newHTTPClient(getChain().ID, options), endpoints: map[network.Member]*endpoint{}}
}

func (p *endpointPool) getEndpoint(member network.Member) *endpoint {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if node := p.endpoints[member]; node != nil {
		return node
	}
	// Ciphertexts and curve points do not compress, so gzip would only cost time.
	options := connect.WithClientOptions(connect.WithAcceptCompression("gzip", nil, nil), connect.WithReadMaxBytes(maxResponseSize), protolimit.ClientOption)
	valuesOptions := connect.WithClientOptions(connect.WithReadMaxBytes(maxValuesResponseSize), protolimit.NewClientOption(unmarshalValues))
	valuesClient := protolimit.LimitResponses(p.httpClient, maxValuesResponseSize)
	node := &endpoint{
		member:      member,
		transport:   p.httpClient.Transport.(*schemeTransport),
		node:        tuvalov1connect.NewNodeServiceClient(p.httpClient, member.URL, options),
		schedule:    tuvalov1connect.NewScheduleServiceClient(p.httpClient, member.URL, options),
		rounds:      tuvalov1connect.NewRoundServiceClient(p.httpClient, member.URL, options),
		bids:        tuvalov1connect.NewBidServiceClient(p.httpClient, member.URL, options),
		proofs:      tuvalov1connect.NewProofServiceClient(p.httpClient, member.URL, options),
		sessions:    tuvalov1connect.NewSessionServiceClient(p.httpClient, member.URL, options),
		consumers:   tuvalov1connect.NewConsumerServiceClient(p.httpClient, member.URL, options),
		exchange:    tuvalov1connect.NewExchangeServiceClient(p.httpClient, member.URL, options),
		opening:     tuvalov1connect.NewOpeningServiceClient(p.httpClient, member.URL, options),
		opener:      tuvalov1connect.NewOpenerServiceClient(valuesClient, member.URL, options, valuesOptions),
		values:      tuvalov1connect.NewOpeningServiceClient(valuesClient, member.URL, options, valuesOptions),
		credentials: tuvalov1connect.NewCredentialServiceClient(p.httpClient, member.URL, options),
		generations: tuvalov1connect.NewGenerationServiceClient(p.httpClient, member.URL, options),
		rosters:     tuvalov1connect.NewRosterServiceClient(p.httpClient, member.URL, options),
	}
	node.auctions = tuvalov1connect.NewAuctionServiceClient(p.httpClient, member.URL, options)
	node.auctionProofs = tuvalov1connect.NewAuctionProofServiceClient(p.httpClient, member.URL, options)
	p.endpoints[member] = node
	return node
}

// getMembers returns the endpoints that have role, in roster order.
func (p *endpointPool) getMembers(role network.Role) []*endpoint {
	chain := p.getChain()
	members := chain.GetMembers(chain.GetLatestRoster(), role)
	endpoints := make([]*endpoint, len(members))
	for index, member := range members {
		endpoints[index] = p.getEndpoint(member)
	}
	return endpoints
}

// listCandidates orders the latest roster's nodes that have roles for one call.
func (p *endpointPool) listCandidates(roles ...network.Role) []*endpoint {
	chain := p.getChain()
	return p.orderGroups(convert.Map(roles, func(role network.Role) []network.Member {
		return chain.GetMembers(chain.GetLatestRoster(), role)
	}))
}

// orderGroups lists each member once: healthy ones by group and at random, then failed ones, the oldest failure first.
func (p *endpointPool) orderGroups(groups [][]network.Member) []*endpoint {
	isListed := map[*endpoint]bool{}
	var healthy, failed []*endpoint
	for _, members := range groups {
		first := len(healthy)
		for _, member := range members {
			node := p.getEndpoint(member)
			if isListed[node] {
				continue
			}
			isListed[node] = true
			if node.isHealthy() {
				healthy = append(healthy, node)
			} else {
				failed = append(failed, node)
			}
		}
		// Neighbours in the roster may share a region, and so fail together.
		group := healthy[first:]
		rand.Shuffle(len(group), func(i, j int) { group[i], group[j] = group[j], group[i] })
	}
	slices.SortFunc(failed, func(a, b *endpoint) int { return cmp.Compare(a.failedAt.Load(), b.failedAt.Load()) })
	return append(healthy, failed...)
}

func (p *endpointPool) listGateways() []*endpoint { return p.listCandidates(network.RoleGateway) }

// probeFailedGateways restores a gateway once it reports that it is ready, so
// that no user's request is spent on finding that out.
func (p *endpointPool) probeFailedGateways(ctx context.Context) {
	for wakeup.Sleep(ctx, probeInterval) {
		var probes sync.WaitGroup
		for _, gateway := range p.getMembers(network.RoleGateway) {
			if gateway.isHealthy() {
				continue
			}
			probes.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, probeTimeout)
				defer cancel()
				if status, err := gateway.fetchStatus(ctx, p.getChain().ID); err == nil && len(status.GetProblems()) == 0 {
					gateway.markHealthy()
				}
			})
		}
		probes.Wait()
	}
}
