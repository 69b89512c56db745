package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// auctionFixture calls the HTTP API without an SDK.
type auctionFixture struct {
	*fixture
	token string
}

func startAuctionNetwork(t *testing.T, retention time.Duration) auctionFixture {
	n := startAnchorNetwork(t, devnet.Options{
		RegistryCount: 1, GatewayCount: 3, EpochDuration: time.Hour,
		Configure: func(_ string, _ network.Role, config *node.Config) { config.Gateway.BidRetention.Duration = retention },
	})
	require.NoError(t, n.exchange.EnrollTraders(n.ctx, client.Trader{Identity: network.GetIdentity(n.TraderKey)}))
	return auctionFixture{n, requireValue(n.exchange.IssueToken(time.Hour))(t)}
}

func newAuctionClient(member *devnettest.InProcessNode) tuvalov1connect.AuctionServiceClient {
	return tuvalov1connect.NewAuctionServiceClient(http.DefaultClient, member.URL)
}

// callWithToken is callUntilAvailable with a bearer token.
func callWithToken[Request, Response any](
	n *fixture, token string, call func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error), request *Request,
) (*Response, error) {
	return callUntilAvailable(n, func(ctx context.Context, request *connect.Request[Request]) (*connect.Response[Response], error) {
		return call(ctx, newTokenRequest(token, request.Msg))
	}, request)
}

func (n auctionFixture) getRoundAfter(duration time.Duration) network.Round {
	return n.Genesis.GetDueRound(time.Now().Add(duration))
}

func (n auctionFixture) fetchKey() network.G1 {
	response := requireValue(callWithToken(n.fixture, n.token, newAuctionClient(n.gateways[0]).GetAuctionKey, &tuvalov1.GetAuctionKeyRequest{}))(n.t)
	return network.G1(response.GetPublicKey())
}

func (n auctionFixture) newCreate(name string, closingRound, openingRound network.Round) auction.Command {
	terms := auction.Terms{EarliestRound: openingRound, LatestRound: openingRound + 1000, BeforeClose: auction.AllPermissions, AfterClose: auction.AllPermissions}
	return auction.Command{
		Definition: auction.Definition{MarketID: n.client.GetChain().ID, Name: name, PublicKey: n.fetchKey(), Terms: terms},
		Version:    1, Action: auction.ActionCreate, ClosingRound: closingRound, OpeningRound: openingRound,
	}
}

func newChange(current *auction.Auction, action auction.Action, closingRound, openingRound network.Round) auction.Command {
	return auction.Command{Definition: current.Definition, Version: current.Version + 1, Action: action, ClosingRound: closingRound, OpeningRound: openingRound}
}

func (n auctionFixture) submitSigned(token string, signer credential.Credential, command auction.Command) (*tuvalov1.SubmitAuctionCommandResponse, error) {
	command.LastRound = n.getRoundAfter(devnettest.Timeout)
	signed := requireValue(command.Sign(n.client.GetChain().ID, signer))(n.t)
	return callWithToken(n.fixture, token, newAuctionClient(n.gateways[0]).SubmitAuctionCommand, &tuvalov1.SubmitAuctionCommandRequest{Command: signed.Encode()})
}

// submitCommand returns nil if the command is too late.
func (n auctionFixture) submitCommand(command auction.Command) *auction.Auction {
	response := requireValue(n.submitSigned(n.token, credential.Credential{Key: n.ExchangeKey}, command))(n.t)
	if response.GetRefusal().GetReason() == tuvalov1.AuctionRefusalReason_AUCTION_REFUSAL_REASON_TOO_LATE {
		return nil
	}
	require.Nil(n.t, response.GetRefusal())
	excerpts := convert.Map(response.GetExcerpts(), func(encoded []byte) *auction.Certificate { return requireValue(auction.ParseCertificate(encoded))(n.t) })
	return requireValue(auction.VerifyHistory(n.client.GetChain(), command.Name, excerpts))(n.t)
}

func (n auctionFixture) fetchAuction(member *devnettest.InProcessNode, name string) *tuvalov1.AuctionSummary {
	return requireValue(callUntilAvailable(n.fixture, newAuctionClient(member).GetAuction, &tuvalov1.GetAuctionRequest{Name: name}))(n.t).GetAuction()
}

func (n auctionFixture) getTarget(current *auction.Auction, closingRound network.Round) bid.Target {
	return bid.NewAuctionTarget(n.client.GetChain().ID, uint64(current.Number), current.Identity, current.PublicKey, closingRound)
}

func (n auctionFixture) sealBid(current *auction.Auction, payload string) *bid.Sealed {
	sealer := requireValue(bid.NewSealer(n.getTarget(current, current.GetClosingRound())))(n.t)
	return requireValue(sealer.Encapsulate(n.TraderKey).Seal(bid.NewID(), []byte(payload)))(n.t)
}

// submitBid verifies any receipt, and returns the reason of a refusal.
func (n auctionFixture) submitBid(member *devnettest.InProcessNode, current *auction.Auction, sealed *bid.Sealed) tuvalov1.RefusalReason {
	request := &tuvalov1.SubmitBidsRequest{Bids: [][]byte{sealed.Bytes()}}
	verdict := requireValue(callUntilAvailable(n.fixture, newBidClient(member).SubmitBids, request))(n.t).GetVerdicts()[0]
	if verdict.GetRefusal() == nil {
		receipt := new(convert.Reader).ReadReceipt(verdict.GetReceipt())
		require.NoError(n.t, receipt.VerifyBid(n.client.GetChain().SelectAuction(current.Identity), sealed))
		require.Error(n.t, receipt.VerifyBid(n.client.GetChain(), sealed))
	}
	return verdict.GetRefusal().GetReason()
}

func (n auctionFixture) lookupBid(member *devnettest.InProcessNode, current *auction.Auction, sealed *bid.Sealed) *tuvalov1.LookupBidResponse {
	signature := network.Sign(n.TraderKey, bid.ComputeLookupDigest(current.Identity, sealed.Trader, sealed.ID))
	request := &tuvalov1.LookupBidRequest{Auction: current.Name, Trader: sealed.Trader[:], BidId: sealed.ID[:], Signature: signature[:]}
	return requireValue(callUntilAvailable(n.fixture, newBidClient(member).LookupBid, request))(n.t)
}

// waitForDecision returns the verified inclusion proof of bidHash, once its closing round is anchored or unanchored.
func (n auctionFixture) waitForDecision(member *devnettest.InProcessNode, current *auction.Auction, round network.Round, bidHash network.Hash,
) (inclusion proof.Inclusion, isIncluded bool) {
	request := &tuvalov1.GetInclusionRequest{Auction: current.Name, Round: uint64(round), BidHash: bidHash[:], IncludeAnchorStatus: true}
	wait.Until(n.t, wait.NewCheck("a final anchor status", func() bool {
		response := requireValue(callUntilAvailable(n.fixture, newBidClient(member).GetInclusion, request))(n.t)
		require.Equal(n.t, current.Identity[:], response.GetAuctionIdentity())
		inclusion = new(convert.Reader).ReadInclusion(response)
		return inclusion.AnchorStatus != proof.Undecided
	}))
	chain, entry := n.client.GetChain().SelectAuction(current.Identity), requireValue(n.client.GetScheduleEntry(n.ctx, round))(n.t)
	if inclusion.Anchor != nil {
		require.NoError(n.t, inclusion.Anchor.Verify(chain, entry))
		require.True(n.t, inclusion.Anchor.HasRoot(inclusion.Root))
	} else {
		require.NoError(n.t, inclusion.Denials.Verify(chain, entry, round))
	}
	isIncluded, err := (&proof.Inclusion{Root: inclusion.Root, Leaves: inclusion.Leaves}).Verify(chain, round, bidHash)
	require.NoError(n.t, proof.AssumeSortedLeaves(err))
	return inclusion, isIncluded
}

func (n auctionFixture) watchOpening(member *devnettest.InProcessNode, name string, round network.Round) (summary *tuvalov1.RoundSummary, err error) {
	service := tuvalov1connect.NewOpeningServiceClient(http.DefaultClient, member.URL)
	wait.Until(n.t, wait.NewCheck("a final answer", func() bool {
		stream := requireValue(service.WatchOpening(n.ctx, newTokenRequest(n.token, &tuvalov1.WatchOpeningRequest{Auction: name, Round: uint64(round)})))(n.t)
		defer stream.Close()
		for stream.Receive() {
			summary = stream.Msg().GetSummary()
		}
		err = stream.Err()
		return err == nil || connect.CodeOf(err) != connect.CodeUnavailable
	}))
	return summary, err
}

const accepted = tuvalov1.RefusalReason_REFUSAL_REASON_UNSPECIFIED

// createPostponedTender returns an auction with one bid for each of its first two closing rounds, and none for the third.
func (n auctionFixture) createPostponedTender() (tender *auction.Auction, bids []*bid.Sealed) {
	n.fetchKey() // The first call waits for a DKG.
	for lead := 3 * time.Second; len(bids) < 2; lead *= 2 {
		closingRound, openingRound := n.getRoundAfter(lead), n.getRoundAfter(lead+auction.ChangeLead)
		tender, bids = n.submitCommand(n.newCreate(fmt.Sprint("tender-", lead.Seconds()), closingRound, openingRound)), nil
		for index := 0; index < 2 && tender != nil; index++ {
			sealed := n.sealBid(tender, fmt.Sprint("price ", index))
			if n.submitBid(n.gateways[index], tender, sealed) != accepted {
				break
			}
			if tender = n.submitCommand(newChange(tender, auction.ActionPostpone, tender.GetClosingRound()+5, openingRound)); tender != nil {
				bids = append(bids, sealed)
			}
		}
	}
	return tender, bids
}

func TestPostponedAuctionOpensEverySetAtAGatewayThatLostItsDisk(t *testing.T) {
	t.Parallel()
	n := startAuctionNetwork(t, time.Hour)
	tender, bids := n.createPostponedTender()
	for index, round := range tender.ClosingRounds {
		inclusion, isIncluded := n.waitForDecision(n.gateways[index], tender, round, bids[1].ComputeHash())
		require.Equal(t, index == 1, isIncluded)
		root := requireValue(callUntilAvailable(n.fixture, newBidClient(n.gateways[0]).GetBidRoot, &tuvalov1.GetBidRootRequest{Round: uint64(round)}))(t).GetRoot()
		require.Zero(t, root.GetBidCount(), "no round contains an auction's bid")

		registryClient := tuvalov1connect.NewAnchorServiceClient(http.DefaultClient, n.GetNodes(network.RoleRegistry)[0].URL)
		request := &tuvalov1.GetCountersignatureRequest{MarketId: tender.Identity[:], Round: uint64(round)}
		response := requireValue(callUntilAvailable(n.fixture, registryClient.GetCountersignature, request))(t)
		if inclusion.Anchor == nil {
			require.Equal(t, inclusion.Denials[0].Signature[:], response.GetDenial())
			continue
		}
		require.Equal(t, inclusion.Anchor.Signatures[0].Signature[:], response.GetSignature())
		offer := new(convert.Reader).ReadSignedBidSet(response.GetOffer())
		require.NoError(t, offer.Verify(n.client.GetChain().SelectAuction(tender.Identity)))
	}

	wiped := n.gateways[2]
	wiped.Stop()
	require.NoError(t, os.RemoveAll(wiped.Config.DataDirectory))
	wiped.Start()
	require.Equal(t, tuvalov1.RefusalReason_REFUSAL_REASON_TOO_LATE, n.submitBid(wiped, tender, n.sealBid(tender, "late")))
	service := tuvalov1connect.NewOpeningServiceClient(http.DefaultClient, wiped.URL)
	for index, sealed := range bids {
		require.Equal(t, accepted, n.submitBid(wiped, tender, sealed))
		require.EqualValues(t, sealed.Round, n.lookupBid(wiped, tender, sealed).GetReceipt().GetRound())

		summary, target := requireValue(n.watchOpening(wiped, tender.Name, sealed.Round))(t), n.getTarget(tender, sealed.Round)
		require.NoError(t, requireValue(bid.NewOpener(target, network.G2(summary.GetRelease().GetKey())))(t).VerifyRoundKey())
		signedSet := new(convert.Reader).ReadSignedBidSet(summary.GetBidSet())
		require.NoError(t, signedSet.Verify(n.client.GetChain().SelectAuction(tender.Identity)))
		require.Equal(t, proof.ComputeBidSet(sealed.Round, []network.Hash{sealed.ComputeHash()}), signedSet.BidSet)
		require.NotEqual(t, statusUndecided, summary.GetAnchorStatus())

		sealedRequest := &tuvalov1.GetSealedBidsRequest{Auction: tender.Name, Round: uint64(sealed.Round), Count: 1}
		require.Empty(t, requireValue(callWithToken(n.fixture, n.token, service.GetSealedBids, sealedRequest))(t).GetYCoordinates())
		sealedRequest.WithYCoordinates = true
		sealedAnswer := requireValue(callWithToken(n.fixture, n.token, service.GetSealedBids, sealedRequest))(t)
		require.Equal(t, sealed.Bytes(), sealedAnswer.GetSealedBids())
		points, _ := bid.DecodePoints([]*bid.Sealed{sealed})
		require.Equal(t, points[0][len(sealed.Point):], sealedAnswer.GetYCoordinates())
		valuesRequest, values := &tuvalov1.GetPairingValuesRequest{Auction: tender.Name, Round: uint64(sealed.Round), Indexes: []uint64{0}}, make([]bls12381.GT, 1)
		pairing.DecompressValues(values, requireValue(callWithToken(n.fixture, n.token, service.GetPairingValues, valuesRequest))(t).GetValues())
		require.Equal(t, fmt.Sprint("price ", index), string(requireValue(sealed.Decrypt(target.DeriveKey(&values[0], sealed.Trader, sealed.Point)))(t)))
	}
	_, err := n.watchOpening(wiped, tender.Name, tender.GetClosingRound()+1)
	require.Equal(t, connect.CodeNotFound, connect.CodeOf(err))
}

func TestSetOfAnAuctionIsAnchoredInTimeAndDeniedOtherwise(t *testing.T) {
	t.Parallel()
	n := startAuctionNetwork(t, time.Hour)
	n.fetchKey() // The first call waits for a DKG.
	createEmpty := func() (created *auction.Auction) {
		for lead := 2 * time.Second; created == nil; lead *= 2 {
			created = n.submitCommand(n.newCreate("empty-"+bid.NewID().String(), n.getRoundAfter(lead), n.getRoundAfter(time.Hour)))
		}
		return created
	}
	wait.Until(t, wait.NewCheck("an anchored set", func() bool {
		created := createEmpty()
		inclusion, _ := n.waitForDecision(n.gateways[0], created, created.GetClosingRound(), network.Hash{1})
		if inclusion.Anchor == nil {
			return false
		}
		proofs := tuvalov1connect.NewProofServiceClient(http.DefaultClient, n.gateways[1].URL)
		request := &tuvalov1.SubmitAnchorRequest{Anchor: convert.EncodeAnchor(inclusion.Anchor), Auction: created.Name}
		requireValue(callUntilAvailable(n.fixture, proofs.SubmitAnchor, request))(t)
		request.Auction = ""
		_, err := callUntilAvailable(n.fixture, proofs.SubmitAnchor, request)
		require.ErrorContains(t, err, "invalid_argument: anchor of round")
		return true
	}))
	registryClient := tuvalov1connect.NewAnchorServiceClient(http.DefaultClient, n.GetNodes(network.RoleRegistry)[0].URL)
	wait.Until(t, wait.NewCheck("a denied set", func() bool {
		created := createEmpty()
		devnettest.StopNodes(n.gateways...)
		// The registry denies the set although no gateway asks.
		request := &tuvalov1.GetCountersignatureRequest{MarketId: created.Identity[:], Round: uint64(created.GetClosingRound())}
		wait.Until(t, wait.NewCheck("a signature", func() bool {
			response := requireValue(callUntilAvailable(n.fixture, registryClient.GetCountersignature, request))(t)
			return len(response.GetDenial())+len(response.GetSignature()) > 0
		}))
		for _, member := range n.gateways {
			member.Start()
		}
		inclusion, _ := n.waitForDecision(n.gateways[0], created, created.GetClosingRound(), network.Hash{1})
		return inclusion.AnchorStatus == proof.Unanchored
	}))
}

func TestHaltedAuctionKeepsItsBidsAndCancelledOneExpires(t *testing.T) {
	t.Parallel()
	n := startAuctionNetwork(t, time.Second)
	closingRound := n.getRoundAfter(80 * 24 * time.Hour)
	halted, cancelled := n.submitCommand(n.newCreate("halted", closingRound, closingRound)), n.submitCommand(n.newCreate("cancelled", closingRound, closingRound))
	kept, expiring := n.sealBid(halted, "kept"), n.sealBid(cancelled, "never read")
	require.Equal(t, accepted, n.submitBid(n.gateways[1], halted, kept))
	require.Equal(t, accepted, n.submitBid(n.gateways[1], cancelled, expiring))

	cancel := newChange(cancelled, auction.ActionCancel, 0, 0)
	readerToken, _ := n.issueCredential("reader", credential.ScopeReadBids)
	delegate := requireValue(credential.Issue(n.ExchangeKey, cancel.MarketID, cancel.MarketID, "desk", time.Hour, credential.ScopeManageAuctions))(t)
	delegateToken := delegate.AttachGrant(n.issueToken(delegate.Key, time.Hour))
	for token, expected := range map[string]connect.Code{"": connect.CodeUnauthenticated, readerToken: connect.CodePermissionDenied} {
		_, err := n.submitSigned(token, delegate, cancel)
		require.Equal(t, expected, connect.CodeOf(err))
	}
	refusal := requireValue(n.submitSigned(delegateToken, credential.Credential{Key: n.ExchangeKey}, cancel))(t).GetRefusal()
	require.Equal(t, tuvalov1.AuctionRefusalReason_AUCTION_REFUSAL_REASON_UNAUTHORIZED, refusal.GetReason())

	n.submitCommand(newChange(halted, auction.ActionHalt, 0, 0))
	require.Equal(t, tuvalov1.RefusalReason_REFUSAL_REASON_AUCTION_HALTED, n.submitBid(n.gateways[2], halted, n.sealBid(halted, "")))
	require.Nil(t, requireValue(n.submitSigned(delegateToken, delegate, cancel))(t).GetRefusal())
	require.Contains(t, []tuvalov1.RefusalReason{tuvalov1.RefusalReason_REFUSAL_REASON_AUCTION_CANCELLED, tuvalov1.RefusalReason_REFUSAL_REASON_EXPIRED},
		n.submitBid(n.gateways[2], cancelled, n.sealBid(cancelled, "")))
	_, err := n.watchOpening(n.gateways[2], cancelled.Name, closingRound)
	require.ErrorContains(t, err, "failed_precondition: the auction is cancelled")
	pending := requireValue(callUntilAvailable(n.fixture, newAuctionClient(n.gateways[1]).ListAuctions, &tuvalov1.ListAuctionsRequest{OnlyPending: true}))(t)
	require.Equal(t, []string{"halted"}, convert.Map(pending.GetAuctions(), (*tuvalov1.AuctionSummary).GetName))

	wait.Until(t, wait.NewCheck("the expiry of the cancelled auction", func() bool {
		lookup := n.lookupBid(n.gateways[0], cancelled, expiring)
		return lookup.GetReceipt() == nil && lookup.GetExpiredRound() == uint64(closingRound)
	}))
	require.NotNil(t, n.lookupBid(n.gateways[0], halted, kept).GetReceipt())
}

func TestRecoveryFromABackupMarksTheAuctionsThatMayHaveLostBids(t *testing.T) {
	t.Parallel()
	n := startAuctionNetwork(t, time.Hour)
	closingRound, survivor := n.getRoundAfter(89*24*time.Hour), n.gateways[0]
	backup := filepath.Join(t.TempDir(), "backup")
	survivor.Stop()
	require.NoError(t, os.CopyFS(backup, os.DirFS(survivor.Config.DataDirectory)))
	survivor.Start()
	tender := n.submitCommand(n.newCreate("tender", closingRound, closingRound))
	n.submitCommand(n.newCreate("without-bids", closingRound, closingRound))
	lost := n.sealBid(tender, "price")
	require.Equal(t, accepted, n.submitBid(n.gateways[1], tender, lost))

	// The registry's reservations are in its memory.
	restarted := n.GetNodes(network.RoleRegistry)[0]
	devnettest.StopNodes(append([]*devnettest.InProcessNode{restarted}, n.gateways...)...)
	restarted.Start()
	require.NoError(t, os.RemoveAll(survivor.Config.DataDirectory))
	require.NoError(t, os.CopyFS(survivor.Config.DataDirectory, os.DirFS(backup)))
	n.recoverFirstGateway()

	require.Nil(t, n.lookupBid(survivor, tender, lost).GetReceipt())
	require.Equal(t, []uint64{uint64(closingRound)}, n.fetchAuction(survivor, "tender").GetIncompleteClosingRounds())
	require.Empty(t, n.fetchAuction(survivor, "without-bids").GetIncompleteClosingRounds())
	trader := network.GetIdentity(n.TraderKey)
	signature := network.Sign(n.TraderKey, bid.ComputeListDigest(n.Genesis.ComputeID(), trader, closingRound, 0))
	gaps := requireValue(callUntilAvailable(n.fixture, newBidClient(survivor).ListBids,
		&tuvalov1.ListBidsRequest{Trader: trader[:], FirstRound: uint64(closingRound), Signature: signature[:], IncludeAuctions: true}))(t).GetAuctionGaps()
	require.Equal(t, [][]any{{uint64(tender.Number), uint64(closingRound), false}}, convert.Map(gaps, func(gap *tuvalov1.AuctionGap) []any {
		return []any{gap.GetAuctionNumber(), gap.GetClosingRound(), gap.GetIsExpired()}
	}))
	response := requireValue(callUntilAvailable(n.fixture, newBidClient(survivor).SubmitBids, &tuvalov1.SubmitBidsRequest{Bids: [][]byte{lost.Bytes()}}))(t)
	require.NotNil(t, response.GetVerdicts()[0].GetReceipt())
	require.Equal(t, []uint32{0}, response.GetIncompleteAuctionVerdicts())
	require.Empty(t, response.GetIncompleteRounds())

	for _, answer := range []proto.Message{response, n.lookupBid(survivor, tender, lost)} {
		receipt := requireValue(proof.ParseReceipt(requireValue(protojson.Marshal(answer))(t)))(t)
		require.NoError(t, receipt.VerifyBid(n.client.GetChain(), lost), "a saved response verifies by itself")
	}
}

func TestHaltedAuctionRefusesBidsAfterItsLock(t *testing.T) {
	t.Parallel()
	n := startAuctionNetwork(t, time.Hour)
	n.fetchKey()
	var halted *auction.Auction
	// On a slow machine the deadline can pass before the halt.
	for attempt := 1; halted == nil; attempt++ {
		closingRound := n.getRoundAfter(auction.ChangeLead + time.Duration(2*attempt)*time.Second)
		create := n.newCreate(fmt.Sprint("tender-", attempt), closingRound, closingRound)
		create.Terms.LatestRound = closingRound
		if created := n.submitCommand(create); created != nil {
			halted = n.submitCommand(newChange(created, auction.ActionHalt, 0, 0))
		}
	}
	wait.Until(t, wait.NewCheck("the lock", func() bool { return n.fetchAuction(n.gateways[1], halted.Name).GetLockNumber() > 0 }))
	require.Equal(t, tuvalov1.RefusalReason_REFUSAL_REASON_AUCTION_HALTED, n.submitBid(n.gateways[1], halted, n.sealBid(halted, "price")))
	require.True(t, n.fetchAuction(n.gateways[1], halted.Name).GetHalted())
}

func TestAuctionIsShownOnlyAsFarAsTheRegistryVouchesForIt(t *testing.T) {
	t.Parallel()
	n := startAuctionNetwork(t, time.Hour)
	answerWith := func(kind transport.Kind, answer proto.Message) {
		n.GetNodes(network.RoleRegistry)[0].Server.Runtime.Mesh.HandleCall(kind, func(context.Context, network.Identity, []byte) ([]byte, error) {
			return proto.Marshal(answer)
		})
	}
	closingRound, reader := n.getRoundAfter(time.Hour), newAuctionClient(n.gateways[1])
	create := n.newCreate("tender", closingRound, closingRound)
	answerWith(transport.KindAuctionReadIndex, &peerpb.AuctionReadIndex{Index: 1})
	n.submitCommand(create)
	wait.Until(t, wait.NewCheck("the gateway's copy", func() bool {
		return devnettest.RequireRuntimeMetric(t, n.gateways[1].Server.Runtime, "tuvalo_auction_log_index") == 2
	}))
	request := &tuvalov1.GetAuctionRequest{Name: "tender"}
	getContext, cancelGet := context.WithTimeout(n.ctx, 500*time.Millisecond)
	defer cancelGet()
	_, err := reader.GetAuction(getContext, connect.NewRequest(request))
	require.Error(t, err, "no registry majority has the creation")
	listContext, cancelList := context.WithTimeout(n.ctx, 500*time.Millisecond)
	defer cancelList()
	_, err = reader.ListAuctions(listContext, connect.NewRequest(&tuvalov1.ListAuctionsRequest{}))
	require.Error(t, err)

	answerWith(transport.KindAuctionReadIndex, &peerpb.AuctionReadIndex{Index: 2})
	isUndecided := func() bool {
		return requireValue(callUntilAvailable(n.fixture, reader.GetAuction, request))(t).GetUndecided()
	}
	wait.Until(t, wait.NewCheck("a decided auction", func() bool { return !isUndecided() }))
	isListUndecided := func() bool {
		return requireValue(callUntilAvailable(n.fixture, reader.ListAuctions, &tuvalov1.ListAuctionsRequest{CheckUndecided: true}))(t).GetUndecided()
	}
	wait.Until(t, wait.NewCheck("a decided list", func() bool { return !isListUndecided() }))
	answerWith(transport.KindAuctionUnfinished, &peerpb.AuctionUnfinished{HeadIndex: 2})
	require.True(t, isUndecided())
	require.True(t, isListUndecided())
}

// storeAndLoseBid deletes the only set of an auction at every gateway. It returns the last gateway's file.
func (n auctionFixture) storeAndLoseBid(current *auction.Auction, sealed *bid.Sealed) (setPath string, setData []byte) {
	t := n.t
	// The log must not bring the bid back, so every gateway applies it before its last flush.
	for _, member := range n.gateways {
		require.Equal(t, accepted, n.submitBid(member, current, sealed))
	}
	devnettest.StopNodes(n.gateways...)
	for _, member := range n.gateways {
		setPath = requireValue(filepath.Glob(filepath.Join(member.Config.DataDirectory, "history/bids/*-auction-*")))(t)[0]
		setData = requireValue(os.ReadFile(setPath))(t)
		require.NoError(t, errors.Join(os.Remove(setPath), os.Remove(filepath.Join(member.Config.DataDirectory, "history/inventory"))))
		member.Start()
	}
	return setPath, setData
}

func TestSetThatEveryGatewayHasLostExpiresWithItsAuction(t *testing.T) {
	t.Parallel()
	n := startAuctionNetwork(t, time.Second)
	closingRound, gateway := n.getRoundAfter(time.Hour), n.gateways[0]
	tender := n.submitCommand(n.newCreate("tender", closingRound, closingRound))
	lost := n.sealBid(tender, "lost")
	n.storeAndLoseBid(tender, lost)
	waitForLostSetWarning(t, gateway, true)
	require.Empty(t, n.fetchAuction(gateway, "tender").GetIncompleteClosingRounds(), "an operator may still restore the set")

	n.submitCommand(newChange(tender, auction.ActionCancel, 0, 0))
	wait.Until(t, wait.NewCheck("the expiry", func() bool { return n.lookupBid(gateway, tender, lost).GetExpiredRound() == uint64(closingRound) }))
	waitForLostSetWarning(t, gateway, false)
	require.Equal(t, []uint64{uint64(closingRound)}, n.fetchAuction(gateway, "tender").GetIncompleteClosingRounds())
}

func waitForLostSetWarning(t *testing.T, gateway *devnettest.InProcessNode, isExpected bool) {
	wait.Until(t, wait.NewCheck("a change of the warning about the lost set", func() bool {
		return strings.Contains(strings.Join(gateway.Server.Runtime.GetStatus().GetWarnings(), "; "), "no gateway has a whole copy") == isExpected
	}))
}

func TestAuctionWhoseSetIsLostTakesBidsAgainAfterItsRestore(t *testing.T) {
	t.Parallel()
	n := startAuctionNetwork(t, time.Hour)
	closingRound := n.getRoundAfter(time.Hour)
	tender := n.submitCommand(n.newCreate("tender", closingRound, closingRound))
	first, second := n.sealBid(tender, "first"), n.sealBid(tender, "second")
	setPath, setData := n.storeAndLoseBid(tender, first)
	gateway := n.gateways[0]
	waitForLostSetWarning(t, gateway, true)
	response := requireValue(callUntilAvailable(n.fixture, newBidClient(gateway).SubmitBids, &tuvalov1.SubmitBidsRequest{Bids: [][]byte{second.Bytes()}}))(t)
	require.Equal(t, tuvalov1.Limit_LIMIT_SET_LOST, response.GetVerdicts()[0].GetRefusal().GetLimit())

	require.NoError(t, os.WriteFile(setPath, setData, 0o600))
	waitForLostSetWarning(t, gateway, false)
	require.Equal(t, accepted, n.submitBid(gateway, tender, second))
}

func TestGatewayThatIsCutOffFromItsGroupShowsOnlyAuctionsThatHaveEnded(t *testing.T) {
	t.Parallel()
	n := startAuctionNetwork(t, time.Hour)
	closingRound, member := n.getRoundAfter(time.Hour), n.gateways[2]
	n.submitCommand(newChange(n.submitCommand(n.newCreate("ended", closingRound, closingRound)), auction.ActionCancel, 0, 0))
	n.submitCommand(n.newCreate("pending", closingRound, closingRound))
	n.Links.Block(func(from, to string) bool {
		return from == member.PeerAddress && (to == n.gateways[0].PeerAddress || to == n.gateways[1].PeerAddress)
	})

	service := newAuctionClient(member)
	wait.Until(t, wait.NewCheck("the refusal of the pending auction", func() bool {
		_, err := service.GetAuction(n.ctx, connect.NewRequest(&tuvalov1.GetAuctionRequest{Name: "pending"}))
		return connect.CodeOf(err) == connect.CodeUnavailable
	}))
	require.Equal(t, "ended", n.fetchAuction(member, "ended").GetName())
	page := requireValue(callUntilAvailable(n.fixture, service.ListAuctions, &tuvalov1.ListAuctionsRequest{}))(t)
	require.Equal(t, []string{"ended"}, convert.Map(page.GetAuctions(), (*tuvalov1.AuctionSummary).GetName))
	_, err := service.ListAuctions(n.ctx, connect.NewRequest(&tuvalov1.ListAuctionsRequest{AfterNumber: 1}))
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
}
