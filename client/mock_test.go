package client_test

import (
	"context"
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/proxyerror"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	mockEpochRounds = 5
	mockLastRound   = 10
	mockBidCount    = 12
)

// mockNetwork serves correct answers from every node's URL, except that the
// fault is applied to the first answers for which it returns true.
type mockNetwork struct {
	*networktest.Network
	client   *client.Client
	exchange *client.Exchange
	trader   ed25519.PrivateKey
	bids     []mockBid
	// inclusionBids, if set, replaces bids in the answers of GetInclusion.
	inclusionBids []client.OpenedBid
	// editValues, if set, can change or refuse a gateway's pairing values.
	editValues func(gatewayIndex int, values []byte) error

	fault          mockFault
	remainingCount atomic.Int32
	appliedCount   atomic.Int32

	// proxy, if set, sees each request first and reports whether it has answered it.
	proxy atomic.Pointer[func(http.ResponseWriter, *http.Request) bool]

	mutex    sync.Mutex
	requests [][][]byte // The bids of each SubmitBids request.
}

// mockFault changes an answer, or blocks until ctx ends, and reports whether it applied.
type mockFault func(ctx context.Context, m *mockNetwork, answer proto.Message) bool

// editAnswer returns a fault that applies edit to answers of type T.
func editAnswer[T proto.Message](edit func(m *mockNetwork, answer T)) mockFault {
	return func(_ context.Context, m *mockNetwork, answer proto.Message) bool {
		typed, matches := answer.(T)
		if matches = matches && m.remainingCount.Add(-1) >= 0; matches {
			edit(m, typed)
		}
		return matches
	}
}

// withholdAnswer returns a fault that behaves like a paused node for answers of type T.
func withholdAnswer[T proto.Message](ctx context.Context, m *mockNetwork, answer proto.Message) bool {
	_, matches := answer.(T)
	if matches = matches && m.remainingCount.Add(-1) >= 0; matches {
		m.appliedCount.Add(1)
		<-ctx.Done()
	}
	return matches
}

func startMockNetwork(t *testing.T, fault mockFault, faultCount int32) *mockNetwork {
	return startMockNetworkAt(t, time.Now().Add(-time.Hour), fault, faultCount)
}

func startMockNetworkAt(t *testing.T, genesisTime time.Time, fault mockFault, faultCount int32) *mockNetwork {
	m := &mockNetwork{fault: fault}
	m.remainingCount.Store(faultCount)
	m.Network = networktest.New(t, networktest.Options{EpochRounds: mockEpochRounds, Period: 50 * time.Millisecond, GenesisTime: genesisTime.Truncate(time.Second),
		EditGenesis: func(genesis *network.Genesis) {
			for _, role := range []network.Role{network.RoleGateway, network.RoleKeyper, network.RoleRegistry} {
				members := genesis.Roster.GetMembers(role)
				for index := range members {
					members[index].URL = m.startNode(t, members[index].Identity, index)
				}
			}
		}})
	m.trader = m.DeriveKey("trader")
	m.sealBids(t)
	var err error
	if m.client, err = client.New(m.Genesis, client.Options{}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(m.client.Close)
	if m.exchange, err = m.client.NewExchange(m.ExchangeKey); err != nil {
		t.Fatal(err)
	}
	return m
}

func (m *mockNetwork) newHandler(identity network.Identity, index int) http.Handler {
	node, mux := &mockNode{network: m, identity: identity, index: index}, http.NewServeMux()
	mux.Handle(tuvalov1connect.NewNodeServiceHandler(node))
	mux.Handle(tuvalov1connect.NewScheduleServiceHandler(node))
	mux.Handle(tuvalov1connect.NewRoundServiceHandler(node))
	mux.Handle(tuvalov1connect.NewBidServiceHandler(node))
	mux.Handle(tuvalov1connect.NewProofServiceHandler(node))
	mux.Handle(tuvalov1connect.NewExchangeServiceHandler(node))
	mux.Handle(tuvalov1connect.NewOpeningServiceHandler(node))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if proxy := m.proxy.Load(); proxy == nil || !(*proxy)(writer, request) {
			proxyerror.MarkResponses(mux).ServeHTTP(writer, request)
		}
	})
}

func (m *mockNetwork) startNode(t *testing.T, identity network.Identity, index int) string {
	server := httptest.NewUnstartedServer(m.newHandler(identity, index))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

// mockBid is a bid of round 2 in each of its forms.
type mockBid struct {
	sealed *bid.Sealed
	// value is the pairing value that the gateways send.
	value  []byte
	opened client.OpenedBid
}

func computeValues(opener *bid.Opener, bids []*bid.Sealed) [][]byte {
	points, _ := bid.DecodePoints(bids)
	values := keypool.AppendValues(nil, opener, convert.Map(points, func(point bid.Point) bid.KeyRequest { return bid.KeyRequest{Point: point} }))
	return slices.Collect(slices.Chunk(values, keypool.ValueSize))
}

// sealBids seals the last bid under the wrong epoch's key, so that it is invalid.
func (m *mockNetwork) sealBids(t *testing.T) {
	target := bid.NewTarget(m.Chain.ID, m.GetEntry(2).Epoch, 2)
	opener, err := bid.NewOpener(target, m.ComputeRelease(2).Key)
	if err != nil {
		t.Fatal(err)
	}
	for index := range mockBidCount {
		opened := client.OpenedBid{ID: bid.ID{byte(index)}, Trader: network.GetIdentity(m.trader), Payload: []byte{byte(index)}}
		if index == mockBidCount-1 {
			target.EpochHash, opened.Invalid, opened.Payload = network.Hash{}, true, nil
		}
		sealer, err := bid.NewSealer(target)
		if err != nil {
			t.Fatal(err)
		}
		sealed, err := sealer.Encapsulate(m.trader).Seal(opened.ID, opened.Payload)
		if err != nil {
			t.Fatal(err)
		}
		opened.Hash = sealed.ComputeHash()
		m.bids = append(m.bids, mockBid{check(bid.Parse(sealed.Bytes())), computeValues(opener, []*bid.Sealed{sealed})[0], opened})
	}
}

func (m *mockNetwork) getMockBids() []client.OpenedBid {
	return convert.Map(m.bids, func(mock mockBid) client.OpenedBid { return mock.opened })
}

func buildTree(bids []client.OpenedBid) *proof.BidTree {
	return proof.NewBidTree(convert.Map(bids, func(opened client.OpenedBid) network.Hash { return opened.Hash }))
}

func (m *mockNetwork) signRoot(key ed25519.PrivateKey, round network.Round, bids []client.OpenedBid) proof.BidRoot {
	root := buildTree(bids).ComputeRoot(round)
	root.Sign(key, m.Chain.ID, 0)
	return root
}

func (m *mockNetwork) signBidSet(key ed25519.PrivateKey, round network.Round, bids []client.OpenedBid) *tuvalov1.SignedBidSet {
	return convert.EncodeSignedBidSet(proof.SignBidSet(buildTree(bids).ComputeBidSet(round), key, m.Chain.ID, 0))
}

func (m *mockNetwork) signReceipt(key ed25519.PrivateKey, receipt proof.Receipt) *tuvalov1.Verdict {
	receipt.Sign(key, m.Chain.ID, 0)
	return &tuvalov1.Verdict{Outcome: &tuvalov1.Verdict_Receipt{Receipt: convert.EncodeReceipt(receipt)}}
}

func (m *mockNetwork) getRequests() [][][]byte {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.requests)
}

type mockNode struct {
	tuvalov1connect.UnimplementedBidServiceHandler
	tuvalov1connect.UnimplementedExchangeServiceHandler
	tuvalov1connect.UnimplementedProofServiceHandler
	tuvalov1connect.UnimplementedOpeningServiceHandler
	tuvalov1connect.UnimplementedRoundServiceHandler
	network  *mockNetwork
	identity network.Identity
	index    int
}

// applyFault skips a request that the client has abandoned, which would use up a fault unseen.
func applyFault[T proto.Message](ctx context.Context, m *mockNetwork, answer T) T {
	if m.fault != nil && ctx.Err() == nil && m.fault(ctx, m, answer) && ctx.Err() == nil {
		m.appliedCount.Add(1)
	}
	return answer
}

func (n *mockNode) GetStatus(ctx context.Context, _ *connect.Request[tuvalov1.GetStatusRequest]) (*connect.Response[tuvalov1.GetStatusResponse], error) {
	status := &tuvalov1.NodeStatus{Identity: n.identity[:], NetworkId: n.network.Chain.ID[:], TriggeredRound: 7, FirstScheduledRound: 1, LastScheduledRound: mockLastRound}
	return connect.NewResponse(applyFault(ctx, n.network, &tuvalov1.GetStatusResponse{Status: status})), nil
}

func (n *mockNode) GetRosterChanges(ctx context.Context, _ *connect.Request[tuvalov1.GetRosterChangesRequest]) (*connect.Response[tuvalov1.GetRosterChangesResponse], error) {
	return connect.NewResponse(applyFault(ctx, n.network, &tuvalov1.GetRosterChangesResponse{})), nil
}

func encodeEntry(entry *network.ScheduleEntry) *tuvalov1.GetAssignmentResponse {
	return &tuvalov1.GetAssignmentResponse{Assignment: convert.EncodeAssignment(entry.Assignment), Epoch: convert.EncodeEpoch(entry.Epoch.EndorsedEpoch)}
}

func (n *mockNode) GetAssignment(ctx context.Context, request *connect.Request[tuvalov1.GetAssignmentRequest]) (*connect.Response[tuvalov1.GetAssignmentResponse], error) {
	if request.Msg.GetRound() > mockLastRound {
		return nil, connect.NewError(connect.CodeOutOfRange, nil)
	}
	return connect.NewResponse(applyFault(ctx, n.network, encodeEntry(n.network.GetEntry(network.Round(request.Msg.GetRound()))))), nil
}

func (n *mockNode) GetRound(ctx context.Context, request *connect.Request[tuvalov1.GetRoundRequest]) (*connect.Response[tuvalov1.GetRoundResponse], error) {
	round := network.Round(request.Msg.GetRound())
	if request.Msg.GetLatest() {
		round = 7
	}
	return connect.NewResponse(applyFault(ctx, n.network, &tuvalov1.GetRoundResponse{Release: convert.EncodeRelease(n.network.ComputeRelease(round))})), nil
}

// WatchRounds sends batches of three, so that one spans the key change.
func (n *mockNode) WatchRounds(ctx context.Context, request *connect.Request[tuvalov1.WatchRoundsRequest], stream *connect.ServerStream[tuvalov1.WatchRoundsResponse]) error {
	for first := network.Round(request.Msg.GetFirstRound()); first <= mockLastRound; first += 3 {
		answer := &tuvalov1.WatchRoundsResponse{}
		for round := first; round < first+3 && round <= mockLastRound; round++ {
			answer.Releases = append(answer.Releases, convert.EncodeRelease(n.network.ComputeRelease(round)))
		}
		if err := stream.Send(applyFault(ctx, n.network, answer)); err != nil {
			return err
		}
	}
	<-ctx.Done()
	return nil
}

func (n *mockNode) SubmitBids(ctx context.Context, request *connect.Request[tuvalov1.SubmitBidsRequest]) (*connect.Response[tuvalov1.SubmitBidsResponse], error) {
	n.network.mutex.Lock()
	n.network.requests = append(n.network.requests, request.Msg.GetBids())
	n.network.mutex.Unlock()
	answer := &tuvalov1.SubmitBidsResponse{IsOrdered: true}
	for _, data := range request.Msg.GetBids() {
		sealed, err := bid.Parse(data)
		if err != nil {
			return nil, err
		}
		answer.Verdicts = append(answer.Verdicts, n.network.signReceipt(n.network.Gateways[n.index].Key, proof.NewReceipt(sealed)))
	}
	return connect.NewResponse(applyFault(ctx, n.network, answer)), nil
}

func (n *mockNode) GetInclusion(ctx context.Context, request *connect.Request[tuvalov1.GetInclusionRequest]) (*connect.Response[tuvalov1.GetInclusionResponse], error) {
	bids := n.network.inclusionBids
	if bids == nil {
		bids = n.network.getMockBids()
	}
	inclusion := proof.Inclusion{
		Root:   n.network.signRoot(n.network.Gateways[n.index].Key, network.Round(request.Msg.GetRound()), bids),
		Leaves: buildTree(bids).Prove(network.Hash(request.Msg.GetBidHash())),
	}
	return connect.NewResponse(applyFault(ctx, n.network, convert.EncodeInclusion(inclusion))), nil
}

func (m *mockNetwork) encodeProof(round network.Round) *tuvalov1.Proof {
	release := m.ComputeRelease(round)
	return convert.EncodeProof(proof.Proof{Release: release, Attestations: m.GetEpoch(release.Epoch).Attest(release, m.Genesis.Roster.Threshold)})
}

func (n *mockNode) GetProofs(ctx context.Context, request *connect.Request[tuvalov1.GetProofsRequest]) (*connect.Response[tuvalov1.GetProofsResponse], error) {
	answer := &tuvalov1.GetProofsResponse{}
	for offset := range min(request.Msg.GetCount(), 2) {
		answer.Proofs = append(answer.Proofs, n.network.encodeProof(network.Round(request.Msg.GetFirstRound()+uint64(offset))))
	}
	return connect.NewResponse(applyFault(ctx, n.network, answer)), nil
}

// WatchOpening sends the close and the key in one message, and the summary in a second.
func (n *mockNode) WatchOpening(ctx context.Context, request *connect.Request[tuvalov1.WatchOpeningRequest],
	stream *connect.ServerStream[tuvalov1.WatchOpeningResponse],
) error {
	m, round := n.network, network.Round(request.Msg.GetRound())
	release, key := m.ComputeRelease(round), m.Gateways[n.index].Key
	first := &tuvalov1.WatchOpeningResponse{BidCount: uint64(len(m.bids)), BidSet: m.signBidSet(key, round, m.getMockBids()), RoundKey: release.Key[:]}
	for _, mock := range m.bids {
		first.ByteCount += uint64(len(mock.sealed.Bytes()))
	}
	last := &tuvalov1.WatchOpeningResponse{BidCount: first.BidCount, ByteCount: first.ByteCount, Summary: &tuvalov1.RoundSummary{
		Release: convert.EncodeRelease(release), Root: convert.EncodeBidRoot(m.signRoot(key, round, m.getMockBids())),
	}}
	first.ServesPairingValues, last.ServesPairingValues = true, true
	applyFault(ctx, m, last.Summary)
	if err := stream.Send(applyFault(ctx, m, first)); err != nil {
		return err
	}
	return stream.Send(applyFault(ctx, m, last))
}

func (n *mockNode) GetSealedBids(ctx context.Context, request *connect.Request[tuvalov1.GetSealedBidsRequest],
) (*connect.Response[tuvalov1.GetSealedBidsResponse], error) {
	answer, first := &tuvalov1.GetSealedBidsResponse{}, int(request.Msg.GetFirstIndex())
	if first+int(request.Msg.GetCount()) > len(n.network.bids) {
		return nil, connect.NewError(connect.CodeNotFound, nil)
	}
	for _, mock := range n.network.bids[first:][:request.Msg.GetCount()] {
		answer.SealedBids = append(answer.SealedBids, mock.sealed.Bytes()...)
		answer.Sizes = append(answer.Sizes, uint32(len(mock.sealed.Bytes())))
	}
	if request.Msg.GetWithYCoordinates() {
		points := make([]bls12381.G1Affine, len(answer.Sizes))
		pairing.DecompressPoints(convert.Map(n.network.bids[first:][:len(points)], func(mock mockBid) [48]byte { return mock.sealed.Point }), points)
		for _, point := range points {
			answer.YCoordinates = append(answer.YCoordinates, point.Y.Marshal()...)
		}
	}
	return connect.NewResponse(applyFault(ctx, n.network, answer)), nil
}

func (n *mockNode) GetPairingValues(ctx context.Context, request *connect.Request[tuvalov1.GetPairingValuesRequest],
) (*connect.Response[tuvalov1.GetPairingValuesResponse], error) {
	answer := &tuvalov1.GetPairingValuesResponse{}
	for _, index := range request.Msg.GetIndexes() {
		answer.Values = append(answer.Values, n.network.bids[index].value...)
	}
	if n.network.editValues != nil {
		if err := n.network.editValues(n.index, answer.Values); err != nil {
			return nil, err
		}
	}
	return connect.NewResponse(applyFault(ctx, n.network, answer)), nil
}
