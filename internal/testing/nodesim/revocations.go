package nodesim

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	accessTimeout = 2 * time.Second
	// accessLeadTime keeps a revoked trader's bid from being refused as too late.
	accessLeadTime = 8 * time.Second
)

// accessProbe uses a revoked key at one gateway. It returns an error unless the gateway grants the access or refuses the key.
type accessProbe func(ctx context.Context, connection *client.Client, direct *http.Client, url string) (isGranted bool, err error)

// watchRevocation reports check if any gateway grants the access from now on. After the healing, each must refuse the key.
func (s *simulation) watchRevocation(ctx context.Context, connection *client.Client, gateways *group, check string, probe accessProbe) {
	direct := &http.Client{Transport: &http.Transport{DialContext: s.cluster.clientHost.DialContext}}
	probeGateway := func(ctx context.Context, connection *client.Client, gateway *machine) error {
		ctx, cancel := context.WithTimeout(ctx, accessTimeout)
		defer cancel()
		isGranted, err := probe(ctx, connection, direct, gateway.URL)
		if isGranted {
			s.reportViolation(check, "%s accepted a revoked key in round %d", gateway.Name, s.cluster.genesis.GetDueRound(time.Now()))
		}
		return err
	}
	s.addFinalCheck(gateways, func(ctx context.Context, connection *client.Client) error {
		for _, gateway := range gateways.listMembers() {
			if err := retryUntilDone(ctx, func() error { return probeGateway(ctx, connection, gateway) }); err != nil {
				return fmt.Errorf("use a revoked key at %s: %w", gateway.Name, err)
			}
		}
		return nil
	})
	for ; time.Now().Before(s.healsAt); time.Sleep(accessTimeout) {
		for _, gateway := range gateways.listMembers() {
			go func() { _ = probeGateway(ctx, connection, gateway) }() // During a fault, a gateway need not answer.
		}
	}
}

func (s *simulation) revokeTrader(current *step) {
	gateways := s.drawMarket(current)
	s.requireProgress(s.useMarket(gateways, func(ctx context.Context, connection *client.Client, exchange *client.Exchange) error {
		trader, _, err := gateways.bidAsNewTrader(ctx, connection, exchange, accessLeadTime)
		if err != nil {
			return err
		}
		// Meanwhile, backups get the enrolment.
		time.Sleep(current.duration)
		if err := retryUntilDone(ctx, func() error { return exchange.RevokeTraders(ctx, network.GetIdentity(trader)) }); err != nil {
			return fmt.Errorf("revoke a trader: %w", err)
		}
		s.printEvent("operator: the %s have revoked a trader", gateways.name)
		token, err := exchange.IssueToken(30 * time.Minute)
		if err != nil {
			return err
		}
		probe := s.addLateEnrolment(newTraderProbe(gateways, trader), token, network.GetIdentity(trader))
		s.watchRevocation(ctx, connection, gateways, "revoked_trader_admitted", probe)
		return nil
	}))
}

// bidAsNewTrader repeats the enrolment too, since a recovery may lose it.
func (g *group) bidAsNewTrader(
	ctx context.Context, connection *client.Client, exchange *client.Exchange, leadTime time.Duration,
) (trader ed25519.PrivateKey, receipt *proof.Receipt, err error) {
	if _, trader, err = ed25519.GenerateKey(nil); err != nil {
		return nil, nil, err
	}
	if err := retryUntilDone(ctx, func() error {
		if err := exchange.EnrollTraders(ctx, client.Trader{Identity: network.GetIdentity(trader)}); err != nil {
			return err
		}
		sealed, err := g.sealBid(ctx, connection, trader, leadTime)
		if err == nil {
			receipt, err = connection.Submit(ctx, sealed)
		}
		return err
	}); err != nil {
		return nil, nil, fmt.Errorf("bid as a new trader: %w", err)
	}
	return trader, receipt, nil
}

// sealBid also adds the bid to the history, where it explains the marks around its round.
func (g *group) sealBid(ctx context.Context, connection *client.Client, trader ed25519.PrivateKey, leadTime time.Duration) (*bid.Sealed, error) {
	record := checker.Bid{
		Trader: network.GetIdentity(trader), ID: bid.NewID(), PayloadHash: sha256.Sum256(nil), SentAt: checker.Now(),
		Round: connection.GetChain().Genesis.GetDueRound(time.Now().Add(leadTime)),
	}
	encapsulation, err := connection.Prepare(ctx, trader, record.Round)
	if err != nil {
		return nil, err
	}
	g.operatorBids = append(g.operatorBids, record)
	return encapsulation.Seal(record.ID, nil)
}

func newTraderProbe(gateways *group, trader ed25519.PrivateKey) accessProbe {
	return func(ctx context.Context, connection *client.Client, direct *http.Client, url string) (bool, error) {
		sealed, err := gateways.sealBid(ctx, connection, trader, accessLeadTime)
		if err != nil {
			return false, err
		}
		request := connect.NewRequest(&tuvalov1.SubmitBidsRequest{Bids: [][]byte{sealed.Bytes()}})
		response, err := tuvalov1connect.NewBidServiceClient(direct, url).SubmitBids(ctx, request)
		if err != nil {
			return false, err
		}
		refusal := response.Msg.GetVerdicts()[0].GetRefusal()
		if refusal != nil && refusal.GetReason() != tuvalov1.RefusalReason_REFUSAL_REASON_NOT_ENROLLED {
			return false, errors.New(refusal.GetMessage())
		}
		return refusal == nil, nil
	}
}

func (s *simulation) revokeCredential(current *step) {
	gateways := s.drawMarket(current)
	s.requireProgress(s.useMarket(gateways, func(ctx context.Context, connection *client.Client, exchange *client.Exchange) error {
		var issued client.Credential
		var holder *client.Exchange
		if err := retryUntilDone(ctx, func() (err error) {
			if issued, err = connection.IssueCredential(ctx, s.cluster.exchangeKey, "delegate", time.Hour, client.ScopeManageTraders, client.ScopeReadBids); err != nil {
				return err
			}
			if holder, err = connection.NewExchangeWithCredential(issued); err == nil {
				_, err = holder.ListTraders(ctx)
			}
			return err
		}); err != nil {
			return fmt.Errorf("use a new credential: %w", err)
		}
		token, err := holder.IssueToken(30 * time.Minute)
		if err != nil {
			return err
		}
		time.Sleep(current.duration)
		id := client.CredentialID(network.GetIdentity(issued.Key))
		if err := retryUntilDone(ctx, func() error { return exchange.RevokeCredential(ctx, id) }); err != nil {
			return fmt.Errorf("revoke a credential: %w", err)
		}
		s.printEvent("operator: the %s have revoked a credential", gateways.name)
		firstRound := s.cluster.genesis.GetDueRound(s.healsAt.Add(-healingOffset))
		s.watchRevocation(ctx, connection, gateways, "revoked_credential_accepted", addRead(newCredentialProbe(token), token, firstRound))
		return nil
	}))
}

func newCredentialProbe(token string) accessProbe {
	return func(ctx context.Context, _ *client.Client, direct *http.Client, url string) (bool, error) {
		request := connect.NewRequest(&tuvalov1.ListTradersRequest{})
		request.Header().Set("Authorization", "Bearer "+token)
		_, err := tuvalov1connect.NewExchangeServiceClient(direct, url).ListTraders(ctx, request)
		if connect.CodeOf(err) == connect.CodeUnauthenticated {
			return false, nil
		}
		return err == nil, err
	}
}
