package gateway_test

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"os"
	"reflect"
	"testing"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// fixture runs 4 keypers, 1 registry node, 3 gateways and 1 non-voting gateway in this process.
type fixture struct {
	*devnettest.InProcessCluster
	t        testing.TB
	ctx      context.Context
	client   *client.Client
	exchange *client.Exchange
	gateways []*devnettest.InProcessNode
}

func requireValue[T any](value T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func startNetwork(t testing.TB, retention time.Duration) *fixture {
	return startNetworkWithEpochs(t, retention, devnet.DefaultEpochDuration)
}

func startNetworkWithEpochs(t testing.TB, retention, epochDuration time.Duration) *fixture {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	cluster := devnettest.OpenInProcess(t.Context(), t, devnet.Options{
		KeyperCount: 4, RegistryCount: 1, GatewayCount: 3, NonVotingGatewayCount: 1, Period: 100 * time.Millisecond,
		EpochDuration: epochDuration,
		Configure:     func(_ string, _ network.Role, config *node.Config) { config.Gateway.BidRetention.Duration = retention },
	})
	cluster.StartNodes()
	n := &fixture{InProcessCluster: cluster, t: t, ctx: ctx, gateways: cluster.GetNodes(network.RoleGateway)}
	n.client, n.exchange = devnettest.Connect(t, n.Cluster)
	if err := n.exchange.EnrollTraders(ctx, client.Trader{Identity: network.GetIdentity(n.TraderKey)}); err != nil {
		t.Fatal(err)
	}
	requireValue(n.client.GetLatestRelease(ctx))(t)
	return n
}

// callUntilAvailable repeats call while it fails with the retryable code UNAVAILABLE.
func callUntilAvailable[Request, Response any](n *fixture, call func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error), request *Request) (*Response, error) {
	for {
		response, err := call(n.ctx, connect.NewRequest(request))
		if err == nil {
			return response.Msg, nil
		}
		if connect.CodeOf(err) != connect.CodeUnavailable || !wakeup.Sleep(n.ctx, 10*time.Millisecond) {
			return nil, err
		}
	}
}

func newBidClient(member *devnettest.InProcessNode) tuvalov1connect.BidServiceClient {
	return tuvalov1connect.NewBidServiceClient(http.DefaultClient, member.URL)
}

// storeBid fails once this many consecutive refusals, over at least this duration, name a schedule that ends before
// the round that was due at the request. The count keeps a pause of the whole process from failing a test.
const (
	maxLaggingRefusalCount = 10
	maxScheduleLagDuration = 5 * time.Second
)

// storeBid submits payload to ever later rounds until one is still open.
func (n *fixture) storeBid(payload []byte) *bid.Sealed {
	laggingCount, caughtUpAt := 0, time.Now()
	for offset := uint64(3); ; offset *= 2 {
		round := requireValue(n.client.FindRoundAfter(n.ctx, offset))(n.t)
		dueRound := n.Genesis.GetDueRound(time.Now())
		sealed, err := n.client.Seal(n.ctx, n.TraderKey, round, payload)
		var refusal *client.RefusalError
		if !errors.Is(err, client.ErrUnscheduled) || !errors.As(err, &refusal) || refusal.LastScheduledRound >= dueRound {
			laggingCount, caughtUpAt = 0, time.Now()
		} else if laggingCount++; laggingCount >= maxLaggingRefusalCount && time.Since(caughtUpAt) >= maxScheduleLagDuration {
			n.t.Fatalf("the schedule has been behind the due round for %s: it ends at round %d, and round %d is due",
				time.Since(caughtUpAt), refusal.LastScheduledRound, dueRound)
		}
		// With epochs of a second, a busy machine lets the offset pass the end of the schedule.
		if errors.Is(err, client.ErrUnscheduled) && wakeup.Sleep(n.ctx, 10*time.Millisecond) {
			offset = 2
			continue
		}
		requireValue(sealed, err)(n.t)
		if receipt, err := n.client.Submit(n.ctx, sealed); !errors.Is(err, client.ErrTooLate) {
			requireValue(receipt, err)(n.t)
			return sealed
		}
	}
}

// openRound returns the payloads of a whole round from one gateway.
func (n *fixture) openRound(member *devnettest.InProcessNode, round network.Round, token string) (payloads [][]byte, err error) {
	request := connect.NewRequest(&tuvalov1.OpenRoundRequest{Round: uint64(round)})
	request.Header().Set("Authorization", "Bearer "+token)
	stream, err := tuvalov1connect.NewExchangeServiceClient(http.DefaultClient, member.URL).OpenRound(n.ctx, request)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	for stream.Receive() {
		for _, opened := range stream.Msg().GetBids() {
			payloads = append(payloads, opened.GetPayload())
		}
	}
	return payloads, stream.Err()
}

func TestEveryGatewayAgreesAfterOneLosesItsDisk(t *testing.T) {
	n := startNetwork(t, 0)
	payload := bytes.Repeat([]byte{7}, bid.MaxPayloadSize)
	sealed := n.storeBid(payload)
	late := requireValue(n.client.Seal(n.ctx, n.TraderKey, sealed.Round, nil))(t)
	opened := requireValue(n.exchange.OpenRound(n.ctx, sealed.Round))(t)
	expectedProof := requireValue(n.client.GetProof(n.ctx, sealed.Round))(t).Proof
	expectedProof.LaterAttestations = nil
	if err := n.exchange.RevokeTraders(n.ctx, sealed.Trader); err != nil {
		t.Fatal(err)
	}
	n.gateways[0].Stop()
	if err := os.RemoveAll(n.gateways[0].Config.DataDirectory); err != nil {
		t.Fatal(err)
	}
	n.gateways[0].Start()

	chain, token := n.client.GetChain(), requireValue(n.exchange.IssueToken(time.Hour))(t)
	for _, member := range n.gateways {
		var reader convert.Reader
		bids := newBidClient(member)
		verdicts := requireValue(callUntilAvailable(n, bids.SubmitBids, &tuvalov1.SubmitBidsRequest{Bids: [][]byte{sealed.Bytes(), late.Bytes()}}))(t).GetVerdicts()
		receipt := reader.ReadReceipt(verdicts[0].GetReceipt())
		if err := receipt.VerifyBid(chain, sealed); err != nil || verdicts[1].GetRefusal().GetReason() != tuvalov1.RefusalReason_REFUSAL_REASON_TOO_LATE {
			t.Errorf("%s: got verdicts %v (%v), expected a receipt and TOO_LATE", member.Name, verdicts, err)
		}
		for _, candidate := range []*bid.Sealed{sealed, late} {
			hash := candidate.ComputeHash()
			inclusion := reader.ReadInclusion(requireValue(callUntilAvailable(n, bids.GetInclusion, &tuvalov1.GetInclusionRequest{Round: uint64(sealed.Round), BidHash: hash[:]}))(t))
			inclusion.Schedule = proof.NewScheduleRecords(chain, requireValue(n.client.GetScheduleEntry(t.Context(), sealed.Round))(t))
			if included, err := inclusion.Verify(chain, sealed.Round, hash); proof.AssumeSortedLeaves(err) != nil || included != (candidate == sealed) || inclusion.Root.Root != opened.Root.Root {
				t.Errorf("%s: bid %s: included is %t, %v, with root %s", member.Name, candidate.ID, included, err, inclusion.Root.Root)
			}
		}
		proofs := tuvalov1connect.NewProofServiceClient(http.DefaultClient, member.URL)
		actual := reader.ReadProof(requireValue(callUntilAvailable(n, proofs.GetProofs, &tuvalov1.GetProofsRequest{FirstRound: uint64(sealed.Round)}))(t).GetProofs()[0])
		if actual.Release != expectedProof.Release || !reflect.DeepEqual(actual.Attestations, expectedProof.Attestations) {
			t.Errorf("%s: got proof %+v, expected %+v", member.Name, actual, expectedProof)
		}
		if payloads, err := n.openRound(member, sealed.Round, token); err != nil || !reflect.DeepEqual(payloads, [][]byte{payload}) {
			t.Errorf("%s: opened %d bids, %v, expected the one payload", member.Name, len(payloads), err)
		}
	}
}

func TestRoundsCloseWhileAnyOneGatewayIsDown(t *testing.T) {
	n := startNetwork(t, 0)
	for index, member := range n.gateways[:3] {
		sealed := n.storeBid([]byte{byte(index)})
		member.Stop()
		opened := requireValue(n.exchange.OpenRound(n.ctx, sealed.Round))(t)
		if len(opened.Bids) != 1 || opened.Bids[0].Hash != sealed.ComputeHash() {
			t.Fatalf("without %s: got %+v, expected bid %s", member.Name, opened.Bids, sealed.ID)
		}
		requireValue(n.client.GetProof(n.ctx, sealed.Round))(t)
		member.Start()
		requireValue(callUntilAvailable(n, newBidClient(member).SubmitBids, &tuvalov1.SubmitBidsRequest{Bids: [][]byte{sealed.Bytes()}}))(t)
	}
}

func TestBadRequestsAndExpiredRoundsGetSpecificCodes(t *testing.T) {
	n := startNetwork(t, 300*time.Millisecond)
	member, chain, sealed := n.gateways[0], n.client.GetChain(), n.storeBid([]byte("price"))
	token, traderToken := requireValue(n.exchange.IssueToken(time.Hour))(t), requireValue(credential.IssueToken(n.TraderKey, chain.ID, time.Hour))(t)
	bids, exchange := newBidClient(member), tuvalov1connect.NewExchangeServiceClient(http.DefaultClient, member.URL)
	requireCode := func(name string, expected connect.Code) func(any, error) {
		return func(_ any, err error) {
			if err == nil || connect.CodeOf(err) != expected {
				t.Errorf("%s: got %v, expected %s", name, err, expected)
			}
		}
	}
	requireCode("no token", connect.CodeUnauthenticated)(n.openRound(member, sealed.Round, ""))
	requireCode("trader's token", connect.CodeUnauthenticated)(n.openRound(member, sealed.Round, traderToken))
	keys := requireValue(exchange.StreamBidKeys(n.ctx, connect.NewRequest(&tuvalov1.StreamBidKeysRequest{Round: uint64(sealed.Round)})))(t)
	defer keys.Close()
	requireCode("bid keys", connect.CodeUnauthenticated)(keys.Receive(), keys.Err())
	requireCode("single bid keys", connect.CodeUnauthenticated)(callUntilAvailable(n, exchange.GetBidKeys, &tuvalov1.GetBidKeysRequest{Round: uint64(sealed.Round)}))
	for name, indexes := range map[string][]uint64{"repeated index": {1, 1}, "too many indexes": make([]uint64, 4097)} {
		request := connect.NewRequest(&tuvalov1.GetBidKeysRequest{Round: uint64(sealed.Round), Indexes: indexes})
		request.Header().Set("Authorization", "Bearer "+token)
		requireCode(name, connect.CodeInvalidArgument)(exchange.GetBidKeys(n.ctx, request))
	}
	requireCode("enrolment", connect.CodeUnauthenticated)(callUntilAvailable(n, exchange.EnrollTraders, &tuvalov1.EnrollTradersRequest{}))
	requireCode("revocation", connect.CodeUnauthenticated)(callUntilAvailable(n, exchange.RevokeTraders, &tuvalov1.RevokeTradersRequest{}))
	requireCode("trader list", connect.CodeUnauthenticated)(callUntilAvailable(n, exchange.ListTraders, &tuvalov1.ListTradersRequest{}))
	requireCode("unsigned lookup", connect.CodeUnauthenticated)(callUntilAvailable(n, bids.LookupBid,
		&tuvalov1.LookupBidRequest{Trader: sealed.Trader[:], BidId: sealed.ID[:], Signature: make([]byte, 64)}))
	requireCode("short hash", connect.CodeInvalidArgument)(callUntilAvailable(n, bids.GetInclusion, &tuvalov1.GetInclusionRequest{Round: 1, BidHash: []byte{1}}))
	requireCode("small-order trader", connect.CodeInvalidArgument)(nil, n.exchange.EnrollTraders(n.ctx, client.Trader{}))
	smallOrder := &tuvalov1.EnrollTradersRequest{Traders: []*tuvalov1.Trader{{Identity: make([]byte, 32)}}}
	requireCode("small-order trader at the gateway", connect.CodeInvalidArgument)(exchange.EnrollTraders(n.ctx, newTokenRequest(token, smallOrder)))
	requireCode("too many bids", connect.CodeInvalidArgument)(callUntilAvailable(n, bids.SubmitBids, &tuvalov1.SubmitBidsRequest{Bids: make([][]byte, 1025)}))
	for _, round := range []network.Round{0, 1 << 63, 1<<64 - 1} {
		requireCode("extreme round", connect.CodeInvalidArgument)(n.openRound(member, round, token))
	}

	for {
		_, err := n.openRound(member, sealed.Round, token)
		if connect.CodeOf(err) == connect.CodeFailedPrecondition {
			break
		}
		if !wakeup.Sleep(n.ctx, 20*time.Millisecond) {
			t.Fatalf("round %d did not expire: %v", sealed.Round, err)
		}
	}
	var reader convert.Reader
	root := reader.ReadBidRoot(requireValue(callUntilAvailable(n, bids.GetBidRoot, &tuvalov1.GetBidRootRequest{Round: uint64(sealed.Round)}))(t).GetRoot())
	if err := root.Verify(chain); err != nil || root.BidCount != 1 {
		t.Errorf("got root %+v, %v, expected a signed root of 1 bid", root, err)
	}
	verdict := requireValue(callUntilAvailable(n, bids.SubmitBids, &tuvalov1.SubmitBidsRequest{Bids: [][]byte{sealed.Bytes()}}))(t).GetVerdicts()[0]
	if verdict.GetRefusal().GetReason() != tuvalov1.RefusalReason_REFUSAL_REASON_EXPIRED {
		t.Errorf("retry of an expired bid: got %v, expected EXPIRED", verdict)
	}
	requireValue(n.client.GetProof(n.ctx, sealed.Round))(t)
}
