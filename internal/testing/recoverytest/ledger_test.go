package recoverytest

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const payload = "price"

// ledger is what the group has acknowledged.
type ledger struct {
	mutex    sync.Mutex
	receipts []*proof.Receipt

	// held holds the bids that must survive the current step, because a surviving gateway has them.
	held               []bid.ID
	revokedTraders     []ed25519.PrivateKey
	revokedCredentials []client.Credential
}

func (l *ledger) listReceipts() []*proof.Receipt {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.receipts)
}

func (r *run) splitRandom() *rand.Rand { return rand.New(rand.NewPCG(r.random.Uint64(), 0)) }

func getIdentity(key ed25519.PrivateKey) network.Identity {
	return network.Identity(key.Public().(ed25519.PublicKey))
}

func (r *run) submitBid(ctx context.Context, trader ed25519.PrivateKey, offset int) (*proof.Receipt, error) {
	sealed, err := r.client.Seal(ctx, trader, r.Genesis.GetDueRound(time.Now())+network.Round(offset), []byte(payload))
	if err != nil {
		return nil, err
	}
	return r.client.Submit(ctx, sealed)
}

func (r *run) recordBid(ctx context.Context, offset int) error {
	receipt, err := r.submitBid(ctx, r.TraderKey, offset)
	if err == nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.receipts = append(r.receipts, receipt)
	}
	return err
}

// submitBids stores a bid for a near round, and one for a round that probably no other bid has reserved.
func (r *run) submitBids() {
	for _, offset := range []int{5, 500 + r.random.IntN(15_000)} {
		wait.Until(r, func() error { return r.recordBid(r.ctx, offset) })
	}
}

func (r *run) runBidder(ctx context.Context) {
	for wakeup.Sleep(ctx, 100*time.Millisecond) {
		_ = r.recordBid(ctx, 8) // A bid without a receipt is promised nothing.
	}
}

func (r *run) enrollNewTrader() ed25519.PrivateKey {
	_, trader, err := ed25519.GenerateKey(nil)
	require.NoError(r, err)
	require.NoError(r, r.exchange.EnrollTraders(r.ctx, client.Trader{Identity: getIdentity(trader)}))
	return trader
}

func (r *run) issueCredential() client.Credential {
	issued, err := r.client.IssueCredential(r.ctx, r.ExchangeKey, "delegate", time.Hour, client.ScopeManageTraders)
	require.NoError(r, err)
	return issued
}

func (r *run) newDelegate(holder client.Credential) *client.Exchange {
	delegate, err := r.client.NewExchangeWithCredential(holder)
	require.NoError(r, err)
	return delegate
}

// grantAccess creates a working trader and credential.
func (r *run) grantAccess() (revoke func()) {
	trader, issued := r.enrollNewTrader(), r.issueCredential()
	_, err := r.submitBid(r.ctx, trader, 100)
	require.NoError(r, err)
	wait.Until(r, func() error {
		_, err := r.newDelegate(issued).ListTraders(r.ctx)
		return err
	})
	return func() {
		require.NoError(r, r.exchange.RevokeTraders(r.ctx, getIdentity(trader)))
		require.NoError(r, r.exchange.RevokeCredential(r.ctx, client.CredentialID(getIdentity(issued.Key))))
		r.revokedTraders, r.revokedCredentials = append(r.revokedTraders, trader), append(r.revokedCredentials, issued)
	}
}

// connectTo returns a client that reaches no other gateway than gateway, and no registry node,
// whose countersignatures would replace an anchor that gateway lacks. The caller closes it.
func (r *run) connectTo(gateway *devnet.Node) *client.Client {
	excluded := slices.Concat(r.gateways, r.GetNodes(network.RoleRegistry))
	dial := func(ctx context.Context, protocol, address string) (net.Conn, error) {
		if slices.ContainsFunc(excluded, func(other *devnet.Node) bool { return other != gateway && other.Config.PublicListen == address }) {
			// The SDK knows only from this type of error that a bid was not sent.
			return nil, &net.OpError{Op: "dial", Err: errors.New("the test has excluded this node")}
		}
		return (&net.Dialer{}).DialContext(ctx, protocol, address)
	}
	connection, err := client.Connect(r.ctx, r.Genesis, client.Options{
		Market: r.market, Dial: dial, AcceptIncomplete: true, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(r, err)
	return connection
}

// listTradersAt makes one linearizable read as caller, without the SDK's retries at other gateways.
func (r *run) listTradersAt(gateway *devnet.Node, caller *client.Exchange) error {
	token, err := caller.IssueToken(time.Minute)
	require.NoError(r, err)
	request := connect.NewRequest(&tuvalov1.ListTradersRequest{})
	request.Header().Set("Authorization", "Bearer "+token)
	_, err = tuvalov1connect.NewExchangeServiceClient(http.DefaultClient, gateway.URL).ListTraders(r.ctx, request)
	return err
}

// waitUntilCurrent returns once each of gateways has applied everything that is committed, is ready and votes.
func (r *run) waitUntilCurrent(gateways []*devnet.Node) {
	for _, gateway := range gateways {
		wait.Until(r, func() error {
			return errors.Join(r.listTradersAt(gateway, r.exchange), r.checkMetric(gateway, "tuvalo_replication_voting", 1),
				r.checkReady([]*devnet.Node{gateway}))
		})
	}
}

// answers is what one gateway says about the ledger.
type answers struct {
	IncompleteRounds roundset.Set
	StoredBids       []bid.ID
}

func (r *run) listStoredBids(connection *client.Client) (stored []bid.ID) {
	for _, receipt := range r.listReceipts() {
		lookup, err := connection.LookupBid(r.ctx, r.TraderKey, receipt.BidID)
		require.NoError(r, err)
		if lookup.Receipt != nil {
			stored = append(stored, receipt.BidID)
		}
	}
	return stored
}

func (r *run) recordHeldBids(survivor *devnet.Node) {
	connection := r.connectTo(survivor)
	defer connection.Close()
	r.held = r.listStoredBids(connection)
}

func (r *run) fetchAnswers(gateway *devnet.Node, connection *client.Client) answers {
	result := answers{StoredBids: r.listStoredBids(connection)}
	for _, report := range connection.GetStatus(r.ctx) {
		if report.Member.Identity != gateway.Identity {
			continue
		}
		require.NoError(r, report.Err)
		for _, span := range report.Status.GetIncompleteRounds() {
			rounds := roundset.New(network.Round(span.GetFirstRound()), network.Round(span.GetLastRound()))
			result.IncompleteRounds = result.IncompleteRounds.Union(rounds)
		}
	}
	return result
}

// fetchRoots returns the bid count, the Merkle root and the mark of each round up to dueRound that has a receipt.
func (r *run) fetchRoots(connection *client.Client, dueRound network.Round) map[network.Round]string {
	roots := map[network.Round]string{}
	for _, receipt := range r.listReceipts() {
		if receipt.Round <= dueRound && roots[receipt.Round] == "" {
			_, inclusion, err := connection.CheckInclusion(r.ctx, receipt.Round, receipt.BidHash)
			require.NoError(r, err)
			roots[receipt.Round] = fmt.Sprint(inclusion.Root.BidCount, inclusion.Root.Root, inclusion.Root.MayBeIncomplete)
		}
	}
	return roots
}

func (r *run) checkBids(actual answers) {
	for _, receipt := range r.listReceipts() {
		switch {
		case slices.Contains(actual.StoredBids, receipt.BidID):
		case !actual.IncompleteRounds.Contains(receipt.Round):
			r.Fatalf("round %d violates opens_or_marked: the marks are %v", receipt.Round, actual.IncompleteRounds)
		case slices.Contains(r.held, receipt.BidID):
			r.Fatalf("round %d violates held_bid_survives", receipt.Round)
		}
	}
}

func (r *run) checkRevocations(gateway *devnet.Node, connection *client.Client) {
	for _, revoked := range r.revokedCredentials {
		var err error
		wait.Until(r, wait.NewCheck("a verdict on the credential", func() bool {
			err = r.listTradersAt(gateway, r.newDelegate(revoked))
			return connect.CodeOf(err) != connect.CodeUnavailable
		}))
		require.Equal(r, connect.CodeUnauthenticated, connect.CodeOf(err), "%s violates credential_stays_revoked: %v", gateway.Name, err)
	}
	for _, trader := range r.revokedTraders {
		sealed, err := connection.Seal(r.ctx, trader, r.Genesis.GetDueRound(time.Now())+300, nil)
		require.NoError(r, err)
		_, err = connection.Submit(r.ctx, sealed)
		require.ErrorIs(r, err, client.ErrNotEnrolled, "%s violates trader_stays_revoked", gateway.Name)
	}
}

// checkInvariants returns the gateways' common answers.
func (r *run) checkInvariants() answers {
	r.waitUntilCurrent(r.gateways)
	var connections []*client.Client
	var all []answers
	for _, gateway := range r.gateways {
		connection := r.connectTo(gateway)
		defer connection.Close()
		connections, all = append(connections, connection), append(all, r.fetchAnswers(gateway, connection))
		require.Equal(r, all[0], all[len(all)-1], "%s violates one_answer", gateway.Name)
	}
	common, dueRound := all[0], r.Genesis.GetDueRound(time.Now())
	r.checkBids(common)
	roots := r.fetchRoots(connections[0], dueRound)
	for index, gateway := range r.gateways {
		require.Equal(r, roots, r.fetchRoots(connections[index], dueRound), "%s violates one_answer", gateway.Name)
		r.checkRevocations(gateway, connections[index])
	}
	r.held = nil
	r.Logf("%d of %d bids are stored, and %d rounds are marked", len(common.StoredBids), len(r.listReceipts()), common.IncompleteRounds.Count())
	return common
}

// checkPlaintexts opens every due round that has a stored bid.
func (r *run) checkPlaintexts() {
	connection := r.connectTo(r.shuffleGateways()[0])
	defer connection.Close()
	exchange, err := connection.NewExchange(r.ExchangeKey)
	require.NoError(r, err)
	stored, dueRound := r.listStoredBids(connection), r.Genesis.GetDueRound(time.Now())
	for _, receipt := range r.listReceipts() {
		if receipt.Round > dueRound || !slices.Contains(stored, receipt.BidID) {
			continue
		}
		opened, err := exchange.OpenRound(r.ctx, receipt.Round)
		require.NoError(r, err)
		isOpened := func(other client.OpenedBid) bool {
			return other.ID == receipt.BidID && string(other.Payload) == payload
		}
		require.True(r, slices.ContainsFunc(opened.Bids, isOpened), "round %d violates opens_or_marked", receipt.Round)
	}
}
