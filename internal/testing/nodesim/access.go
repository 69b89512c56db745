package nodesim

import (
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// shortLifetime is that of the credential whose expiry is checked. The first check follows the expiry by the same time.
const shortLifetime = 2 * time.Second

// watchTokens demands that no gateway of the default market refuses a valid token or accepts an expired credential, whatever its own clock says.
func (s *simulation) watchTokens(ctx context.Context, connection *client.Client, exchange *client.Exchange) error {
	expiring, err := client.IssueCredential(s.cluster.genesis, s.cluster.exchangeKey, "expiring", shortLifetime, client.ScopeManageTraders)
	if err != nil {
		return err
	}
	expiredToken, err := credential.IssueToken(expiring.Key, connection.GetChain().MarketID, shortLifetime)
	if err != nil {
		return err
	}
	direct := &http.Client{Transport: &http.Transport{DialContext: s.cluster.clientHost.DialContext}}
	checkToken := func(gateway *machine, token, check string, isValid bool) {
		ctx, cancel := context.WithTimeout(ctx, accessTimeout)
		defer cancel()
		if isGranted, err := newCredentialProbe(token)(ctx, connection, direct, gateway.URL); err == nil && isGranted != isValid {
			s.reportViolation(check, "at %s in round %d", gateway.Name, s.cluster.genesis.GetDueRound(time.Now()))
		}
	}
	for time.Sleep(2 * shortLifetime); time.Now().Before(s.healsAt); time.Sleep(accessTimeout) {
		validToken, err := exchange.IssueToken(time.Minute)
		if err != nil {
			return err
		}
		for _, gateway := range s.cluster.markets[0].listMembers() {
			go checkToken(gateway, validToken, "valid_token_refused", true)
			go checkToken(gateway, expiring.AttachGrant(expiredToken), "expired_credential_accepted", false)
		}
	}
	return nil
}

// addRead makes probe also open round with a token that has just been revoked, once credential.MaxStaleness has passed.
func addRead(probe accessProbe, token string, round network.Round) accessProbe {
	revokedAt := time.Now()
	return func(ctx context.Context, connection *client.Client, direct *http.Client, url string) (bool, error) {
		if time.Since(revokedAt) > credential.MaxStaleness {
			request := connect.NewRequest(&tuvalov1.OpenRoundRequest{Round: uint64(round)})
			request.Header().Set("Authorization", "Bearer "+token)
			request.Header().Set(tuvalov1.AcceptIncompleteHeader, "true")
			if stream, err := tuvalov1connect.NewExchangeServiceClient(direct, url).OpenRound(ctx, request); err == nil {
				defer stream.Close()
				if stream.Receive() {
					return true, nil
				}
			}
		}
		return probe(ctx, connection, direct, url)
	}
}

// addLateEnrolment makes probe first send a delayed copy of an HTTP client's enrolment of trader, which has no guard.
func (s *simulation) addLateEnrolment(probe accessProbe, token string, trader network.Identity) accessProbe {
	return func(ctx context.Context, connection *client.Client, direct *http.Client, url string) (bool, error) {
		// A recovery without the registry's copies revokes every trader that it knows, and takes any other for a new one.
		if s.cluster.registry.restartedWithoutDataAt != 0 {
			return probe(ctx, connection, direct, url)
		}
		request := connect.NewRequest(&tuvalov1.EnrollTradersRequest{Traders: []*tuvalov1.Trader{{Identity: trader[:]}}})
		request.Header().Set("Authorization", "Bearer "+token)
		_, _ = tuvalov1connect.NewExchangeServiceClient(direct, url).EnrollTraders(ctx, request) // probe shows whether it had an effect.
		return probe(ctx, connection, direct, url)
	}
}
