package client_test

import (
	"context"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func newUnaryHandler[Request, Response any](procedure string, respond func(*Request) *Response) http.Handler {
	return connect.NewUnaryHandler(procedure, func(_ context.Context, request *connect.Request[Request]) (*connect.Response[Response], error) {
		return connect.NewResponse(respond(request.Msg)), nil
	})
}

// replaceGatewaysAtTheirURLs gives every gateway a successor, which refuses a token for any other identity.
// The nodes serve that roster only after the first refusal. acceptedCount counts the requests with a valid token.
func (m *mockNetwork) replaceGatewaysAtTheirURLs() (acceptedCount *atomic.Int32) {
	acceptedCount = new(atomic.Int32)
	var changes []*tuvalov1.RosterChange
	genesisChain := m.Chain
	for index := range m.Gateways {
		changes = append(changes, convert.EncodeRosterChange(m.EditRoster(func(next *network.Roster) {
			next.Gateways = slices.Clone(next.Gateways)
			next.Gateways[index].Identity = network.GetIdentity(m.DeriveKey(fmt.Sprint("successor ", index)))
		})))
	}
	gateways := m.Chain.GetGateways()
	m.Chain = genesisChain // An assignment that named a later roster would make the client fetch it.
	var hasRefused atomic.Bool
	serveRosters := newUnaryHandler(tuvalov1connect.ScheduleServiceGetRosterChangesProcedure,
		func(request *tuvalov1.GetRosterChangesRequest) *tuvalov1.GetRosterChangesResponse {
			if !hasRefused.Load() {
				return &tuvalov1.GetRosterChangesResponse{}
			}
			return &tuvalov1.GetRosterChangesResponse{Changes: changes[request.GetAfterVersion():]}
		})
	m.proxy.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		token, hasToken := strings.CutPrefix(request.Header.Get("Authorization"), "Bearer ")
		if path.Base(request.URL.Path) == "GetRosterChanges" {
			serveRosters.ServeHTTP(writer, request)
			return true
		} else if !hasToken {
			return false
		}
		self := gateways[slices.IndexFunc(gateways, func(gateway network.Member) bool { return gateway.URL == "http://"+request.Host })]
		var claims jwt.RegisteredClaims
		if _, _, err := jwt.NewParser().ParseUnverified(token, &claims); err != nil || path.Base(claims.Audience[0]) != self.Identity.String() {
			hasRefused.Store(true)
			answerCode(connect.CodeUnauthenticated)(writer, request)
		} else {
			acceptedCount.Add(1)
			answerCode(connect.CodePermissionDenied)(writer, request)
		}
		return true
	}))
	return acceptedCount
}

// The successors deny each authenticated request, which ends the call with a code that a wrong token cannot cause.
func TestExchangeAuthenticatesToSuccessorsAtTheOldURLs(t *testing.T) {
	t.Parallel()
	for name, call := range map[string]func(context.Context, *client.Exchange) error{
		"list traders": func(ctx context.Context, e *client.Exchange) error { _, err := e.ListTraders(ctx); return err },
		"set margin":   func(ctx context.Context, e *client.Exchange) error { return e.SetCutoffMargin(ctx, time.Second) },
		"revoke credential": func(ctx context.Context, e *client.Exchange) error {
			return e.RevokeCredential(ctx, client.CredentialID{1})
		},
		"open round": func(ctx context.Context, e *client.Exchange) error { _, err := e.OpenRound(ctx, 2); return err },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startMockNetwork(t, nil, 0)
			acceptedCount := m.replaceGatewaysAtTheirURLs()
			err := call(devnettest.NewContext(t), m.exchange)
			require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err), err)
			require.Positive(t, acceptedCount.Load())
		})
	}
}
